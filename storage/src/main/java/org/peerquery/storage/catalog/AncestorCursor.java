package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;

/**
 * The pairs of a row and its ancestors, by the published values of the key and the parent. Both
 * columns hold the stored cell of a key. It scans the table three times, so that only the rows with
 * children are in memory.
 */
public final class AncestorCursor implements Cursor {
  /** The table of a {@link Hierarchy}, and the indexes of its two columns. */
  public record Source(PublishedTable table, int keyColumn, int parentColumn) {}

  /** A value that some row has as its parent. */
  private static final class Node {
    /** Null if no row has this key. */
    @Nullable Object storedKey;

    /** A key that is not unique can have several. */
    final List<Node> parents = new ArrayList<>(1);

    boolean isVisited;
  }

  private final Source source;
  private final Map<Object, Node> nodesByKey = new HashMap<>();
  private final Cursor rows;
  private Iterator<Node> ancestors = List.<Node>of().iterator();
  private @Nullable Object rowKey;
  private @Nullable Object ancestorKey;

  public AncestorCursor(Session session, Source source) throws SQLException {
    this.source = source;
    try (Cursor scan = openScan(session, source)) {
      while (scan.advanceRow()) {
        Object parent = readParent(scan);
        if (parent != null) {
          nodesByKey.computeIfAbsent(parent, _ -> new Node());
        }
      }
    }
    try (Cursor scan = openScan(session, source)) {
      while (scan.advanceRow()) {
        Node node = nodesByKey.get(readCell(scan, source.keyColumn));
        if (node != null) {
          readNode(scan, node);
        }
      }
    }
    rows = openScan(session, source);
  }

  private static Cursor openScan(Session session, Source source) throws SQLException {
    BitSet columns =
        session.requiresFullScans(source.table)
            ? TableScan.selectAllColumns(source.table)
            : new BitSet();
    columns.set(source.keyColumn);
    columns.set(source.parentColumn);
    return session.openCursor(source.table, columns, Probe.SCAN);
  }

  private @Nullable Object readCell(Cursor scan, int column) throws SQLException {
    return source.table.columns().get(column).convertValue(scan.readValue(column));
  }

  /** Returns the parent in the type of the key, which the type of its column can differ from. */
  private @Nullable Object readParent(Cursor scan) throws SQLException {
    Object parent = readCell(scan, source.parentColumn);
    ValueType keyType = source.table.columns().get(source.keyColumn).type();
    return parent == null || keyType == source.table.columns().get(source.parentColumn).type()
        ? parent
        : StoredValues.convertValue(Values.formatValue(parent), keyType);
  }

  private void readNode(Cursor scan, Node node) throws SQLException {
    node.storedKey = scan.readValue(source.keyColumn);
    Node parent = nodesByKey.get(readParent(scan));
    if (parent != null) {
      node.parents.add(parent);
    }
  }

  @Override
  public boolean advanceRow() throws SQLException {
    while (!ancestors.hasNext()) {
      if (!rows.advanceRow()) {
        return false;
      }
      Object key = readCell(rows, source.keyColumn);
      if (key == null) {
        continue;
      }
      Node node = nodesByKey.get(key);
      if (node == null) {
        node = new Node();
        readNode(rows, node);
      }
      if (!node.isVisited) {
        node.isVisited = true;
        rowKey = node.storedKey;
        ancestors = listAncestors(node).iterator();
      }
    }
    ancestorKey = ancestors.next().storedKey;
    return true;
  }

  /** Includes {@code start}, and ends where the parents form a cycle. */
  private static List<Node> listAncestors(Node start) {
    List<Node> nodes = new ArrayList<>(List.of(start));
    Set<Node> seenNodes = new HashSet<>(nodes);
    for (int index = 0; index < nodes.size(); index++) {
      for (Node parent : nodes.get(index).parents) {
        if (parent.storedKey != null && seenNodes.add(parent)) {
          nodes.add(parent);
        }
      }
    }
    return nodes;
  }

  @Override
  public @Nullable Object readValue(int column) {
    return column == 0 ? rowKey : ancestorKey;
  }

  @Override
  public void close() throws SQLException {
    rows.close();
  }
}
