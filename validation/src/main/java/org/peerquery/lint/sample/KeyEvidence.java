package org.peerquery.lint.sample;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyClassifier;
import org.peerquery.keys.KeyClause;
import org.peerquery.keys.KeyUse;
import org.peerquery.keys.MappingKey;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.KeyMode;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Row;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

/** The checks of a mapping's keys and row numbers that need its source's stored rows. */
final class KeyEvidence {
  private static final int MAX_SCANNED_ROW_COUNT = 20_000;
  private static final int MIN_ROW_NUMBER_COUNT = 10;

  /** A conflict, and what it is about, by which it is recognized in another version. */
  private record Evidence(Object subject, Conflict conflict) {}

  private final MappingGraph graph;
  private final Mapping mapping;
  private final Layout layout;
  private final PeerSample sample;
  private final List<Evidence> evidence = new ArrayList<>();

  private KeyEvidence(MappingGraph graph, Mapping mapping, PeerSample sample) {
    this.graph = graph;
    this.mapping = mapping;
    this.sample = sample;
    layout = graph.getLayout(mapping.source());
  }

  private KeyEvidence addRefusals() {
    if (!mapping.acceptedKinds().contains("mismatched_key")) {
      findMismatchedKeys();
    }
    if (mapping.keyMode() == KeyMode.DEFAULT) {
      findDuplicatedKeys();
    }
    return this;
  }

  /**
   * Returns the conflicts of {@code mapping}. Of those that refuse it, it omits those of {@code
   * previous}.
   */
  static List<Conflict> findConflicts(
      MappingGraph graph, Mapping mapping, @Nullable Mapping previous, PeerSample sample) {
    KeyEvidence current = new KeyEvidence(graph, mapping, sample).addRefusals();
    if (!current.evidence.isEmpty()
        && previous != null
        && previous.source().equals(mapping.source())) {
      for (Evidence earlier : new KeyEvidence(graph, previous, sample).addRefusals().evidence) {
        current.evidence.removeIf(each -> each.subject().equals(earlier.subject()));
      }
      if (sample.getReader().hasFailed()) {
        current.evidence.clear();
      }
    }
    if (!mapping.acceptedKinds().contains("undeclared_key")) {
      current.findUndeclaredKeys();
    }
    return current.evidence.stream().map(Evidence::conflict).toList();
  }

  /**
   * Finds the tables without a {@code records} entry whose rows the mapping unites under one key. A
   * count then exceeds the items that the key describes. Of the keys from one table, only that of
   * the widest row describes its items.
   */
  static List<Conflict> findUnitedRows(MappingGraph graph, Mapping mapping, PeerSample sample) {
    if (mapping.acceptedKinds().contains("split_record")) {
      return List.of();
    }
    KeyEvidence check = new KeyEvidence(graph, mapping, sample);
    Layout target = graph.getLayout(mapping.target());
    Map<Integer, Map.Entry<KeyUse, MappingKey>> widestByTable = new LinkedHashMap<>();
    for (MappingKey key : KeyClassifier.classifyKeys(mapping, check.layout, target)) {
      for (KeyUse use : key.getUses()) {
        if (use.isParent(target) && use.findTableIndex() >= 0) {
          widestByTable.merge(
              use.findTableIndex(),
              Map.entry(use, key),
              BinaryOperator.maxBy(
                  Comparator.comparingInt(
                      entry ->
                          Expressions.listColumns(entry.getKey().rule().select().outputs())
                              .size())));
        }
      }
    }
    return widestByTable.values().stream()
        .flatMap(entry -> Stream.ofNullable(check.findUnitedRows(entry.getKey(), entry.getValue())))
        .toList();
  }

  private @Nullable Conflict findUnitedRows(KeyUse parent, MappingKey key) {
    Table table = layout.tables().get(parent.findTableIndex());
    List<ColumnId> columns = resolveColumns(parent.rule().select(), parent.getArguments());
    String duplicate =
        key.getRowKeyOrSelf().getClause() != KeyClause.VALUE
                || table.isCodeTable()
                || !table.recordColumns().isEmpty()
                || parent.rule().select().from().getFirst().tableIndex() != parent.findTableIndex()
                || columns.stream().anyMatch(id -> layout.findReference(id) != null)
            ? null
            : findDuplicate(parent, key, graph.getLayout(mapping.target()));
    return duplicate == null
        ? null
        : new Conflict(
            Conflict.Kind.SPLIT_RECORD,
            List.of(mapping.name()),
            ("the %1$s makes one item of the rows of %2$s.%3$s with %4$s, and COUNT counts each row. Declare records:"
                    + " {%3$s: [%5$s]} in the source's peer.yaml. If each row is an item, add the line -- accept: split_record")
                .formatted(
                    key.getDescription(),
                    mapping.source(),
                    table.name(),
                    duplicate,
                    columns.stream()
                        .map(id -> layout.getColumn(id).name())
                        .collect(Collectors.joining(", "))));
  }

  private void addEvidence(Conflict.Kind kind, Object subject, String description) {
    evidence.add(
        new Evidence(
            List.of(kind, subject), new Conflict(kind, List.of(mapping.name()), description)));
  }

  private void findMismatchedKeys() {
    record Argument(String label, int index) {}
    Map<Argument, Map<ColumnId, String>> usesByArgument = new LinkedHashMap<>();
    for (Rule rule : mapping.rules()) {
      for (Expression output : rule.select().outputs()) {
        // Another argument, such as a literal for each table, can keep equal numbers apart.
        if (output instanceof Expression.MakeKey key
            && key.arguments().stream().allMatch(ColumnRef.class::isInstance)) {
          for (int index = 0; index < key.arguments().size(); index++) {
            ColumnId column =
                LayoutUsage.resolveColumn(rule.select(), (ColumnRef) key.arguments().get(index));
            ColumnId primaryKey = findNumberedColumn(column);
            if (primaryKey != null) {
              usesByArgument
                  .computeIfAbsent(new Argument(key.label(), index), _ -> new LinkedHashMap<>())
                  .putIfAbsent(primaryKey, formatColumn(column) + " on line " + rule.line());
            }
          }
        }
      }
    }
    usesByArgument.forEach((argument, uses) -> checkOverlap(argument.label(), uses));
  }

  private void checkOverlap(String label, Map<ColumnId, String> uses) {
    for (ColumnId first : uses.keySet()) {
      for (ColumnId second : uses.keySet()) {
        List<Object> common =
            first.equals(second) || areJoined(first, second)
                ? List.of()
                : listStoredValues(second, readValues(first));
        if (!common.isEmpty()) {
          addEvidence(
              Conflict.Kind.MISMATCHED_KEY,
              Set.of(first, second),
              ("the key '%s' is made from row numbers of two tables, %s (%s) and %s (%s). Both have a row %s,"
                      + " so unrelated rows get one key. Use the foreign key that refers to the other table, or a label"
                      + " for each table. If equal numbers mean one record, add the line -- accept: mismatched_key")
                  .formatted(
                      label,
                      getTableName(first),
                      uses.get(first),
                      getTableName(second),
                      uses.get(second),
                      Fact.formatExcerpt(common.getFirst())));
          return;
        }
      }
    }
  }

  /** Returns the local primary key whose numbers {@code column} holds, or null if unknown. */
  private @Nullable ColumnId findNumberedColumn(ColumnId column) {
    Set<ColumnId> visited = new HashSet<>();
    for (ColumnId current = column;
        current != null && layout.getColumn(current).local() && visited.add(current); ) {
      ColumnId referenced = layout.findReference(current);
      if (referenced == null && sample.getUsage().isUnique(current)) {
        return current;
      }
      ColumnId start = current;
      current =
          referenced != null
              ? referenced
              : streamEqualities()
                  .filter(sides -> sides.contains(start))
                  .flatMap(List::stream)
                  .filter(sample.getUsage()::isUnique)
                  .findFirst()
                  .orElse(null);
    }
    return null;
  }

  /** A rule that joins two primary keys shows that the tables share their numbers. */
  private boolean areJoined(ColumnId first, ColumnId second) {
    return streamEqualities().anyMatch(sides -> sides.containsAll(List.of(first, second)));
  }

  private Stream<List<ColumnId>> streamEqualities() {
    return graph.mappings().values().stream()
        .filter(each -> each.source().equals(mapping.source()))
        .flatMap(each -> each.rules().stream())
        .flatMap(
            rule ->
                Conditions.listConjuncts(rule.select()).stream()
                    .flatMap(
                        conjunct ->
                            conjunct instanceof Condition.Equal(ColumnRef left, ColumnRef right)
                                ? Stream.of(
                                    List.of(
                                        LayoutUsage.resolveColumn(rule.select(), left),
                                        LayoutUsage.resolveColumn(rule.select(), right)))
                                : Stream.empty()));
  }

  /** Finds the keys of clause 2 whose values repeat in the source. */
  private void findDuplicatedKeys() {
    Layout target = graph.getLayout(mapping.target());
    for (MappingKey key :
        KeyClassifier.classifyKeys(mapping, layout, target).stream()
            .flatMap(each -> Stream.concat(Stream.of(each), each.getRowKeys().stream()))
            .toList()) {
      if (key.getClause() == KeyClause.ROW) {
        key.getUses().stream()
            .filter(use -> use.isParent(target))
            .flatMap(parent -> Stream.ofNullable(findDuplicate(parent, key, target)))
            .findFirst()
            .ifPresent(
                duplicate ->
                    addEvidence(
                        Conflict.Kind.AMBIGUOUS_KEY,
                        key.getDescription(),
                        ("several rules make the %s (first on line %d) from shared columns, and %s stores several rows with %s."
                                + " Begin the mapping with SET KEYS BY ROW; if each of those rows is its own record, or with"
                                + " %s if they are one")
                            .formatted(
                                key.getDescription(),
                                key.getLine(),
                                mapping.source(),
                                duplicate,
                                key.formatValueSetting())));
      }
    }
  }

  /**
   * Returns a repeated value of the key. If the other rules only refer to the key from records of
   * other tables, then rows that agree on all that {@code parent} writes mean the same either way.
   */
  private @Nullable String findDuplicate(KeyUse parent, MappingKey key, Layout target) {
    Select select = parent.rule().select();
    List<ColumnId> columns = resolveColumns(select, parent.getArguments());
    if (columns.isEmpty() || columns.stream().anyMatch(sample.getUsage()::isUnique)) {
      return null;
    }
    int tableIndex = columns.getFirst().tableIndex();
    Table table = layout.tables().get(tableIndex);
    boolean isOnlyReferenced =
        key.getUses().stream()
            .allMatch(
                use ->
                    use.isParent(target)
                        || use.rule().select().from().getFirst().tableIndex() != tableIndex);
    List<ColumnId> written = resolveColumns(select, select.outputs());
    List<Integer> comparedColumns =
        IntStream.range(0, table.columns().size())
            .filter(
                index ->
                    columns.contains(new ColumnId(tableIndex, index))
                        || (isOnlyReferenced
                            ? written.contains(new ColumnId(tableIndex, index))
                            : table.primaryKey().isEmpty() || table.primaryKey().contains(index)))
            .boxed()
            .toList();
    Set<List<Fact.Cell>> seen = new HashSet<>();
    for (Row row :
        sample.getReader().readDistinctRows(tableIndex, comparedColumns, MAX_SCANNED_ROW_COUNT)) {
      List<Fact.Cell> cells =
          new Fact(tableIndex, row)
              .listCells().stream().filter(cell -> columns.contains(cell.column())).toList();
      if (cells.size() == columns.size() && !seen.add(cells)) {
        return cells.stream()
            .map(cell -> formatColumn(cell.column()) + " = " + Fact.formatExcerpt(cell.value()))
            .collect(Collectors.joining(" and "));
      }
    }
    return null;
  }

  private static List<ColumnId> resolveColumns(Select select, List<Expression> expressions) {
    return Expressions.listColumns(expressions).stream()
        .map(column -> LayoutUsage.resolveColumn(select, column))
        .toList();
  }

  private void findUndeclaredKeys() {
    Set<ColumnId> copied = new LinkedHashSet<>();
    for (Rule rule : mapping.rules()) {
      for (Expression output : rule.select().outputs()) {
        if (output instanceof ColumnRef column) {
          copied.add(LayoutUsage.resolveColumn(rule.select(), column));
        }
      }
    }
    for (ColumnId id : copied) {
      Column column = layout.getColumn(id);
      // A shared column with such a name or a unique one was declared shared on purpose.
      if (column.type() == ValueType.INTEGER
          && column.referencedTable() == null
          && !sample.getUsage().isUnique(id)
          && !layout.tables().get(id.tableIndex()).isCodeTable()
          && !column.name().toLowerCase(Locale.ROOT).endsWith("_id")) {
        IntStream.range(0, layout.tables().size())
            .filter(tableIndex -> layout.tables().get(tableIndex).primaryKey().size() == 1)
            .mapToObj(
                tableIndex ->
                    new ColumnId(
                        tableIndex, layout.tables().get(tableIndex).primaryKey().getFirst()))
            .filter(key -> holdsRowNumbers(id, key))
            .findFirst()
            .ifPresent(
                key ->
                    addEvidence(
                        Conflict.Kind.UNDECLARED_KEY,
                        id,
                        ("the copied column %s seems to hold row numbers of %s, which mean nothing at another member. If so,"
                                + " declare it under 'references' in the source's peer.yaml, and join that table or use MAKE_KEY."
                                + " If not, add the line -- accept: undeclared_key")
                            .formatted(formatColumn(id), getTableName(key))));
      }
    }
  }

  /**
   * Small codes and years are row numbers of a large table too, so a name or a range must agree.
   */
  private boolean holdsRowNumbers(ColumnId column, ColumnId key) {
    if (!layout.getColumn(key).local() || layout.getColumn(key).type() != ValueType.INTEGER) {
      return false;
    }
    Set<Object> values = readValues(column);
    String name = layout.getColumn(column).name().toLowerCase(Locale.ROOT);
    boolean isOtherTable = key.tableIndex() != column.tableIndex();
    boolean isNamedAsReference =
        name.matches("(.*_)?(ref|fk|key|parent)|fk_.*")
            || (isOtherTable && name.startsWith(getTableName(key).toLowerCase(Locale.ROOT)));
    boolean coversTable =
        isOtherTable
            && !isNamedAsReference
            && sample.getUsage().getCodeLists().stream()
                .noneMatch(list -> list.column().equals(column))
            && values.size() >= MIN_ROW_NUMBER_COUNT
            && values.contains(1L)
            && 2 * values.size() >= readValues(key).size();
    return !values.isEmpty()
        && (isNamedAsReference || coversTable)
        && listStoredValues(key, values).size() == values.size();
  }

  private Set<Object> readValues(ColumnId column) {
    Set<Object> values = new LinkedHashSet<>();
    for (Row row : sample.getReader().readHead(column.tableIndex())) {
      Stream.ofNullable(row.get(column.columnIndex())).forEach(values::add);
    }
    return values;
  }

  /** Lists those of {@code values} that {@code column} stores. */
  private List<Object> listStoredValues(ColumnId column, Set<Object> values) {
    List<Fact.Cell> cells = values.stream().map(value -> new Fact.Cell(column, value)).toList();
    sample.getReader().loadMatches(cells);
    return cells.stream()
        .filter(cell -> !sample.getReader().getMatches(cell).isEmpty())
        .map(Fact.Cell::value)
        .toList();
  }

  private String getTableName(ColumnId column) {
    return layout.tables().get(column.tableIndex()).name();
  }

  private String formatColumn(ColumnId column) {
    return getTableName(column) + "." + layout.getColumn(column).name();
  }
}
