package org.peerquery.dispatch;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifests;

/** Carries subqueries to their peers and the replies back. The route is independent of mappings. */
public interface Dispatcher {
  /** Receives the events of one dispatch before its results, on any thread. */
  interface ProgressListener {
    /** Receives a subquery that failed with {@code ROW_LIMIT}. Some may be only in the results. */
    void handleOverflow(PeerSubquery subquery);

    /** Runs once if nearly all peers have answered, and the rest take much longer. */
    default void handleStragglers() {}

    /** Receives the subquery whose result completes the dispatch, if the dispatch had to wait. */
    default void handleLastResult(PeerSubquery subquery) {}

    /** Runs for each subquery that its member has to evaluate, because no records serve it. */
    default void handleAssembledSubquery() {}

    /**
     * Receives, on the dispatching thread, a thread-safe action that completes the dispatch at
     * once. The subqueries without a result then fail with {@code TIMEOUT}.
     */
    default void setExpiryAction(Runnable action) {}

    /**
     * Returns the executor that evaluates fetched records, which must run until the results exist.
     */
    default Executor getExecutor() {
      return Thread::startVirtualThread;
    }

    /** Returns the reservation that counts the delivered rows, or null if none does. */
    default @Nullable MemoryReservation getMemory() {
      return null;
    }
  }

  /** Returns the totals for {@code /metrics}, by name. */
  default Map<String, Long> getCounters() {
    return Map.of();
  }

  /** Returns whether {@code peer} is below the network's minimum release. */
  default boolean isOutdated(String peer) {
    return false;
  }

  /** Starts, without blocking, the work for a query that has arrived and has no plan yet. */
  default void prepareQuery() {}

  /**
   * Starts, without blocking, to connect to the owners in {@code manifests} and to fetch their
   * summaries. Drops the cached records of replaced snapshots.
   */
  default void prepareSnapshots(Manifests manifests) {}

  /**
   * Evaluates each subquery on its peer, on a snapshot that holds every commit before {@link
   * Deadline#getStartNanos the start} of {@code deadline}.
   *
   * <p>Cancelling {@code deadline} cancels the work on every peer. Once the replies together exceed
   * the bound on buffered rows, further peers fail with {@code ROW_LIMIT}.
   *
   * @param asker the {@linkplain org.peerquery.model.Askers asking peer and its client}, for fair
   *     admission
   * @param subqueries at most one for each peer, and never modified afterwards; a cached plan
   *     passes the same list instance
   * @param listener receives events without waiting for the slowest peer
   * @return one result for each subquery, in order, by the deadline and never exceptionally
   */
  CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      String asker,
      List<PeerSubquery> subqueries,
      Selection selection,
      Deadline deadline,
      ProgressListener listener);

  /**
   * Returns the dispatcher for one query. It reads each snapshot member in {@code manifests} from
   * the snapshot that its manifest names, and every other peer live.
   */
  default Dispatcher pinManifests(Manifests manifests) {
    return this;
  }

  /** Returns the dispatcher that knows the {@code layouts} of one query's peers, by name. */
  default Dispatcher pinLayouts(Map<String, Layout> layouts) {
    return this;
  }

  /** Dispatches without a listener. */
  default CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      String asker, List<PeerSubquery> subqueries, Selection selection, Deadline deadline) {
    return dispatchSubqueries(asker, subqueries, selection, deadline, _ -> {});
  }
}
