package org.peerquery.transport;

import io.netty.channel.ChannelHandlerContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.PeerQueryException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The accepting end of a connection. The sender is a member while the address book pins its key to
 * its name. Otherwise it is a non-member, which can only call join handlers.
 */
final class InboundConnection extends Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(InboundConnection.class);
  private static final int MAX_MEMBER_REQUEST_COUNT = 4_096;
  private static final int MAX_NON_MEMBER_REQUEST_COUNT = 8;
  private static final long MAX_KERNEL_TICK_MILLIS = 10;

  /** A larger response is refused if the sender does not read the earlier ones. */
  private static final int MAX_SMALL_RESPONSE_BYTES = 256 << 10;

  /** While all queues together hold less, a burst of responses may exceed one queue's bound. */
  private static final long MAX_BURST_BYTES = MemoryBudget.QUERIES.getBytes() / 4;

  /**
   * An unsent reply is dropped this long after its timeout, so that the sender's timer is first.
   */
  private static final long DISCARD_DELAY_MILLIS = 1_000;

  private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The state of the address book refresh for the frame that is next to be read. */
  private enum Refresh {
    NOT_STARTED,
    RUNNING,
    SUCCEEDED,
    FAILED
  }

  private final Acceptor acceptor;
  private final Map<Integer, Deadline> runningRequests = new HashMap<>();
  private final Map<Integer, MessageStream.Listener> streamListeners = new HashMap<>();
  private MessageStream.@Nullable Listener lastStreamListener;
  private int lastStreamCode;
  private String sender = "";
  private String senderFingerprint = "";
  private boolean isMember;
  private int checkedChangeCount;
  private Refresh refresh = Refresh.NOT_STARTED;
  private long lastHeartbeatNanos = System.nanoTime();

  InboundConnection(TransportContext context, Acceptor acceptor) {
    super(context);
    this.acceptor = acceptor;
  }

  @Override
  void handleAuthentication(String name, String fingerprint) {
    sender = name;
    senderFingerprint = fingerprint;
    checkMembership();
  }

  /** Compares the sender with the address book. A member that has left is locked out at once. */
  void checkMembership() {
    checkedChangeCount = acceptor.getChangeCount();
    boolean wasMember = isMember;
    Member member = context.addressBook().findMember(sender);
    isMember =
        senderFingerprint.equals(context.identity().getFingerprint())
            ? sender.equals(context.identity().getName())
            : member != null && member.fingerprint().equals(senderFingerprint);
    if (isMember) {
      acceptor.removeNonMember(this);
    } else if (wasMember) {
      var _ =
          context.scheduleTask(
              this::closeChannel, streamListeners.isEmpty() ? REVOCATION_DELAY_MILLIS : 0);
    }
  }

  @Override
  public boolean admitFrame(Frame.Header header) {
    if (checkedChangeCount != acceptor.getChangeCount()) {
      checkMembership();
    }
    return isMember || admitNonMemberFrame(header);
  }

  /** On a slow link the sender's pings wait behind a fragment, so they are answered in advance. */
  @Override
  public void handlePartialFrame() {
    if (System.nanoTime() - lastHeartbeatNanos > HEARTBEAT_INTERVAL_NANOS) {
      lastHeartbeatNanos = System.nanoTime();
      writeFrame(Frame.PONG);
    }
  }

  @Override
  void routeFrame(Frame frame) {
    // A relay's connection carries little else, and the lookups would run on cold caches.
    if (isMember
        && frame.kind() == Frame.Kind.STREAM_DATA
        && frame.typeCode() == lastStreamCode
        && lastStreamListener != null) {
      lastStreamListener.handleData(frame.payload());
    } else {
      dispatchFrame(frame);
    }
    if (refresh != Refresh.NOT_STARTED && reader.countPartialBytes() == 0) {
      refresh = Refresh.NOT_STARTED;
    }
  }

  private void dispatchFrame(Frame frame) {
    Acceptor.Handler handler = acceptor.findHandler(frame.typeCode());
    switch (frame.kind()) {
      case PING -> writeFrame(Frame.PONG);
      case REQUEST -> startRequest(frame, handler);
      case CANCEL -> {
        Deadline deadline = runningRequests.get(frame.requestId());
        if (deadline != null) {
          deadline.cancel();
        }
        discardReplies(frame.getLane());
      }
      case MESSAGE -> {
        if (isMember && handler instanceof Acceptor.ForMessages messages) {
          messages.handler().accept(createMessage(frame));
        }
      }
      case STREAM_DATA -> {
        if (isMember && handler instanceof Acceptor.ForStreams streams) {
          getStreamListener(frame.typeCode(), streams).handleData(frame.payload());
        } else {
          if (isMember) {
            reportUnknownStream(frame.typeCode());
          }
          closeChannel();
        }
      }
      case PONG, RESPONSE, ERROR, FRAGMENT, DEFLATED_FRAGMENT, ABORT ->
          throw Frame.createError("unexpected " + frame.kind());
    }
    if (!isMember) {
      acceptor.reserveNonMemberBytes(this, reader.countPartialBytes());
    }
  }

  private void reportUnknownStream(int typeCode) {
    PeerQueryException error =
        new PeerQueryException(
            ErrorCode.MALFORMED_MESSAGE,
            "peer "
                + context.identity().getName()
                + " does not know the stream type "
                + typeCode
                + " that peer "
                + sender
                + " sent; run the same release on both peers");
    context.mismatchLog().logMismatch(error);
    writeFrame(Frame.ofError(Frame.CONNECTION_ERROR_ID, error));
  }

  @Override
  void handleDisconnect() {
    acceptor.removeConnection(this);
    List.copyOf(runningRequests.values()).forEach(Deadline::cancel);
    streamListeners
        .values()
        .forEach(listener -> listener.handleClose(MessageStream.CloseReason.RESET));
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext handlerContext) {
    updateReading();
  }

  /** Stops reading during a refresh, and while the sender does not read the responses. */
  private void updateReading() {
    setReading(refresh != Refresh.RUNNING && hasQueueSpace());
  }

  private boolean admitNonMemberFrame(Frame.Header header) {
    boolean isTooLarge = header.payloadLength() > Transport.MAX_JOIN_PAYLOAD_BYTES;
    boolean isOpenToNonMembers =
        switch (header.kind()) {
          case REQUEST ->
              acceptor.findHandler(header.typeCode()) instanceof Acceptor.ForRequests requests
                  && requests.allowsNonMembers();
          case MESSAGE, STREAM_DATA, FRAGMENT, DEFLATED_FRAGMENT, ABORT -> false;
          case PING, PONG, RESPONSE, ERROR, CANCEL -> true;
        };
    if (refresh == Refresh.NOT_STARTED && (isTooLarge || !isOpenToNonMembers)) {
      refresh = Refresh.RUNNING;
      updateReading();
      context.refreshMembers(this::resumeAfterRefresh);
    }
    if (refresh == Refresh.RUNNING) {

      return false;
    }
    if (isTooLarge
        || !acceptor.reserveNonMemberBytes(
            this, reader.countPartialBytes() + header.payloadLength())) {
      closeChannel();
      return false;
    }
    return true;
  }

  private void resumeAfterRefresh(boolean hasSucceeded) {
    refresh = hasSucceeded ? Refresh.SUCCEEDED : Refresh.FAILED;
    if (getChannel().isActive()) {
      checkMembership();
      updateReading();
      resumeReading();
    }
  }

  private MessageStream.Listener getStreamListener(int typeCode, Acceptor.ForStreams streams) {
    MessageStream.Listener listener = streamListeners.get(typeCode);
    if (listener == null) {
      listener = streams.listenerFactory().apply(sender, new ReplyStream(typeCode));
      streamListeners.put(typeCode, listener);
    }
    lastStreamListener = listener;
    lastStreamCode = typeCode;
    return listener;
  }

  private Message createMessage(Frame frame) {
    return new Message(
        sender,
        senderFingerprint,
        frame.payload(),
        Deadline.afterMillis(
            frame.kind() == Frame.Kind.REQUEST
                ? subtractSocketWait(frame.timeoutMillis())
                : frame.timeoutMillis()));
  }

  /**
   * Returns what the wait in the socket has left of {@code timeoutMillis}. The request may have
   * arrived at any time of a stall before the connection's latest data, so that uncertain part
   * takes at most half of the rest. The sender's own timer ends a request that waited longer.
   */
  private long subtractSocketWait(long timeoutMillis) {
    if (!getChannel().isOpen()) {
      return timeoutMillis;
    }
    EventLoopStalls.recordRead();
    long latestNanos = TcpState.getArrivalNanos(getChannel());
    long certainMillis =
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - latestNanos) - MAX_KERNEL_TICK_MILLIS;
    long uncertainMillis =
        TimeUnit.NANOSECONDS.toMillis(
            latestNanos - EventLoopStalls.getEarliestArrivalNanos(latestNanos));
    long remainingMillis = timeoutMillis - Math.max(0, certainMillis);
    return remainingMillis - Math.min(uncertainMillis, remainingMillis / 2);
  }

  private void startRequest(Frame frame, Acceptor.@Nullable Handler handler) {
    int requestId = frame.requestId();
    // A handler's deadline is shorter, and its response may follow that.
    Deadline senderDeadline = Deadline.afterMillis(frame.timeoutMillis());
    try {
      RequestHandler requestHandler = authorizeRequest(frame, handler);
      Message request = createMessage(frame);
      runningRequests.put(requestId, request.deadline());
      var _ =
          requestHandler
              .handleRequest(request)
              .whenCompleteAsync(
                  (response, error) -> finishRequest(requestId, senderDeadline, response, error),
                  context.eventLoop());
    } catch (RuntimeException e) {
      finishRequest(requestId, senderDeadline, Frame.NO_PAYLOAD, e);
    }
  }

  private RequestHandler authorizeRequest(Frame frame, Acceptor.@Nullable Handler handler) {
    String localName = context.identity().getName();
    if (!(handler instanceof Acceptor.ForRequests requests)) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "peer "
              + localName
              + " does not handle requests of type "
              + frame.typeCode()
              + "; it lacks the role, or runs another release");
    }
    if (!isMember && !requests.allowsNonMembers()) {
      throw refresh == Refresh.FAILED
          ? new PeerQueryException(
              ErrorCode.UNAVAILABLE,
              "peer " + localName + " cannot confirm that " + sender + " is a member; retry")
          : new PeerQueryException(
              ErrorCode.FORBIDDEN,
              "peer "
                  + localName
                  + " does not know the key of "
                  + sender
                  + " as a member's; join with an invitation");
    }
    if (runningRequests.size()
        >= (isMember ? MAX_MEMBER_REQUEST_COUNT : MAX_NON_MEMBER_REQUEST_COUNT)) {
      throw new PeerQueryException(
          ErrorCode.OVERLOADED,
          "peer "
              + localName
              + " is handling "
              + runningRequests.size()
              + " requests from "
              + sender
              + "; retry later");
    }
    return requests.handler();
  }

  private void finishRequest(
      int requestId, Deadline senderDeadline, byte[] response, @Nullable Throwable error) {
    Deadline deadline = runningRequests.remove(requestId);
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    if (cause instanceof PeerQueryException codedError) {
      writeFrame(Frame.ofError(requestId, codedError));
    } else if (error != null) {
      LOGGER.error("a request from {} failed", sender, error);
      writeFrame(
          Frame.ofError(
              requestId,
              new PeerQueryException(
                  ErrorCode.INTERNAL_ERROR,
                  "internal error at peer " + context.identity().getName() + "; see its log")));
    } else if (response.length > Transport.MAX_PAYLOAD_BYTES) {
      writeFrame(Frame.ofError(requestId, NettyTransport.createSizeError(response)));
    } else if (response.length > MAX_SMALL_RESPONSE_BYTES
        && !hasQueueSpace()
        && SendQueue.getTotalBytes() > MAX_BURST_BYTES) {
      writeFrame(
          Frame.ofError(
              requestId,
              new PeerQueryException(
                  ErrorCode.OVERLOADED,
                  "peer "
                      + context.identity().getName()
                      + " has dropped a large response, because "
                      + sender
                      + " has not read the earlier ones; retry later")));
    } else {
      writeReply(
          new Frame(Frame.Kind.RESPONSE, 0, requestId, 0, response),
          deadline != null && deadline.isCancelled() ? 0 : senderDeadline.getRemainingMillis());
    }
  }

  private void writeReply(Frame frame, long timeoutMillis) {
    writeFrame(frame);
    long lane = frame.getLane();
    if (frame.payload().length > Frame.FRAGMENT_BYTES && isLaneQueued(lane)) {
      var _ =
          context.scheduleTask(() -> discardReplies(lane), timeoutMillis + DISCARD_DELAY_MILLIS);
    }
  }

  private void discardReplies(long lane) {
    if (isLaneQueued(lane)) {
      Member member = context.addressBook().findMember(sender);
      discardLane(
          lane, isMember && member != null && member.releaseNumber() >= Frame.ABORT_RELEASE);
    }
  }

  private final class ReplyStream implements MessageStream {
    private final int typeCode;

    ReplyStream(int typeCode) {
      this.typeCode = typeCode;
    }

    @Override
    public void sendData(byte[] payload) {
      writeFrame(Frame.ofStreamData(typeCode, payload));
    }

    @Override
    public void sendReply(int replyId, byte[] payload, long timeoutMillis) {
      writeReply(new Frame(Frame.Kind.STREAM_DATA, typeCode, replyId, 0, payload), timeoutMillis);
    }

    @Override
    public void discardReplies(int replyId) {
      InboundConnection.this.discardReplies(Frame.computeStreamLane(typeCode, replyId));
    }

    @Override
    public boolean isWritable() {
      return hasQueueSpace();
    }
  }
}
