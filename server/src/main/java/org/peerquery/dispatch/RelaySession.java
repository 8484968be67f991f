package org.peerquery.dispatch;

import io.netty.channel.EventLoop;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.peerquery.model.QueryBudget;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.DispatchProto;
import org.peerquery.transport.MessageStream;
import org.peerquery.wire.Messages;

/**
 * Relays the calls of one coordinator.
 *
 * <p>A call normally gets one reply, when its last peer has answered. If a peer is slow, the other
 * results are sent without it, so that they arrive before the deadline. Large results are not held.
 */
final class RelaySession extends CallSession {
  private static final long LATE_REPLY_INTERVAL_MILLIS = 10;

  private final EventLoop eventLoop;
  private final Relay relay;
  private final StreamDictionary dictionary = StreamDictionary.createForRelay();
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
  void readCall(DispatchProto.Call call) {
    RequestHeader header = beginCall(call);
    List<Target> targets = Messages.convertAll(call.getTargetsList(), dictionary::decodeTarget);
    BitSet conflicts = new BitSet();
    for (int index = 0; index < targets.size(); index++) {
      conflicts.set(
          index,
          relay.hasKeyConflict(targets.get(index).peer(), call.getTargets(index).getKeyHash()));
    }
    new RelayedCall(call.getId(), header, targets.size()).startCalls(targets, conflicts);
  }

  private final class RelayedCall implements ResultListener, Runnable {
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
                  relay.computeHoldMillis(header.priority()),
                  QueryBudget.computeMaxHoldMillis(header.deadline())),
              TimeUnit.MILLISECONDS);
    }

    void startCalls(List<Target> targets, BitSet keyConflicts) {
      if (!MemoryPool.SHARED.tryReserve(header.selection().length)) {
        for (int index = 0; index < targets.size(); index++) {
          reply.addResult(index, Results.encodeFailure(UnreachedReason.OVERLOADED));
        }
        sendReply();
        endCall();
        return;
      }
      Runnable cancellation = relay.startCalls(header, targets, keyConflicts, this);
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
      // A check is answered even after its call has ended.
      if (header.deadline().isCancelled()) {
        return;
      }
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
      if (!reply.isEmpty()) {
        sendReply();
      }
    }

    /** Replies even without a result, which shows that a peer is slow and not this relay. */
    private void stopHolding() {
      isHolding = false;
      sendReply();
      timer =
          eventLoop.schedule(
              this::endCall, header.deadline().getRemainingMillis() + 1, TimeUnit.MILLISECONDS);
    }

    private void sendReply() {
      addResults(
          callId,
          DispatchProto.Reply.newBuilder().setGroup(reply.toProto()),
          header.deadline().getRemainingMillis());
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
