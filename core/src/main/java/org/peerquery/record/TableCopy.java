package org.peerquery.record;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.Row;
import org.peerquery.wire.PackedValues;

/** All rows of one table of a member, packed, with NULL in the omitted columns. Thread-safe. */
public final class TableCopy {
  public static final int MAX_ROW_COUNT = 1 << 16;

  /** Bounds the memory for the conversions of many askers. */
  private static final int MAX_INDEX_COUNT = 32;

  private record IndexKey(RowIndex.Kind kind, Term term) {}

  private final int tableIndex;
  private final BitSet columns;
  private final byte[] bytes;

  /** The offset in {@code bytes} of each row, and of the end of the last. */
  private final int[] offsets;

  private final AtomicReferenceArray<RowIndex.@Nullable Keys> keyIndexes;
  private final Map<IndexKey, RowIndex> termIndexes = new ConcurrentHashMap<>(2);

  /** {@code rows} have their cells at the indexes of {@code columns}. */
  TableCopy(int tableIndex, BitSet columns, List<Row> rows) {
    this.tableIndex = tableIndex;
    this.columns = columns;
    List<ByteString> packedRows = rows.stream().map(PackedValues::packRow).toList();
    offsets = new int[rows.size() + 1];
    for (int index = 0; index < rows.size(); index++) {
      offsets[index + 1] = offsets[index] + packedRows.get(index).size();
    }
    bytes = new byte[offsets[rows.size()]];
    for (int index = 0; index < rows.size(); index++) {
      packedRows.get(index).copyTo(bytes, offsets[index]);
    }
    keyIndexes = new AtomicReferenceArray<>(columns.length());
  }

  /** Returns a copy of {@code rows} with the columns and the indexes of this one. */
  TableCopy withRows(List<Row> rows) {
    TableCopy copy = new TableCopy(tableIndex, columns, rows);
    for (int column = 0; column < keyIndexes.length(); column++) {
      if (keyIndexes.get(column) != null) {
        var _ = copy.getKeyIndex(column);
      }
    }
    for (IndexKey key : termIndexes.keySet()) {
      copy.termIndexes.put(key, RowIndex.buildIndex(key.kind, copy, key.term));
    }
    return copy;
  }

  public int getRowCount() {
    return offsets.length - 1;
  }

  int getTableIndex() {
    return tableIndex;
  }

  /** Returns a set not to be modified. */
  BitSet getColumns() {
    return columns;
  }

  long getByteCount() {
    long byteCount = bytes.length + (long) Integer.BYTES * offsets.length;
    for (int column = 0; column < keyIndexes.length(); column++) {
      RowIndex index = keyIndexes.get(column);
      byteCount += index == null ? 0 : index.getByteCount();
    }
    return byteCount + termIndexes.values().stream().mapToLong(RowIndex::getByteCount).sum();
  }

  Row readRow(int rowIndex) {
    return new Row(readCells(rowIndex));
  }

  @Nullable Object computeValue(Term term, int rowIndex) {
    return Terms.evaluateTerm(term, readCells(rowIndex));
  }

  private @Nullable Object[] readCells(int rowIndex) {
    return PackedValues.unpackCells(bytes, offsets[rowIndex], offsets[rowIndex + 1]);
  }

  /** Builds the index at the first call. */
  RowIndex.Keys getKeyIndex(int column) {
    RowIndex.Keys index = keyIndexes.get(column);
    if (index == null) {
      index = new RowIndex.Keys(this, new Term.Variable(column));
      keyIndexes.set(column, index);
    }
    return index;
  }

  /** Returns null unless {@link #buildIndex} has built it. */
  @Nullable RowIndex findIndex(RowIndex.Kind kind, Term term) {
    return kind == RowIndex.Kind.KEYS && term instanceof Term.Variable(int column)
        ? keyIndexes.get(column)
        : termIndexes.get(new IndexKey(kind, term));
  }

  /** Returns whether {@link #buildIndex} would build one. */
  boolean lacksIndex(Term term, Domain domain) {
    RowIndex.Kind kind = RowIndex.selectKind(domain);
    return kind != null && termIndexes.size() < MAX_INDEX_COUNT && findIndex(kind, term) == null;
  }

  /** Builds the index that finds the rows whose {@code term} is in {@code domain}, if any does. */
  void buildIndex(Term term, Domain domain) {
    RowIndex.Kind kind = RowIndex.selectKind(domain);
    if (kind == RowIndex.Kind.KEYS && term instanceof Term.Variable(int column)) {
      var _ = getKeyIndex(column);
    } else if (kind != null && lacksIndex(term, domain)) {
      termIndexes.put(new IndexKey(kind, term), RowIndex.buildIndex(kind, this, term));
    }
  }
}
