package org.peerquery.lint.sample;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.KeyMode;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.Row;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.Table;
import org.peerquery.model.ValueFunction;
import org.peerquery.reference.Key;

/** How a peer's mappings use its columns: which they read, join, and compare with codes. */
final class LayoutUsage {
  private static final int MAX_CHILD_COLUMN_COUNT = 4;

  /**
   * Values that the rules list for one column.
   *
   * @param isTranslated whether a {@code CASE} lists them, rather than filters
   */
  record CodeList(ColumnId column, Set<Object> values, boolean isTranslated) {}

  private final Layout layout;
  private final Map<ColumnId, Set<ColumnId>> joins = new LinkedHashMap<>();
  private final Set<CodeList> codeLists = new LinkedHashSet<>();
  private final Map<ColumnId, Set<Object>> filteredCodes = new LinkedHashMap<>();
  private final Map<ColumnId, Set<Object>> codes = new HashMap<>();
  private final Map<ColumnId, Set<ColumnId>> codeTableJoins = new LinkedHashMap<>();
  private final Set<ColumnId> readColumns = new LinkedHashSet<>();
  private final Set<ColumnId> valueKeys = new HashSet<>();

  /** For each table that a rule reads, how many rules start from it. */
  private final Map<Integer, Integer> startCounts = new TreeMap<>();

  LayoutUsage(Layout layout, List<Mapping> incoming, List<Mapping> outgoing) {
    this.layout = layout;
    outgoing.forEach(this::scanOutgoing);
    incoming.forEach(this::scanIncoming);
    addDeclaredJoins();
    filteredCodes.forEach((column, values) -> codeLists.add(new CodeList(column, values, false)));
    addCodeTableLists();
    codeLists.forEach(
        list -> codes.computeIfAbsent(list.column(), _ -> new HashSet<>()).addAll(list.values()));
    startCounts.keySet().removeIf(this::isCodeTable);
  }

  static ColumnId resolveColumn(Select select, ColumnRef column) {
    return new ColumnId(select.from().get(column.fromIndex()).tableIndex(), column.columnIndex());
  }

  private void scanOutgoing(Mapping mapping) {
    Map<List<Object>, Set<ColumnId>> keyArguments = new LinkedHashMap<>();
    for (Rule rule : mapping.rules()) {
      Select select = rule.select();
      select.from().forEach(from -> startCounts.putIfAbsent(from.tableIndex(), 0));
      for (int column : rule.valueKeyColumns()) {
        Expressions.listColumns(List.of(select.outputs().get(column)))
            .forEach(argument -> valueKeys.add(resolveColumn(select, argument)));
      }
      startCounts.merge(select.from().getFirst().tableIndex(), 1, Integer::sum);
      Conditions.mapComparisons(
          new Condition.And(Conditions.listConjuncts(select)),
          comparison -> {
            scanComparison(select, comparison);
            return comparison;
          });
      for (Expression node : select.outputs().stream().flatMap(Expressions::streamNodes).toList()) {
        if (node instanceof ColumnRef column) {
          readColumns.add(resolveColumn(select, column));
        } else if (node instanceof Expression.Call(ValueFunction.CodeList list, var arguments)
            && arguments.getFirst() instanceof ColumnRef column) {
          addCodeList(
              resolveColumn(select, column),
              list.codes().stream().map(ValueFunction.Code::input).toList());
        } else if (node instanceof Expression.MakeKey(String label, var arguments)) {
          for (int index = 0; index < arguments.size(); index++) {
            if (arguments.get(index) instanceof ColumnRef column) {
              keyArguments
                  .computeIfAbsent(List.of(label, index), _ -> new LinkedHashSet<>())
                  .add(resolveColumn(select, column));
            }
          }
        }
      }
    }
    for (Set<ColumnId> columns : keyArguments.values()) {
      for (ColumnId left : columns) {
        columns.stream()
            .filter(right -> right.tableIndex() != left.tableIndex())
            .forEach(right -> addJoin(left, right));
      }
    }
    if (mapping.keyMode() == KeyMode.BY_VALUE) {
      keyArguments.values().forEach(valueKeys::addAll);
    }
  }

  private void scanComparison(Select select, Condition comparison) {
    if (comparison instanceof Condition.Equal(ColumnRef left, ColumnRef right)) {
      addJoin(resolveColumn(select, left), resolveColumn(select, right));
    } else if (comparison instanceof Condition.Compare(ColumnRef column, var operator, var value)
        && operator == Condition.ComparisonOperator.EQUAL) {
      addFilteredCodes(resolveColumn(select, column), List.of(value));
    } else if (comparison instanceof Condition.In(ColumnRef column, var values)) {
      addFilteredCodes(resolveColumn(select, column), values);
    }
  }

  private void scanIncoming(Mapping mapping) {
    for (Rule rule : mapping.rules()) {
      for (int column = 0; column < rule.select().outputs().size(); column++) {
        if (rule.select().outputs().get(column) instanceof Expression.Call call
            && call.function() instanceof ValueFunction.CodeList
            && !rule.select().storedOnly()) {
          addCodeList(
              new ColumnId(rule.targetTableIndex(), column), RelayGraph.listWrittenLiterals(call));
        }
      }
    }
  }

  private void addDeclaredJoins() {
    for (int tableIndex : startCounts.keySet()) {
      Table table = layout.tables().get(tableIndex);
      for (int index = 0; index < table.columns().size(); index++) {
        ColumnId column = new ColumnId(tableIndex, index);
        ColumnId referenced = layout.findReference(column);
        if (referenced != null
            && referenced.tableIndex() != tableIndex
            && (startCounts.containsKey(referenced.tableIndex())
                || isCodeTable(referenced.tableIndex()))) {
          addJoin(column, referenced);
        }
        if (table.recordColumns().equals(List.of(index))) {
          addJoin(column, column);
        }
      }
    }
  }

  /** Lists for each column that refers to a code table the rows whose terms the rules list. */
  private void addCodeTableLists() {
    for (CodeList list : List.copyOf(codeLists)) {
      List<Row> rows = layout.tables().get(list.column().tableIndex()).codeRows();
      if (rows != null) {
        codeLists.remove(list);
        codeTableJoins.forEach(
            (column, keys) -> {
              for (ColumnId key : keys) {
                if (key.tableIndex() == list.column().tableIndex()) {
                  Set<Object> values = new LinkedHashSet<>();
                  rows.stream()
                      .filter(row -> list.values().contains(row.get(list.column().columnIndex())))
                      .forEach(
                          row ->
                              Stream.ofNullable(row.get(key.columnIndex())).forEach(values::add));
                  codeLists.add(new CodeList(column, values, list.isTranslated()));
                }
              }
            });
      }
    }
  }

  private void addJoin(ColumnId left, ColumnId right) {
    for (List<ColumnId> sides : List.of(List.of(left, right), List.of(right, left))) {
      if (!isCodeTable(sides.getFirst().tableIndex())) {
        (isCodeTable(sides.getLast().tableIndex()) ? codeTableJoins : joins)
            .computeIfAbsent(sides.getFirst(), _ -> new LinkedHashSet<>())
            .add(sides.getLast());
      }
    }
  }

  private void addCodeList(ColumnId column, List<Object> values) {
    codeLists.add(new CodeList(column, new LinkedHashSet<>(values), true));
  }

  private void addFilteredCodes(ColumnId column, List<Object> values) {
    filteredCodes.computeIfAbsent(column, _ -> new LinkedHashSet<>()).addAll(values);
  }

  private boolean isCodeTable(int tableIndex) {
    return layout.tables().get(tableIndex).isCodeTable();
  }

  Layout getLayout() {
    return layout;
  }

  Set<CodeList> getCodeLists() {
    return codeLists;
  }

  /** Returns the columns outside code tables to which {@code column} is joined. */
  Set<ColumnId> getJoinedColumns(ColumnId column) {
    return joins.getOrDefault(column, Set.of());
  }

  /** Returns the first of the columns that joins connect to {@code column}, or null if none do. */
  @Nullable ColumnId findJoinClass(ColumnId column) {
    Set<ColumnId> connected = new HashSet<>(getJoinedColumns(column));
    for (int previousCount = 0; previousCount < connected.size(); ) {
      previousCount = connected.size();
      List.copyOf(connected).forEach(each -> connected.addAll(getJoinedColumns(each)));
    }
    return joins.keySet().stream().filter(connected::contains).findFirst().orElse(null);
  }

  /** Lists the tables that rules read, those most likely to hold one row for each record first. */
  List<Integer> listRootTables() {
    return startCounts.keySet().stream()
        .sorted(
            Comparator.comparing(this::isChildTable)
                .thenComparingLong(table -> -streamUsedColumns(table).count())
                .thenComparingInt(table -> -startCounts.getOrDefault(table, 0)))
        .toList();
  }

  private Stream<ColumnId> streamUsedColumns(int tableIndex) {
    return Stream.of(readColumns, joins.keySet(), codes.keySet(), codeTableJoins.keySet())
        .flatMap(Set::stream)
        .filter(column -> column.tableIndex() == tableIndex)
        .distinct();
  }

  /** Returns whether a record can have several rows in the table, such as its parties. */
  boolean isChildTable(int tableIndex) {
    List<ColumnId> joined = streamUsedColumns(tableIndex).filter(joins::containsKey).toList();
    long valueCount =
        streamUsedColumns(tableIndex)
            .filter(column -> !layout.getColumn(column).local() && !joins.containsKey(column))
            .filter(
                column -> !filteredCodes.containsKey(column) && !codeTableJoins.containsKey(column))
            .count();
    return !joined.isEmpty()
        && joined.size() + valueCount <= MAX_CHILD_COLUMN_COUNT
        && joined.stream().noneMatch(this::isUnique);
  }

  /** Returns whether the table's rows explain the values of another table's code column. */
  boolean isLookupTable(int tableIndex) {
    return streamUsedColumns(tableIndex)
        .anyMatch(
            column ->
                (isUnique(column) || !codes.containsKey(column))
                    && getJoinedColumns(column).stream()
                        .anyMatch(
                            other -> other.tableIndex() != tableIndex && codes.containsKey(other)));
  }

  boolean isUnique(ColumnId column) {
    return layout.getColumn(column).unique()
        || layout
            .tables()
            .get(column.tableIndex())
            .primaryKey()
            .equals(List.of(column.columnIndex()));
  }

  /** Returns whether a rule reads, joins or filters {@code column}. */
  boolean isUsed(ColumnId column) {
    return readColumns.contains(column)
        || joins.containsKey(column)
        || codes.containsKey(column)
        || codeTableJoins.containsKey(column);
  }

  /** Returns whether a mapping says that the rows which agree on {@code column} are one record. */
  boolean isValueKey(ColumnId column) {
    return valueKeys.contains(column);
  }

  boolean isCode(Fact.Cell cell) {
    return codeTableJoins.containsKey(cell.column())
        || codes.getOrDefault(cell.column(), Set.of()).contains(cell.value())
        || cell.value() instanceof Boolean
        || layout.getColumn(cell.column()).defaultValue() != null;
  }

  /** Returns whether {@code cell} describes its record, and is neither a link nor a code. */
  boolean isContent(Fact.Cell cell) {
    return !(cell.value() instanceof Key)
        && !layout.getColumn(cell.column()).local()
        && !joins.containsKey(cell.column())
        && !isCode(cell);
  }
}
