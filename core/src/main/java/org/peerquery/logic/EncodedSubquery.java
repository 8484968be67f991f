package org.peerquery.logic;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.proto.SubqueryProto;
import org.peerquery.wire.Messages;

/** A {@link Subquery} in wire format. It compares by content, so it serves as a cache key. */
public final class EncodedSubquery implements PeerSubquery.Body {
  private final byte[] bytes;
  private final int hash;
  private volatile @Nullable EncodedSubquery withPeriodSpellings;

  /** Takes ownership of {@code bytes}. */
  public EncodedSubquery(byte[] bytes) {
    this.bytes = bytes;
    this.hash = Arrays.hashCode(bytes);
  }

  /** Returns the backing array, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  /** Returns this subquery in a form that a peer refuses if it reads fewer spellings of periods. */
  public EncodedSubquery requirePeriodSpellings() {
    EncodedSubquery known = withPeriodSpellings;
    if (known == null) {
      var subquery = Messages.parseMessage(SubqueryProto.Subquery.parser(), bytes).toBuilder();
      subquery
          .getHeaderBuilder()
          .setRequiredRevision(
              Math.max(subquery.getHeader().getRequiredRevision(), Messages.PERIOD_REVISION));
      known = new EncodedSubquery(subquery.build().toByteArray());
      withPeriodSpellings = known;
    }
    return known;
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
