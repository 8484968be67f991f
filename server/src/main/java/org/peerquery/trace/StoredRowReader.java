package org.peerquery.trace;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Records;
import org.peerquery.model.Row;
import org.peerquery.model.Select;
import org.peerquery.model.Table;
import org.peerquery.model.Values;

/**
 * Collects the stored rows that rule bodies join with some records. It keeps the bodies' filters
 * and reads only their columns, so it shows nothing that the mapping leaves behind.
 */
final class StoredRowReader {
  private static final int MAX_ROWS_PER_TABLE = 50;

  private record TableKey(String peer, String table, List<String> columns) {}

  private final MappingGraph graph;
  private final List<Trace.RecordName> records;
  private final BiFunction<String, Select, List<Row>> evaluator;
  private final Map<TableKey, Set<Row>> rowsByTable = new LinkedHashMap<>();

  /** {@code evaluator} runs a select on the stored rows of a peer. */
  StoredRowReader(
      MappingGraph graph,
      List<Trace.RecordName> records,
      BiFunction<String, Select, List<Row>> evaluator) {
    this.graph = graph;
    this.records = records;
    this.evaluator = evaluator;
  }

  static ColumnRef getRecordColumn(Layout layout, Select select, int fromIndex) {
    return new ColumnRef(fromIndex, getTable(layout, select, fromIndex).columns().size());
  }

  /**
   * Reads the rows that join all records first. A body that does not join them, such as that of a
   * letter's sender for its addressee, is restricted to the first record alone.
   */
  void readRows(String peer, List<Select> bodies) {
    Map<Select, Condition> unjoinedBodies = new LinkedHashMap<>();
    for (Select body : bodies) {
      List<Condition> filters = listRecordFilters(peer, body);
      if (!filters.isEmpty()
          && !readBody(peer, bodies, body, new Condition.And(filters))
          && filters.size() > 1) {
        unjoinedBodies.put(body, filters.getFirst());
      }
    }
    unjoinedBodies.forEach((body, filter) -> readBody(peer, bodies, body, filter));
  }

  /** Returns whether {@code body} has a row that passes {@code filter}. */
  private boolean readBody(String peer, List<Select> bodies, Select body, Condition filter) {
    Layout layout = graph.getLayout(peer);
    List<Expression> outputs = new ArrayList<>();
    List<TableKey> keys = new ArrayList<>();
    for (int fromIndex = 0; fromIndex < body.from().size(); fromIndex++) {
      Table table = getTable(layout, body, fromIndex);
      List<String> names = new ArrayList<>();
      for (int column :
          collectColumns(bodies, body.from().get(fromIndex).tableIndex())
              .headSet(table.columns().size())) {
        outputs.add(new ColumnRef(fromIndex, column));
        names.add(table.columns().get(column).name());
      }
      keys.add(new TableKey(peer, table.name(), names));
    }
    if (outputs.isEmpty()) {
      return false;
    }
    Condition where = new Condition.And(List.of(body.where(), filter));
    List<Row> rows =
        evaluator.apply(peer, new Select(body.from(), where, outputs, /* storedOnly= */ false));
    rows.forEach(row -> addJoinedRow(keys, row));
    return !rows.isEmpty();
  }

  List<Trace.StoredRows> listTables() {
    List<Trace.StoredRows> tables = new ArrayList<>();
    rowsByTable.forEach(
        (key, rows) ->
            tables.add(
                new Trace.StoredRows(
                    key.peer(),
                    key.table(),
                    key.columns(),
                    rows.stream().limit(MAX_ROWS_PER_TABLE).toList())));
    return tables;
  }

  List<String> listWarnings() {
    return rowsByTable.entrySet().stream()
        .filter(entry -> entry.getValue().size() > MAX_ROWS_PER_TABLE)
        .map(
            entry ->
                "only %d of %d rows of %s.%s are shown"
                    .formatted(
                        MAX_ROWS_PER_TABLE,
                        entry.getValue().size(),
                        entry.getKey().peer(),
                        entry.getKey().table()))
        .toList();
  }

  private void addJoinedRow(List<TableKey> keys, Row joinedRow) {
    int offset = 0;
    for (TableKey key : keys) {
      @Nullable Object[] cells = new Object[key.columns().size()];
      boolean isPadding = true;
      for (int index = 0; index < cells.length; index++) {
        cells[index] = joinedRow.get(offset++);
        isPadding &= cells[index] == null;
      }
      if (!isPadding) {
        rowsByTable.computeIfAbsent(key, _ -> new LinkedHashSet<>()).add(new Row(cells));
      }
    }
  }

  /** Returns the indexes of the columns of one table that {@code bodies} read. */
  private static SortedSet<Integer> collectColumns(List<Select> bodies, int tableIndex) {
    SortedSet<Integer> columns = new TreeSet<>();
    for (Select body : bodies) {
      List<Expression> expressions = new ArrayList<>(body.outputs());
      Conditions.listConjuncts(body)
          .forEach(conjunct -> expressions.addAll(Conditions.listOperands(conjunct)));
      for (ColumnRef column : Expressions.listColumns(expressions)) {
        if (body.from().get(column.fromIndex()).tableIndex() == tableIndex) {
          columns.add(column.columnIndex());
        }
      }
    }
    return columns;
  }

  /**
   * Returns a filter for each table of the records, in their order, on the first table of {@code
   * body} that can have its records.
   */
  private List<Condition> listRecordFilters(String peer, Select body) {
    Map<String, Condition> filtersByOwner = new LinkedHashMap<>();
    Layout layout = graph.getLayout(peer);
    for (Trace.RecordName first : records) {
      for (int fromIndex = 0; fromIndex < body.from().size(); fromIndex++) {
        List<Table> owners = listOwners(layout, body.from().get(fromIndex).tableIndex());
        for (Table owner : owners) {
          String prefix = Records.formatPrefix(peer) + owner.name() + "/";
          if (!owner.isCodeTable() && first.cell().startsWith(prefix)) {
            List<Trace.RecordName> matches =
                records.stream().filter(record -> record.cell().startsWith(prefix)).toList();
            // A table's record key holds its owner's only if no table between them has another.
            boolean hasOwnerKey =
                owners.subList(1, owners.indexOf(owner) + 1).stream()
                    .allMatch(table -> table.getRecordKey().equals(table.primaryKey()));
            List<String> keys =
                matches.stream().map(record -> record.getId().substring(prefix.length())).toList();
            filtersByOwner.putIfAbsent(
                owner.name(),
                new Condition.And(
                    List.of(
                        new Condition.In(
                            getRecordColumn(layout, body, fromIndex),
                            matches.stream().<Object>map(Trace.RecordName::cell).toList()),
                        hasOwnerKey
                            ? createKeyFilter(owners.getFirst(), fromIndex, keys)
                            : Condition.TRUE)));
          }
        }
      }
    }
    return List.copyOf(filtersByOwner.values());
  }

  /** Lists the tables whose records the rows of a table can have, starting with itself. */
  private static List<Table> listOwners(Layout layout, int tableIndex) {
    List<Table> owners = new ArrayList<>(List.of(layout.tables().get(tableIndex)));
    for (ColumnId parent = Records.findParentKey(layout, tableIndex);
        parent != null && owners.size() < layout.tables().size();
        parent = Records.findParentKey(layout, parent.tableIndex())) {
      owners.add(layout.tables().get(parent.tableIndex()));
    }
    return owners;
  }

  /** Returns a condition that an index can serve, unless one of {@code keys} may be a digest. */
  private static Condition createKeyFilter(Table table, int fromIndex, List<String> keys) {
    if (table.getRecordKey().isEmpty()) {
      return Condition.TRUE;
    }
    int column = table.getRecordKey().getFirst();
    List<Object> values = new ArrayList<>();
    for (String key : keys) {
      String text = URLDecoder.decode(key.split("/", -1)[0], StandardCharsets.UTF_8);
      Object value = Values.parseCanonical(table.columns().get(column).type(), text);
      if (value == null || key.matches("[0-9a-f]{32}(:[0-9]+)?")) {
        return Condition.TRUE;
      }
      values.add(value);
    }
    return new Condition.In(new ColumnRef(fromIndex, column), values);
  }

  private static Table getTable(Layout layout, Select select, int fromIndex) {
    return layout.tables().get(select.from().get(fromIndex).tableIndex());
  }
}
