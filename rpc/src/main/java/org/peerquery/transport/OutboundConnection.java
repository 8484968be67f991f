package org.peerquery.transport;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.transport.MessageStream.CloseReason;

/**
 * The connecting end of one connection attempt. It queues frames until the other end has proved its
 * key and answered a ping. Closing it fails all its requests and streams.
 */
final class OutboundConnection extends Connection {
  private static final int MESSAGE_TIMEOUT_MILLIS = 60_000;

  private record PendingRequest(
      Frame frame,
      MessageType type,
      Deadline deadline,
      CompletableFuture<byte[]> response,
      Future<?> timeout) {}

  private final PeerLink link;
  private final FailureDetector.Watch watch;
  private final Map<Integer, PendingRequest> pendingRequests = new HashMap<>();
  private final Map<Integer, MessageStream.Listener> streamListeners = new HashMap<>();
  private final List<Frame> queuedFrames = new ArrayList<>();
  private @Nullable Member destination;
  private long queuedFrameBytes;
  private int lastRequestId;
  private boolean isTrusted;
  private boolean isEstablished;
  private boolean isClosed;

  OutboundConnection(TransportContext context, PeerLink link, FailureDetector detector) {
    super(context);
    this.link = link;
    this.watch = detector.createWatch(this, link.getOutages());
  }

  void setDestination(Member member) {
    destination = member;
  }

  FailureDetector.Watch getWatch() {
    return watch;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Returns whether a silence is that of the other process, and not of the network. */
  boolean reachesHost() {
    return !SocketOpener.isIndirect(getChannel()) && TcpState.isAcknowledged(getChannel());
  }

  /** Returns whether it carries requests to a coordinator, and no subqueries. */
  boolean isToCoordinator() {
    return destination != null
        && destination.hasRole(Role.COORDINATOR)
        && streamListeners.isEmpty();
  }

  boolean isToVoter() {
    return destination != null && destination.hasRole(Role.VOTER);
  }

  boolean isWritable() {
    return isEstablished ? hasQueueSpace() : queuedFrameBytes < MAX_QUEUED_BYTES;
  }

  /** Returns whether the address book no longer lists the destination with this address and key. */
  boolean isOutdated(@Nullable Member listed) {
    return destination != null && !destination.hasSameEndpoint(listed);
  }

  /** Returns whether a caller waits that would rather fail over than wait for a silent peer. */
  boolean isAwaitingData() {
    for (MessageStream.Listener listener : streamListeners.values()) {
      if (listener.isAwaitingData()) {
        return true;
      }
    }
    return context.replyBudget().isAdmitted(this)
        || pendingRequests.values().stream().anyMatch(request -> request.type().failsOnSilence());
  }

  void sendRequest(
      MessageType type, byte[] payload, Deadline deadline, CompletableFuture<byte[]> response) {
    lastRequestId = computeNextRequestId(lastRequestId);
    int requestId = lastRequestId;
    Frame frame = createRequestFrame(type, requestId, deadline, payload);
    Runnable expiry = () -> expireRequest(requestId);
    pendingRequests.put(
        requestId,
        new PendingRequest(
            frame,
            type,
            deadline,
            response,
            context.scheduleTask(expiry, frame.timeoutMillis() + 1L)));
    deadline.addCancelListener(
        () -> {
          if (!response.isDone()) {
            context.eventLoop().execute(expiry);
          }
        });
    if (type.failsOnSilence()) {
      watch.startWatching();
    }
    sendFrame(frame);
  }

  /** Request ids wrap around, and skip the one that marks an error of the connection. */
  static int computeNextRequestId(int lastId) {
    return lastId + 1 == Frame.CONNECTION_ERROR_ID ? lastId + 2 : lastId + 1;
  }

  private static Frame createRequestFrame(
      MessageType type, int requestId, Deadline deadline, byte[] payload) {
    int timeoutMillis = Math.clamp(deadline.getRemainingMillis(), 0, Integer.MAX_VALUE);
    return new Frame(Frame.Kind.REQUEST, type.code(), requestId, timeoutMillis, payload);
  }

  void sendMessage(MessageType type, byte[] payload) {
    sendFrame(new Frame(Frame.Kind.MESSAGE, type.code(), 0, MESSAGE_TIMEOUT_MILLIS, payload));
  }

  MessageStream openStream(MessageType type, MessageStream.Listener listener) {
    if (streamListeners.putIfAbsent(type.code(), listener) != null) {
      throw new IllegalStateException(
          "a " + type.name() + " stream to " + link.getPeer() + " is already open");
    }
    return new MessageStream() {
      @Override
      public void sendData(byte[] payload) {
        watch.startWatching();
        sendFrame(Frame.ofStreamData(type.code(), payload));
      }

      @Override
      public boolean isWritable() {
        return OutboundConnection.this.isWritable();
      }
    };
  }

  void sendPing() {
    if (isEstablished) {
      writeFrame(Frame.PING);
    }
  }

  /** Closes once the pending requests have had time to finish. Streams end at once. */
  void revokeConnection() {
    var _ =
        context.scheduleTask(
            () -> closeConnection(CloseReason.RESET, "its address or key changed"),
            isEstablished && streamListeners.isEmpty() ? REVOCATION_DELAY_MILLIS : 0);
  }

  void closeConnection(CloseReason reason, String cause) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    queuedFrames.clear();
    closeChannel();
    context.replyBudget().releasePayload(this);
    link.handleClose(this, reason);
    failWaiters(reason, cause, _ -> true);
  }

  /**
   * Fails the callers that would rather fail over, but keeps the connection if it has no stream
   * state to lose. The other end may only be overloaded, and a new handshake would add to its load.
   */
  void handleSilence(String cause) {
    if (isEstablished && link.getLastGateway() != null) {
      // The gateway may be the silent one. After a reset, callers retry through another.
      closeConnection(CloseReason.RESET, cause);
    } else if (isEstablished
        && (!streamListeners.isEmpty() || context.replyBudget().isAdmitted(this))) {
      closeConnection(CloseReason.SILENT, cause);
    } else {
      queuedFrames.removeIf(frame -> frame.kind() == Frame.Kind.STREAM_DATA);
      link.handleSilence(this);
      failWaiters(CloseReason.SILENT, cause, MessageType::failsOnSilence);
    }
  }

  void handleRecovery() {
    link.handleEstablishment(this);
  }

  private void failWaiters(CloseReason reason, String cause, Predicate<MessageType> typeFilter) {
    PeerQueryException error =
        isEstablished
            ? new PeerQueryException(
                ErrorCode.OUTCOME_UNKNOWN, "no response from peer " + link.getPeer() + ": " + cause)
            : link.createUnavailableError(cause);
    List<MessageStream.Listener> listeners = List.copyOf(streamListeners.values());
    streamListeners.clear();
    for (PendingRequest request : List.copyOf(pendingRequests.values())) {
      if (typeFilter.test(request.type())) {
        abandonRequest(request, error);
      }
    }
    listeners.forEach(listener -> listener.handleClose(reason));
  }

  /** Includes the first pong. Until then nothing is sent that would expose a half-open socket. */
  @Override
  boolean hasFinishedHandshake() {
    return isEstablished;
  }

  @Override
  void handleAuthentication(String name, String fingerprint) {
    if (Objects.requireNonNull(destination).fingerprint().equals(fingerprint)
        && destination.name().equals(name)) {
      isTrusted = true;
      link.setUnexpectedFingerprint(null);
      // In TLS 1.3 the client finishes first. The pong shows that the server finished too.
      writeFrame(Frame.PING);
    } else {
      // The peer may have rejoined with a new key.
      link.setUnexpectedFingerprint(destination.name().equals(name) ? fingerprint : null);
      context.refreshMembers(
          hasSucceeded ->
              closeConnection(
                  CloseReason.REFUSED,
                  "the process at "
                      + getChannel().remoteAddress()
                      + " holds another key than the expected one"));
    }
  }

  @Override
  public void handlePartialFrame() {
    // A peer that stalls within a large reply would hold its share of the budget forever.
    if (context.replyBudget().isAdmitted(this)) {
      watch.startWatching();
    }

    watch.recordActivity();
  }

  @Override
  public boolean admitFrame(Frame.Header header) {
    if (!isTrusted) {
      throw Frame.createError("data from an unexpected key");
    }
    return !isClosed && context.replyBudget().admitPayload(this, header.payloadLength());
  }

  @Override
  void routeFrame(Frame frame) {
    if (reader.countPartialBytes() == 0) {
      context.replyBudget().releasePayload(this);
    }
    watch.recordActivity();
    switch (frame.kind()) {
      case PONG -> establishConnection();
      case ABORT -> {}
      case RESPONSE, ERROR -> completeRequest(frame);
      case STREAM_DATA ->
          Objects.requireNonNull(streamListeners.get(frame.typeCode()), "stream listener")
              .handleData(frame.payload());
      case PING, REQUEST, CANCEL, MESSAGE, FRAGMENT, DEFLATED_FRAGMENT ->
          throw Frame.createError("unexpected " + frame.kind());
    }
  }

  @Override
  void handleDisconnect() {
    if (isEstablished) {
      closeConnection(CloseReason.RESET, "the connection closed");
    } else if (watch.getAgeMillis() >= HANDSHAKE_TIMEOUT_MILLIS) {
      closeConnection(CloseReason.SILENT, "the TLS handshake timed out");
    } else {
      closeConnection(CloseReason.REFUSED, "the TLS handshake failed");
    }
  }

  private void establishConnection() {
    if (!isEstablished) {
      isEstablished = true;
      watch.recordEstablishment();
      link.handleEstablishment(this);
      for (Frame frame : queuedFrames) {
        // The handshake has used a part of each request's timeout.
        PendingRequest request =
            frame.kind() == Frame.Kind.REQUEST ? pendingRequests.get(frame.requestId()) : null;
        writeFrame(
            request == null
                ? frame
                : createRequestFrame(
                    request.type(), frame.requestId(), request.deadline(), frame.payload()));
      }
      queuedFrames.clear();
    }
  }

  private void sendFrame(Frame frame) {
    if (isEstablished) {
      writeFrame(frame);
    } else if (!isClosed) {
      queuedFrames.add(frame);
      queuedFrameBytes += frame.getSize();
    }
  }

  private void completeRequest(Frame frame) {
    PeerQueryException error = frame.kind() == Frame.Kind.ERROR ? frame.decodeError() : null;
    PendingRequest request = pendingRequests.remove(frame.requestId());
    if (request == null) {
      if (error != null && frame.requestId() == Frame.CONNECTION_ERROR_ID) {
        context.mismatchLog().logMismatch(error);
        closeConnection(CloseReason.RESET, String.valueOf(error.getMessage()));
      }
      return;
    }
    request.timeout().cancel(false);
    if (error == null) {
      request.response().complete(frame.payload());
    } else {
      request.response().completeExceptionally(error);
    }
  }

  private void expireRequest(int requestId) {
    PendingRequest request = pendingRequests.get(requestId);
    if (request != null) {
      abandonRequest(request, link.createDeadlineError(request.type()));
    }
  }

  private void abandonRequest(PendingRequest request, PeerQueryException error) {
    int requestId = request.frame().requestId();
    pendingRequests.remove(requestId);
    request.timeout().cancel(false);
    if (isEstablished) {
      writeFrame(new Frame(Frame.Kind.CANCEL, 0, requestId, 0, Frame.NO_PAYLOAD));
    } else if (queuedFrames.remove(request.frame())) {
      queuedFrameBytes -= request.frame().getSize();
    }
    request.response().completeExceptionally(error);
  }
}
