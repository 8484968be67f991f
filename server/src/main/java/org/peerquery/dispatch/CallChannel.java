package org.peerquery.dispatch;

import static org.peerquery.wire.Messages.parseMessage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.DispatchProto;
import org.peerquery.transport.MessageStream;
import org.peerquery.transport.MessageType;
import org.peerquery.transport.NettyTransport;

/**
 * The calling end of a stream to one peer or relay. It sends many calls in one message, and reopens
 * the stream on demand. Confined to the event loop.
 */
abstract class CallChannel implements MessageStream.Listener {
  static final int MAX_CALL_COUNT = 4_096;

  /** Slow calls also leave messages unanswered, so they delay others by at most these intervals. */
  private static final int MAX_SKIPPED_FLUSHES = 2;

  private static final long SILENCE_RETRY_MILLIS = 50;

  /** Each waiting call's query counts against the limits of its coordinator and asking peer. */
  private static final int MAX_SILENCE_WAITER_COUNT = 16;

  /** One request. It is written when it is sent, so it carries the time that remains then. */
  abstract static class Call {
    private long id;
    private boolean wasRetried;

    /** Set when the call first meets a silent destination. */
    private @Nullable Deadline silenceDeadline;

    abstract boolean isExpired();

    /** Returns for how long the destination may have been suspected before this call fails. */
    long computeMaxSilenceMillis() {
      return 0;
    }

    /** Sets all fields but the id. */
    abstract void writeRequest(DispatchProto.Call.Builder request, StreamDictionary dictionary);

    /** Reads one reply, and returns whether it was the last. */
    abstract boolean readReply(DispatchProto.Reply reply);

    abstract void handleFailure(UnreachedReason reason);
  }

  private final NettyTransport transport;
  private final String destination;
  private final MessageType type;
  private final int maxUnansweredMessages;
  private final Runnable flushTask = this::flushUnlessBehind;
  private final Map<Long, Call> sentCalls = new HashMap<>();
  private final List<Long> cancelledIds = new ArrayList<>();
  private final ArrayDeque<Call> queuedCalls = new ArrayDeque<>();
  private StreamDictionary dictionary = createDictionary();
  private @Nullable MessageStream stream;
  private final long startNanos = System.nanoTime() - 1;
  private @Nullable FlushScheduler pendingScheduler;
  private @Nullable BatchInterval interval;
  private BaseRoundTrip baseRoundTrip = new BaseRoundTrip();
  private int unansweredMessageCount;

  /** When {@code unansweredMessageCount} reached {@code maxUnansweredMessages}. */
  private long limitReachedNanos;

  private int skippedFlushCount;
  private long lastCallId;
  private boolean isRetryScheduled;

  CallChannel(
      NettyTransport transport, String destination, MessageType type, int maxUnansweredMessages) {
    this.maxUnansweredMessages = maxUnansweredMessages;
    this.transport = transport;
    this.destination = destination;
    this.type = type;
  }

  abstract StreamDictionary createDictionary();

  /** Runs after a flush that leaves the channel without a stream and without calls. */
  void handleDisconnection() {}

  /** Receives each round trip, without the time for which the other end held its reply. */
  void recordRoundTrip(long roundTripNanos) {}

  final void submitCall(Call call, FlushScheduler scheduler) {
    if (queuedCalls.size() + sentCalls.size() >= MAX_CALL_COUNT) {
      call.handleFailure(UnreachedReason.OVERLOADED);
    } else {
      queuedCalls.add(call);
      requestFlush(scheduler);
    }
  }

  /** Forgets {@code call}, and tells the other end if it is working on it. */
  final void cancelCall(Call call, FlushScheduler scheduler) {
    if (sentCalls.remove(call.id) != null) {
      cancelledIds.add(call.id);
      requestFlush(scheduler);
    } else {
      queuedCalls.remove(call);
    }
  }

  @Override
  public final boolean isAwaitingData() {
    return !sentCalls.isEmpty();
  }

  @Override
  public final void handleData(byte[] payload) {
    var batch = parseMessage(DispatchProto.ReplyBatch.parser(), payload);
    for (DispatchProto.Reply reply : batch.getRepliesList()) {
      Call call = sentCalls.get(reply.getCallId());
      if (call != null && call.readReply(reply)) {
        sentCalls.remove(reply.getCallId());
      }
    }
    recordEcho(batch.getEchoNanos());
  }

  @Override
  public final void handleClose(MessageStream.CloseReason reason) {
    stream = null;
    baseRoundTrip = new BaseRoundTrip();
    unansweredMessageCount = 0;
    dictionary = createDictionary();
    cancelledIds.clear();
    List<Call> failedCalls = new ArrayList<>();
    for (Call call : sentCalls.values()) {
      // A reset may only mean that the peer restarted long ago. Reads are safe to repeat.
      if (reason == MessageStream.CloseReason.RESET && !call.wasRetried) {
        call.wasRetried = true;
        queuedCalls.add(call);
      } else if (reason == MessageStream.CloseReason.SILENT && waitsForSilentPeer(call)) {
        queuedCalls.add(call);
      } else {
        failedCalls.add(call);
      }
    }
    sentCalls.clear();
    for (Call call : failedCalls) {
      call.handleFailure(
          reason == MessageStream.CloseReason.SILENT
              ? UnreachedReason.TIMEOUT
              : UnreachedReason.UNREACHABLE);
    }
    flushCalls();
  }

  /** Sends the queued calls with the next flush of {@code scheduler}, at the latest. */
  final void requestFlush(FlushScheduler scheduler) {
    if (!scheduler.equals(pendingScheduler)) {
      pendingScheduler = scheduler;
      interval = scheduler.getInterval();
      scheduler.requestFlush(flushTask);
    }
  }

  private void recordEcho(long timestamp) {
    unansweredMessageCount = 0;
    if (timestamp > 0 && interval != null) {
      long nowNanos = System.nanoTime();
      long roundTripNanos = Math.max(0, nowNanos - startNanos - timestamp);
      recordRoundTrip(roundTripNanos);
      baseRoundTrip.recordSample(roundTripNanos, nowNanos);
      interval.recordQueueingDelay(roundTripNanos - baseRoundTrip.getNanos());
    }
  }

  private void flushUnlessBehind() {
    // Messages to a distant peer are unanswered for a round trip, even if it keeps up.
    if (unansweredMessageCount >= maxUnansweredMessages
        && System.nanoTime() - limitReachedNanos > baseRoundTrip.getNanos()
        && skippedFlushCount < MAX_SKIPPED_FLUSHES
        && !sentCalls.isEmpty()
        && pendingScheduler != null) {
      skippedFlushCount++;
      pendingScheduler.deferFlush(flushTask);
    } else {
      skippedFlushCount = 0;
      pendingScheduler = null;
      flushCalls();
    }
  }

  private void flushCalls() {
    // Calls queue in the order of arrival, so those that have expired are mostly at the head.
    while (!queuedCalls.isEmpty() && queuedCalls.getFirst().isExpired()) {
      queuedCalls.remove().handleFailure(UnreachedReason.TIMEOUT);
    }
    if (stream == null && !queuedCalls.isEmpty()) {
      stream = transport.openStream(destination, type, this);
    }
    while (stream != null
        && stream.isWritable()
        && !(queuedCalls.isEmpty() && cancelledIds.isEmpty())) {
      if (++unansweredMessageCount == maxUnansweredMessages) {
        limitReachedNanos = System.nanoTime();
      }
      stream.sendData(encodeMessage());
    }
    if (stream == null) {
      failOrRetryCalls();
    } else {
      for (Call call = queuedCalls.poll(); call != null; call = queuedCalls.poll()) {
        call.handleFailure(UnreachedReason.OVERLOADED);
      }
    }
  }

  /** Fails the queued calls that do not wait for a silent destination, and retries the others. */
  private void failOrRetryCalls() {
    List<Call> failedCalls = new ArrayList<>();
    queuedCalls.removeIf(call -> !waitsForSilentPeer(call) && failedCalls.add(call));
    while (queuedCalls.size() > MAX_SILENCE_WAITER_COUNT) {
      failedCalls.add(queuedCalls.removeLast());
    }
    failedCalls.forEach(call -> call.handleFailure(UnreachedReason.TIMEOUT));
    if (stream == null && queuedCalls.isEmpty()) {
      handleDisconnection();
    } else if (!isRetryScheduled && !transport.getEventLoop().isShuttingDown()) {
      isRetryScheduled = true;
      var _ =
          transport
              .getEventLoop()
              .schedule(this::retryCalls, SILENCE_RETRY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void retryCalls() {
    isRetryScheduled = false;
    flushCalls();
  }

  private boolean waitsForSilentPeer(Call call) {
    if (call.silenceDeadline == null) {
      call.silenceDeadline =
          Deadline.afterMillis(
              call.computeMaxSilenceMillis() - transport.getSuspectedMillis(destination));
    }
    return !call.silenceDeadline.isExpired();
  }

  private byte[] encodeMessage() {
    DispatchProto.CallBatch.Builder batch =
        DispatchProto.CallBatch.newBuilder().setTimestampNanos(System.nanoTime() - startNanos);
    cancelledIds.forEach(batch::addCancelledIds);
    cancelledIds.clear();
    for (int byteCount = 0; !queuedCalls.isEmpty() && byteCount < Results.FLUSH_BYTES; ) {
      Call call = queuedCalls.remove();
      call.id = ++lastCallId;
      sentCalls.put(call.id, call);
      DispatchProto.Call.Builder builder = DispatchProto.Call.newBuilder().setId(call.id);
      call.writeRequest(builder, dictionary);
      DispatchProto.Call request = builder.build();
      batch.addCalls(request);
      byteCount += request.getSerializedSize();
    }
    return batch.build().toByteArray();
  }
}
