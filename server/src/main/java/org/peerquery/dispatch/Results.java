package org.peerquery.dispatch;

import org.peerquery.logic.SelectionCodec;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.wire.EncodedRows;

/** Results as the bytes that relays pass on. A complete result without rows has no bytes. */
final class Results {
  static final byte[] EMPTY = new byte[0];

  /** The size at which a message is sent without waiting. It holds at most one further result. */
  static final int FLUSH_BYTES = 256 << 10;

  private Results() {}

  static byte[] encodeResult(SubqueryResult result) {
    if (result.failure() == null && result.rows().isEmpty() && !result.hasMore()) {
      return EMPTY;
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
    return bytes.length == 0 ? SubqueryResult.EMPTY : SelectionCodec.decodeResult(bytes);
  }
}
