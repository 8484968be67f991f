package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyedLayout;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
import org.peerquery.model.Expression;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.model.Select;
import org.peerquery.rewrite.LayoutUsage.Reference;
import org.peerquery.rewrite.graph.CompiledPeer;

/**
 * Guesses what a member will ask, before it has asked: the columns of its main table, and of the
 * tables that foreign keys join to that, once for each role. A wrong guess costs only time.
 */
final class LayoutQuery {
  private static final int MAX_JOIN_DEPTH = 2;
  private static final int MAX_ENTRY_COUNT = 24;

  /** No further table is joined to a query with so many columns. */
  private static final int MAX_COLUMN_COUNT = 40;

  /** The rows of a child table that have {@code code} in {@code column}. */
  private record Role(ColumnId column, Object code) {}

  private final CompiledPeer peer;
  private final LayoutUsage usage;
  private final int mainTable;
  private final List<Select.From> from = new ArrayList<>();
  private final List<Expression> outputs = new ArrayList<>();
  private final Set<ColumnId> filledColumns = new HashSet<>();

  private LayoutQuery(CompiledPeer peer, LayoutUsage usage, int mainTable) {
    this.peer = peer;
    this.usage = usage;
    this.mainTable = mainTable;
    from.add(new Select.From(mainTable, /* optional= */ false, Condition.TRUE));
    KeyedLayout layout = peer.getKeyedLayout();
    outputs.add(new Expression.ColumnRef(0, layout.getRecordColumn(mainTable)));
    for (int column = 0; column < layout.countPublishedColumns(mainTable); column++) {
      int compared = layout.findHiddenColumn(KeyedLayout.Kind.COMPARED_VALUE, mainTable, column);
      if (compared >= 0) {
        outputs.add(new Expression.ColumnRef(0, compared));
      }
    }
    addEntry(List.of(mainTable), null);
  }

  /**
   * The main table is the one from which joins reach the most columns that mappings fill. Returns
   * null if no mapping leads to {@code peer}.
   */
  static @Nullable Query guessQuery(MappingGraph graph, CompiledPeer peer) {
    LayoutUsage usage = new LayoutUsage(graph, peer.getName());
    return usage.getFilledTables().stream()
        .map(table -> new LayoutQuery(peer, usage, table))
        .max(
            Comparator.comparingInt((LayoutQuery guess) -> guess.filledColumns.size())
                .thenComparingDouble(guess -> usage.measureTable(guess.mainTable)))
        .map(LayoutQuery::buildQuery)
        .orElse(null);
  }

  private Query buildQuery() {
    return new Query(
        outputs.stream().map(Expression::toString).toList(),
        List.of(new Select(from, Condition.TRUE, outputs, /* storedOnly= */ false)),
        List.of(),
        OptionalLong.empty(),
        0);
  }

  /** Adds the columns and joins of the last entry. {@code path} has the tables that lead to it. */
  private void addEntry(List<Integer> path, @Nullable Role role) {
    int fromIndex = from.size() - 1;
    int table = path.getLast();
    for (int column = 0; column < peer.getKeyedLayout().countPublishedColumns(table); column++) {
      ColumnId id = new ColumnId(table, column);
      if (!peer.isPathColumn(table, column) && (role == null || !role.column().equals(id))) {
        outputs.add(new Expression.ColumnRef(fromIndex, column));
      }
      if (usage.isFilled(id)) {
        filledColumns.add(id);
      }
    }
    if (path.size() > MAX_JOIN_DEPTH) {
      return;
    }
    for (Reference reference : usage.getReferences()) {
      ColumnId key = reference.key();
      ColumnId target = reference.target();
      if (key.tableIndex() == table && !path.contains(target.tableIndex())) {
        addJoin(fromIndex, key, target, null, path);
      } else if (target.tableIndex() == table && path.size() == 1) {
        LayoutUsage.Roles roles = usage.findRoles(key.tableIndex());
        if (roles == null) {
          addJoin(fromIndex, target, key, null, path);
        } else {
          for (Object code : roles.codes()) {
            addJoin(fromIndex, target, key, new Role(roles.column(), code), path);
          }
        }
      }
    }
  }

  private void addJoin(
      int fromIndex, ColumnId near, ColumnId far, @Nullable Role role, List<Integer> path) {
    int joinedIndex = from.size();
    if (joinedIndex == MAX_ENTRY_COUNT || outputs.size() >= MAX_COLUMN_COUNT) {
      return;
    }
    List<Condition> conditions = new ArrayList<>();
    conditions.add(
        new Condition.Equal(
            new Expression.ColumnRef(joinedIndex, far.columnIndex()),
            new Expression.ColumnRef(fromIndex, near.columnIndex())));
    if (role != null) {
      conditions.add(
          new Condition.Compare(
              new Expression.ColumnRef(joinedIndex, role.column().columnIndex()),
              Condition.ComparisonOperator.EQUAL,
              role.code()));
    }
    from.add(
        new Select.From(far.tableIndex(), /* optional= */ true, new Condition.And(conditions)));
    addEntry(Stream.concat(path.stream(), Stream.of(far.tableIndex())).toList(), role);
  }
}
