package org.peerquery.storage.summary;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Names a subset of one column's values, such as the names of the persons that a letter references
 * as its sender. A snapshot builds a filter of it on request.
 *
 * @param encoding a serialized {@code SummaryProto.SemiJoin}
 */
public record SemiJoin(ByteString encoding) {
  /** The most semi-joins of one snapshot that get a filter. */
  public static final int MAX_COUNT = 32;

  /**
   * Returns the key of the filter in a {@link DataSummary}, which is negative unlike a column's.
   * The hash is cryptographic, because any member can request a filter that all others then use.
   */
  public long computeKey() {
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(encoding.toByteArray());
      return ByteBuffer.wrap(digest).getLong() | Long.MIN_VALUE;
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JVM lacks SHA-256", e);
    }
  }
}
