package org.peerquery.dispatch;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.peerquery.model.QueryBudget;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.DispatchProto;
import org.peerquery.transport.MessageStream;

/**
 * Relays the calls of one coordinator.
 *
 * <p>A call normally gets one reply, when its last peer has answered. If a peer is slow, the other
 * results are sent without it, so that they arrive before the deadline. Large results are not held.
 */
final class RelaySession extends CallSession {
  /** How long results wait for a slow peer, beyond the time that a batch normally takes. */
  private static final long HOLD_MILLIS = 100;

  private static final long LATE_REPLY_INTERVAL_MILLIS = 10;

  private final EventLoop eventLoop;
  private final Relay relay;
  private final StreamDictionary dictionary = StreamDictionary.createForRelay();
  private final ArrivalLog arrivals = new ArrivalLog();
  private final FlushScheduler replyScheduler;
  private final FlushScheduler lateReplyScheduler;
  private final Runnable flushTask = this::flushReplies;

  RelaySession(MessageStream stream, EventLoop eventLoop, Relay relay) {
    super(stream);
    this.eventLoop = eventLoop;
    this.relay = relay;
    this.replyScheduler = new FlushScheduler(eventLoop, BatchInterval.ofFixedMillis(0));
    this.lateReplyScheduler =
        new FlushScheduler(eventLoop, BatchInterval.ofFixedMillis(LATE_REPLY_INTERVAL_MILLIS));
  }

  @Override
  void recordArrival(long timestamp, long localNanos) {
    arrivals.recordArrival(timestamp, localNanos);
  }

  @Override
  void readCall(DispatchProto.Call call) {
    RequestHeader header = beginCall(call);
    long startNanos = arrivals.findFirstArrivalAfter(call.getAgeNanos());
    List<Target> targets = dictionary.decodeTargets(call.getTargets());
    new RelayedCall(call.getId(), header, targets.size()).startCalls(targets, startNanos);
  }

  private final class RelayedCall implements Relay.ResultListener, Runnable {
    private final long callId;
    private final RequestHeader header;
    private GroupReply reply = new GroupReply();
    private int pendingCount;
    private boolean isHolding = true;
    private Future<?> timer;

    RelayedCall(long callId, RequestHeader header, int targetCount) {
      this.callId = callId;
      this.header = header;
      this.pendingCount = targetCount;
      this.timer =
          eventLoop.schedule(
              this::stopHolding,
              Math.min(
                  HOLD_MILLIS + 2 * relay.getIntervalMillis(),
                  QueryBudget.computeMaxHoldMillis(header.deadline())),
              TimeUnit.MILLISECONDS);
    }

    void startCalls(List<Target> targets, long startNanos) {
      if (!MemoryPool.SHARED.tryReserve(header.selection().length)) {
        for (int index = 0; index < targets.size(); index++) {
          reply.addResult(index, Results.encodeFailure(UnreachedReason.OVERLOADED));
        }
        sendReply();
        endCall();
        return;
      }
      Runnable cancellation = relay.startBatchedCalls(header, targets, startNanos, this);
      // Every call ends by cancelling its deadline, on the event loop.
      header
          .deadline()
          .addCancelListener(
              () -> {
                timer.cancel(false);
                cancellation.run();
                MemoryPool.SHARED.releaseBytes(header.selection().length);
              });
    }

    @Override
    public void handleResult(int targetIndex, byte[] result) {
      reply.addResult(targetIndex, limitResult(result));
      pendingCount--;
      if (pendingCount == 0 || reply.getByteCount() >= Results.FLUSH_BYTES) {
        sendReply();
      } else if (!isHolding) {
        lateReplyScheduler.requestFlush(this);
      }
      if (pendingCount == 0) {
        endCall();
      }
    }

    /** Sends the results that arrived after the others. */
    @Override
    public void run() {
      sendReply();
    }

    private void stopHolding() {
      isHolding = false;
      sendReply();
      timer =
          eventLoop.schedule(
              this::endCall, header.deadline().getRemainingMillis() + 1, TimeUnit.MILLISECONDS);
    }

    private void sendReply() {
      if (reply.isEmpty()) {
        return;
      }
      addReply(callId, DispatchProto.Reply.newBuilder().setGroup(reply.toProto()));
      reply = new GroupReply();
      replyScheduler.requestFlush(flushTask);
    }

    private void endCall() {
      timer.cancel(false);
      finishCall(callId);
      header.deadline().cancel();
    }
  }
}
