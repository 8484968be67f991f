package org.peerquery.record;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;

/**
 * The stored rows that one fetch has returned, as a small database. A cell outside the fetch's
 * shape is NULL. Thread-safe.
 */
public final class RecordSet extends RecordSource {
  public static final RecordSet EMPTY = new RecordSet(new BitSet(), List.of());

  private final BitSet shape;
  private final List<TableRows> tables;

  RecordSet(BitSet shape, List<TableRows> tables) {
    this.shape = shape;
    this.tables = tables;
  }

  RecordSet(BitSet shape, Map<Integer, ? extends Collection<Row>> rowsByTable) {
    this(shape, new ArrayList<>(rowsByTable.size()));
    rowsByTable.forEach((tableIndex, rows) -> tables.add(TableRows.ofRows(tableIndex, rows)));
  }

  @Override
  public boolean isEmpty() {
    return tables.isEmpty();
  }

  List<TableRows> getTables() {
    return tables;
  }

  /** A locator without an anchor row has no record in any shape. */
  boolean includesShape(BitSet needed) {
    for (int id = needed.nextSetBit(0);
        id >= 0 && !tables.isEmpty();
        id = needed.nextSetBit(id + 1)) {
      if (!shape.get(id)) {
        return false;
      }
    }
    return true;
  }

  /** Returns a set not to be modified. */
  BitSet getShape() {
    return shape;
  }

  List<Row> getRows(int tableIndex) {
    TableRows table = findTable(tableIndex);
    return table == null ? List.of() : table.getRows();
  }

  @Override
  List<Row> listAnchorRows(int tableIndex) {
    return getRows(tableIndex);
  }

  @Override
  List<Row> findCandidateRows(int tableIndex, int column, Object key) {
    TableRows table = findTable(tableIndex);
    return table == null ? List.of() : table.findCandidateRows(column, key);
  }

  private @Nullable TableRows findTable(int tableIndex) {
    for (int index = 0; index < tables.size(); index++) {
      TableRows table = tables.get(index);
      if (table.getTableIndex() == tableIndex) {
        return table;
      }
    }
    return null;
  }
}
