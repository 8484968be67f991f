package org.peerquery.transport;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * Authenticated messages between members. Thread-safe; no method blocks. Futures complete on an
 * event loop, so their callbacks must not block either. A listening member may send to itself.
 *
 * <p>A request fails with a {@link PeerQueryException}: that of the remote handler, or
 *
 * <ul>
 *   <li>{@code UNAVAILABLE}: it was not sent, because the destination is unknown or unreachable;
 *   <li>{@code OUTCOME_UNKNOWN}: it was sent, then the connection closed or the destination fell
 *       silent;
 *   <li>{@code DEADLINE_EXCEEDED}: its deadline passed or was cancelled;
 *   <li>{@code FORBIDDEN}: the destination does not know this process as a member;
 *   <li>{@code OVERLOADED}, {@code TOO_LARGE}: it was not handled, because a limit was reached.
 * </ul>
 */
public interface Transport {
  /** The limit on the payload of a message between members. */
  int MAX_PAYLOAD_BYTES = 64 << 20;

  /** The limit on the payload of a request from a process that is not a member. */
  int MAX_JOIN_PAYLOAD_BYTES = 1 << 20;

  String getLocalName();

  /** Handles requests of {@code type} from members. */
  void registerRequestHandler(MessageType type, RequestHandler handler);

  /** Handles requests of {@code type} from any process, so the handler must authorize them. */
  void registerJoinHandler(MessageType type, RequestHandler handler);

  /** Handles one-way messages of {@code type} from members, on an event loop. */
  void registerMessageHandler(MessageType type, Consumer<Message> handler);

  /** Sends a request. Cancelling {@code deadline} cancels the handler's deadline too. */
  CompletableFuture<byte[]> sendRequest(
      String peer, MessageType type, byte[] payload, Deadline deadline);

  /**
   * Sends a request to a peer that the address book need not list, such as an inviter. The peer
   * must hold the key that {@code destination} names.
   */
  CompletableFuture<byte[]> sendRequest(
      Member destination, MessageType type, byte[] payload, Deadline deadline);

  /** Sends a one-way message, at most once. It is dropped if it cannot be delivered or queued. */
  void sendMessage(String peer, MessageType type, byte[] payload);

  /**
   * Returns whether {@code peer} refused the last connection attempt or is ignoring pings. A peer
   * that was never contacted is not suspected. Asking keeps a suspected peer probed, so the result
   * turns false within a second of its return.
   */
  boolean isSuspected(String peer);

  /**
   * Completes once {@code peer} has answered on the connection that the next request takes. An idle
   * connection can be dead unnoticed, as after the loss of a gateway, and is then replaced. Fails
   * as a request does, but with {@code UNAVAILABLE} instead of {@code OUTCOME_UNKNOWN}.
   */
  default CompletableFuture<?> verifyConnection(String peer, Deadline deadline) {
    Supplier<CompletableFuture<byte[]>> probe =
        () ->
            sendRequest(
                peer,
                TransportProtocol.IDENTIFY.withFailureOnSilence(),
                Frame.NO_PAYLOAD,
                deadline);
    return recoverLostRequest(
        recoverLostRequest(probe.get(), probe),
        () -> Dialer.createFailure("peer " + peer + " is unreachable: it lost two connections"));
  }

  private static CompletableFuture<byte[]> recoverLostRequest(
      CompletableFuture<byte[]> response, Supplier<CompletableFuture<byte[]>> recovery) {
    return response.exceptionallyCompose(
        failure ->
            (failure instanceof CompletionException ? failure.getCause() : failure)
                        instanceof PeerQueryException error
                    && error.getCode() == ErrorCode.OUTCOME_UNKNOWN
                ? recovery.get()
                : CompletableFuture.failedFuture(failure));
  }

  /** Connects to {@code peer} ahead of need, unless a connection exists. */
  void connectPeer(String peer);

  /** Times a TCP handshake with {@code peer}, which costs neither end a TLS handshake. */
  CompletableFuture<Long> measureRoundTripNanos(String peer);

  /** Runs {@code task} behind the messages and tasks that wait for the event loop. */
  default void queueTask(Runnable task) {
    task.run();
  }

  TransportCounters getCounters();
}
