package org.peerquery.logic;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link Subquery} in wire format. It compares by content, so it serves as a cache key. */
public final class EncodedSubquery implements PeerSubquery.Body {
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
  public EncodedSubquery getEncoding() {
    return this;
  }

  @Override
  public boolean excludesFilters(
      long layoutFingerprint, List<Selection.Filter> filters, OutputSources.SourceTest test) {
    return OutputSources.excludesFilters(this, layoutFingerprint, filters, test);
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
