package org.peerquery.storage.summary;

import java.lang.ref.WeakReference;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;

/**
 * The hashes of a list of values, which a join tests against the filter of every peer. Reading them
 * from one array takes no cache miss for each value. Immutable.
 */
final class PointHashes {
  /** A race only loses an entry. */
  private static final @Nullable PointHashes[] RECENT = new PointHashes[64];

  private final WeakReference<Domain> domain;
  private final int @Nullable [] hashes;

  private PointHashes(Domain domain) {
    this.domain = new WeakReference<>(domain);
    hashes =
        domain.intervals().stream().allMatch(Interval::isPoint)
            ? domain.intervals().stream()
                .mapToInt(point -> BloomFilter.hashValue(Objects.requireNonNull(point.low())))
                .toArray()
            : null;
  }

  /**
   * Returns the hash of each interval, or null unless {@code domain} is a list of several values.
   */
  @SuppressWarnings("ReferenceEquality") // The peers of one request share its domain.
  static int @Nullable [] findHashes(Domain domain) {
    if (domain.intervals().size() < 2) {
      return null;
    }
    int slot = System.identityHashCode(domain) & (RECENT.length - 1);
    PointHashes known = RECENT[slot];
    if (known == null || known.domain.get() != domain) {
      known = new PointHashes(domain);
      RECENT[slot] = known;
    }
    return known.hashes;
  }
}
