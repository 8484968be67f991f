package org.peerquery.dispatch;

import com.google.protobuf.WireFormat;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.peerquery.logic.SelectionCodec;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.SubqueryProto;
import org.peerquery.wire.EncodedRows;

/**
 * Results as the bytes that relays pass on. Nearly all are complete and empty, and so hold only a
 * state id, which is read and written without a message object.
 */
final class Results {
  private static final byte STATE_ID_TAG =
      SubqueryProto.Result.STATE_ID_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_FIXED64;
  private static final int EMPTY_BYTES = 1 + Long.BYTES;

  /** The size at which a message is sent without waiting. It holds at most one further result. */
  static final int FLUSH_BYTES = 256 << 10;

  private static final byte[] UNREACHABLE = encodeFailure(UnreachedReason.UNREACHABLE);
  private static final byte[] TIMEOUT = encodeFailure(UnreachedReason.TIMEOUT);

  private Results() {}

  static byte[] encodeResult(SubqueryResult result) {
    if (result.failure() == null && result.rows().isEmpty() && !result.hasMore()) {
      return encodeEmpty(result.stateId());
    }
    if (computeMinByteCount(result) > SubqueryResult.MAX_ENCODED_BYTES) {
      return encodeFailure(UnreachedReason.ROW_LIMIT);
    }
    byte[] bytes = SelectionCodec.encodeResult(result);
    return bytes.length > SubqueryResult.MAX_ENCODED_BYTES
        ? encodeFailure(UnreachedReason.ROW_LIMIT)
        : bytes;
  }

  /** Returns a lower bound of the encoded size, without allocating. */
  private static long computeMinByteCount(SubqueryResult result) {
    if (result.rows() instanceof EncodedRows encoded) {
      return encoded.getByteCount();
    }
    long count = 0;
    for (Row row : result.rows()) {
      for (int column = 0; column < row.size(); column++) {
        count += row.get(column) instanceof String text ? text.length() : 0;
      }
    }
    return count;
  }

  static byte[] encodeFailure(UnreachedReason reason) {
    return encodeResult(SubqueryResult.ofFailure(reason));
  }

  static SubqueryResult decodeResult(byte[] bytes) {
    return isEmpty(bytes)
        ? SubqueryResult.EMPTY.withStateId(getEmptyStateId(bytes))
        : SelectionCodec.decodeResult(bytes);
  }

  /** One peer's malformed result must not close the relay's stream, which others share. */
  static SubqueryResult decodeOrFail(byte[] bytes) {
    try {
      return decodeResult(bytes);
    } catch (PeerQueryException e) {
      return SubqueryResult.ofFailure(UnreachedReason.DATABASE_ERROR);
    }
  }

  static byte[] encodeEmpty(long stateId) {
    return ByteBuffer.allocate(EMPTY_BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(STATE_ID_TAG)
        .putLong(stateId)
        .array();
  }

  /** Returns whether {@code bytes} are what a relay reports of a peer that it cannot reach. */
  static boolean isLinkFailure(byte[] bytes) {
    return Arrays.equals(bytes, UNREACHABLE) || Arrays.equals(bytes, TIMEOUT);
  }

  static boolean isEmpty(byte[] bytes) {
    return bytes.length == EMPTY_BYTES && bytes[0] == STATE_ID_TAG;
  }

  /** Requires {@link #isEmpty}. */
  static long getEmptyStateId(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getLong(1);
  }
}
