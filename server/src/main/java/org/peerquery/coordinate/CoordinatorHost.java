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
import org.peerquery.transport.Message;
import org.peerquery.transport.Transport;

/**
 * Passes local and forwarded queries to this peer's {@link Coordinator}, which it creates on first
 * use. Thread-safe.
 */
final class CoordinatorHost implements AutoCloseable {
  private final Transport transport;
  private final AddressBook addressBook;
  private final CoordinatorRanking ranking;
  private final Supplier<Coordinator> coordinatorFactory;
  private @Nullable Coordinator coordinator;

  CoordinatorHost(
      Transport transport,
      AddressBook addressBook,
      CoordinatorRanking ranking,
      Supplier<Coordinator> coordinatorFactory) {
    this.transport = transport;
    this.addressBook = addressBook;
    this.ranking = ranking;
    this.coordinatorFactory = coordinatorFactory;
  }

  synchronized Coordinator getCoordinator() {
    if (coordinator == null) {
      coordinator = coordinatorFactory.get();
    }
    return coordinator;
  }

  synchronized void recordLateRead() {
    if (coordinator != null) {
      coordinator.recordLateRead();
    }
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

  /** A query for a stand-in never has the option to decline. */
  private ForwardedQuery checkRole(ForwardedQuery query) {
    if (!ranking.getCoordinators().contains(transport.getLocalName())
        && (query.mayDecline() || !StandIns.areAllowed(addressBook))) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE, "peer '" + transport.getLocalName() + "' is not a coordinator");
    }
    return query;
  }

  @Override
  public synchronized void close() {
    if (coordinator != null) {
      coordinator.close();
    }
  }
}
