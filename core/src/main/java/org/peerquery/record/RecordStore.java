package org.peerquery.record;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The cached fetch outcomes of one state of one member. New ones go to the newest {@link
 * RecordSegment}. Eviction drops the oldest segment, and gives its used entries a second chance. It
 * spares the {@link MemberCopy}. Thread-safe. Only writers take its monitor.
 */
public final class RecordStore {
  /** The entries whose records a change has left valid, and the others. */
  public record MoveCounts(int keptCount, int outdatedCount) {}

  private final long segmentBytes;
  private final AtomicLong totalBytes;

  /** From the newest, whose entry for a key counts, to the oldest. */
  private final List<RecordSegment> segments = new CopyOnWriteArrayList<>();

  /** The newest segment, unless that is full or being evicted. */
  private @Nullable RecordSegment openSegment;

  /** That of the last lookup. */
  private volatile @Nullable RecordSchema schema;

  private volatile MemberCopy copy = MemberCopy.EMPTY;
  private volatile long copyBytes;
  private volatile boolean isClosed;

  /**
   * @param segmentBytes the size from which a segment is full
   * @param totalBytes includes the heap use of this store until it is closed
   */
  public RecordStore(long segmentBytes, AtomicLong totalBytes) {
    this.segmentBytes = segmentBytes;
    this.totalBytes = totalBytes;
  }

  /** Returns the outcome for {@code key}, and protects it from the next eviction. */
  public @Nullable FetchOutcome findOutcome(FetchKey key) {
    schema = key.getStructure().anchor().getSchema();
    for (RecordSegment segment : segments) {
      FetchOutcome outcome = segment.findOutcome(key, /* isUse= */ true);
      if (outcome != null) {
        // A successor may have adopted the segment, and added the records of its own state.
        return isClosed ? null : outcome;
      }
    }
    return null;
  }

  /** Returns cached records that serve {@code fetch}, and were fetched for a wider locator. */
  public @Nullable RecordSet findWiderRecords(RecordFetch fetch, KeyEncoder encoder) {
    for (FetchKey key : encoder.listWiderKeys(fetch.getLocator(), this::hasStructure)) {
      FetchOutcome outcome = findOutcome(key);
      RecordSet records = outcome == null ? null : outcome.records();
      if (records != null && fetch.isServedBy(records)) {
        return records;
      }
    }
    return null;
  }

  /** Keeps the records of {@code key} if {@code outcome} has none. */
  public void putOutcome(FetchKey key, FetchOutcome outcome) {
    RecordSet records = outcome.records();
    if (records != null) {
      // The rows keep their bytes, so lookups do not wait for the packing.
      records.getTables().forEach(TableRows::listPackedRows);
    }
    putPackedOutcome(key, outcome);
  }

  private synchronized void putPackedOutcome(FetchKey key, FetchOutcome outcome) {
    if (isClosed) {
      return;
    }
    FetchOutcome previous = outcome.records() == null ? findOutcome(key) : null;
    RecordSegment segment = openSegment;
    long previousBytes = segment == null ? 0 : segment.getByteCount();
    if (segment == null) {
      segment = new RecordSegment();
      segments.addFirst(segment);
    }
    segment.putEntry(
        key,
        previous == null
            ? outcome
            : new FetchOutcome(
                previous.records(),
                Math.max(previous.exceededRowLimit(), outcome.exceededRowLimit())));
    totalBytes.addAndGet(segment.getByteCount() - previousBytes);
    openSegment = segment.getByteCount() < segmentBytes ? segment : null;
  }

  public MemberCopy getCopy() {
    return copy;
  }

  public long getCopyByteCount() {
    return copyBytes;
  }

  /** Also counts the indexes that {@code replacement} has gained. Returns false once closed. */
  public synchronized boolean setCopy(MemberCopy replacement) {
    if (!isClosed) {
      long byteCount = replacement.getByteCount();
      totalBytes.addAndGet(byteCount - copyBytes);
      copyBytes = byteCount;
      copy = replacement;
    }
    return !isClosed;
  }

  /** Gives {@code successor} the copied tables other than {@code changedTables}. */
  public void passCopy(RecordStore successor, Set<Integer> changedTables) {
    var _ = successor.setCopy(copy.omitTables(changedTables));
  }

  /** Returns the age of the oldest segment, or -1 if there is none. */
  public synchronized long computeAgeNanos(long nowNanos) {
    return segments.isEmpty() ? -1 : Math.max(0, nowNanos - segments.getLast().getCreationNanos());
  }

  /**
   * Drops the entries of the oldest segment that were not used since they were put there. It holds
   * the lock for one entry at a time. Calls must not overlap.
   */
  public void evictOldestSegment() {
    RecordSegment segment;
    synchronized (this) {
      if (segments.isEmpty()) {
        return;
      }
      segment = segments.getLast();
      openSegment = segments.size() == 1 ? null : openSegment;
    }
    for (int entryIndex = 0; entryIndex < segment.getEntryCount(); entryIndex++) {
      moveEntryIfUsed(segment, entryIndex);
    }
    synchronized (this) {
      if (segments.remove(segment)) {
        totalBytes.addAndGet(-segment.getByteCount());
      }
    }
  }

  /** Empties the store for good. */
  public void close() {
    var _ = takeSegments();
  }

  /**
   * Closes this store, and gives {@code successor} the entries that {@code impact} cannot change.
   * It holds no lock while {@code impact} reads rows.
   */
  public MoveCounts moveEntries(RecordStore successor, ChangeImpact impact) {
    int[] counts = new int[2];
    successor.adoptSegments(
        takeSegments().stream()
            .map(segment -> segment.applyChange(impact, isKept -> counts[isKept ? 0 : 1]++))
            .toList());
    return new MoveCounts(counts[0], counts[1]);
  }

  private synchronized List<RecordSegment> takeSegments() {
    var _ = setCopy(MemberCopy.EMPTY);
    isClosed = true;
    return replaceSegments(List.of());
  }

  /** The few entries that have arrived meanwhile are copied, so that no commit adds a segment. */
  private synchronized void adoptSegments(List<RecordSegment> adopted) {
    if (!isClosed) {
      for (RecordSegment recent : replaceSegments(adopted).reversed()) {
        for (int index = 0; index < recent.getEntryCount(); index++) {
          putPackedOutcome(recent.readKey(index), recent.readOutcome(index));
        }
      }
    }
  }

  /** Returns the previous segments. */
  private List<RecordSegment> replaceSegments(List<RecordSegment> replacements) {
    List<RecordSegment> previous = List.copyOf(segments);
    previous.forEach(segment -> totalBytes.addAndGet(-segment.getByteCount()));
    replacements.forEach(segment -> totalBytes.addAndGet(segment.getByteCount()));
    segments.clear();
    segments.addAll(replacements);
    openSegment =
        !segments.isEmpty() && segments.getFirst().getByteCount() < segmentBytes
            ? segments.getFirst()
            : null;
    return previous;
  }

  @Nullable RecordSchema findSchema() {
    return schema;
  }

  /** Does not count as a use. */
  boolean hasRecords(FetchKey key) {
    for (RecordSegment segment : segments) {
      FetchOutcome outcome = segment.findOutcome(key, /* isUse= */ false);
      if (outcome != null && outcome.records() != null) {
        return true;
      }
    }
    return false;
  }

  private boolean hasStructure(Locator.Structure structure) {
    for (RecordSegment segment : segments) {
      if (segment.hasStructure(structure)) {
        return true;
      }
    }
    return false;
  }

  @SuppressWarnings("ReferenceEquality") // Segments have no other equality.
  private synchronized void moveEntryIfUsed(RecordSegment oldest, int entryIndex) {
    // A successor may be writing the segment.
    if (!isClosed && oldest.isUsed(entryIndex)) {
      FetchKey key = oldest.readKey(entryIndex);
      if (segments.stream().allMatch(other -> other == oldest || other.findEntry(key) < 0)) {
        putOutcome(key, oldest.readOutcome(entryIndex));
      }
    }
  }
}
