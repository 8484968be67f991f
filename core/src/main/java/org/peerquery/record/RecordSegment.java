package org.peerquery.record;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.RandomAccess;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.IndexedSet;
import org.peerquery.wire.Messages;

/**
 * Some fetch outcomes of one member, as bytes. A row is stored once, however many of them have it.
 * No bytes are ever removed. Only {@link #findOutcome} and {@link #hasStructure} may run while
 * another thread writes.
 */
final class RecordSegment {
  private static final int BASE_BYTES = 512;

  /** The estimate for one of {@link #structures} or {@link #shapes}. */
  private static final int DESCRIPTOR_BYTES = 192;

  private static final int NO_RECORDS = -1;

  private final long creationNanos = System.nanoTime();
  private final IndexedSet<Locator.Structure> structures = new IndexedSet<>();
  private final IndexedSet<BitSet> shapes = new IndexedSet<>();
  private final ByteStringSet rows = new ByteStringSet();

  /** Each is the index of a structure, and the encoded values. Its own index names an entry. */
  private final ByteStringSet keys = new ByteStringSet();

  /**
   * Each is a list of ints: the exceeded row limit, the index of the shape or {@link #NO_RECORDS},
   * and for each table its index, the number of its rows, and their indexes.
   */
  private final ByteStringSet outcomes = new ByteStringSet();

  private int[] outcomesByEntry = new int[4];
  private boolean[] usedEntries = new boolean[outcomesByEntry.length];

  /** Lookups share it. A writer holds it only after it has added the rows. */
  private final StampedLock lock = new StampedLock();

  long getCreationNanos() {
    return creationNanos;
  }

  int getEntryCount() {
    return keys.size();
  }

  long getByteCount() {
    return BASE_BYTES
        + DESCRIPTOR_BYTES * ((long) structures.size() + shapes.size())
        + rows.getByteCount()
        + keys.getByteCount()
        + outcomes.getByteCount()
        + (Integer.BYTES + 1L) * outcomesByEntry.length;
  }

  boolean hasStructure(Locator.Structure structure) {
    long stamp = lock.readLock();
    try {
      return structures.contains(structure);
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /** With {@code isUse}, the entry survives the next eviction. */
  @Nullable FetchOutcome findOutcome(FetchKey key, boolean isUse) {
    long stamp = lock.readLock();
    try {
      int entryIndex = findEntry(key);
      if (entryIndex >= 0 && isUse) {
        usedEntries[entryIndex] = true;
      }
      return entryIndex < 0 ? null : readOutcome(entryIndex);
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /** Returns the index of the entry for {@code key}, or -1. */
  int findEntry(FetchKey key) {
    int structureIndex = structures.findIndex(key.getStructure());
    return structureIndex < 0 ? -1 : keys.findIndex(encodeKey(structureIndex, key));
  }

  boolean isUsed(int entryIndex) {
    return usedEntries[entryIndex];
  }

  void putEntry(FetchKey key, FetchOutcome outcome) {
    RecordSet records = outcome.records();
    ByteBuffer encoded = encodeTables(records == null ? List.of() : records.getTables());
    long stamp = lock.writeLock();
    try {
      encoded.putInt(0, outcome.exceededRowLimit());
      encoded.putInt(
          Integer.BYTES, records == null ? NO_RECORDS : shapes.addElement(records.getShape()));
      int entryIndex = keys.addElement(encodeKey(structures.addElement(key.getStructure()), key));
      if (entryIndex == outcomesByEntry.length) {
        outcomesByEntry = Arrays.copyOf(outcomesByEntry, entryIndex + entryIndex / 2);
        usedEntries = Arrays.copyOf(usedEntries, outcomesByEntry.length);
      }
      outcomesByEntry[entryIndex] =
          outcomes.addElement(UnsafeByteOperations.unsafeWrap(encoded.rewind()));
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  FetchKey readKey(int entryIndex) {
    ByteString encoded = keys.getElement(entryIndex);
    return new FetchKey(
        structures.getElement(encoded.asReadOnlyByteBuffer().getInt()),
        encoded.substring(Integer.BYTES));
  }

  /** Decodes no row. The result is thread-safe. */
  FetchOutcome readOutcome(int entryIndex) {
    return decodeOutcome(outcomesByEntry[entryIndex]);
  }

  /**
   * Removes the records of the entries that {@code impact} may change. Returns this segment, or a
   * copy without the bytes of the deleted rows if it has any.
   *
   * @param verdictListener receives for each entry with records whether they are kept
   */
  RecordSegment applyChange(ChangeImpact impact, Consumer<Boolean> verdictListener) {
    BitSet lossyOutcomes = new BitSet();
    // This includes the outcomes that no entry has any more.
    for (int index = 0; index < outcomes.size(); index++) {
      RecordSet records = decodeOutcome(index).records();
      lossyOutcomes.set(index, records != null && impact.mayLoseRow(records));
    }
    RecordSegment result = lossyOutcomes.isEmpty() ? this : new RecordSegment();
    for (int entryIndex = 0; entryIndex < getEntryCount(); entryIndex++) {
      FetchKey key = readKey(entryIndex);
      FetchOutcome outcome = readOutcome(entryIndex);
      RecordSet records = outcome.records();
      if (records != null) {
        boolean isKept =
            !lossyOutcomes.get(outcomesByEntry[entryIndex]) && !impact.mayGainRow(key, records);
        verdictListener.accept(isKept);
        if (!isKept) {
          result.putEntry(key, new FetchOutcome(null, outcome.exceededRowLimit()));
          continue;
        }
      }
      if (result != this) {
        result.putEntry(key, outcome);
      }
    }
    return result;
  }

  private FetchOutcome decodeOutcome(int outcomeIndex) {
    IntBuffer input = outcomes.getElement(outcomeIndex).asReadOnlyByteBuffer().asIntBuffer();
    int exceededRowLimit = input.get();
    int shapeIndex = input.get();
    if (shapeIndex == NO_RECORDS) {
      return new FetchOutcome(null, exceededRowLimit);
    }
    List<TableRows> tables = new ArrayList<>();
    while (input.hasRemaining()) {
      int tableIndex = input.get();
      int[] rowIndexes = new int[input.get()];
      input.get(rowIndexes);
      tables.add(TableRows.ofPackedRows(tableIndex, new RowList(rows, rowIndexes)));
    }
    return new FetchOutcome(new RecordSet(shapes.getElement(shapeIndex), tables), exceededRowLimit);
  }

  private static ByteString encodeKey(int structureIndex, FetchKey key) {
    ByteBuffer encoded = ByteBuffer.allocate(Integer.BYTES + key.getValues().size());
    key.getValues().copyTo(encoded.putInt(structureIndex));
    return Messages.wrapBytes(encoded.array());
  }

  /** Adds the rows, and returns an element of {@code outcomes} without its first two ints. */
  private ByteBuffer encodeTables(List<TableRows> tables) {
    int intCount = 2;
    for (TableRows table : tables) {
      intCount += 2 + table.getRowCount();
    }
    ByteBuffer encoded = ByteBuffer.allocate(Integer.BYTES * intCount).position(2 * Integer.BYTES);
    for (TableRows table : tables) {
      encoded.putInt(table.getTableIndex()).putInt(table.getRowCount());
      table.listPackedRows().forEach(row -> encoded.putInt(rows.addElement(row)));
    }
    return encoded;
  }

  private static final class RowList extends AbstractList<ByteString> implements RandomAccess {
    private final ByteStringSet rows;
    private final int[] rowIndexes;

    RowList(ByteStringSet rows, int[] rowIndexes) {
      this.rows = rows;
      this.rowIndexes = rowIndexes;
    }

    @Override
    public ByteString get(int index) {
      return rows.getElement(rowIndexes[index]);
    }

    @Override
    public int size() {
      return rowIndexes.length;
    }
  }
}
