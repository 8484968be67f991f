package org.peerquery.storage.snapshot;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;

/**
 * 126 bits of the XXH3 hash of a packed row, which identify the row within its table. The two
 * lowest bits of {@code low} are always {@code 10}, so that no hash is zero and {@link RowHashSet}
 * has one bit for a mark.
 */
record RowHash(long high, long low) {
  static final int BYTES = 2 * Long.BYTES;
  private static final Hasher128 HASHER = Hashing.xxh3_128();

  RowHash {
    low = (low & ~1L) | 2;
  }

  static RowHash hashRow(ByteString packedRow) {
    return hashRow(packedRow.toByteArray());
  }

  static RowHash hashRow(byte[] packedRow) {
    HashValue128 hash = HASHER.hashBytesTo128Bits(packedRow);
    return new RowHash(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }
}
