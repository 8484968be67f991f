package org.peerquery.lint;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.RecordEntries;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
import org.peerquery.model.Condition.ComparisonOperator;
import org.peerquery.model.Conditions;
import org.peerquery.model.Deadline;
import org.peerquery.model.Expression;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.Table;
import org.peerquery.model.Values;

/**
 * Finds a cycle on which a stored row returns to its table with the default of a flag, whatever its
 * own value is. It reads no rows. Any condition on the flag, or on a column that is made from it,
 * counts as a filter, and the sample check tests those. Used once.
 */
final class DefaultCycleCheck {
  private static final long TIMEOUT_MILLIS = 2_000;

  /**
   * What a path leaves of one stored row at {@code peer}.
   *
   * @param filledColumns the columns that have a value or see a default
   * @param copies the rows that stand for it
   * @param flagColumns those that depend on the row's flag
   */
  private record Arrival(
      String peer, Set<ColumnId> filledColumns, Set<Copy> copies, Set<ColumnId> flagColumns) {}

  /**
   * A row that has the stored row's record.
   *
   * @param literals its constant cells, by which later rules can tell it from rows of other kinds
   * @param nullColumns those without a value or default
   */
  private record Copy(int tableIndex, Map<Integer, Object> literals, Set<Integer> nullColumns) {
    /**
     * Returns false if {@code conjunct} cannot hold with this row as the entry {@code fromIndex}.
     */
    boolean canSatisfy(Condition conjunct, int fromIndex) {
      if (conjunct instanceof Condition.Or || conjunct instanceof Condition.Not) {
        return true;
      }
      for (Expression operand : Conditions.listOperands(conjunct)) {
        if (operand instanceof Expression.ColumnRef column && column.fromIndex() == fromIndex) {
          Object literal = literals.get(column.columnIndex());
          if (nullColumns.contains(column.columnIndex())
              || (literal != null && !admitsValue(conjunct, literal))) {
            return false;
          }
        }
      }
      return true;
    }

    private static boolean admitsValue(Condition conjunct, Object value) {
      return switch (conjunct) {
        case Condition.In in -> in.values().contains(value);
        case Condition.Compare compare when compare.operator() == ComparisonOperator.EQUAL ->
            compare.value().equals(value);
        case Condition.Compare compare when compare.operator() == ComparisonOperator.NOT_EQUAL ->
            !compare.value().equals(value);
        default -> true;
      };
    }
  }

  private record Path(List<Mapping> mappings, Arrival arrival) {}

  private record Flag(String peer, ColumnId id) {}

  private final MappingGraph graph;
  private final Flag flag;
  private final Table table;
  private final Column column;

  private DefaultCycleCheck(MappingGraph graph, Flag flag) {
    this.graph = graph;
    this.flag = flag;
    table = graph.getLayout(flag.peer()).tables().get(flag.id().tableIndex());
    column = table.columns().get(flag.id().columnIndex());
  }

  /**
   * Finds the first such cycle through {@code mappings} for a flag without one in {@code previous}.
   */
  static List<Finding> findNewCycles(
      MappingGraph graph, Collection<Mapping> mappings, MappingGraph previous) {
    Deadline deadline = Deadline.afterMillis(TIMEOUT_MILLIS);
    Set<String> ends = new HashSet<>();
    mappings.forEach(mapping -> Collections.addAll(ends, mapping.source(), mapping.target()));
    for (Flag flag :
        streamFlags(graph)
            .sorted(Comparator.comparing(each -> !ends.contains(each.peer())))
            .toList()) {
      DefaultCycleCheck check = new DefaultCycleCheck(graph, flag);
      List<Mapping> cycle = check.findCycle(deadline);
      Mapping edited = cycle.stream().filter(mappings::contains).findFirst().orElse(null);
      if (edited != null && !check.hadCycle(previous, deadline) && !deadline.isExpired()) {
        return List.of(check.createFinding(edited, cycle));
      }
    }
    return List.of();
  }

  /** Finds one such cycle for each flag, until {@code deadline}. */
  static List<Finding> findCycles(MappingGraph graph, Deadline deadline) {
    List<Finding> findings = new ArrayList<>();
    for (Flag flag : streamFlags(graph).toList()) {
      DefaultCycleCheck check = new DefaultCycleCheck(graph, flag);
      List<Mapping> cycle = check.findCycle(deadline);
      if (!cycle.isEmpty()) {
        findings.add(check.createFinding(cycle.getFirst(), cycle));
      }
    }
    return findings;
  }

  private static Stream<Flag> streamFlags(MappingGraph graph) {
    return graph.layouts().entrySet().stream()
        .filter(entry -> !graph.departedPeers().contains(entry.getKey()))
        .flatMap(
            entry ->
                listColumns(entry.getValue()).stream()
                    .filter(id -> entry.getValue().getColumn(id).defaultValue() != null)
                    .map(id -> new Flag(entry.getKey(), id)));
  }

  private static List<ColumnId> listColumns(Layout layout) {
    List<ColumnId> columns = new ArrayList<>();
    for (int tableIndex = 0; tableIndex < layout.tables().size(); tableIndex++) {
      for (int index = 0; index < layout.tables().get(tableIndex).columns().size(); index++) {
        columns.add(new ColumnId(tableIndex, index));
      }
    }
    return columns;
  }

  private boolean hadCycle(MappingGraph previous, Deadline deadline) {
    Layout layout = previous.layouts().get(flag.peer());
    ColumnId id = layout == null ? null : layout.findColumn(table.name(), column.name());
    return layout != null
        && id != null
        && layout.getColumn(id).defaultValue() != null
        && !new DefaultCycleCheck(previous, new Flag(flag.peer(), id))
            .findCycle(deadline)
            .isEmpty();
  }

  /** Searches breadth first. Returns no mappings without a cycle, or after {@code deadline}. */
  private List<Mapping> findCycle(Deadline deadline) {
    GraphIndex index = GraphIndex.getIndex(graph);
    if (index.getIncoming(flag.peer()).stream()
        .flatMap(mapping -> mapping.rules().stream())
        .noneMatch(this::appliesDefault)) {
      return List.of();
    }
    Set<Arrival> visited = new HashSet<>();
    Queue<Path> paths = new ArrayDeque<>(List.of(new Path(List.of(), createStoredArrival())));
    while (!paths.isEmpty() && !deadline.isExpired()) {
      Path path = paths.remove();
      for (Mapping mapping : index.getOutgoing(path.arrival().peer())) {
        List<Mapping> extended =
            Stream.concat(path.mappings().stream(), Stream.of(mapping)).toList();
        Arrival arrival = applyMapping(mapping, path);
        if (arrival == null) {
          return extended;
        }
        if (!mapping.target().equals(flag.peer())
            && !arrival.copies().isEmpty()
            && visited.add(arrival)) {
          paths.add(new Path(extended, arrival));
        }
      }
    }
    return List.of();
  }

  private Arrival createStoredArrival() {
    return new Arrival(
        flag.peer(),
        Set.copyOf(listColumns(graph.getLayout(flag.peer()))),
        Set.of(new Copy(flag.id().tableIndex(), Map.of(), Set.of())),
        Set.of(flag.id()));
  }

  /** Returns null if a rule of {@code mapping} returns the row with the default. */
  private @Nullable Arrival applyMapping(Mapping mapping, Path path) {
    Arrival source = path.arrival();
    Layout target = graph.getLayout(mapping.target());
    Arrival arrival =
        new Arrival(mapping.target(), new HashSet<>(), new HashSet<>(), new HashSet<>());
    for (Rule rule : mapping.rules()) {
      Select select = rule.select();
      if ((select.storedOnly() && !path.mappings().isEmpty()) || !hasInputs(select, source)) {
        continue;
      }
      boolean isFiltered =
          Conditions.listComparisons(select).stream()
              .filter(comparison -> !(comparison instanceof Condition.NotNull))
              .anyMatch(
                  each -> readsAny(select, Conditions.listOperands(each), source.flagColumns()));
      Table targetTable = target.tables().get(rule.targetTableIndex());
      if (!isFiltered && relaysCopy(rule, targetTable, source)) {
        if (mapping.target().equals(flag.peer()) && appliesDefault(rule)) {
          return null;
        }
        arrival.copies().add(createCopy(rule, targetTable));
      }
      for (int index = 0; index < select.outputs().size(); index++) {
        ColumnId id = new ColumnId(rule.targetTableIndex(), index);
        List<Expression> output = List.of(select.outputs().get(index));
        if (!rule.listsColumn(index)) {
          if (!isFiltered && target.getColumn(id).defaultValue() != null) {
            arrival.filledColumns().add(id);
          }
        } else if (isFiltered) {
          if (output.getFirst() instanceof Expression.Literal
              || readsAny(select, output, source.flagColumns())) {
            arrival.flagColumns().add(id);
          }
        } else if (!output.contains(Expression.NULL)) {
          arrival.filledColumns().add(id);
          if (readsAny(select, output, source.flagColumns())) {
            arrival.flagColumns().add(id);
          }
        }
      }
    }
    return arrival;
  }

  private boolean relaysCopy(Rule rule, Table targetTable, Arrival source) {
    int fromIndex =
        RecordEntries.findRecordEntry(rule, graph.getLayout(source.peer()), targetTable);
    List<Condition> conjuncts = Selects.listRequiredConjuncts(rule.select());
    return source.copies().stream()
        .filter(copy -> copy.tableIndex() == rule.select().from().get(fromIndex).tableIndex())
        .anyMatch(copy -> conjuncts.stream().allMatch(each -> copy.canSatisfy(each, fromIndex)));
  }

  private static Copy createCopy(Rule rule, Table targetTable) {
    Copy copy = new Copy(rule.targetTableIndex(), new HashMap<>(), new HashSet<>());
    for (int index = 0; index < targetTable.columns().size(); index++) {
      if (rule.select().outputs().get(index) instanceof Expression.Literal literal) {
        Object value =
            rule.listsColumn(index)
                ? literal.value()
                : targetTable.columns().get(index).defaultValue();
        if (value == null) {
          copy.nullColumns().add(index);
        } else {
          copy.literals().put(index, value);
        }
      }
    }
    return copy;
  }

  private boolean appliesDefault(Rule rule) {
    int index = flag.id().columnIndex();
    return rule.targetTableIndex() == flag.id().tableIndex()
        && !rule.select().storedOnly()
        && (!rule.listsColumn(index)
            || rule.select()
                .outputs()
                .get(index)
                .equals(new Expression.Literal(column.defaultValue())));
  }

  /** Returns whether {@code arrival} has each table and column that {@code select} requires. */
  private boolean hasInputs(Select select, Arrival arrival) {
    Layout layout = graph.getLayout(arrival.peer());
    return select.from().stream()
            .filter(
                from -> !from.optional() && !layout.tables().get(from.tableIndex()).isCodeTable())
            .allMatch(
                from ->
                    arrival.filledColumns().stream()
                        .anyMatch(id -> id.tableIndex() == from.tableIndex()))
        && RuleInputs.listClauses(Selects.listRequiredConjuncts(select), select, layout).stream()
            .allMatch(
                clause ->
                    clause.stream()
                        .anyMatch(input -> arrival.filledColumns().contains(input.column())));
  }

  private static boolean readsAny(Select select, List<Expression> expressions, Set<ColumnId> ids) {
    return Expressions.listColumns(expressions).stream()
        .anyMatch(reference -> ids.contains(RuleInputs.locateColumn(select, reference)));
  }

  private Finding createFinding(Mapping mapping, List<Mapping> cycle) {
    List<String> names = cycle.stream().map(Mapping::name).toList();
    return new Finding(
        Finding.Kind.ROUND_TRIP,
        mapping.name(),
        ("mapping '%1$s': round_trip: through %2$s, a row of %3$s.%4$s returns without its %5$s, and then passes a"
                + " comparison as the default %6$s. Add WHERE %5$s = %6$s to the rules of %7$s, or carry the column around the"
                + " cycle, or write NULL for it in %8$s")
            .formatted(
                mapping.name(),
                String.join(", ", names),
                flag.peer(),
                table.name(),
                column.name(),
                Values.formatLiteral(Objects.requireNonNull(column.defaultValue())),
                names.getFirst(),
                names.getLast()),
        names.stream().distinct().toList());
  }
}
