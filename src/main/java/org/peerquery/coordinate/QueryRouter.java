package org.peerquery.coordinate;

import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.peerquery.coordinate.ConcurrencyLimit.LoadSignal;
import org.peerquery.coordinate.QueryCounters.Counter;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.GraphSource;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Message;
import org.peerquery.transport.Transport;

/**
 * Passes each query to a coordinator, and serves as one for other peers.
 *
 * <p>A query only reads, so it can be sent again whatever became of an attempt. It goes to one
 * coordinator after another while they are down or starting, and to a second one if the first is
 * busy or cannot confirm the version. Those that were starting are then asked without the option to
 * decline. This peer runs the query itself only if no coordinator is alive, since that makes it
 * load the parser and the graph. In a large network it never does: an overload can make all
 * coordinators look silent, and hundreds of peers that then compile the graph would make it
 * permanent.
 */
public final class QueryRouter implements QueryService, AutoCloseable {
  private static final long MAX_REPLY_MARGIN_MILLIS = 100;

  /** A query with a shorter timeout can miss its deadline on an idle network. */
  private static final long MIN_CONGESTED_TIMEOUT_MILLIS = 1_000;

  /** Up to this many members, compiling the graph takes about a second. */
  private static final int MAX_SMALL_NETWORK_SIZE = 64;

  private static final Set<ErrorCode> UNREACHABLE_CODES =
      Set.of(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.MALFORMED_MESSAGE);

  private final Transport transport;
  private final AddressBook addressBook;
  private final GraphSource graphs;
  private final Dispatcher dispatcher;
  private final CoordinatorRanking ranking;
  private final QueryCounters counters = new QueryCounters();
  private final QueryLog log = new QueryLog();
  private final Admission admission = new Admission(new AskerLimit(System::nanoTime));
  private final RequestBudget requestBudget = new RequestBudget();
  private @Nullable Coordinator coordinator;

  /** Until when the latest refusal by a coordinator counts as evidence of overload. */
  private volatile long overloadEndNanos = System.nanoTime();

  private QueryRouter(
      Transport transport, AddressBook addressBook, GraphSource graphs, Dispatcher dispatcher) {
    this.transport = transport;
    this.addressBook = addressBook;
    this.graphs = graphs;
    this.dispatcher = dispatcher;
    this.ranking = new CoordinatorRanking(transport.getLocalName());
  }

  /** Registers the router with {@code transport}, which must not listen yet. */
  public static QueryRouter start(
      Transport transport, AddressBook addressBook, GraphSource graphs, Dispatcher dispatcher) {
    QueryRouter router = new QueryRouter(transport, addressBook, graphs, dispatcher);
    transport.registerRequestHandler(ForwardedQuery.TYPE, router::handleForwardedQuery);
    addressBook.addChangeListener(router::followMembers);
    router.followMembers();
    return router;
  }

  /**
   * Prepares this peer for its first query, once the member directory is loaded. The future waits
   * for the warm-up only on a network's sole coordinator; any other passes queries on meanwhile.
   */
  public CompletableFuture<?> warmUp() {
    followMembers();
    // Loads the JSON parser's classes.
    QueryBody.parseBody("{\"sql\": \"\", \"params\": [1]}".getBytes(StandardCharsets.UTF_8));
    return ranking.getCoordinators().equals(List.of(transport.getLocalName()))
        ? getCoordinator().startWarmUp()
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
  public boolean shedRequest() {
    if (!admission.isShedding(transport.getLocalName())) {
      return false;
    }
    counters.addCount(Counter.QUERIES_ASKED, 1);
    counters.addCount(Counter.QUERIES_REFUSED, 1);
    return true;
  }

  @Override
  public CompletableFuture<QueryResponse> submitRequest(QueryRequest request) {
    counters.addCount(Counter.QUERIES_ASKED, 1);
    CompletableFuture<QueryResponse> response = new CompletableFuture<>();
    var _ =
        response.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                counters.addCount(
                    getErrorCode(failure) == ErrorCode.OVERLOADED
                        ? Counter.QUERIES_REFUSED
                        : Counter.QUERIES_FAILED,
                    1);
              }
            });
    try {
      requestBudget.reserveBytes(request.body().length, response);
      QueryCall call =
          new QueryCall(
              ThreadLocalRandom.current().nextLong(), request, QueryBody.parseBody(request.body()));
      long timeoutMillis = call.body().timeoutMillis();
      long ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - request.arrivalNanos());
      boolean wasReadLate = ageMillis > Math.max(MAX_REPLY_MARGIN_MILLIS, timeoutMillis / 10);
      Deadline deadline =
          Deadline.afterMillis(timeoutMillis - computeReplyMarginMillis(timeoutMillis) - ageMillis);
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
      var _ =
          admission
              .acquirePermit(request.asker(), deadline.getRemainingMillis() / 3)
              .thenAccept(
                  permit -> new Route(call, deadline, response).startAttempts(permit, wasReadLate))
              .exceptionally(
                  failure -> {
                    response.completeExceptionally(failure);
                    return null;
                  });
    } catch (RuntimeException e) {
      response.completeExceptionally(e);
    }
    return response;
  }

  @Override
  public synchronized void close() {
    if (coordinator != null) {
      coordinator.close();
    }
  }

  static ErrorCode getErrorCode(Throwable failure) {
    return (failure instanceof CompletionException ? failure.getCause() : failure)
            instanceof PeerQueryException coded
        ? coded.getCode()
        : ErrorCode.INTERNAL_ERROR;
  }

  private void followMembers() {
    List<String> coordinators = ranking.updateMembers(addressBook);
    if (coordinators.contains(transport.getLocalName())) {
      var _ = getCoordinator().startWarmUp();
    } else if (!coordinators.isEmpty()) {
      // A peer that is seldom asked must not pay for a TLS handshake when it is.
      transport.connectPeer(coordinators.getFirst());
    }
  }

  synchronized Coordinator getCoordinator() {
    if (coordinator == null) {
      coordinator = new Coordinator(transport.getLocalName(), graphs, dispatcher, counters);
    }
    return coordinator;
  }

  private CompletableFuture<byte[]> handleForwardedQuery(Message message) {
    if (!ranking.getCoordinators().contains(transport.getLocalName())) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE, "peer '" + transport.getLocalName() + "' is not a coordinator");
    }
    CompletableFuture<Message> admitted = new CompletableFuture<>();
    CompletableFuture<byte[]> reply =
        admitted
            .thenApply(ForwardedQuery::decodeMessage)
            .thenCompose(query -> coordinateQuery(query, message.deadline()));
    requestBudget.reserveBytes(message.payload().length, reply);
    admitted.complete(message);
    return reply;
  }

  private CompletableFuture<byte[]> coordinateQuery(ForwardedQuery query, Deadline deadline) {
    long replyMarginMillis = computeReplyMarginMillis(deadline.getRemainingMillis());
    return getCoordinator()
        .submitQuery(query.call(), query.mayDecline(), deadline.shortenBy(replyMarginMillis));
  }

  /** Returns the time that each hop reserves for passing the response on. */
  private static long computeReplyMarginMillis(long timeoutMillis) {
    return Math.min(MAX_REPLY_MARGIN_MILLIS, timeoutMillis / 20);
  }

  private static LoadSignal classifyLoad(
      QueryCall call, boolean wasReadLate, @Nullable Throwable failure) {
    if (wasReadLate) {
      // This peer's own event loop is the bottleneck, and a refusal costs it less than an answer.
      return LoadSignal.CONGESTION;
    }
    if (failure == null) {
      return LoadSignal.HEADROOM;
    }
    ErrorCode code = getErrorCode(failure);
    if (code == ErrorCode.VERSION_UNCONFIRMED) {
      // Queries that wait for a quorum must leave room for those that name their version.
      return LoadSignal.STALLED_PEERS;
    }
    return code == ErrorCode.OVERLOADED
            || (code == ErrorCode.DEADLINE_EXCEEDED
                && call.body().timeoutMillis() >= MIN_CONGESTED_TIMEOUT_MILLIS)
        ? LoadSignal.CONGESTION
        : LoadSignal.NONE;
  }

  /**
   * Does for a local query what the transport does for a forwarded one. A worker checks the
   * deadline only between steps, and a step on a busy or cold JVM can overrun it.
   */
  private static CompletableFuture<byte[]> enforceDeadline(
      CompletableFuture<byte[]> reply, Deadline deadline) {
    return reply
        .copy()
        .orTimeout(deadline.getRemainingMillis(), TimeUnit.MILLISECONDS)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    failure instanceof TimeoutException
                        ? new PeerQueryException(
                            ErrorCode.DEADLINE_EXCEEDED,
                            "the query did not finish within timeout_ms; retry, or raise timeout_ms")
                        : failure));
  }

  /** If so, silent coordinators are probably overloaded, and a second one would refuse too. */
  private boolean wasRefusedRecently() {
    return !ranking.getCoordinators().isEmpty() && System.nanoTime() - overloadEndNanos < 0;
  }

  private boolean mayStandIn() {
    return ranking.getCoordinators().isEmpty()
        || addressBook.listMembers().size() <= MAX_SMALL_NETWORK_SIZE;
  }

  /** The attempts of one query, which never overlap. */
  private final class Route {
    private final QueryCall call;
    private final Deadline deadline;
    private final CompletableFuture<QueryResponse> response;
    private final Set<String> triedNames = new HashSet<>();

    /** The coordinators that failed although they had no option to decline. */
    private final Set<String> failedNames = new HashSet<>();

    private boolean wasDeclined;

    Route(QueryCall call, Deadline deadline, CompletableFuture<QueryResponse> response) {
      this.call = call;
      this.deadline = deadline;
      this.response = response;
    }

    void startAttempts(Admission.Permit permit, boolean wasReadLate) {
      var _ =
          response.whenComplete(
              (_, failure) ->
                  admission.releasePermit(permit, classifyLoad(call, wasReadLate, failure)));
      if (!response.isDone()) {
        sendAttempt();
      }
    }

    private void sendAttempt() {
      String untried =
          ranking.chooseCoordinator(name -> !triedNames.contains(name) && isAlive(name));
      String chosen =
          untried != null
              ? untried
              : ranking.chooseCoordinator(name -> !failedNames.contains(name) && isAlive(name));
      if (chosen == null && wasRefusedRecently()) {
        response.completeExceptionally(
            new PeerQueryException(
                ErrorCode.OVERLOADED, "the coordinators are too busy to respond; retry later"));
        return;
      } else if (chosen == null && !mayStandIn()) {
        response.completeExceptionally(
            new PeerQueryException(
                ErrorCode.UNAVAILABLE,
                "none of the "
                    + ranking.getCoordinators().size()
                    + " coordinators responds; retry later, or give another member the coordinator role"));
        return;
      }
      String target = chosen != null ? chosen : transport.getLocalName();
      ForwardedQuery query =
          new ForwardedQuery(
              call,
              untried != null
                  && !wasDeclined
                  && !wasRefusedRecently()
                  && ranking.getCoordinators().size() > 1);
      triedNames.add(target);
      CompletableFuture<byte[]> reply =
          target.equals(transport.getLocalName())
              ? enforceDeadline(coordinateQuery(query, deadline), deadline)
              : transport.sendRequest(target, ForwardedQuery.TYPE, query.encodePayload(), deadline);
      ranking.addActiveCount(target, 1);
      var _ =
          reply.whenComplete(
              (body, failure) -> {
                ranking.addActiveCount(target, -1);
                if (failure == null) {
                  response.complete(new QueryResponse(body, call.request().acceptsGzip()));
                } else if (chosen != null
                    && recordFailure(target, query.mayDecline(), getErrorCode(failure))) {
                  counters.addCount(Counter.QUERIES_REROUTED, 1);
                  sendAttempt();
                } else {
                  response.completeExceptionally(failure);
                }
              });
    }

    /** Returns whether another attempt could succeed. */
    private boolean recordFailure(String target, boolean mayDecline, ErrorCode code) {
      if (!mayDecline) {
        failedNames.add(target);
        if (code == ErrorCode.OVERLOADED) {
          overloadEndNanos = System.nanoTime() + AskerLimit.CONGESTION_NANOS;
        }
      }
      boolean declined = code == ErrorCode.OVERLOADED || code == ErrorCode.VERSION_UNCONFIRMED;
      wasDeclined |= declined;
      return !deadline.isExpired()
          && (UNREACHABLE_CODES.contains(code) || (mayDecline && declined));
    }

    private boolean isAlive(String name) {
      return name.equals(transport.getLocalName()) || !transport.isSuspected(name);
    }
  }
}
