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
import org.peerquery.transport.Message;
import org.peerquery.transport.Transport;

/**
 * Passes local and forwarded queries to this peer's {@link Coordinator}, which it creates on first
 * use. Thread-safe.
 */
final class CoordinatorHost implements AutoCloseable {
  private final Transport transport;
  private final CoordinatorRanking ranking;
  private final Supplier<Coordinator> coordinatorFactory;
  private @Nullable Coordinator coordinator;

  CoordinatorHost(
      Transport transport, CoordinatorRanking ranking, Supplier<Coordinator> coordinatorFactory) {
    this.transport = transport;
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
    if (!ranking.getCoordinators().contains(transport.getLocalName())) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE, "peer '" + transport.getLocalName() + "' is not a coordinator");
    }
    CompletableFuture<Message> admitted = new CompletableFuture<>();
    CompletableFuture<byte[]> reply =
        admitted
            .thenApply(ForwardedQuery::decodeMessage)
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

  @Override
  public synchronized void close() {
    if (coordinator != null) {
      coordinator.close();
    }
  }
}
