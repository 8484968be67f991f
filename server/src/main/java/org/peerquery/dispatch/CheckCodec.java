package org.peerquery.dispatch;

import com.google.protobuf.WireFormat;
import java.util.Arrays;
import org.peerquery.proto.DispatchProto.Call;
import org.peerquery.proto.DispatchProto.CallBatch;
import org.peerquery.proto.DispatchProto.Reply;
import org.peerquery.proto.DispatchProto.ReplyBatch;

/**
 * Reads a {@link CallBatch} that holds only a summary check, and writes its {@link ReplyBatch}.
 * Those are most of a live member's messages, and the generated classes are slow on cold CPU
 * caches; see journal/live-tail.md. Not thread-safe.
 */
final class CheckCodec {
  private static final int TIMESTAMP_TAG = CallBatch.TIMESTAMP_NANOS_FIELD_NUMBER << 3;
  private static final int CALLS_TAG =
      CallBatch.CALLS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int ID_TAG = Call.ID_FIELD_NUMBER << 3;
  private static final int IS_CHECK_TAG = Call.IS_SUMMARY_CHECK_FIELD_NUMBER << 3;
  private static final int ECHO_TAG = ReplyBatch.ECHO_NANOS_FIELD_NUMBER << 3;
  private static final int REPLIES_TAG =
      ReplyBatch.REPLIES_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int CALL_ID_TAG = Reply.CALL_ID_FIELD_NUMBER << 3;
  private static final int SUMMARY_ID_TAG =
      Reply.SUMMARY_ID_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_FIXED64;
  private static final int MAX_REPLY_BYTES = 33;

  private final byte[] output = new byte[MAX_REPLY_BYTES];
  private int position;
  private long timestampNanos;
  private long callId;

  /** Returns false unless {@code payload} is exactly a timestamp and one check. */
  boolean readCheck(byte[] payload) {
    position = 0;
    timestampNanos = readField(payload, TIMESTAMP_TAG);
    long callLength = readField(payload, CALLS_TAG);
    if (timestampNanos < 0 || callLength != payload.length - position) {
      return false;
    }
    callId = readField(payload, ID_TAG);
    return callId >= 0 && readField(payload, IS_CHECK_TAG) == 1 && position == payload.length;
  }

  long getTimestampNanos() {
    return timestampNanos;
  }

  long getCallId() {
    return callId;
  }

  byte[] encodeReply(long echoNanos, long repliedCallId, long summaryId) {
    position = 0;
    writeField(ECHO_TAG, echoNanos);
    writeField(REPLIES_TAG, 0);
    int replyStart = position;
    writeField(CALL_ID_TAG, repliedCallId);
    output[position++] = SUMMARY_ID_TAG;
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      output[position++] = (byte) (summaryId >>> shift);
    }
    output[replyStart - 1] = (byte) (position - replyStart);
    return Arrays.copyOf(output, position);
  }

  /** Returns -1 unless the next field has {@code tag} and a varint of at most 63 bits. */
  private long readField(byte[] payload, int tag) {
    if (position < payload.length && payload[position++] == tag) {
      long value = 0;
      for (int shift = 0; shift < Long.SIZE - 1 && position < payload.length; shift += 7) {
        byte next = payload[position++];
        value |= (next & 0x7FL) << shift;
        if (next >= 0) {
          return value;
        }
      }
    }
    return -1;
  }

  private void writeField(int tag, long value) {
    output[position++] = (byte) tag;
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      output[position++] = (byte) (rest | 0x80);
    }
    output[position++] = (byte) rest;
  }
}
