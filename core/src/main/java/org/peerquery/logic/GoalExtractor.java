package org.peerquery.logic;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.MergedSubquery.Expression;
import org.peerquery.logic.MergedSubquery.Part;
import org.peerquery.model.ValueFunction;
import org.peerquery.proto.SubqueryProto.Expressions.Kind;

/**
 * Builds one goal or term from a {@link MergedSubquery}. It numbers the variables from 0, and omits
 * those that only other goals use. Used once.
 */
final class GoalExtractor {
  private final Expression[] expressions;

  /** For each expression, how often the goal refers to it. */
  private final int[] useCounts;

  private @Nullable Term[] terms;
  private int variableCount;

  GoalExtractor(Expression[] expressions) {
    this.expressions = expressions;
    this.useCounts = new int[expressions.length];
    this.terms = new Term[expressions.length];
  }

  Goal extractGoal(MergedSubquery subquery, Part required, Part[][] groups) {
    countUses(subquery, required);
    for (Part[] group : groups) {
      for (Part alternative : group) {
        countUses(subquery, alternative);
      }
    }
    Conjunction requiredPart = extractPart(subquery, required);
    @Nullable Term[] requiredTerms = terms;
    Conjunction[][] extracted = new Conjunction[groups.length][];
    for (int group = 0; group < groups.length; group++) {
      extracted[group] = new Conjunction[groups[group].length];
      for (int index = 0; index < groups[group].length; index++) {
        // Alternatives that share an atom must not share its variables.
        terms = requiredTerms.clone();
        extracted[group][index] = extractPart(subquery, groups[group][index]);
      }
    }
    return new Goal(variableCount, subquery.columnCount(), requiredPart, extracted);
  }

  /** Variables are numbered in the order in which they are first extracted. */
  Term extractTerm(int index) {
    Term term = terms[index];
    if (term == null) {
      Expression expression = expressions[index];
      if (expression.kind() == Kind.VARIABLE) {
        term = new Term.Variable(variableCount++);
      } else if (expression.kind() == Kind.CONSTANT) {
        term = new Term.Constant(Objects.requireNonNull(expression.operand()));
      } else {
        Term[] arguments = new Term[expression.arguments().length];
        for (int argument = 0; argument < arguments.length; argument++) {
          arguments[argument] = extractTerm(expression.arguments()[argument]);
        }
        term =
            new Term.Call(
                (ValueFunction) Objects.requireNonNull(expression.operand()), List.of(arguments));
      }
      terms[index] = term;
    }
    return term;
  }

  int getVariableCount() {
    return variableCount;
  }

  private void countUses(MergedSubquery subquery, Part part) {
    for (int atomIndex : part.atoms()) {
      Atom atom = subquery.atoms()[atomIndex];
      for (int column = 0; column < atom.getWidth(); column++) {
        if (atom.getVariable(column) != Atom.UNUSED) {
          useCounts[atom.getVariable(column)]++;
        }
      }
    }
    countUses(part.constraints());
    countUses(part.outputs());
  }

  private void countUses(int[] indexes) {
    for (int index : indexes) {
      if (useCounts[index]++ == 0) {
        countUses(expressions[index].arguments());
      }
    }
  }

  private Conjunction extractPart(MergedSubquery subquery, Part part) {
    Atom[] atoms = new Atom[part.atoms().length];
    for (int index = 0; index < atoms.length; index++) {
      atoms[index] = extractAtom(subquery.atoms()[part.atoms()[index]]);
    }
    Constraint[] constraints = new Constraint[part.constraints().length];
    for (int index = 0; index < constraints.length; index++) {
      Expression constraint = expressions[part.constraints()[index]];
      constraints[index] =
          constraint.kind() == Kind.MEMBER
              ? extractMember(constraint)
              : new Constraint.Equal(
                  extractTerm(constraint.arguments()[0]), extractTerm(constraint.arguments()[1]));
    }
    Output[] outputs = new Output[part.outputs().length];
    for (int index = 0; index < outputs.length; index++) {
      outputs[index] = extractOutput(part.columns()[index], part.outputs()[index]);
    }
    return new Conjunction(
        Arrays.asList(atoms), Arrays.asList(constraints), Arrays.asList(outputs));
  }

  private Atom extractAtom(Atom atom) {
    int[] variables = new int[atom.getWidth()];
    int width = 0;
    for (int column = 0; column < variables.length; column++) {
      int variable = atom.getVariable(column);
      variables[column] = Atom.UNUSED;
      if (variable != Atom.UNUSED && useCounts[variable] > 1) {
        variables[column] = ((Term.Variable) extractTerm(variable)).index();
        width = column + 1;
      }
    }
    return new Atom(atom.getTableIndex(), Arrays.copyOf(variables, width), false);
  }

  private Constraint.Member extractMember(Expression member) {
    return new Constraint.Member(
        extractTerm(member.arguments()[0]), (Domain) Objects.requireNonNull(member.operand()));
  }

  private Output extractOutput(int column, int index) {
    if (expressions[index].kind() != Kind.GUARDED) {
      return new Output(column, extractTerm(index), List.of());
    }
    int[] arguments = expressions[index].arguments();
    Constraint.Member[] guards = new Constraint.Member[arguments.length - 1];
    for (int guard = 0; guard < guards.length; guard++) {
      guards[guard] = extractMember(expressions[arguments[guard + 1]]);
    }
    return new Output(column, extractTerm(arguments[0]), List.of(guards));
  }
}
