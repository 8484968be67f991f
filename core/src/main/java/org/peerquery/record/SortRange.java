package org.peerquery.record;

import org.jspecify.annotations.Nullable;
import org.peerquery.logic.RowOrder;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.SortKey;

/**
 * The values of a sort key up to a last one. It remembers the first value beyond them that it has
 * rejected. Used by one thread.
 */
public final class SortRange {
  private final SortKey key;
  private final Object lastValue;
  private SubqueryResult.@Nullable Cutoff cutoff;

  public SortRange(SortKey key, Object lastValue) {
    this.key = key;
    this.lastValue = lastValue;
  }

  public SortKey getKey() {
    return key;
  }

  public boolean acceptValue(@Nullable Object value) {
    if (RowOrder.compareCells(value, lastValue, key.descending()) <= 0) {
      return true;
    }
    if (cutoff == null || RowOrder.compareCells(value, cutoff.nextValue(), key.descending()) < 0) {
      cutoff = new SubqueryResult.Cutoff(value);
    }
    return false;
  }

  /** Returns null if every value was accepted. */
  public SubqueryResult.@Nullable Cutoff findCutoff() {
    return cutoff;
  }
}
