package org.peerquery.logic;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;

/**
 * One peer's reply to one subquery.
 *
 * @param rows distinct rows, sorted if a page was requested; true rows even after a failure
 * @param hasMore whether rows follow the requested page
 * @param failure null only if the peer reported the end of its results or of the page
 */
public record SubqueryResult(List<Row> rows, boolean hasMore, @Nullable UnreachedReason failure) {
  public static final SubqueryResult EMPTY = new SubqueryResult(List.of(), false, null);

  /** The limit on one result, of which sending makes several copies. */
  public static final int MAX_ENCODED_BYTES =
      (int) Math.min(48 << 20, Runtime.getRuntime().maxMemory() / 16);

  public static SubqueryResult ofFailure(UnreachedReason reason) {
    return new SubqueryResult(List.of(), false, reason);
  }
}
