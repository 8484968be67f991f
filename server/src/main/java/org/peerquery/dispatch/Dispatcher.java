package org.peerquery.dispatch;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;

/** Carries subqueries to their peers and the replies back. The route is independent of mappings. */
public interface Dispatcher {
  /**
   * Evaluates each subquery on its peer, on a snapshot that holds every commit before {@link
   * Deadline#getStartNanos the start} of {@code deadline}.
   *
   * <p>Cancelling {@code deadline} cancels the work on every peer. Once the replies together exceed
   * the bound on buffered rows, further peers fail with {@code ROW_LIMIT}.
   *
   * @param asker the peer at which the query was asked, for fair admission
   * @param subqueries at most one for each peer, and never modified afterwards; a cached plan
   *     passes the same list instance
   * @return one result for each subquery, in order, by the deadline and never exceptionally
   */
  CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      String asker, List<PeerSubquery> subqueries, Selection selection, Deadline deadline);

  /**
   * Also passes subqueries that fail with {@code ROW_LIMIT} to {@code overflowListener}, on any
   * thread, without waiting for slower peers. A route may report some of them only in the results.
   */
  default CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      String asker,
      List<PeerSubquery> subqueries,
      Selection selection,
      Deadline deadline,
      Consumer<PeerSubquery> overflowListener) {
    return dispatchSubqueries(asker, subqueries, selection, deadline);
  }
}
