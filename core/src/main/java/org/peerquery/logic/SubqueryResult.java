package org.peerquery.logic;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.MappingPath;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;

/**
 * One peer's reply to one subquery.
 *
 * @param rows distinct rows, sorted if a page was requested; true rows even after a failure
 * @param hasMore whether rows follow the requested page
 * @param failure null only if the peer reported the end of its results or of the page
 * @param stateId equal in two results of one peer only if they are of the same committed state
 * @param cutoff null unless the coordinator has cut the page short, possibly to no rows
 * @param paths those that derive the rows, or null if any of the subquery's may
 */
public record SubqueryResult(
    List<Row> rows,
    boolean hasMore,
    @Nullable UnreachedReason failure,
    long stateId,
    @Nullable Cutoff cutoff,
    @Nullable List<MappingPath> paths) {
  /** No row of a later page has an earlier value than {@code nextValue} in the leading sort key. */
  public record Cutoff(@Nullable Object nextValue) {}

  public static final SubqueryResult EMPTY = new SubqueryResult(List.of(), false, null);

  /** The limit on one result, of which sending makes several copies. */
  public static final int MAX_ENCODED_BYTES = (int) MemoryBudget.ENCODED_RESULT.getBytes();

  public SubqueryResult(
      List<Row> rows, boolean hasMore, @Nullable UnreachedReason failure, long stateId) {
    this(rows, hasMore, failure, stateId, null, null);
  }

  /** Creates a result that names no state yet. */
  public SubqueryResult(List<Row> rows, boolean hasMore, @Nullable UnreachedReason failure) {
    this(rows, hasMore, failure, 0);
  }

  public SubqueryResult withStateId(long newStateId) {
    return new SubqueryResult(rows, hasMore, failure, newStateId, cutoff, paths);
  }

  /** Returns whether the two differ at most in their state and in the order of their rows. */
  public boolean hasSameRows(SubqueryResult other) {
    return hasMore == other.hasMore
        && failure == other.failure
        && Objects.equals(cutoff, other.cutoff)
        && rows.size() == other.rows.size()
        && new HashSet<>(rows).containsAll(other.rows);
  }

  /** Ignores the paths, which depend on where the rows were computed. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SubqueryResult result
        && stateId == result.stateId
        && rows.equals(result.rows)
        && hasSameRows(result);
  }

  @Override
  public int hashCode() {
    return Objects.hash(rows, stateId);
  }

  /** Returns a page that {@code cutoff} has left empty. */
  public static SubqueryResult ofCutoff(Cutoff cutoff, long stateId) {
    return new SubqueryResult(List.of(), true, null, stateId, cutoff, List.of());
  }

  public static SubqueryResult ofFailure(UnreachedReason reason) {
    return new SubqueryResult(List.of(), false, reason);
  }
}
