package org.peerquery.coordinate;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.UnreachedReason;
import org.peerquery.registry.GraphSource;

/**
 * Reports a peer as unreachable if the newest graph no longer has it. A plan for an earlier version
 * still names such a peer, and a relay with an older directory would return its rows.
 */
record CurrentMemberDispatcher(Dispatcher delegate, GraphSource graphs) implements Dispatcher {
  @Override
  public CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      String asker, List<PeerSubquery> subqueries, Selection selection, Deadline deadline) {
    return dispatchSubqueries(asker, subqueries, selection, deadline, _ -> {});
  }

  @Override
  public CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      String asker,
      List<PeerSubquery> subqueries,
      Selection selection,
      Deadline deadline,
      ProgressListener listener) {
    MappingGraph graph = graphs.getLatestGraph();
    Predicate<PeerSubquery> isForMember =
        subquery -> graph == null || graph.layouts().containsKey(subquery.peer());
    if (subqueries.stream().allMatch(isForMember)) {
      return delegate.dispatchSubqueries(asker, subqueries, selection, deadline, listener);
    }
    return delegate
        .dispatchSubqueries(
            asker, subqueries.stream().filter(isForMember).toList(), selection, deadline, listener)
        .thenApply(
            results -> {
              Iterator<SubqueryResult> memberResults = results.iterator();
              return subqueries.stream()
                  .map(
                      subquery ->
                          isForMember.test(subquery)
                              ? memberResults.next()
                              : SubqueryResult.ofFailure(UnreachedReason.UNREACHABLE))
                  .toList();
            });
  }
}
