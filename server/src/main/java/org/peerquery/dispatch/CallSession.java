package org.peerquery.dispatch;

import static org.peerquery.wire.Messages.parseMessage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.peerquery.model.Deadline;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.DispatchProto;
import org.peerquery.transport.MessageStream;

/**
 * The answering end of a {@link CallChannel}. It tracks the running calls, so that a cancellation
 * or the end of the stream stops their work. Confined to the event loop.
 */
abstract class CallSession implements MessageStream.Listener {
  /** Such results pass a full queue, so that one heavy query does not fail the light ones. */
  private static final int SMALL_RESULT_BYTES = 16 << 10;

  private static final int MAX_BATCHED_REPLY_BYTES = 128 << 10;

  private final MessageStream stream;
  private final Map<Long, Deadline> runningCalls = new HashMap<>();
  private DispatchProto.ReplyBatch.Builder replies = DispatchProto.ReplyBatch.newBuilder();
  private int replyByteCount;

  /** The caller's clock minus this one's when its last message was read, until that is echoed. */
  private long clockOffsetNanos;

  private boolean isEchoPending;

  CallSession(MessageStream stream) {
    this.stream = stream;
  }

  abstract void readCall(DispatchProto.Call call);

  @Override
  public void handleData(byte[] payload) {
    var batch = parseMessage(DispatchProto.CallBatch.parser(), payload);
    clockOffsetNanos = batch.getTimestampNanos() - System.nanoTime();
    isEchoPending = true;
    for (int index = 0; index < batch.getCancelledIdsCount(); index++) {
      Deadline deadline = runningCalls.remove(batch.getCancelledIds(index));
      if (deadline != null) {
        deadline.cancel();
      }
      stream.discardReplies(computeReplyId(batch.getCancelledIds(index)));
    }
    for (DispatchProto.Call call : batch.getCallsList()) {
      readCall(call);
    }
  }

  @Override
  public final void handleClose(MessageStream.CloseReason reason) {
    List<Deadline> deadlines = List.copyOf(runningCalls.values());
    runningCalls.clear();
    deadlines.forEach(Deadline::cancel);
  }

  /** Reads the header of a call, which then runs until it is finished or cancelled. */
  final RequestHeader beginCall(DispatchProto.Call call) {
    RequestHeader header = RequestHeader.readFrom(call);
    runningCalls.put(call.getId(), header.deadline());
    return header;
  }

  /** Returns whether the call was still running. */
  final boolean finishCall(long callId) {
    return runningCalls.remove(callId) != null;
  }

  /** Returns the time that a running call has left, or else 0. */
  final long getRemainingMillis(long callId) {
    Deadline deadline = runningCalls.get(callId);
    return deadline == null ? 0 : deadline.getRemainingMillis();
  }

  /**
   * Sends a large reply alone, so that it delays no other, and is dropped when the call is
   * cancelled or {@code timeoutMillis} have passed. Adds a small one to the next batch.
   */
  final void addResults(long callId, DispatchProto.Reply.Builder builder, long timeoutMillis) {
    DispatchProto.Reply reply = builder.setCallId(callId).build();
    if (reply.getSerializedSize() <= MAX_BATCHED_REPLY_BYTES) {
      batchReply(reply);
    } else {
      flushReplies();
      replies.addReplies(reply);
      stream.sendReply(computeReplyId(callId), takeBatch(), timeoutMillis);
    }
  }

  /** Adds a reply to the next batch. */
  final void addReply(long callId, DispatchProto.Reply.Builder builder) {
    batchReply(builder.setCallId(callId).build());
  }

  private void batchReply(DispatchProto.Reply reply) {
    if (replyByteCount >= Results.FLUSH_BYTES) {
      flushReplies();
    }
    replies.addReplies(reply);
    replyByteCount += reply.getSerializedSize();
  }

  /** Call ids are consecutive, so those with equal reply ids are never in progress together. */
  private static int computeReplyId(long callId) {
    return Math.floorMod(callId, Integer.MAX_VALUE) + 1;
  }

  /** Sends an encoded batch of replies. */
  final void sendPayload(byte[] payload) {
    stream.sendData(payload);
  }

  final boolean isWritable() {
    return stream.isWritable();
  }

  /** Returns {@code result}, or a failure if this or other callers do not read fast enough. */
  final byte[] limitResult(byte[] result) {
    return result.length <= SMALL_RESULT_BYTES
            || (isWritable() && MemoryPool.SHARED.hasBulkSpace(result.length))
        ? result
        : Results.encodeFailure(UnreachedReason.OVERLOADED);
  }

  final void flushReplies() {
    if (replies.getRepliesCount() > 0) {
      stream.sendData(takeBatch());
    }
  }

  private byte[] takeBatch() {
    if (isEchoPending) {
      isEchoPending = false;
      replies.setEchoNanos(System.nanoTime() + clockOffsetNanos);
    }
    byte[] payload = replies.build().toByteArray();
    replies = DispatchProto.ReplyBatch.newBuilder();
    replyByteCount = 0;
    return payload;
  }
}
