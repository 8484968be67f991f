package org.peerquery.rewrite.unfold;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Term;
import org.peerquery.rewrite.term.TermSimplifier;
import org.peerquery.rewrite.term.Variables;

/** One use of a rule in an unfolding, with variables of its own in the unifier. */
final class RuleInstance {
  private final CompiledRule rule;

  private final Unifier unifier;
  private final int offset;
  private final int firstTableBit;

  RuleInstance(CompiledRule rule, Unifier unifier) {
    this.rule = rule;

    this.unifier = unifier;
    firstTableBit = unifier.allocateTableBits(rule.tables().length + rule.choiceCount());
    offset = unifier.allocateVariables(rule.variableCount() + rule.choiceCount());
  }

  CompiledRule.@Nullable Head getHead(int column) {
    return rule.heads()[column];
  }

  /**
   * Returns the chosen alternative of {@code head}, or {@code head} if it has none or no choice.
   */
  CompiledRule.Head resolveChoice(CompiledRule.Head head) {
    CompiledRule.Choice choice = head.choice();
    int index = choice == null ? -1 : unifier.getChoice(getChoiceVariable(choice));
    return choice == null || index < 0 ? head : choice.alternatives().get(index);
  }

  /** Returns the key with {@code keyLabel} that {@code head} is or can choose, or null. */
  CompiledRule.@Nullable Head chooseKey(CompiledRule.Head head, @Nullable String keyLabel) {
    CompiledRule.Head resolved = resolveChoice(head);
    CompiledRule.Choice choice = resolved.choice();
    if (choice == null) {
      return Objects.equals(resolved.keyLabel(), keyLabel) ? resolved : null;
    }
    for (int index = 0; index < choice.alternatives().size(); index++) {
      if (Objects.equals(choice.alternatives().get(index).keyLabel(), keyLabel)) {
        unifier.setChoice(getChoiceVariable(choice), index);
        return choice.alternatives().get(index);
      }
    }
    return null;
  }

  private int getChoiceVariable(CompiledRule.Choice choice) {
    return offset + rule.variableCount() + choice.index();
  }

  /** Returns the unifier's variable for a variable of the rule. */
  int getVariable(int ruleVariable) {
    return offset + ruleVariable;
  }

  /** Adds the required tables and the {@code WHERE} condition. */
  boolean addBody() {
    return addTables(rule.requiredTables()) && addConditions(rule.where());
  }

  /** Turns the {@code LEFT JOIN} of each of {@code tables} into an inner join. */
  boolean addTables(long tables) {
    for (long remaining = tables; remaining != 0; remaining &= remaining - 1) {
      CompiledRule.SourceTable table = rule.tables()[Long.numberOfTrailingZeros(remaining)];
      if (!unifier.hasAtom(offset + table.getRowVariable())) {
        unifier.addAtom(
            new Unifier.BodyAtom(
                table.tableIndex(),
                offset + table.firstVariable(),
                table.width(),
                rule.storedOnly()));
        if (!addConditions(table.on())) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Returns a bit for each table of {@code head} that is still optional, and for its open choice.
   * Past 64 bits in one unfolding they repeat, which merges groups that could have stayed apart and
   * is still exact.
   */
  long findOptionalTables(CompiledRule.Head head) {
    CompiledRule.Head resolved = resolveChoice(head);
    CompiledRule.Choice choice = resolved.choice();
    long tables = resolved.tables();
    long optional = 0;
    if (choice != null) {
      optional = 1L << (rule.tables().length + choice.index());
      for (CompiledRule.Head alternative : choice.alternatives()) {
        tables |= alternative.tables();
      }
    }
    for (long remaining = tables; remaining != 0; remaining &= remaining - 1) {
      int index = Long.numberOfTrailingZeros(remaining);
      optional |= unifier.hasAtom(offset + rule.tables()[index].getRowVariable()) ? 0 : 1L << index;
    }
    return Long.rotateLeft(optional, firstTableBit);
  }

  /**
   * Returns the normal form of a term of the rule; see {@link TermSimplifier#substituteVariables}.
   */
  @Nullable Term resolveTerm(Term term, List<Constraint.Member> guards) {
    return TermSimplifier.substituteVariables(
        term, guards, index -> Variables.getVariable(unifier.findRoot(offset + index)));
  }

  boolean constrainTerm(Term term, Domain domain) {
    Term resolved = requireTerm(term);
    return resolved != null && unifier.constrainTerm(resolved, domain);
  }

  boolean equateTerms(Term term, RuleInstance other, Term otherTerm) {
    Term left = requireTerm(term);
    Term right = other.requireTerm(otherTerm);
    return left != null && right != null && unifier.equateTerms(left, right);
  }

  /** Resolves a term that must not be NULL, which turns its guards into constraints. */
  private @Nullable Term requireTerm(Term term) {
    if (term instanceof Term.Constant) {
      return term;
    }
    List<Constraint.Member> guards = new ArrayList<>(0);
    Term resolved = resolveTerm(term, guards);
    return resolved != null && unifier.addMembers(guards) ? resolved : null;
  }

  private boolean addConditions(CompiledRule.Conditions conditions) {
    int[] joins = conditions.joins();
    for (int index = 0; index < joins.length; index += 2) {
      if (!unifier.equateVariables(offset + joins[index], offset + joins[index + 1])) {
        return false;
      }
    }
    Conjunction others = conditions.others();
    for (int index = 0; index < others.getDomains().length; index++) {
      if (!unifier.constrainVariable(
          offset + others.getBoundedVariables()[index], others.getDomains()[index])) {
        return false;
      }
    }
    for (Constraint constraint : others.getOtherConstraints()) {
      boolean satisfiable =
          switch (constraint) {
            case Constraint.Member member -> constrainTerm(member.term(), member.domain());
            case Constraint.Equal equal -> equateTerms(equal.left(), this, equal.right());
          };
      if (!satisfiable) {
        return false;
      }
    }
    return true;
  }
}
