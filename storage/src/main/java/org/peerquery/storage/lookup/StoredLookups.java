package org.peerquery.storage.lookup;

import static org.peerquery.wire.Messages.checkIndex;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.IndexedSet;
import org.peerquery.model.Row;
import org.peerquery.proto.SubqueryProto;
import org.peerquery.wire.Messages;
import org.peerquery.wire.PackedValues;

/** The lookups that a peer has reported for one state of its database. Not thread-safe. */
public final class StoredLookups {
  private static final int TABLE_BYTES = 32;
  private static final int COLUMN_SET_BYTES = 96;

  private final long stateId;
  private final IndexLayout layout;

  /** The tag of an entry is an index in {@code columnSets}. */
  private final @Nullable ByteMap[] tables;

  private final IndexedSet<BitSet> columnSets = new IndexedSet<>();
  private long byteCount;

  /** Creates an empty store for the state of {@code report}. */
  public StoredLookups(SubqueryProto.Lookups report) {
    byte[][] flags =
        report.getColumnAccessList().stream().map(ByteString::toByteArray).toArray(byte[][]::new);
    this.stateId = report.getStateId();
    this.layout = new IndexLayout(report.getLayoutFingerprint(), flags);
    this.tables = new ByteMap[flags.length];
    for (byte[] table : flags) {
      byteCount += TABLE_BYTES + table.length;
    }
  }

  public long getStateId() {
    return stateId;
  }

  public IndexLayout getLayout() {
    return layout;
  }

  public long getByteCount() {
    return byteCount;
  }

  public boolean hasStateOf(SubqueryProto.Lookups report) {
    return report.getStateId() == stateId
        && report.getLayoutFingerprint() == layout.getFingerprint();
  }

  /** Requires {@link #hasStateOf}. Throws {@code MALFORMED_MESSAGE} for an unknown table. */
  public void addLookups(SubqueryProto.Lookups report) {
    for (SubqueryProto.Lookups.Reads reads : report.getReadsList()) {
      int tableIndex = checkIndex(reads.getTableIndex(), tables.length);
      BitSet columns = BitSet.valueOf(reads.getColumns().toByteArray());
      checkIndex(columns.length(), layout.getColumnCount(tableIndex) + 1);
      if (reads.getKeysCount() != reads.getRowsCount()) {
        throw Messages.createError(
            reads.getKeysCount() + " lookups have " + reads.getRowsCount() + " lists of rows");
      }
      ByteMap table = tables[tableIndex];
      if (table == null) {
        table = new ByteMap();
        tables[tableIndex] = table;
      } else {
        byteCount -= table.getByteCount();
      }
      int setCount = columnSets.size();
      int tag = columnSets.addElement(columns);
      byteCount += tag < setCount ? 0 : COLUMN_SET_BYTES + reads.getColumns().size();
      for (int index = 0; index < reads.getKeysCount(); index++) {
        byte[] key = reads.getKeys(index).toByteArray();
        if (findValue(table, key, columns) == null) {
          table.putValue(key, tag, reads.getRows(index));
        }
      }
      byteCount += table.getByteCount();
    }
  }

  /** Returns all rows of {@code lookup}, or null unless they are stored with {@code columns}. */
  public @Nullable List<Row> findRows(Lookup lookup, BitSet columns) {
    ByteMap table = tables[lookup.getTableIndex()];
    ByteMap.Value value =
        table == null ? null : findValue(table, lookup.encodeKey().toByteArray(), columns);
    if (value == null) {
      return null;
    }
    List<Row> rows = PackedValues.unpackRows(value.bytes());
    for (int index = 0; index < rows.size(); index++) {
      checkIndex(columns.length(), rows.get(index).size() + 1);
    }
    return rows;
  }

  private ByteMap.@Nullable Value findValue(ByteMap table, byte[] key, BitSet columns) {
    ByteMap.Value value = table.findValue(key);
    if (value == null) {
      return null;
    }
    BitSet stored = columnSets.getElement(value.tag());
    for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
      if (!stored.get(column)) {
        return null;
      }
    }
    return value;
  }
}
