package org.peerquery.coordinate;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.coordinate.admission.RequestMemory;
import org.peerquery.dispatch.MemoryPool;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.QueryBudget;
import org.peerquery.proto.ServiceProto.QueryReply;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Member;
import org.peerquery.transport.Message;
import org.peerquery.transport.Role;
import org.peerquery.transport.Transport;

/**
 * Passes local and forwarded queries to this peer's {@link Coordinator}, which it creates on first
 * use. Thread-safe.
 */
final class CoordinatorHost implements AutoCloseable {
  private static final long STAND_IN_IDLE_MILLIS = 30_000;

  private final Transport transport;
  private final AddressBook addressBook;
  private final CoordinatorRanking ranking;
  private final Supplier<Coordinator> coordinatorFactory;
  private final CoordinatorOutage outage;
  private @Nullable Coordinator coordinator;
  private volatile Deadline standInUse = Deadline.afterMillis(0);

  CoordinatorHost(
      Transport transport,
      AddressBook addressBook,
      CoordinatorRanking ranking,
      Supplier<Coordinator> coordinatorFactory) {
    this.transport = transport;
    this.addressBook = addressBook;
    this.ranking = ranking;
    this.coordinatorFactory = coordinatorFactory;
    outage = new CoordinatorOutage(transport, ranking::getCoordinators);
  }

  synchronized Coordinator getCoordinator() {
    if (coordinator == null) {
      coordinator = coordinatorFactory.get();
    }
    return coordinator;
  }

  CompletableFuture<byte[]> handleForwardedQuery(Message message) {
    CompletableFuture<Message> admitted = new CompletableFuture<>();
    CompletableFuture<byte[]> reply =
        admitted
            .thenApply(ForwardedQuery::decodeMessage)
            .thenApply(this::checkRole)
            .thenCompose(
                query -> coordinateQuery(query, message.deadline()).thenApply(query::encodeReply));
    RequestMemory.reserveRequest(MemoryPool.SHARED, message.payload().length, reply);
    admitted.complete(message);
    return reply;
  }

  CompletableFuture<QueryReply> coordinateQuery(ForwardedQuery query, Deadline deadline) {
    long startNanos = System.nanoTime();
    Coordinator running = getCoordinator();
    return running
        .submitQuery(
            query.call(), query.mayDecline(), QueryBudget.createCoordinatorDeadline(deadline))
        .thenApply(
            reply ->
                reply.toBuilder()
                    .setServiceNanos(System.nanoTime() - startNanos)
                    .setWaitNanos(running.getMeanWaitNanos())
                    .build());
  }

  /** A stand-in takes a query that it may decline only while it is still in use. */
  private ForwardedQuery checkRole(ForwardedQuery query) {
    if (ranking.getCoordinators().contains(transport.getLocalName())) {
      return query;
    }
    if (query.mayDecline() ? !isStandingIn() : !mayStandIn()) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE, "peer '" + transport.getLocalName() + "' is not a coordinator");
    }
    standInUse = Deadline.afterMillis(STAND_IN_IDLE_MILLIS);
    return query;
  }

  /**
   * Blocks for up to a few seconds. It holds no lock meanwhile, since the event loop needs that.
   */
  void drainQueries() {
    Coordinator running;
    synchronized (this) {
      running = coordinator;
    }
    if (running != null) {
      running.drainQueries();
    }
  }

  boolean isStandingIn() {
    return !standInUse.isExpired();
  }

  boolean mayStandIn() {
    Member local = addressBook.findMember(transport.getLocalName());
    return StandIns.isSmallNetwork(addressBook)
        || (local != null && local.hasRole(Role.VOTER) && outage.confirmOutage());
  }

  @Override
  public synchronized void close() {
    outage.stopProbes();
    if (coordinator != null) {
      coordinator.close();
    }
  }
}
