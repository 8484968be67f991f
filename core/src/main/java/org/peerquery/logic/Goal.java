package org.peerquery.logic;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A conjunctive query with optional parts, over one peer's layout.
 *
 * <p>A row is one match of {@code required}, extended in each group by one match of one alternative
 * or by none. A column that the chosen parts do not output is NULL. An evaluator may omit a row
 * that another row subsumes, so a group that has a match needs no padded row.
 *
 * <p>An alternative shares variables with {@code required} and with no other alternative. It may
 * have no atom and only constrain required variables. The required part and the groups output
 * disjoint columns. A variable that occurs in two atom positions is a join, which NULL never
 * satisfies; the part that joins on it also has a {@link Constraint.Member} that says so, unless
 * the required part has one. A part has at most one {@code Member} for each term.
 */
public final class Goal {
  private final int variableCount;
  private final int columnCount;
  private final Conjunction required;
  private final Conjunction[][] groups;

  public Goal(
      int variableCount, int columnCount, Conjunction required, List<List<Conjunction>> groups) {
    this(
        variableCount,
        columnCount,
        required,
        groups.stream()
            .map(group -> group.toArray(Conjunction[]::new))
            .toArray(Conjunction[][]::new));
  }

  /** Takes ownership of {@code groups}. */
  public Goal(int variableCount, int columnCount, Conjunction required, Conjunction[][] groups) {
    this.variableCount = variableCount;
    this.columnCount = columnCount;
    this.required = required;
    this.groups = groups;
  }

  public int variableCount() {
    return variableCount;
  }

  public int columnCount() {
    return columnCount;
  }

  public Conjunction required() {
    return required;
  }

  public List<List<Conjunction>> groups() {
    return Arrays.stream(groups).map(List::of).toList();
  }

  /** Returns the backing arrays, which the caller must not modify. */
  public Conjunction[][] getGroupArrays() {
    return groups;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Goal goal
        && variableCount == goal.variableCount
        && columnCount == goal.columnCount
        && required.equals(goal.required)
        && Arrays.deepEquals(groups, goal.groups);
  }

  @Override
  public int hashCode() {
    return 31 * required.hashCode() + Arrays.deepHashCode(groups);
  }

  @Override
  public String toString() {
    return required + " optional " + Arrays.deepToString(groups);
  }
}
