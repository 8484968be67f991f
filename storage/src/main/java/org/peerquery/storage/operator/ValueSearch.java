package org.peerquery.storage.operator;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Term;

/**
 * A request to {@link ValueIndexes} for the rows of the atom at {@code atomIndex}. Variable i of
 * each term is the cell in column i of {@code source}.
 */
record ValueSearch(
    int atomIndex, Source source, List<Constraint.Member> conditions, @Nullable Order order) {
  /**
   * The {@code columns} of those rows that have the {@code constants}, such as the code of an
   * attribute, by column.
   */
  record Source(List<Integer> columns, Map<Integer, Object> constants) {}

  record Order(Term term, boolean isDescending) {}

  /** Returns whether the search has the conditions of {@code other}, given one planner. */
  boolean hasRowsOf(ValueSearch other) {
    return atomIndex == other.atomIndex && source.equals(other.source);
  }

  /** Returns whether the search tests at least what {@code path} does. */
  boolean replacesPath(AccessPath path) {
    return path.atomIndex() == atomIndex && source.columns().contains(path.column());
  }
}
