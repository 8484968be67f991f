package org.peerquery.registry.node;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.NetworkView;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Versions;
import org.peerquery.registry.protocol.NodeStatus;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.StateReads;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.Delta;
import org.peerquery.registry.state.GraphCompiler;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copy of the registry's state and compiles each new version, once {@link #startFollowing}
 * was called. One thread decodes and compiles. Thread-safe.
 */
final class GraphFollower implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(GraphFollower.class);
  private static final int CACHED_GRAPH_COUNT = 8;
  private static final int MAX_QUEUED_TASK_COUNT = 16_384;
  private static final long PAGE_TIMEOUT_MILLIS = 30_000;

  private final Transport transport;
  private final ExecutorService compilerThread =
      Tasks.createPool("graph-compiler", 1, MAX_QUEUED_TASK_COUNT);
  private final Fetcher fetcher =
      new Fetcher(() -> countChanges(getVersions()), voter -> fetchFirstPage(voter, getState()));
  private final List<Consumer<MappingGraph>> listeners = new CopyOnWriteArrayList<>();
  private final List<Consumer<NetworkView>> viewListeners = new CopyOnWriteArrayList<>();
  private final AtomicReference<RegistryState> state = new AtomicReference<>(RegistryState.EMPTY);
  private final AtomicBoolean following = new AtomicBoolean();
  private final Set<GraphRequest> requests = ConcurrentHashMap.newKeySet();
  private final Set<ViewRequest> viewRequests = ConcurrentHashMap.newKeySet();
  private volatile @Nullable NetworkView latestView;
  private volatile @Nullable HedgedRequest firstPageRequest;

  /** Names a version that the voters have saved with another content than this process knows. */
  private volatile @Nullable String reusedVersion;

  // The compiler thread writes these. The list holds the most recently compiled graph first.
  private volatile List<MappingGraph> cachedGraphs = List.of();
  private @Nullable GraphCompiler compiler;

  private record GraphRequest(long version, CompletableFuture<MappingGraph> result) {}

  private record ViewRequest(Versions minVersions, CompletableFuture<NetworkView> result) {}

  GraphFollower(Transport transport) {
    this.transport = transport;
  }

  /** Returns whether this call started the following. */
  boolean startFollowing() {
    boolean started = following.compareAndSet(false, true);
    if (started) {
      scheduleCompilation();
    }
    return started;
  }

  boolean isFollowing() {
    return following.get();
  }

  long getVersion() {
    return getState().getVersion();
  }

  Versions getVersions() {
    return getState().getVersions();
  }

  @Nullable NetworkView getLatestView() {
    return latestView;
  }

  void addListener(Consumer<MappingGraph> listener) {
    listeners.add(listener);
  }

  void addViewListener(Consumer<NetworkView> listener) {
    viewListeners.add(listener);
  }

  @Nullable MappingGraph findCompiledGraph(long version) {
    if (version < getState().getOldestVersion()) {
      return null;
    }
    NetworkView latest = latestView;
    if (latest != null && latest.graph().version() == version) {
      return latest.graph();
    }
    return cachedGraphs.stream().filter(graph -> graph.version() == version).findAny().orElse(null);
  }

  /**
   * Returns a future that completes once {@code version} has arrived. The caller limits the wait.
   */
  CompletableFuture<MappingGraph> requestGraph(long version) {
    GraphRequest request = new GraphRequest(version, new CompletableFuture<>());
    requests.add(request);
    var _ = request.result.whenComplete((graph, failure) -> requests.remove(request));
    if (version <= getVersion()) {
      scheduleCompilation();
    }
    return request.result;
  }

  /**
   * Like {@link #requestGraph}, for the first view that is at least as new as {@code minVersions}.
   */
  CompletableFuture<NetworkView> requestView(Versions minVersions) {
    ViewRequest request = new ViewRequest(minVersions, new CompletableFuture<>());
    viewRequests.add(request);
    var _ = request.result.whenComplete((view, failure) -> viewRequests.remove(request));
    if (!minVersions.isNewerThan(getVersions())) {
      scheduleCompilation();
    }
    return request.result;
  }

  CompletableFuture<Long> fetchVersions(String voter, Versions versions) {
    HedgedRequest running = firstPageRequest;
    if (running != null && versions.isNewerThan(getVersions())) {
      running.offerVoter(voter);
    }
    return fetcher.fetchVersion(voter, countChanges(versions));
  }

  /** Throws if {@code status}, or an earlier reply, shows that the voters have reused a version. */
  void checkHistory(NodeStatus status) {
    checkDataVersion(getState(), status.dataVersion(), status.manifestHash());
    checkVersion(status.version(), status.versionHash());
  }

  /** Takes {@code committedState} if it is newer. */
  void offerState(RegistryState committedState) {
    state.accumulateAndGet(
        committedState,
        (known, offered) ->
            offered.getVersions().isNewerThan(known.getVersions()) ? offered : known);
    if (isFollowing()) {
      scheduleCompilation();
    }
  }

  @Override
  public void close() {
    compilerThread.shutdownNow();
  }

  /** Returns a number that grows with each state, since no change lowers either version. */
  private static long countChanges(Versions versions) {
    return versions.version() + versions.dataVersion();
  }

  private RegistryState getState() {
    return state.get();
  }

  private void checkVersion(long version, OptionalLong hash) {
    checkReuse(getState().conflictsWith(version, hash) ? "version " + version : null);
  }

  private void checkDataVersion(RegistryState known, long dataVersion, long manifestHash) {
    checkReuse(
        known.getManifests().dataVersion() == dataVersion && known.getManifestHash() != manifestHash
            ? "data version " + dataVersion
            : null);
  }

  private void checkReuse(@Nullable String foundVersion) {
    if (reusedVersion == null && foundVersion != null) {
      reusedVersion = foundVersion;
      LOGGER.error("the voters have saved {} twice, so they have lost changes", foundVersion);
    }
    if (reusedVersion != null) {
      PeerQueryException error =
          new PeerQueryException(
              ErrorCode.VERSION_UNCONFIRMED,
              "the voters have saved "
                  + reusedVersion
                  + " twice, as after a restore from backups, and have lost acknowledged changes; see 'peerquery peer recover --help'");
      requests.forEach(request -> request.result.completeExceptionally(error));
      viewRequests.forEach(request -> request.result.completeExceptionally(error));
      throw error;
    }
  }

  /**
   * Fetches the delta from {@code base}. The voter that delivers the first page supplies the rest,
   * so one with a slow link delays no version that another has.
   */
  private CompletableFuture<Long> fetchFirstPage(String voter, RegistryState base) {
    byte[] payload = StateReads.encodeDeltaRequest(base.getVersions(), 0);
    // Two copies of the page may share this member's link.
    HedgedRequest request =
        new HedgedRequest(
            voter,
            2 * PAGE_TIMEOUT_MILLIS,
            (source, deadline) -> transport.sendRequest(source, Protocol.DELTA, payload, deadline));
    firstPageRequest = request;
    return request
        .sendRequest()
        .whenComplete((_, _) -> firstPageRequest = null)
        .thenComposeAsync(
            reply -> applyPage(reply.voter(), base, null, reply.payload()), compilerThread);
  }

  private CompletableFuture<Long> fetchNextPage(String voter, RegistryState base, Delta received) {
    byte[] request = StateReads.encodeDeltaRequest(base.getVersions(), received.revisions().size());
    return transport
        .sendRequest(voter, Protocol.DELTA, request, Deadline.afterMillis(PAGE_TIMEOUT_MILLIS))
        .thenComposeAsync(reply -> applyPage(voter, base, received, reply), compilerThread);
  }

  /** Appends the page in {@code reply} to those in {@code received}, and fetches the rest. */
  private CompletableFuture<Long> applyPage(
      String voter, RegistryState base, @Nullable Delta received, byte[] reply) {
    StateReads.DeltaPage page = StateReads.decodeDeltaPage(reply);
    Delta delta = page.delta();
    if (received != null) {
      if (delta.oldestVersion() != received.oldestVersion()
          || delta.version() < received.version()) {
        return fetchFirstPage(voter, base);
      }
      delta =
          delta.replaceRevisions(
              Stream.concat(received.revisions().stream(), delta.revisions().stream()).toList());
    }
    if (!page.isLast()) {
      return fetchNextPage(voter, base, delta);
    }
    if (delta.oldestVersion() > getVersion()) {
      // No version that this process knows can be requested any more, as after 'peer recover'.
      reusedVersion = null;
    }
    checkVersion(base.getVersion(), page.baseHash());
    if (delta.getVersions().isNewerThan(base.getVersions())) {
      RegistryState next =
          (delta.baseVersion() == 0 ? RegistryState.EMPTY : base).applyDelta(delta);
      checkDataVersion(next, delta.manifests().dataVersion(), page.manifestHash());
      offerState(next);
    }
    return CompletableFuture.completedFuture(delta.version());
  }

  private void scheduleCompilation() {
    // A full queue holds a task that will do the same work.
    var _ =
        Tasks.submitTask(
            compilerThread,
            () -> {
              try {
                compileRequestedGraphs();
              } catch (RuntimeException | Error e) {
                LOGGER.error("cannot compile version {} of the mapping graph", getVersion(), e);
              }
              return true;
            });
  }

  private void compileRequestedGraphs() {
    RegistryState current = getState();
    NetworkView latest = latestView;
    if (current.getVersion() == 0) {
      return;
    }
    boolean hasNewGraph = latest == null || current.getVersion() > latest.graph().version();
    if (latest == null || current.getVersions().isNewerThan(latest.getVersions())) {
      latest =
          NetworkView.createView(
                  latest == null || hasNewGraph
                      ? compileGraph(current, current.getVersion())
                      : latest.graph(),
                  current.getManifests())
              .withDepartures(
                  latest == null || hasNewGraph
                      ? current.listDepartureVersions()
                      : latest.departureVersions());
      latestView = latest;
      for (Consumer<NetworkView> listener : viewListeners) {
        listener.accept(latest);
      }
    }
    completeRequests(current, latest);
    if (hasNewGraph) {
      for (Consumer<MappingGraph> listener : listeners) {
        listener.accept(latest.graph());
      }
    }
  }

  private void completeRequests(RegistryState current, NetworkView view) {
    for (ViewRequest request : viewRequests) {
      if (!request.minVersions.isNewerThan(view.getVersions())) {
        request.result.complete(view);
      }
    }
    GraphRequest uncompiled = null;
    for (GraphRequest request : requests) {
      MappingGraph compiled = findCompiledGraph(request.version);
      if (compiled != null) {
        request.result.complete(compiled);
      } else if (request.version <= current.getVersion()) {
        uncompiled = request;
      }
    }
    if (uncompiled != null) {
      try {
        uncompiled.result.complete(compileGraph(current, uncompiled.version));
      } catch (PeerQueryException e) {
        uncompiled.result.completeExceptionally(e);
      }
      // A new version, for which all other queries wait, goes before the next earlier one.
      scheduleCompilation();
    }
  }

  private MappingGraph compileGraph(RegistryState current, long version) {
    if (compiler == null) {
      compiler = new GraphCompiler();
    }
    MappingGraph graph =
        compiler.addRetainedLinks(current, compiler.compileGraph(current, version));
    cachedGraphs =
        Stream.concat(Stream.of(graph), cachedGraphs.stream()).limit(CACHED_GRAPH_COUNT).toList();
    return graph;
  }
}
