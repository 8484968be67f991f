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

  /** Adds a reply to the next batch. */
  final void addReply(long callId, DispatchProto.Reply.Builder builder) {
    if (replyByteCount >= Results.FLUSH_BYTES) {
      flushReplies();
    }
    DispatchProto.Reply reply = builder.setCallId(callId).build();
    replies.addReplies(reply);
    replyByteCount += reply.getSerializedSize();
  }

  /** Sends an encoded batch of replies. */
  final void sendPayload(byte[] payload) {
    stream.sendData(payload);
  }

  final boolean isWritable() {
    return stream.isWritable();
  }

  /** Returns {@code result}, or a failure if the caller does not read fast enough to take it. */
  final byte[] limitResult(byte[] result) {
    return result.length <= SMALL_RESULT_BYTES || isWritable()
        ? result
        : Results.encodeFailure(UnreachedReason.OVERLOADED);
  }

  final void flushReplies() {
    if (replies.getRepliesCount() > 0) {
      if (isEchoPending) {
        isEchoPending = false;
        replies.setEchoNanos(System.nanoTime() + clockOffsetNanos);
      }
      byte[] payload = replies.build().toByteArray();
      replies = DispatchProto.ReplyBatch.newBuilder();
      replyByteCount = 0;
      stream.sendData(payload);
    }
  }
}
