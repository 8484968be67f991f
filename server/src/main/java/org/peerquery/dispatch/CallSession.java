package org.peerquery.dispatch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.peerquery.model.Deadline;
import org.peerquery.model.UnreachedReason;
import org.peerquery.transport.MessageStream;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/**
 * The answering end of a {@link CallChannel}. It tracks the running calls, so that a cancellation
 * or the end of the stream stops their work. Confined to the event loop.
 */
abstract class CallSession implements MessageStream.Listener {
  /** Such results pass a full queue, so that one heavy query does not fail the light ones. */
  static final int SMALL_RESULT_BYTES = 16 << 10;

  private final MessageStream stream;
  private final Map<Long, Deadline> runningCalls = new HashMap<>();
  private ByteWriter replies = new ByteWriter();

  /** The caller's clock minus this one's when its last message was read, until that is echoed. */
  private long clockOffsetNanos;

  private boolean isEchoPending;

  CallSession(MessageStream stream) {
    this.stream = stream;
  }

  /** Reads a request, after its id. */
  abstract void readCall(long callId, ByteReader reader);

  /** Called before the calls of a message are read, with the caller's clock and this one's. */
  void recordArrival(long timestamp, long localNanos) {}

  @Override
  public void handleData(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    long timestamp = reader.readVarint();
    long localNanos = System.nanoTime();
    recordArrival(timestamp, localNanos);
    clockOffsetNanos = timestamp - localNanos;
    isEchoPending = true;
    while (reader.hasRemaining()) {
      long tag = reader.readVarint();
      long callId = tag >>> 1;
      if ((tag & 1) == 0) {
        readCall(callId, reader);
      } else {
        Deadline deadline = runningCalls.remove(callId);
        if (deadline != null) {
          deadline.cancel();
        }
      }
    }
  }

  @Override
  public final void handleClose(MessageStream.CloseReason reason) {
    List<Deadline> deadlines = List.copyOf(runningCalls.values());
    runningCalls.clear();
    deadlines.forEach(Deadline::cancel);
  }

  /** Reads the header of a call, which then runs until it is finished or cancelled. */
  final RequestHeader beginCall(long callId, ByteReader reader) {
    RequestHeader header = RequestHeader.readFrom(reader);
    runningCalls.put(callId, header.deadline());
    return header;
  }

  /** Returns whether the call was still running. */
  final boolean finishCall(long callId) {
    return runningCalls.remove(callId) != null;
  }

  /** Begins an entry of the next reply, and returns the writer for the rest of it. */
  final ByteWriter beginReply(long callId) {
    if (replies.size() >= Results.FLUSH_BYTES) {
      flushReplies();
    }
    replies.writeVarint(callId);
    return replies;
  }

  /** Returns {@code result}, or a failure if the caller does not read fast enough to take it. */
  final byte[] limitResult(byte[] result) {
    return result.length <= SMALL_RESULT_BYTES || stream.isWritable()
        ? result
        : Results.encodeFailure(UnreachedReason.OVERLOADED);
  }

  final void flushReplies() {
    if (replies.size() > 0) {
      if (isEchoPending) {
        isEchoPending = false;
        replies.writeVarint(CallChannel.ECHO_ID);
        replies.writeVarint(System.nanoTime() + clockOffsetNanos);
      }
      byte[] payload = replies.toByteArray();
      replies = new ByteWriter();
      stream.sendData(payload);
    }
  }
}
