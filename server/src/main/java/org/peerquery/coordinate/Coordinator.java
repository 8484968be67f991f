package org.peerquery.coordinate;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerquery.coordinate.QueryCounters.Counter;
import org.peerquery.coordinate.admission.AdmissionController;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.dispatch.MemoryPool;
import org.peerquery.dispatch.MemoryReservation;
import org.peerquery.execute.PhaseTimer;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.NetworkView;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.QueryBudget;
import org.peerquery.model.UnreachedReason;
import org.peerquery.model.Versions;
import org.peerquery.model.WithdrawnCodeRows;
import org.peerquery.proto.ServiceProto.QueryReply;
import org.peerquery.registry.GraphSource;
import org.peerquery.transport.Transport;

/**
 * Pins a version for each query and runs it under admission control. Thread-safe; never blocks.
 *
 * <p>Each running query has a platform thread. The operating system preempts those, so on one core
 * a cached query overtakes a slow plan or a large merge, which it could not on virtual threads.
 */
final class Coordinator implements AutoCloseable {
  /** Bounds the responses that wait for a version that cannot be confirmed. */
  private static final int MAX_ACTIVE_COUNT = 2_048;

  /** Below the relays' minimum batch interval, which a query under load waits for in any case. */
  private static final long CONFIRMATION_INTERVAL_MILLIS = 20;

  private static final long DRAIN_TIMEOUT_MILLIS = 3_000;
  private static final long DRAIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final String name;
  private final GraphSource graphs;
  private final Dispatcher dispatcher;
  private final QueryCounters counters;
  private final UnaryOperator<String> fullNames;
  private final WorkerPool workers = new WorkerPool();
  private final AdmissionController admission;
  private final RampUp rampUp = new RampUp(System::nanoTime);
  private final StaleReads staleReads;
  private final ConfirmationBatcher firstConfirmations;
  private final AtomicInteger activeCount = new AtomicInteger();
  private final WithdrawnCodeRows withdrawnCodeRows = new WithdrawnCodeRows();
  private final Object pipelineLock = new Object();
  private volatile @Nullable QueryPipeline pipeline;
  private volatile @Nullable WarmUp warmUp;
  private volatile boolean isDraining;
  private volatile boolean hasAnswered;

  Coordinator(
      Transport transport,
      GraphSource graphs,
      Dispatcher dispatcher,
      QueryCounters counters,
      UnaryOperator<String> fullNames) {
    this.fullNames = fullNames;
    admission =
        new AdmissionController(
            Runtime.getRuntime().availableProcessors(), workers, transport::queueTask);
    staleReads = new StaleReads(transport, graphs);
    this.name = transport.getLocalName();
    this.graphs = graphs;
    this.dispatcher = dispatcher;
    this.counters = counters;
    this.firstConfirmations =
        new ConfirmationBatcher(
            () ->
                staleReads.confirmVersions(
                    Deadline.afterMillis(QueryBudget.FIRST_CONFIRMATION_MILLIS)),
            CONFIRMATION_INTERVAL_MILLIS);
  }

  /** Starts the warm-up of a member with the coordinator role, unless it has started. */
  synchronized WarmUp startWarmUp() {
    WarmUp started = warmUp;
    if (started == null) {
      staleReads.startRefreshes();
      started = WarmUp.startWarmUp(graphs, this::getPipeline, dispatcher, workers, rampUp);
      warmUp = started;
    }
    return started;
  }

  /** Loads and compiles the current graph. Later versions are then compiled as they arrive. */
  CompletableFuture<?> compileCurrentGraph(Deadline deadline) {
    staleReads.startRefreshes();
    return graphs
        .getCurrentView(deadline)
        .thenAcceptAsync(
            view -> {
              getPipeline().prepareGraph(view.graph());
            },
            workers);
  }

  /**
   * Returns the reply for the asking peer.
   *
   * @param mayDecline whether to fail at once with {@code UNAVAILABLE} while starting
   */
  CompletableFuture<QueryReply> submitQuery(QueryCall call, boolean mayDecline, Deadline deadline) {
    if (isDraining) {
      return createFailure(ErrorCode.UNAVAILABLE, "is stopping");
    }
    WarmUp started = warmUp;
    // A stand-in has no warm-up, and gets a query that it may decline only once it is warm.
    RampUp.Decision decision =
        started == null && hasAnswered
            ? RampUp.Decision.ACCEPT
            : rampUp.decideQuery(mayDecline, admission.isNearlyIdle());
    if (decision != RampUp.Decision.ACCEPT) {
      if (started != null && decision != RampUp.Decision.DECLINE_BUSY) {
        started.offerDeclinedQuery(call);
      }
      return createFailure(ErrorCode.UNAVAILABLE, decision.state);
    }
    if (activeCount.get() >= MAX_ACTIVE_COUNT) {
      return createFailure(ErrorCode.OVERLOADED, "is busy");
    }
    long arrivalNanos = System.nanoTime();
    CompletableFuture<QueryReply> response =
        call.body().maxStalenessMillis() > 0
            ? runAllowingStaleness(call, deadline)
            : runWithConfirmation(call, mayDecline, deadline);
    activeCount.incrementAndGet();
    return response.whenComplete(
        (_, failure) -> {
          activeCount.decrementAndGet();
          PhaseTimer.logQuery(call.id(), arrivalNanos, failure == null);
        });
  }

  long getMeanWaitNanos() {
    return admission.getMeanWaitNanos();
  }

  /** Refuses new queries, which their askers send elsewhere, and waits for the active ones. */
  void drainQueries() {
    isDraining = true;
    Deadline deadline = Deadline.afterMillis(DRAIN_TIMEOUT_MILLIS);
    while (activeCount.get() > 0 && !deadline.isExpired()) {
      LockSupport.parkNanos(DRAIN_POLL_NANOS);
    }
  }

  @Override
  public void close() {
    staleReads.stopRefreshes();
    workers.close();
  }

  private CompletableFuture<QueryReply> runWithConfirmation(
      QueryCall call, boolean mayDecline, Deadline deadline) {
    OptionalLong version = call.body().version();
    return version.isPresent()
        ? runOnNamedVersion(call, version.getAsLong(), mayDecline, deadline)
        : runOnCurrentVersion(call, mayDecline, deadline);
  }

  /** Gives the voters only the time of a first confirmation, since it needs the rest itself. */
  private CompletableFuture<QueryReply> runAllowingStaleness(QueryCall call, Deadline deadline) {
    return runWithConfirmation(call, /* mayDecline= */ true, deadline)
        .exceptionallyCompose(
            failure -> {
              if (QueryRouter.getErrorCode(failure) != ErrorCode.VERSION_UNCONFIRMED) {
                return CompletableFuture.failedFuture(failure);
              }
              CompletableFuture<QueryReply> stale =
                  staleReads.runQuery(
                      call.body(), deadline, view -> runInTime(call, view, deadline));
              return stale != null ? stale : CompletableFuture.failedFuture(failure);
            });
  }

  /**
   * Runs the query on the local view while its versions are being confirmed. Its answer, or its
   * error, counts only if no newer version or data version was acknowledged before the query
   * arrived.
   */
  private CompletableFuture<QueryReply> runOnCurrentVersion(
      QueryCall call, boolean mayDecline, Deadline deadline) {
    if (graphs.getLatestView() == null) {
      return confirmVersion(mayDecline, deadline)
          .thenCompose(versions -> runOnConfirmed(call, versions, deadline));
    }
    // A query that is refused costs the voters nothing, and one that has waited gets a newer view.
    return admitQuery(call, deadline)
        .thenCompose(permit -> runSpeculatively(call, mayDecline, deadline, permit));
  }

  private CompletableFuture<QueryReply> runSpeculatively(
      QueryCall call, boolean mayDecline, Deadline deadline, AdmissionController.Permit permit) {
    NetworkView localView = graphs.getLatestView();
    if (localView == null) {
      permit.close();
      return runOnCurrentVersion(call, mayDecline, deadline);
    }
    Deadline speculationDeadline = deadline.shortenBy(0);
    CompletableFuture<QueryReply> speculation =
        startWorker(call, localView, speculationDeadline, permit);
    // Only queries with the same confirmation timeout can share one.
    CompletableFuture<Versions> confirmation =
        mayDecline && deadline.getRemainingMillis() >= 2 * QueryBudget.FIRST_CONFIRMATION_MILLIS
            ? firstConfirmations.confirmVersion(speculation)
            : confirmVersion(mayDecline, deadline);
    // Without a majority, a finished reply waits here until its deadline.
    MemoryReservation waitingReply = new MemoryReservation(MemoryPool.SHARED);
    var _ = speculation.thenAccept(reply -> waitingReply.addBytes(reply.getJson().size()));
    return confirmation
        .whenComplete(
            (versions, failure) -> {
              waitingReply.close();
              if (failure != null || versions.isNewerThan(localView.getVersions())) {
                speculationDeadline.cancel();
              }
            })
        .thenCompose(
            versions -> {
              if (!versions.isNewerThan(localView.getVersions())) {
                return speculation;
              }
              counters.addCount(Counter.VERSION_RETRIES, 1);
              return runOnConfirmed(call, versions, deadline);
            });
  }

  /** Loads the current view first, since that fixes the members and their snapshots. */
  private CompletableFuture<QueryReply> runOnNamedVersion(
      QueryCall call, long version, boolean mayDecline, Deadline deadline) {
    return confirmVersion(mayDecline, deadline)
        .thenCompose(
            versions ->
                graphs
                    .getGraph(version, deadline)
                    .thenCompose(
                        graph ->
                            graphs
                                .getView(
                                    // The named version may be newer than the confirmed one.
                                    version > versions.version()
                                        ? new Versions(version, versions.dataVersion())
                                        : versions,
                                    deadline)
                                .thenCompose(
                                    view ->
                                        runInTime(
                                            call,
                                            withdrawnCodeRows.replaceGraph(view, graph),
                                            deadline))));
  }

  private CompletableFuture<Versions> confirmVersion(boolean mayDecline, Deadline deadline) {
    // If only this coordinator is cut off from the voters, the asker needs time to try another.
    return staleReads.confirmVersions(
        mayDecline ? QueryBudget.createFirstConfirmationDeadline(deadline) : deadline);
  }

  private CompletableFuture<QueryReply> runOnConfirmed(
      QueryCall call, Versions versions, Deadline deadline) {
    return graphs.getView(versions, deadline).thenCompose(view -> runInTime(call, view, deadline));
  }

  /** Refuses a query whose answer would only report healthy peers as timed out. */
  private CompletableFuture<QueryReply> runInTime(
      QueryCall call, NetworkView view, Deadline deadline) {
    return QueryBudget.hasTimeToExecute(deadline, call.body().timeoutMillis())
        ? admitQuery(call, deadline)
            .thenCompose(permit -> startWorker(call, view, deadline, permit))
        : createFailure(
            ErrorCode.VERSION_UNCONFIRMED,
            "obtained version "
                + view.graph().version()
                + " too late to ask the peers within timeout_ms");
  }

  private CompletableFuture<AdmissionController.Permit> admitQuery(
      QueryCall call, Deadline deadline) {
    return admission.admitQuery(call.request().asker(), call.request().clientId(), deadline);
  }

  private CompletableFuture<QueryReply> startWorker(
      QueryCall call, NetworkView view, Deadline deadline, AdmissionController.Permit permit) {
    try {
      return CompletableFuture.supplyAsync(
          () -> runAdmitted(call, view, deadline, permit), workers);
    } catch (RejectedExecutionException e) {
      permit.close();
      return createFailure(ErrorCode.UNAVAILABLE, "is shutting down or cannot start a thread");
    }
  }

  private QueryReply runAdmitted(
      QueryCall call, NetworkView view, Deadline deadline, AdmissionController.Permit permit) {
    try (permit) {
      permit.recordStart();
      dispatcher.prepareQuery();
      QueryReply reply =
          PhaseTimer.timeExecution(
              call.id(),
              () ->
                  getPipeline()
                      .runQuery(
                          call, withdrawnCodeRows.removeSuspended(view), deadline, permit, permit));
      permit.recordAnswer(
          reply.getJson().size(),
          reply
              .getCoverage()
              .getUnreachedReasonsList()
              .contains(UnreachedReason.OVERLOADED.getWireName()));
      hasAnswered = true;
      return reply;
    }
  }

  /** Creates the pipeline on a worker, because loading its classes would stall an event loop. */
  private QueryPipeline getPipeline() {
    synchronized (pipelineLock) {
      QueryPipeline current = pipeline;
      if (current == null) {
        current = new QueryPipeline(dispatcher, counters, fullNames);
        graphs.addGraphListener(current::prepareGraph);
        graphs.addViewListener(this::prepareSnapshots);
        prepareSnapshots(graphs.getLatestView());
        pipeline = current;
      }
      return current;
    }
  }

  private void prepareSnapshots(@Nullable NetworkView view) {
    if (view != null) {
      dispatcher.prepareSnapshots(view.manifests());
    }
  }

  private CompletableFuture<QueryReply> createFailure(ErrorCode code, String state) {
    return CompletableFuture.failedFuture(
        new PeerQueryException(code, "coordinator '" + name + "' " + state + "; retry later"));
  }
}
