package org.peerquery.rewrite;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.ValueFunction;

/** What the mappings to and from a member show about its layout, apart from its code tables. */
final class LayoutUsage {
  /** A foreign key, and the column that it references. */
  record Reference(ColumnId key, ColumnId target) {}

  /** The column by which queries select the rows of a child table, and its values. */
  record Roles(ColumnId column, Set<Object> codes) {}

  private record RemoteColumn(String peer, ColumnId column) {}

  /** Bounds the search for the roles that mappings copy. */
  private static final int MAX_VISITED_PEER_COUNT = 24;

  /**
   * A foreign key, a role and a value. The only value of a table, such as a language, is no role.
   */
  private static final int MIN_ROLE_TABLE_WIDTH = 3;

  private final MappingGraph graph;
  private final Layout layout;

  /** For each filled table, the mapping of each rule into it. */
  private final Map<Integer, List<String>> ruleMappings = new TreeMap<>();

  private final Set<ColumnId> filledColumns = new HashSet<>();

  /** The literals that rules write to each column, or compare it with. */
  private final Map<ColumnId, Set<Object>> literals = new LinkedHashMap<>();

  /** The results of the code lists that fill each column. */
  private final Map<ColumnId, Set<Object>> listedCodes = new LinkedHashMap<>();

  /** For each column, those at neighbours that a rule copies it from or to. */
  private final Map<ColumnId, Set<RemoteColumn>> copies = new LinkedHashMap<>();

  /** The sets of columns that get the same keys, or that a rule joins. */
  private final List<Set<ColumnId>> joinedColumns = new ArrayList<>();

  private final List<Reference> references = new ArrayList<>();
  private final Map<Integer, Optional<Roles>> rolesByTable = new HashMap<>();

  LayoutUsage(MappingGraph graph, String peer) {
    this.graph = graph;
    layout = graph.getLayout(peer);
    for (Mapping mapping : graph.mappings().values()) {
      if (mapping.target().equals(peer)) {
        Map<String, Set<ColumnId>> columnsByLabel = new LinkedHashMap<>();
        mapping.rules().forEach(rule -> addHead(mapping, rule, columnsByLabel));
        joinedColumns.addAll(columnsByLabel.values());
      } else if (mapping.source().equals(peer)) {
        mapping.rules().forEach(rule -> addBody(mapping, rule));
      }
    }
    ruleMappings.keySet().removeIf(this::isCodeTable);
    IntStream.range(0, layout.tables().size())
        .boxed()
        .flatMap(this::listColumns)
        .forEach(key -> addReference(key, layout.findReference(key)));
    // Many databases declare no foreign keys.
    for (Set<ColumnId> columns : joinedColumns) {
      columns.forEach(key -> columns.forEach(target -> guessReference(key, target)));
    }
    references.sort(Comparator.comparing(reference -> !isFilled(reference.key())));
  }

  private boolean isCodeTable(int table) {
    return layout.tables().get(table).isCodeTable();
  }

  private void addHead(Mapping mapping, Rule rule, Map<String, Set<ColumnId>> columnsByLabel) {
    ruleMappings
        .computeIfAbsent(rule.targetTableIndex(), _ -> new ArrayList<>())
        .add(mapping.name());
    List<Expression> cells = rule.select().outputs();
    for (int column = 0; column < cells.size(); column++) {
      ColumnId id = new ColumnId(rule.targetTableIndex(), column);
      if (!cells.get(column).equals(Expression.NULL)) {
        filledColumns.add(id);
      }
      switch (cells.get(column)) {
        case Expression.MakeKey key ->
            columnsByLabel.computeIfAbsent(key.label(), _ -> new LinkedHashSet<>()).add(id);
        case Expression.Literal literal -> addCode(literals, id, literal.value());
        case Expression.Call(ValueFunction.CodeList codeList, var _) ->
            codeList.codes().forEach(code -> addCode(listedCodes, id, code.output()));
        case Expression.ColumnRef source ->
            addCopy(id, new RemoteColumn(mapping.source(), getColumn(rule.select(), source)));
        default -> {}
      }
    }
  }

  private void addCopy(ColumnId column, RemoteColumn remote) {
    copies.computeIfAbsent(column, _ -> new LinkedHashSet<>()).add(remote);
  }

  private void addBody(Mapping mapping, Rule rule) {
    Select select = rule.select();
    for (int column = 0; column < select.outputs().size(); column++) {
      if (select.outputs().get(column) instanceof Expression.ColumnRef source) {
        addCopy(
            getColumn(select, source),
            new RemoteColumn(mapping.target(), new ColumnId(rule.targetTableIndex(), column)));
      }
    }
    for (Condition condition : Conditions.listConjuncts(select)) {
      switch (condition) {
        case Condition.Equal(Expression.ColumnRef left, Expression.ColumnRef right) ->
            joinedColumns.add(
                new LinkedHashSet<>(List.of(getColumn(select, left), getColumn(select, right))));
        case Condition.Compare(Expression.ColumnRef column, var operator, Object value)
            when operator == Condition.ComparisonOperator.EQUAL ->
            addCode(literals, getColumn(select, column), value);
        case Condition.In(Expression.ColumnRef column, List<Object> values) ->
            values.forEach(value -> addCode(literals, getColumn(select, column), value));
        default -> {}
      }
    }
  }

  private static ColumnId getColumn(Select select, Expression.ColumnRef column) {
    return new ColumnId(select.from().get(column.fromIndex()).tableIndex(), column.columnIndex());
  }

  private static void addCode(
      Map<ColumnId, Set<Object>> codes, ColumnId column, @Nullable Object code) {
    if (code != null) {
      codes.computeIfAbsent(column, _ -> new LinkedHashSet<>()).add(code);
    }
  }

  /** A table without a primary key mostly has its key first. */
  private void guessReference(ColumnId key, ColumnId target) {
    List<Integer> recordKey = layout.tables().get(target.tableIndex()).getRecordKey();
    if ((recordKey.isEmpty() ? List.of(0) : recordKey).equals(List.of(target.columnIndex()))
        && references.stream()
            .noneMatch(known -> known.key().equals(key) || known.target().equals(key))) {
      addReference(key, target);
    }
  }

  private void addReference(ColumnId key, @Nullable ColumnId target) {
    if (target != null
        && target.tableIndex() != key.tableIndex()
        && !isCodeTable(key.tableIndex())
        && !isCodeTable(target.tableIndex())) {
      references.add(new Reference(key, target));
    }
  }

  private Stream<ColumnId> listColumns(int table) {
    return IntStream.range(0, layout.tables().get(table).columns().size())
        .mapToObj(column -> new ColumnId(table, column));
  }

  Set<Integer> getFilledTables() {
    return ruleMappings.keySet();
  }

  boolean isFilled(ColumnId column) {
    return filledColumns.contains(column);
  }

  /** Returns the declared and the apparent foreign keys, those that mappings fill first. */
  List<Reference> getReferences() {
    return references;
  }

  /** Returns null if the rows of {@code table} seem to have no roles. */
  @Nullable Roles findRoles(int table) {
    return rolesByTable
        .computeIfAbsent(table, _ -> Optional.ofNullable(guessRoles(table)))
        .orElse(null);
  }

  private @Nullable Roles guessRoles(int table) {
    Set<ColumnId> keys = references.stream().map(Reference::key).collect(Collectors.toSet());
    long columnCount =
        listColumns(table)
            .filter(
                id ->
                    keys.contains(id)
                        || !layout.getColumn(id).local()
                        || layout.referencesCodeTable(layout.getColumn(id)))
            .count();
    if (columnCount < MIN_ROLE_TABLE_WIDTH) {
      return null;
    }
    Roles roles = findMostCodes(literals, table);
    roles = roles != null ? roles : findCopiedRoles(table);
    return roles != null ? roles : findMostCodes(listedCodes, table);
  }

  /** Follows the copies of each column, the nearest first, to one that has roles. */
  private @Nullable Roles findCopiedRoles(int table) {
    Map<RemoteColumn, ColumnId> origins = new HashMap<>();
    Deque<RemoteColumn> pending = new ArrayDeque<>();
    BiConsumer<Set<RemoteColumn>, ColumnId> visitor =
        (columns, origin) ->
            columns.stream()
                .filter(column -> origins.putIfAbsent(column, origin) == null)
                .forEach(pending::add);
    listColumns(table).forEach(id -> visitor.accept(copies.getOrDefault(id, Set.of()), id));
    Map<String, LayoutUsage> usages = new HashMap<>();
    while (!pending.isEmpty() && usages.size() < MAX_VISITED_PEER_COUNT) {
      RemoteColumn remote = pending.removeFirst();
      ColumnId origin = Objects.requireNonNull(origins.get(remote));
      LayoutUsage usage =
          usages.computeIfAbsent(remote.peer(), peer -> new LayoutUsage(graph, peer));
      Roles roles = usage.findMostCodes(usage.literals, remote.column().tableIndex());
      if (roles != null && roles.column().equals(remote.column())) {
        return new Roles(origin, roles.codes());
      }
      if (roles == null) {
        visitor.accept(usage.copies.getOrDefault(remote.column(), Set.of()), origin);
      }
    }
    return null;
  }

  private @Nullable Roles findMostCodes(Map<ColumnId, Set<Object>> codes, int table) {
    return codes.keySet().stream()
        .filter(column -> column.tableIndex() == table)
        .max(Comparator.comparingInt(column -> codes.getOrDefault(column, Set.of()).size()))
        .map(
            column -> {
              Set<Object> all = new LinkedHashSet<>(literals.getOrDefault(column, Set.of()));
              all.addAll(listedCodes.getOrDefault(column, Set.of()));
              return new Roles(column, all);
            })
        .orElse(null);
  }

  /**
   * Counts the columns of a filled table, and twice the tables that a foreign key joins to it. The
   * result is lower if a mapping needs several rules for it, as for the roles of a child table.
   */
  double measureTable(int table) {
    long neighborCount =
        references.stream()
            .map(each -> List.of(each.key().tableIndex(), each.target().tableIndex()))
            .filter(tables -> tables.contains(table))
            .distinct()
            .count();
    List<String> mappings = ruleMappings.getOrDefault(table, List.of());
    return (layout.tables().get(table).columns().size() + 2.0 * neighborCount)
        * Set.copyOf(mappings).size()
        / mappings.size();
  }
}
