package org.peerquery.rewrite;

import java.lang.ref.SoftReference;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.search.SearchContext;

/**
 * Passes one plan's {@link SearchContext} from the last step at one member to that at the next. A
 * query takes hundreds of those in a row, and each needs the same projections and splits. All plans
 * share a few slots, so that a cached plan retains no context. Thread-safe.
 */
final class ContextSlot {
  private static final int SLOT_COUNT = 64;

  private record Entry(ContextSlot owner, SoftReference<SearchContext> context) {}

  private static final AtomicReferenceArray<@Nullable Entry> ENTRIES =
      new AtomicReferenceArray<>(SLOT_COUNT);
  private static final AtomicInteger NEXT_INDEX = new AtomicInteger();

  private final int firstIndex = NEXT_INDEX.getAndIncrement();

  /** Removes and returns the last context that was put, unless another plan has replaced it. */
  @Nullable SearchContext takeContext() {
    Entry entry = ENTRIES.getAndSet(computeIndex(), null);
    return entry != null && entry.owner().equals(this) ? entry.context().get() : null;
  }

  void putContext(SearchContext context) {
    context.discardTables();
    ENTRIES.set(computeIndex(), new Entry(this, new SoftReference<>(context)));
  }

  /** The threads that share a query's members each have their own context. */
  private int computeIndex() {
    return Math.floorMod(firstIndex + 7 * Thread.currentThread().threadId(), SLOT_COUNT);
  }
}
