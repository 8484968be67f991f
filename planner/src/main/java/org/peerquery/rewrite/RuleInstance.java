package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Term;

/** One use of a rule in an unfolding, with variables of its own in the unifier. */
final class RuleInstance {
  private final CompiledRule rule;
  private final boolean storedOnly;
  private final Unifier unifier;
  private final int offset;
  private final int firstTableBit;

  RuleInstance(CompiledRule rule, boolean storedOnly, Unifier unifier) {
    this.rule = rule;
    this.storedOnly = storedOnly;
    this.unifier = unifier;
    firstTableBit = unifier.allocateTableBits(rule.tables().length);
    offset = unifier.allocateVariables(rule.variableCount());
  }

  CompiledRule.@Nullable Head getHead(int column) {
    return rule.heads()[column];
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
                table.tableIndex(), offset + table.firstVariable(), table.width(), storedOnly));
        if (!addConditions(table.on())) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Returns a bit for each of {@code tables} that is still optional. Past 64 tables in one
   * unfolding the bits repeat, which merges groups that could have stayed apart and is still exact.
   */
  long findOptionalTables(long tables) {
    long optional = 0;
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
