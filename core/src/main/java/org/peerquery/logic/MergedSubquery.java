package org.peerquery.logic;

import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueFunction;
import org.peerquery.proto.SubqueryProto.Expressions.Kind;

/**
 * A {@link Subquery} whose goals share their atoms, expressions, parts and groups, and refer to
 * them by index. subquery.proto describes the tables. No array may be modified.
 *
 * @param locatorColumnCount in a record fetch, the number of leading columns that are only filtered
 *     on; otherwise 0
 * @param atoms their variables are indexes in {@code expressions}
 * @param groups for each group, the indexes in {@code parts} of its alternatives
 * @param goals for each goal, the index in {@code parts} of its required part, and then the indexes
 *     of its groups
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record MergedSubquery(
    long layoutFingerprint,
    int columnCount,
    int locatorColumnCount,
    Expression[] expressions,
    Atom[] atoms,
    Part[] parts,
    int[][] groups,
    int[][] goals) {

  /** A term, a constraint or an output. Its {@code operand} is a value, function or domain. */
  public record Expression(Kind kind, @Nullable Object operand, int[] arguments) {}

  /** A {@link Conjunction}, in which the expression {@code outputs[i]} fills {@code columns[i]}. */
  public record Part(int[] atoms, int[] constraints, int[] columns, int[] outputs) {
    /** Returns the expression of {@code column}, or -1. */
    public int findOutput(int column) {
      for (int index = 0; index < columns.length; index++) {
        if (columns[index] == column) {
          return outputs[index];
        }
      }
      return -1;
    }
  }

  public Part getRequiredPart(int goalIndex) {
    return parts[goals[goalIndex][0]];
  }

  /** Returns the term of the expression {@code output}, without its guards. */
  public int getOutputTerm(int output) {
    return expressions[output].kind == Kind.GUARDED ? expressions[output].arguments[0] : output;
  }

  /** Returns false only if no goal fills {@code column} with a repeating quotient. */
  public boolean canYieldFraction(int column) {
    for (Part part : parts) {
      // A fraction passes only through functions with one argument, and through guards.
      for (int index = part.findOutput(column); index >= 0; ) {
        Expression expression = expressions[index];
        if (expression.operand instanceof ValueFunction.Arithmetic arithmetic
            && Functions.canYieldFraction(arithmetic)) {
          return true;
        }
        index = expression.arguments.length == 0 ? -1 : expression.arguments[0];
      }
    }
    return false;
  }

  /** Returns a goal that has the same rows as the one that was merged. */
  public Goal extractGoal(int goalIndex) {
    int[] goal = goals[goalIndex];
    Part[][] alternatives = new Part[goal.length - 1][];
    for (int index = 0; index < alternatives.length; index++) {
      int[] group = groups[goal[index + 1]];
      alternatives[index] = new Part[group.length];
      for (int alternative = 0; alternative < group.length; alternative++) {
        alternatives[index][alternative] = parts[group[alternative]];
      }
    }
    return new GoalExtractor(expressions).extractGoal(this, parts[goal[0]], alternatives);
  }

  /** Returns the goal of {@code required} alone. Its atoms keep their order. */
  public Goal extractGoal(Part required) {
    return new GoalExtractor(expressions).extractGoal(this, required, new Part[0][]);
  }
}
