package org.peerquery.dispatch;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.NetworkView;
import org.peerquery.model.UnreachedReason;

/**
 * Dispatches the subqueries of one query under its {@link NetworkView}. The view's unreadable peers
 * are not asked: a relay with an older directory or a cached result would return their rows.
 */
public record PinnedDispatcher(Dispatcher delegate, Map<String, UnreachedReason> unreadablePeers)
    implements Dispatcher {
  public static Dispatcher pinView(Dispatcher dispatcher, NetworkView view) {
    Dispatcher pinned =
        dispatcher.pinManifests(view.manifests()).pinLayouts(view.graph().layouts());
    return view.unreadablePeers().isEmpty()
        ? pinned
        : new PinnedDispatcher(pinned, view.unreadablePeers());
  }

  @Override
  public CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      String asker,
      List<PeerSubquery> subqueries,
      Selection selection,
      Deadline deadline,
      ProgressListener listener) {
    Predicate<PeerSubquery> isReadable = subquery -> !unreadablePeers.containsKey(subquery.peer());
    if (subqueries.stream().allMatch(isReadable)) {
      return delegate.dispatchSubqueries(asker, subqueries, selection, deadline, listener);
    }
    return delegate
        .dispatchSubqueries(
            asker, subqueries.stream().filter(isReadable).toList(), selection, deadline, listener)
        .thenApply(
            results -> {
              Iterator<SubqueryResult> readResults = results.iterator();
              return subqueries.stream()
                  .map(
                      subquery -> {
                        UnreachedReason reason = unreadablePeers.get(subquery.peer());
                        return reason == null
                            ? readResults.next()
                            : SubqueryResult.ofFailure(reason);
                      })
                  .toList();
            });
  }
}
