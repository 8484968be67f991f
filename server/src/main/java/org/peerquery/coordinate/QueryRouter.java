package org.peerquery.coordinate;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.coordinate.QueryCounters.Counter;
import org.peerquery.coordinate.admission.ClientQuota;
import org.peerquery.coordinate.admission.ClientThrottle;
import org.peerquery.coordinate.admission.RequestMemory;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.dispatch.MemoryPool;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.QueryBudget;
import org.peerquery.registry.GraphSource;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Member;
import org.peerquery.transport.Transport;

/** Passes the queries that are asked at this peer to a {@link QueryForwarder}. */
public final class QueryRouter implements QueryService, AutoCloseable {
  /** One client may have three quarters of this in progress, which is 512. */
  private static final int MAX_ACTIVE_COUNT = 683;

  /** A query that started with less time can miss its deadline on an idle network too. */
  private static final long MIN_SUFFICIENT_MILLIS = 1_000;

  private final Transport transport;
  private final AddressBook addressBook;
  private final CoordinatorHost host;
  private final QueryForwarder forwarder;
  private final CoordinatorRanking ranking;
  private final DistanceProber prober;
  private final QueryCounters counters = new QueryCounters();
  private final QueryLog log = new QueryLog();
  private final ClientThrottle throttle = new ClientThrottle(System::nanoTime);
  private final ClientQuota activeQueries = new ClientQuota(MAX_ACTIVE_COUNT, 0);

  private QueryRouter(
      Transport transport, AddressBook addressBook, GraphSource graphs, Dispatcher dispatcher) {
    this.transport = transport;
    this.addressBook = addressBook;
    this.ranking = new CoordinatorRanking(transport.getLocalName(), System::nanoTime);
    this.prober = new DistanceProber(transport, ranking);
    this.host =
        new CoordinatorHost(
            transport,
            addressBook,
            ranking,
            () -> new Coordinator(transport, graphs, dispatcher, counters, this::findFullName));
    this.forwarder = new QueryForwarder(transport, addressBook, ranking, host, counters);
  }

  private String findFullName(String peer) {
    Member member = addressBook.findMember(peer);
    return member == null ? "" : member.offer().fullName();
  }

  /** Registers the router with {@code transport}, which must not listen yet. */
  public static QueryRouter startRouter(
      Transport transport, AddressBook addressBook, GraphSource graphs, Dispatcher dispatcher) {
    QueryRouter router = new QueryRouter(transport, addressBook, graphs, dispatcher);
    transport.registerRequestHandler(ForwardedQuery.TYPE, router.host::handleForwardedQuery);
    addressBook.addChangeListener(router::followMembers);
    router.followMembers();
    return router;
  }

  /**
   * Prepares this peer for its first query, once the member directory is loaded. A coordinator
   * waits for its warm-up, since a rolling restart stops the next one once this is ready.
   */
  public CompletableFuture<?> warmUp() {
    followMembers();
    // Loads the JSON parser's classes.
    QueryBody.parseBody("{\"sql\": \"\", \"params\": [1]}".getBytes(StandardCharsets.UTF_8));
    return ranking.getCoordinators().contains(transport.getLocalName())
        ? getCoordinator().startWarmUp().getFirstRun()
        : CompletableFuture.completedFuture(null);
  }

  /** Compiles the graph if the network has no coordinators, so that this peer plans by itself. */
  public CompletableFuture<?> prepareLocalPlanning(Deadline deadline) {
    followMembers();
    return ranking.getCoordinators().isEmpty()
        ? getCoordinator().compileCurrentGraph(deadline)
        : CompletableFuture.completedFuture(null);
  }

  /** Returns the totals since the start, by metric name. */
  public Map<String, Long> getCounters() {
    return counters.getTotals();
  }

  @Override
  public boolean shedRequest(long clientId) {
    if (!throttle.isShedding(clientId, activeQueries.getUsedAmount(clientId))) {
      return false;
    }
    counters.addCount(Counter.QUERIES_ASKED, 1);
    counters.addCount(Counter.QUERIES_REFUSED, 1);

    return true;
  }

  @Override
  public CompletableFuture<QueryResponse> submitRequest(QueryRequest request, long transferNanos) {
    counters.addCount(Counter.QUERIES_ASKED, 1);
    CompletableFuture<QueryResponse> response = new CompletableFuture<>();
    var _ = response.whenComplete((_, failure) -> countFailure(failure));
    try {
      reserveQuery(request.clientId(), response);
      RequestMemory.reserveRequest(MemoryPool.SHARED, request.body().length, response);
      QueryCall call =
          new QueryCall(
              ThreadLocalRandom.current().nextLong(), request, QueryBody.parseBody(request.body()));
      long timeoutMillis = call.body().timeoutMillis();
      long ageMillis = computeAgeMillis(request.arrivalNanos());

      Deadline deadline =
          QueryBudget.createAskerDeadline(
              timeoutMillis, TimeUnit.NANOSECONDS.toMillis(transferNanos), ageMillis);
      var _ =
          response.whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  deadline.cancel();
                  if (!response.isCancelled()) {
                    log.logFailure(call, getErrorCode(failure));
                  }
                }
              });
      ranking.recordQuery();
      forwarder.forwardQuery(call, deadline, createOutcome(call, deadline, response));
      prober.refreshDistances();
    } catch (RuntimeException e) {
      response.completeExceptionally(e);
    }
    return response;
  }

  /**
   * Returns the future for the forwarder, whose result or diagnosed failure {@code response} gets.
   */
  private CompletableFuture<QueryResponse> createOutcome(
      QueryCall call, Deadline deadline, CompletableFuture<QueryResponse> response) {
    long initialMillis = deadline.getRemainingMillis();
    CompletableFuture<QueryResponse> outcome = new CompletableFuture<>();
    deadline.addCancelListener(() -> outcome.cancel(false));
    var _ =
        outcome.whenComplete(
            (written, failure) -> {
              recordOutcome(call.request().clientId(), failure, initialMillis);
              if (failure == null) {
                response.complete(written);
              } else if (isLayoutUnsaved(call, failure)) {
                response.completeExceptionally(
                    new PeerQueryException(
                        ErrorCode.UNAVAILABLE,
                        "this member's layout is not saved yet; retry once it has read its database or published its first snapshot",
                        failure));
              } else {
                response.completeExceptionally(
                    FailureDiagnosis.diagnoseFailure(
                        failure, call.body().timeoutMillis(), initialMillis));
              }
            });
    return outcome;
  }

  /** A graph lacks a member from its join until its first layout or snapshot is saved. */
  private boolean isLayoutUnsaved(QueryCall call, Throwable failure) {
    String asker = call.request().asker();
    return getErrorCode(failure) == ErrorCode.NOT_FOUND
        && call.body().version().isEmpty()
        && MappingGraph.isNonMemberError(failure, asker)
        && addressBook.findMember(asker) != null;
  }

  /** Lets the queries that this peer coordinates finish, and sends further ones elsewhere. */
  public void drainQueries() {
    host.drainQueries();
  }

  @Override
  public void close() {
    host.close();
    forwarder.close();
  }

  Coordinator getCoordinator() {
    return host.getCoordinator();
  }

  public static ErrorCode getErrorCode(Throwable failure) {
    return (failure instanceof CompletionException ? failure.getCause() : failure)
            instanceof PeerQueryException coded
        ? coded.getCode()
        : ErrorCode.INTERNAL_ERROR;
  }

  private static long computeAgeMillis(long arrivalNanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - arrivalNanos);
  }

  private void followMembers() {
    List<String> coordinators = ranking.updateMembers(addressBook);
    if (coordinators.contains(transport.getLocalName())) {
      var _ = getCoordinator().startWarmUp();
    }
    prober.refreshDistances();
  }

  private void reserveQuery(long clientId, CompletableFuture<?> response) {
    if (!activeQueries.tryReserve(clientId, 1)) {
      throw new PeerQueryException(
          ErrorCode.OVERLOADED,
          "this token has its share of the peer's queries in progress; retry later");
    }
    var _ = response.whenComplete((_, _) -> activeQueries.releaseAmount(clientId, 1));
  }

  /** A slow member gives partial answers, so a missed deadline counts as a refusal. */
  private void recordOutcome(long clientId, @Nullable Throwable failure, long initialMillis) {
    if (failure == null) {
      throttle.recordAnswer(clientId);
    } else if (getErrorCode(failure) == ErrorCode.OVERLOADED
        || (getErrorCode(failure) == ErrorCode.DEADLINE_EXCEEDED
            && initialMillis >= MIN_SUFFICIENT_MILLIS)) {
      throttle.recordRefusal(clientId);
    }
  }

  private void countFailure(@Nullable Throwable failure) {
    if (failure != null) {
      counters.addCount(
          getErrorCode(failure) == ErrorCode.OVERLOADED
              ? Counter.QUERIES_REFUSED
              : Counter.QUERIES_FAILED,
          1);
    }
  }
}
