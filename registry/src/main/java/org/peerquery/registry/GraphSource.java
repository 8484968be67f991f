package org.peerquery.registry;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.NetworkView;
import org.peerquery.model.Versions;

/**
 * The versions of the mapping graph and the manifests, as the query path needs them. Thread-safe.
 * No method blocks. Futures may complete on an I/O thread and fail with a {@link
 * PeerQueryException}.
 */
public interface GraphSource {
  /**
   * Returns the newest view that is compiled in this process, or null if there is none yet. It may
   * be stale: an answer may name its versions only if {@link #confirmVersions} returned no newer
   * ones.
   */
  @Nullable NetworkView getLatestView();

  default @Nullable MappingGraph getLatestGraph() {
    NetworkView view = getLatestView();
    return view == null ? null : view.graph();
  }

  /**
   * Returns versions that are at least those of every change acknowledged before this call.
   * Concurrent callers share one read, which starts after their calls. Fails with {@link
   * ErrorCode#VERSION_UNCONFIRMED} if no majority of the voters answers before {@code deadline}.
   */
  CompletableFuture<Versions> confirmVersions(Deadline deadline);

  default CompletableFuture<Long> confirmVersion(Deadline deadline) {
    return confirmVersions(deadline).thenApply(Versions::version);
  }

  /**
   * Returns a view that is at least as new as the confirmed {@code minVersions}. See {@link
   * #getGraph}.
   */
  CompletableFuture<NetworkView> getView(Versions minVersions, Deadline deadline);

  default CompletableFuture<NetworkView> getCurrentView(Deadline deadline) {
    return confirmVersions(deadline).thenCompose(versions -> getView(versions, deadline));
  }

  /**
   * Returns the graph of exactly {@code version}, without needing a majority of the voters. The
   * first call makes this process load and follow the graph. Fails with {@link ErrorCode#NOT_FOUND}
   * if {@code version} does not exist or is no longer retained.
   */
  CompletableFuture<MappingGraph> getGraph(long version, Deadline deadline);

  /**
   * Calls {@code listener} on the compiler thread with each newer graph. Versions may be skipped.
   */
  void addGraphListener(Consumer<MappingGraph> listener);

  /** Like {@link #addGraphListener}, for each newer view. */
  default void addViewListener(Consumer<NetworkView> listener) {}

  /** Returns the graph of a {@link #confirmVersion confirmed version}. */
  default CompletableFuture<MappingGraph> getCurrentGraph(Deadline deadline) {
    return getCurrentView(deadline).thenApply(NetworkView::graph);
  }
}
