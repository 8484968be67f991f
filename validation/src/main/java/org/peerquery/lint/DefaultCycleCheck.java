package org.peerquery.lint;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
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
   * @param valueColumns those that hold the row's values or key
   * @param flagColumns those that depend on the row's flag
   */
  private record Arrival(
      String peer,
      Set<ColumnId> filledColumns,
      Set<ColumnId> valueColumns,
      Set<ColumnId> flagColumns) {}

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

  /** Finds the first such cycle through {@code mappings} for a flag without one in {@code previous}. */
  static List<Finding> findNewCycles(
      MappingGraph graph, Collection<Mapping> mappings, MappingGraph previous) {
    Deadline deadline = Deadline.afterMillis(TIMEOUT_MILLIS);
    Set<String> ends = new HashSet<>();
    mappings.forEach(mapping -> Collections.addAll(ends, mapping.source(), mapping.target()));
    for (Flag flag :
        streamFlags(graph).sorted(Comparator.comparing(each -> !ends.contains(each.peer()))).toList()) {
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
        && !new DefaultCycleCheck(previous, new Flag(flag.peer(), id)).findCycle(deadline).isEmpty();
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
        List<Mapping> extended = Stream.concat(path.mappings().stream(), Stream.of(mapping)).toList();
        Arrival arrival = applyMapping(mapping, path);
        if (arrival == null) {
          return extended;
        }
        if (!mapping.target().equals(flag.peer())
            && !arrival.valueColumns().isEmpty()
            && visited.add(arrival)) {
          paths.add(new Path(extended, arrival));
        }
      }
    }
    return List.of();
  }

  private Arrival createStoredArrival() {
    List<ColumnId> columns = listColumns(graph.getLayout(flag.peer()));
    Set<ColumnId> valueColumns = new HashSet<>();
    for (int index = 0; index < table.columns().size(); index++) {
      if (!table.columns().get(index).local() || table.primaryKey().equals(List.of(index))) {
        valueColumns.add(new ColumnId(flag.id().tableIndex(), index));
      }
    }
    valueColumns.remove(flag.id());
    return new Arrival(flag.peer(), Set.copyOf(columns), valueColumns, Set.of(flag.id()));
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
      if (!isFiltered
          && mapping.target().equals(flag.peer())
          && appliesDefault(rule)
          && readsAny(select, select.outputs(), source.valueColumns())) {
        return null;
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
          } else if (readsAny(select, output, source.valueColumns())) {
            arrival.valueColumns().add(id);
          }
        }
      }
    }
    return arrival;
  }

  private boolean appliesDefault(Rule rule) {
    int index = flag.id().columnIndex();
    return rule.targetTableIndex() == flag.id().tableIndex()
        && !rule.select().storedOnly()
        && (!rule.listsColumn(index)
            || rule.select().outputs().get(index).equals(new Expression.Literal(column.defaultValue())));
  }

  /** Returns whether {@code arrival} has each table and column that {@code select} requires. */
  private boolean hasInputs(Select select, Arrival arrival) {
    Layout layout = graph.getLayout(arrival.peer());
    return select.from().stream()
            .filter(from -> !from.optional() && !layout.tables().get(from.tableIndex()).isCodeTable())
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
        ("mapping '%1$s': round_trip: through %2$s, each row of %3$s.%4$s returns without its %5$s, and then passes a"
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
