package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.model.IndexedSet;
import org.peerquery.model.Row;
import org.peerquery.storage.operator.RecordTree.Equality;
import org.peerquery.storage.operator.RecordTree.Join;
import org.peerquery.storage.operator.RecordTree.Node;

/**
 * Reads the rows of the nodes of a {@link RecordTree} that share one lookup, and then those of
 * their children. A member wakes with cold CPU caches, so this path is kept short; see
 * journal/member-fetch.md. Used once.
 */
final class RecordJoin implements Predicate<Row> {
  private static final int MAX_LOCATOR_BYTES = 512 << 10;

  private final TaskState task;
  private final List<Node> nodes;
  private final List<Equality> equalities;
  private final List<List<Row>> rowsByNode;
  private @Nullable Row parentRow;

  private long locatorBytes;

  /** Whether this or a later node of the locator has exceeded {@link #MAX_LOCATOR_BYTES}. */
  private boolean isAborted;

  private RecordJoin(TaskState task, List<Node> nodes, List<Equality> equalities) {
    this.task = task;
    this.nodes = nodes;
    this.equalities = equalities;
    rowsByNode = new ArrayList<>(nodes.size());
    while (rowsByNode.size() < nodes.size()) {
      rowsByNode.add(new ArrayList<>());
    }
  }

  /**
   * Collects the records whose locator column is in {@code domain}. Returns false, before it has
   * collected a row, if no index finds few of them.
   */
  static boolean collectRecords(TaskState task, RecordTree.Start start, Domain domain)
      throws SQLException {
    AccessPath path =
        AccessPath.estimatePath(
            0,
            start.column(),
            task.fetcher().getColumn(start.tableIndex(), start.column()),
            domain,
            /* fromRequest= */ true);
    if (!path.usesIndex()
        || (path.cost() >= AccessPath.RANGE_COST && domain.listRequiredWords().isEmpty())) {
      return false;
    }
    RecordJoin join = new RecordJoin(task, List.of(start.node()), List.of());
    task.fetcher().visitPathRows(start.tableIndex(), path, join);
    return join.joinChildren();
  }

  /** Collects the rows below {@code parent}. Returns false if the locator has too many rows. */
  static boolean collectChildren(TaskState task, Node parent, List<Row> parentRows)
      throws SQLException {
    for (int index = 0; index < parent.joins.size() && !parentRows.isEmpty(); index++) {
      Join join = parent.joins.get(index);
      RecordJoin child = new RecordJoin(task, join.nodes(), join.equalities());
      child.lookUpKeys(join.tableIndex(), parentRows);
      if (!child.joinChildren()) {
        return false;
      }
    }
    return true;
  }

  private boolean joinChildren() throws SQLException {
    for (int index = 0; index < nodes.size() && !isAborted; index++) {
      isAborted = !collectChildren(task, nodes.get(index), rowsByNode.get(index));
    }
    return !isAborted;
  }

  private void lookUpKeys(int tableIndex, List<Row> parentRows) throws SQLException {
    Equality indexed = equalities.get(0);
    IndexedSet<Object> keys = new IndexedSet<>();
    for (int index = 0; index < parentRows.size() && !isAborted; index++) {
      Row row = parentRows.get(index);
      Object key = row.get(indexed.parentColumn());
      int keyCount = keys.size();
      if (key != null
          && keys.addElement(equalities.size() == 1 ? key : listKeys(row)) == keyCount) {
        parentRow = row;
        task.fetcher().visitKeyRows(tableIndex, indexed.column(), key, this);
      }
    }
  }

  private Row listKeys(Row row) {
    @Nullable Object[] keys = new Object[equalities.size()];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = row.get(equalities.get(index).parentColumn());
    }
    return new Row(keys);
  }

  /** Offers {@code stored} to each node, and returns whether to continue. */
  @Override
  public boolean test(Row stored) {
    for (int index = 0; parentRow != null && index < equalities.size(); index++) {
      Equality equality = equalities.get(index);
      Object cell = stored.get(equality.column());
      if (cell == null || !cell.equals(parentRow.get(equality.parentColumn()))) {
        return true;
      }
    }
    for (int index = 0; index < nodes.size(); index++) {
      Node node = nodes.get(index);
      Row row = node.projectRow(stored);
      List<Row> rows = rowsByNode.get(index);
      if (row != null && node.sourceColumns != null) {
        rows.add(task.collector().addFetchedRow(row));
      } else if (row != null) {
        rows.add(row);
        locatorBytes += MemoryEstimates.estimateBytes(row);
        isAborted = locatorBytes > MAX_LOCATOR_BYTES;
      }
    }
    return !isAborted;
  }
}
