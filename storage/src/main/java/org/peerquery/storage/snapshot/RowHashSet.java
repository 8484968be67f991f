package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.MemoryBudget;

/**
 * A set of row hashes, each with a mark, in a table with linear probing. A large table is outside
 * the heap, and a very large one in a mapped temporary file. Used by one thread.
 */
final class RowHashSet implements AutoCloseable {
  private static final int PREFETCH_COUNT = 64;
  private static final long MAX_HEAP_SLOTS = 1 << 16;

  /** The kernel writes a mapped file to the disk, but can also evict it. */
  private static final long MAX_NATIVE_BYTES = MemoryBudget.ROW_HASHES.getBytes();

  private static final int SEGMENT_SHIFT = 26;
  private static final long SEGMENT_SLOTS = 1L << SEGMENT_SHIFT;
  private static final int MAX_LOAD_PERCENT = 80;
  private static final long MARK = 1;

  enum State {
    ABSENT,
    UNMARKED,
    MARKED
  }

  interface HashConsumer {
    /** {@code index} is the caller's number for the row. */
    void addHash(int index, RowHash hash) throws IOException;
  }

  interface HashSource {
    void visitHashes(HashConsumer consumer) throws IOException;
  }

  private final Path directory;
  private @Nullable Arena arena;
  private LongBuffer[] segments = {};
  private long slotCount;
  private long size;

  /** Keeps the loads of {@link #visitBatches} from being compiled away. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedBits;

  RowHashSet(Path directory, long expectedSize) throws IOException {
    this.directory = directory;
    allocateSlots(expectedSize + expectedSize / 2 + 16);
  }

  /** Adds {@code hash} without a mark, unless it is present. */
  void addHash(RowHash hash) throws IOException {
    putHash(hash, 0);
  }

  /** Adds {@code hash} if it is absent, and marks it. Returns its previous state. */
  State markHash(RowHash hash) throws IOException {
    return putHash(hash, MARK);
  }

  /**
   * Passes the hashes of {@code source} to {@code consumer} in batches. The slots of each batch are
   * loaded first, so that their cache misses overlap.
   */
  void visitBatches(HashSource source, HashConsumer consumer) throws IOException {
    int[] indexes = new int[PREFETCH_COUNT];
    List<RowHash> batch = new ArrayList<>();
    source.visitHashes(
        (index, hash) -> {
          indexes[batch.size()] = index;
          batch.add(hash);
          if (batch.size() == PREFETCH_COUNT) {
            drainBatch(indexes, batch, consumer);
          }
        });
    drainBatch(indexes, batch, consumer);
  }

  long getSize() {
    return size;
  }

  boolean containsHash(RowHash hash) {
    return getLow(segments, findSlot(hash.high(), hash.low())) != 0;
  }

  @Override
  public void close() {
    if (arena != null) {
      arena.close();
      arena = null;
    }
  }

  private void drainBatch(int[] indexes, List<RowHash> batch, HashConsumer consumer)
      throws IOException {
    long[] slots = new long[batch.size()];
    for (int index = 0; index < slots.length; index++) {
      slots[index] = findFirstSlot(batch.get(index).high());
    }
    long bits = 0;
    for (long slot : slots) {
      bits |= getLow(segments, slot);
    }
    prefetchedBits = bits;
    for (int index = 0; index < slots.length; index++) {
      consumer.addHash(indexes[index], batch.get(index));
    }
    batch.clear();
  }

  private State putHash(RowHash hash, long mark) throws IOException {
    long slot = findSlot(hash.high(), hash.low());
    long previous = getLow(segments, slot);
    setSlot(slot, hash.high(), hash.low() | mark | (previous & MARK));
    if (previous == 0 && ++size * 100 > slotCount * MAX_LOAD_PERCENT) {
      growTable();
    }
    return previous == 0 ? State.ABSENT : (previous & MARK) == 0 ? State.UNMARKED : State.MARKED;
  }

  /** Slots ascend with the hash, so that growing the table writes it in order. */
  private long findFirstSlot(long high) {
    return ((high >>> Integer.SIZE) * slotCount) >>> Integer.SIZE;
  }

  private long findSlot(long high, long low) {
    long slot = findFirstSlot(high);
    while (true) {
      long slotLow = getLow(segments, slot);
      if (slotLow == 0 || ((slotLow | MARK) == (low | MARK) && getHigh(segments, slot) == high)) {
        return slot;
      }
      slot = slot + 1 == slotCount ? 0 : slot + 1;
    }
  }

  private void growTable() throws IOException {
    LongBuffer[] oldSegments = segments;
    long oldSlotCount = slotCount;
    Arena oldArena = arena;
    arena = null;
    try (oldArena) {
      allocateSlots(2 * oldSlotCount);
      for (long slot = 0; slot < oldSlotCount; slot++) {
        long low = getLow(oldSegments, slot);
        if (low != 0) {
          long high = getHigh(oldSegments, slot);
          setSlot(findSlot(high, low), high, low);
        }
      }
    }
  }

  @SuppressWarnings("MustBeClosedChecker") // close() closes the arena.
  private void allocateSlots(long count) throws IOException {
    slotCount = count;
    if (count <= MAX_HEAP_SLOTS) {
      segments = new LongBuffer[] {LongBuffer.allocate(2 * (int) count)};
      return;
    }
    Arena allocator = Arena.ofConfined();
    arena = allocator;
    long byteCount = count * RowHash.BYTES;
    MemorySegment memory =
        byteCount <= MAX_NATIVE_BYTES
            ? allocator.allocate(byteCount, Long.BYTES)
            : mapTemporaryFile(byteCount, allocator);
    segments = new LongBuffer[(int) Math.ceilDiv(count, SEGMENT_SLOTS)];
    for (int index = 0; index < segments.length; index++) {
      long firstSlot = index * SEGMENT_SLOTS;
      segments[index] =
          memory
              .asSlice(
                  firstSlot * RowHash.BYTES,
                  Math.min(SEGMENT_SLOTS, count - firstSlot) * RowHash.BYTES)
              .asByteBuffer()
              .order(ByteOrder.nativeOrder())
              .asLongBuffer();
    }
  }

  private MemorySegment mapTemporaryFile(long byteCount, Arena mapping) throws IOException {
    try (FileChannel file =
        FileChannel.open(
            SnapshotStore.createTemporaryFile(directory),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      // On a full disk a write fails with an exception, but a store to a sparse mapping crashes.
      ByteBuffer zeros = ByteBuffer.allocate(1 << 16);
      for (long writtenBytes = 0; writtenBytes < byteCount; ) {
        writtenBytes += file.write(zeros.clear());
      }
      return file.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, mapping);
    }
  }

  private void setSlot(long slot, long high, long low) {
    segments[(int) (slot >>> SEGMENT_SHIFT)].put(toIndex(slot), high).put(toIndex(slot) + 1, low);
  }

  private static long getHigh(LongBuffer[] segments, long slot) {
    return segments[(int) (slot >>> SEGMENT_SHIFT)].get(toIndex(slot));
  }

  private static long getLow(LongBuffer[] segments, long slot) {
    return segments[(int) (slot >>> SEGMENT_SHIFT)].get(toIndex(slot) + 1);
  }

  private static int toIndex(long slot) {
    return 2 * (int) (slot & (SEGMENT_SLOTS - 1));
  }
}
