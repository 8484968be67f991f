package org.peerquery.coordinate;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.coordinate.QueryCounters.Counter;
import org.peerquery.coordinate.coverage.NameTable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.ServiceProto.QueryReply;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Transport;
import org.peerquery.wire.Messages;

/**
 * Passes each query to a coordinator. Thread-safe.
 *
 * <p>A query only reads, so it can be sent again whatever became of an attempt. It goes to one
 * coordinator after another while they are down or starting, and to a second one if the first is
 * busy or cannot confirm the version. If all were starting, it goes to one that has finished its
 * warm-up, or to a stand-in that is still warm, and only then to a cold one, without the option to
 * decline. If no coordinator is alive, it goes to one of the {@link StandIns}. Failing that, it
 * runs at this peer in a small network, and in a large one waits for a coordinator to return.
 *
 * <p>An attempt that ends without a reply may have ended its process, so those are limited.
 */
final class QueryForwarder implements AutoCloseable {
  private static final int MAX_REMOTE_STAND_IN_COUNT = 2;

  /** Outlasts a pause of all coordinators, and the confirmation of a {@link CoordinatorOutage}. */
  private static final long MAX_OUTAGE_WAIT_MILLIS = 8_000;

  private static final long OUTAGE_POLL_MILLIS = 50;
  private static final long STAND_IN_RETRY_MILLIS = 500;

  private static final long OVERLOAD_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int MAX_TIMED_REPLY_BYTES = 64 << 10;

  /** A larger request is rare, and so a likely cause of the failure that it coincides with. */
  private static final int MAX_RESENT_BODY_BYTES = 64 << 10;

  private static final Set<ErrorCode> UNREACHABLE_CODES =
      Set.of(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.MALFORMED_MESSAGE);

  private static final Set<ErrorCode> DEPARTURE_CODES =
      Set.of(ErrorCode.FORBIDDEN, ErrorCode.VERSION_UNCONFIRMED);

  /** Without a majority, this delays the refusal of a query. */
  private static final long REFRESH_TIMEOUT_MILLIS = 500;

  private final Transport transport;
  private final AddressBook addressBook;
  private final CoordinatorRanking ranking;
  private final CoordinatorHost host;
  private final QueryCounters counters;

  private final ResponseWriter responseWriter = new ResponseWriter();

  /**
   * The members that were down or starting, and have taken no query since. Even a decline is slow
   * in a new process, so these get only copies of the queries while another coordinator serves.
   */
  private final Set<String> returningNames = ConcurrentHashMap.newKeySet();

  /** Until when the latest refusal by all coordinators counts as evidence of overload. */
  private volatile long overloadEndNanos = System.nanoTime();

  /** When a voter of a large network is next asked to stand in, after it has failed to. */
  private volatile Deadline standInRetry = Deadline.afterMillis(0);

  QueryForwarder(
      Transport transport,
      AddressBook addressBook,
      CoordinatorRanking ranking,
      CoordinatorHost host,
      QueryCounters counters) {
    this.transport = transport;
    this.addressBook = addressBook;
    this.ranking = ranking;
    this.host = host;
    this.counters = counters;
  }

  /** Completes {@code response} by {@code deadline}. */
  void forwardQuery(QueryCall call, Deadline deadline, CompletableFuture<QueryResponse> response) {
    new Route(call, deadline, response).sendAttempt();
  }

  @Override
  public void close() {
    responseWriter.close();
  }

  /** If so, silent coordinators are probably overloaded, and a second one would refuse too. */
  private boolean wasRefusedRecently() {
    return !ranking.getCoordinators().isEmpty() && System.nanoTime() - overloadEndNanos < 0;
  }

  private void recordAvailability(String target, @Nullable Throwable failure) {
    ErrorCode code = failure == null ? null : QueryRouter.getErrorCode(failure);
    if (failure != null
        && code == ErrorCode.UNAVAILABLE
        && RampUp.Decision.parseFailure(failure) != RampUp.Decision.DECLINE_BUSY
        && !target.equals(transport.getLocalName())) {
      returningNames.add(target);
    } else if (code != ErrorCode.DEADLINE_EXCEEDED && code != ErrorCode.OUTCOME_UNKNOWN) {
      returningNames.remove(target);
    }
  }

  private boolean mayRunLocally() {
    return ranking.getCoordinators().isEmpty() || StandIns.isSmallNetwork(addressBook);
  }

  /** The attempts of one query, which never overlap. */
  private final class Route {
    private final QueryCall call;
    private final Deadline deadline;
    private final CompletableFuture<QueryResponse> response;
    private final Set<String> triedNames = new HashSet<>();

    /** The coordinators that failed although they had no option to decline. */
    private final Set<String> failedNames = new HashSet<>();

    private final Set<String> departedNames = new HashSet<>();
    private boolean wasDeclined;
    private boolean hasLostAttempt;
    private int standInCount;
    private @Nullable Deadline outageWait;
    private @Nullable String rampingName;
    private boolean hasTriedWarmStandIn;

    Route(QueryCall call, Deadline deadline, CompletableFuture<QueryResponse> response) {
      this.call = call;
      this.deadline = deadline;
      this.response = response;
    }

    void sendAttempt() {
      String untried = chooseUntriedCoordinator();
      String declining = untried != null ? untried : chooseWarmStandIn();
      String chosen = declining != null ? declining : chooseTriedCoordinator();
      if (chosen == null && wasRefusedRecently()) {
        response.completeExceptionally(
            new PeerQueryException(
                ErrorCode.OVERLOADED, "the coordinators are too busy to respond; retry later"));
        return;
      }
      String target = chosen != null ? chosen : chooseStandIn();
      if (target == null) {
        awaitCoordinator();
        return;
      }
      NameTable names = responseWriter.getNames();
      ForwardedQuery query =
          new ForwardedQuery(
              call,
              declining != null && !wasDeclined && ranking.getCoordinators().size() > 1,
              names.getId());
      triedNames.add(target);
      long startNanos = System.nanoTime();
      CompletableFuture<QueryReply> reply =
          target.equals(transport.getLocalName())
              ? coordinateLocally(query, chosen == null)
              : sendQuery(target, query)
                  .thenApply(payload -> Messages.parseMessage(QueryReply.parser(), payload));
      ranking.addActiveCount(target, 1);
      var _ =
          enforceDeadline(reply)
              .thenCompose(
                  received -> {
                    recordDelay(target, received, System.nanoTime() - startNanos);

                    return enforceDeadline(responseWriter.writeResponse(call, received, names));
                  })
              .whenComplete(
                  (written, failure) -> {
                    ranking.addActiveCount(target, -1);
                    recordAvailability(target, failure);
                    if (failure != null
                        && QueryRouter.getErrorCode(failure) == ErrorCode.DEADLINE_EXCEEDED
                        && !deadline.isCancelled()) {
                      ranking.recordMissedDeadline(target);
                    }
                    if (failure != null && RampUp.Decision.parseFailure(failure).isRampingUp()) {
                      rampingName = target;
                    }
                    if (failure == null) {
                      response.complete(written);
                    } else if (reply.state() == Future.State.SUCCESS
                        && QueryRouter.getErrorCode(failure) == ErrorCode.OVERLOADED) {
                      // This peer lacks the memory, so another coordinator would not help.
                      response.completeExceptionally(failure);
                    } else if ((chosen != null
                            ? recordFailure(
                                target, query.mayDecline(), QueryRouter.getErrorCode(failure))
                            : canReplaceStandIn(target, QueryRouter.getErrorCode(failure)))
                        && reserveResend(QueryRouter.getErrorCode(failure))) {
                      counters.addCount(Counter.QUERIES_REROUTED, 1);
                      sendAttempt();
                    } else {
                      failUnlessDeparted(target, failure);
                    }
                  });
    }

    private @Nullable String chooseUntriedCoordinator() {
      Predicate<String> isEligible = name -> !triedNames.contains(name) && isAlive(name);
      String first = ranking.chooseCoordinator(call.body().sql(), isEligible);
      if (first == null || !returningNames.contains(first)) {
        return first;
      }
      String warm =
          ranking.chooseCoordinator(
              call.body().sql(), isEligible.and(name -> !returningNames.contains(name)));
      if (warm != null && triedNames.isEmpty()) {
        sendCopy(first);
      }
      return warm != null ? warm : first;
    }

    /** The copy warms the caches of {@code target}, and shows when it takes queries again. */
    private void sendCopy(String target) {
      if (call.request().body().length <= MAX_RESENT_BODY_BYTES) {
        ForwardedQuery copy =
            new ForwardedQuery(call, /* mayDecline= */ true, responseWriter.getNames().getId());
        var _ =
            transport
                .sendRequest(target, ForwardedQuery.TYPE, copy.encodePayload(), deadline)
                .whenComplete((_, failure) -> recordAvailability(target, failure));
      }
    }

    private @Nullable String chooseTriedCoordinator() {
      Predicate<String> isEligible = name -> !failedNames.contains(name) && isAlive(name);
      return rampingName != null && isEligible.test(rampingName)
          ? rampingName
          : ranking.chooseCoordinator(call.body().sql(), isEligible);
    }

    /**
     * Returns the member that would have stood in, once, if the only choice is a cold coordinator.
     */
    private @Nullable String chooseWarmStandIn() {
      if (hasTriedWarmStandIn
          || wasDeclined
          || hasLostAttempt
          || rampingName != null
          || chooseTriedCoordinator() == null) {
        return null;
      }
      hasTriedWarmStandIn = true;
      String standIn = StandIns.chooseStandIn(addressBook, this::isAlive);
      return transport.getLocalName().equals(standIn) && !host.isStandingIn() ? null : standIn;
    }

    private CompletableFuture<QueryReply> coordinateLocally(
        ForwardedQuery query, boolean standsIn) {
      return !standsIn || mayRunLocally() || host.mayStandIn()
          ? host.coordinateQuery(query, deadline)
          : CompletableFuture.failedFuture(
              new PeerQueryException(
                  ErrorCode.UNAVAILABLE, "no coordinator responds; retry later"));
    }

    /**
     * The failure that cost the first attempt, such as a gateway's exit, may have ended other
     * connections unnoticed. The last attempt must not be lost in one of them.
     */
    private CompletableFuture<byte[]> sendQuery(String target, ForwardedQuery query) {
      CompletableFuture<?> verification =
          hasLostAttempt
              ? transport.verifyConnection(target, deadline)
              : CompletableFuture.completedFuture(true);
      return verification.thenCompose(
          _ -> transport.sendRequest(target, ForwardedQuery.TYPE, query.encodePayload(), deadline));
    }

    /** A member that has left refuses queries, and this peer's directory may still list it. */
    private void failUnlessDeparted(String target, Throwable failure) {
      if (target.equals(transport.getLocalName())
          || !DEPARTURE_CODES.contains(QueryRouter.getErrorCode(failure))) {
        response.completeExceptionally(failure);
        return;
      }
      var _ =
          addressBook
              .refreshMembers()
              .copy()
              .orTimeout(
                  Math.min(REFRESH_TIMEOUT_MILLIS, deadline.getRemainingMillis()),
                  TimeUnit.MILLISECONDS)
              .whenComplete(
                  (_, _) -> {
                    if (addressBook.findMember(target) == null
                        && !deadline.isExpired()
                        && departedNames.add(target)) {
                      failedNames.add(target);
                      counters.addCount(Counter.QUERIES_REROUTED, 1);
                      sendAttempt();
                    } else {
                      response.completeExceptionally(failure);
                    }
                  });
    }

    /** Returns false if another attempt could let this query end one process after another. */
    private boolean reserveResend(ErrorCode code) {
      if (code != ErrorCode.OUTCOME_UNKNOWN) {
        return true;
      }
      boolean isFirstLoss = !hasLostAttempt;
      hasLostAttempt = true;
      return isFirstLoss && call.request().body().length <= MAX_RESENT_BODY_BYTES;
    }

    /** Repeats {@link #sendAttempt} until half of the time that was left has passed. */
    private void awaitCoordinator() {
      if (outageWait == null) {
        outageWait =
            Deadline.afterMillis(
                Math.min(MAX_OUTAGE_WAIT_MILLIS, deadline.getRemainingMillis() / 2));
      }
      if (outageWait.isExpired() || deadline.isExpired()) {
        response.completeExceptionally(
            new PeerQueryException(
                ErrorCode.UNAVAILABLE,
                "none of the "
                    + ranking.getCoordinators().size()
                    + " coordinators responds; retry later, or give another member the coordinator role"));
        return;
      }
      failedNames.removeIf(name -> !isAlive(name));
      CompletableFuture.delayedExecutor(
              OUTAGE_POLL_MILLIS, TimeUnit.MILLISECONDS, transport::queueTask)
          .execute(this::sendAttempt);
    }

    private @Nullable String chooseStandIn() {
      if (!mayRunLocally()) {
        return standInRetry.isExpired() ? StandIns.chooseStandIn(addressBook, this::isAlive) : null;
      }
      String standIn =
          ranking.getCoordinators().isEmpty() || standInCount++ >= MAX_REMOTE_STAND_IN_COUNT
              ? null
              : StandIns.chooseStandIn(
                  addressBook, name -> !triedNames.contains(name) && isAlive(name));
      return standIn != null ? standIn : transport.getLocalName();
    }

    private boolean canReplaceStandIn(String standIn, ErrorCode code) {
      if (UNREACHABLE_CODES.contains(code) || code == ErrorCode.VERSION_UNCONFIRMED) {
        standInRetry = Deadline.afterMillis(STAND_IN_RETRY_MILLIS);
      }
      return (!standIn.equals(transport.getLocalName()) || !mayRunLocally())
          && !deadline.isExpired()
          && (UNREACHABLE_CODES.contains(code) || code == ErrorCode.VERSION_UNCONFIRMED);
    }

    /** A large reply's time in transit says nothing about the next one's. */
    private void recordDelay(String target, QueryReply reply, long elapsedNanos) {
      ranking.recordDelay(
          target,
          reply.getWaitNanos(),
          reply.getSerializedSize() > MAX_TIMED_REPLY_BYTES
              ? 0
              : elapsedNanos - reply.getServiceNanos());
    }

    /**
     * Uses a timer that is on no event loop. A worker checks the deadline only between steps, and
     * the transport's timer stops while its event loop is blocked.
     */
    private <T> CompletableFuture<T> enforceDeadline(CompletableFuture<T> work) {
      return work.isDone()
          ? work
          : work.copy()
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

    /** Returns whether another attempt could succeed. */
    private boolean recordFailure(String target, boolean mayDecline, ErrorCode code) {
      // A lost connection may be the fault of a gateway, and the next attempt verifies its own.
      if (!mayDecline && code != ErrorCode.OUTCOME_UNKNOWN) {
        failedNames.add(target);
      }
      if (code == ErrorCode.OVERLOADED && (!mayDecline || wasRefusedRecently())) {
        // Only the refusal of a last resort shows that no other coordinator has room.
        if (!mayDecline) {
          overloadEndNanos = System.nanoTime() + OVERLOAD_PERIOD_NANOS;
        }
        return false;
      }
      boolean declined = code == ErrorCode.OVERLOADED || code == ErrorCode.VERSION_UNCONFIRMED;
      wasDeclined |= declined;
      return !deadline.isExpired()
          && (UNREACHABLE_CODES.contains(code) || (mayDecline && declined));
    }

    private boolean isAlive(String name) {
      if (name.equals(transport.getLocalName()) || !transport.isSuspected(name)) {
        return true;
      }
      returningNames.add(name);
      return false;
    }
  }
}
