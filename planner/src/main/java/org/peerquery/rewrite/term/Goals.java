package org.peerquery.rewrite.term;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;

/** Traverses and rebuilds goals. */
public final class Goals {
  public static final Conjunction[][] NO_GROUPS = new Conjunction[0][];

  private Goals() {}

  public static List<Conjunction> listAlternatives(Goal goal) {
    List<Conjunction> alternatives = new ArrayList<>();
    for (Conjunction[] group : goal.getGroupArrays()) {
      Collections.addAll(alternatives, group);
    }
    return alternatives;
  }

  /** Lists the required part, then the alternatives of each group. */
  public static List<Conjunction> listParts(Goal goal) {
    List<Conjunction> parts = listAlternatives(goal);
    parts.addFirst(goal.required());
    return parts;
  }

  /** Returns whether the required part or an alternative satisfies {@code predicate}. */
  public static boolean hasPart(Goal goal, Predicate<Conjunction> predicate) {
    for (Conjunction[] group : goal.getGroupArrays()) {
      for (Conjunction alternative : group) {
        if (predicate.test(alternative)) {
          return true;
        }
      }
    }
    return predicate.test(goal.required());
  }

  public static boolean hasAtom(Conjunction part, Predicate<Atom> predicate) {
    for (Atom atom : part.getAtomArray()) {
      if (predicate.test(atom)) {
        return true;
      }
    }
    return false;
  }

  public static boolean hasAtoms(Goal goal) {
    return hasPart(goal, part -> part.getAtomArray().length > 0);
  }

  /** Counts the conjunctions, their atoms and their constraints on calls. */
  public static int countParts(Goal goal) {
    int count = countParts(goal.required());
    for (Conjunction[] group : goal.getGroupArrays()) {
      for (Conjunction alternative : group) {
        count += countParts(alternative);
      }
    }
    return count;
  }

  private static int countParts(Conjunction part) {
    return 1 + part.getAtomArray().length + part.getOtherConstraints().length;
  }

  /**
   * Applies {@code mapper} to each part in the order of {@link #listParts}, and drops the
   * alternatives that then have no output.
   */
  public static Goal mapParts(
      Goal goal, int variableCount, int columnCount, UnaryOperator<Conjunction> mapper) {
    Conjunction required = mapper.apply(goal.required());
    List<Conjunction[]> groups = new ArrayList<>();
    for (Conjunction[] group : goal.getGroupArrays()) {
      List<Conjunction> alternatives = new ArrayList<>(group.length);
      for (Conjunction alternative : group) {
        Conjunction mapped = mapper.apply(alternative);
        if (mapped.getOutputArray().length > 0) {
          alternatives.add(mapped);
        }
      }
      if (!alternatives.isEmpty()) {
        groups.add(alternatives.toArray(Conjunction[]::new));
      }
    }
    return new Goal(variableCount, columnCount, required, groups.toArray(NO_GROUPS));
  }

  /** Returns the goal whose column i is {@code columns[i]} of {@code goal}, or NULL for -1. */
  public static Goal selectColumns(Goal goal, int[] columns) {
    return mapParts(
        goal,
        goal.variableCount(),
        columns.length,
        part -> {
          List<Output> outputs = new ArrayList<>();
          for (int column = 0; column < columns.length; column++) {
            Output output = Outputs.findOutput(part.getOutputArray(), columns[column]);
            if (output != null) {
              outputs.add(Outputs.moveOutput(output, column));
            }
          }
          return part.withOutputs(outputs.toArray(ConjunctionBuilder.NO_OUTPUTS));
        });
  }

  public static Goal replaceRequired(Goal goal, Conjunction required) {
    return new Goal(goal.variableCount(), goal.columnCount(), required, goal.getGroupArrays());
  }

  /** Takes ownership of {@code atoms}. */
  public static Conjunction replaceAtoms(Conjunction part, Atom[] atoms) {
    return new Conjunction(
        atoms,
        part.getBoundedVariables(),
        part.getDomains(),
        part.getOtherConstraints(),
        part.getOutputArray());
  }

  /** Returns the conjunction of two parts that number their variables alike. */
  public static Conjunction joinParts(Conjunction left, Conjunction right) {
    ConjunctionBuilder builder = new ConjunctionBuilder();
    builder.addBody(left, IntUnaryOperator.identity());
    builder.addBody(right, IntUnaryOperator.identity());
    return builder.buildConjunction(
        Outputs.concatenateOutputs(left.getOutputArray(), right.getOutputArray()));
  }

  /** Returns the domain that {@code part} gives to {@code variable}, or null. */
  public static @Nullable Domain findDomain(Conjunction part, int variable) {
    int[] variables = part.getBoundedVariables();
    for (int index = 0; index < variables.length; index++) {
      if (variables[index] == variable) {
        return part.getDomains()[index];
      }
    }
    return null;
  }
}
