package org.peerquery.logic;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A {@link Subquery} in wire format. It compares by content, so it serves as a cache key. */
public final class EncodedSubquery {
  private final byte[] bytes;
  private final int hash;

  /** Takes ownership of {@code bytes}. */
  public EncodedSubquery(byte[] bytes) {
    this.bytes = bytes;
    this.hash = Arrays.hashCode(bytes);
  }

  /** Returns the backing array, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EncodedSubquery subquery
        && hash == subquery.hash
        && Arrays.equals(bytes, subquery.bytes);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
