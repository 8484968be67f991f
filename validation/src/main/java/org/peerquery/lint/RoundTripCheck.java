package org.peerquery.lint;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Row;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.reference.Key;

/**
 * Sends {@link ProbeRows} around short cycles, and reports values that return changed or in another
 * column. Rows are compared as the first mapping's rules read them, so a swap of two roles shows
 * even where both are rows of one person table. Every finding has a concrete witness; a filter that
 * rejects the probe hides a mistake, but never invents one.
 */
final class RoundTripCheck {
  private static final int MAX_CYCLE_LENGTH = 8;
  private static final int MAX_CODES_PER_LIST = 64;
  private static final int MAX_FINDINGS_PER_CYCLE = 4;

  private final List<Mapping> cycle;
  private final Layout layout;
  private final ProbeEvaluator evaluator = new ProbeEvaluator();
  private final List<Select> readers = new ArrayList<>();
  private final Set<Object> writtenLiterals = new HashSet<>();
  private final Map<String, String> problemsByColumn = new LinkedHashMap<>();

  private RoundTripCheck(List<Mapping> cycle, Layout layout) {
    this.cycle = cycle;
    this.layout = layout;
    for (Rule rule : cycle.getFirst().rules()) {
      Select select = rule.select();
      List<Expression> columns =
          Expressions.listColumns(select.outputs()).stream()
              .filter(column -> !Selects.getColumn(select, layout, column).local())
              .map(Expression.class::cast)
              .toList();
      readers.add(new Select(select.from(), select.where(), columns, false));
    }
    for (Mapping mapping : cycle) {
      for (Rule rule : mapping.rules()) {
        for (Expression output : rule.select().outputs()) {
          if (output instanceof Expression.Literal(Object value) && value != null) {
            writtenLiterals.add(value);
          }
        }
      }
    }
  }

  /**
   * Lists cycles that start with {@code mapping}: those through a mapping straight back, and the
   * shortest other one, which exposes a mistake that is made in both directions of a link.
   */
  static List<List<Mapping>> listCycles(Mapping mapping, GraphIndex index) {
    List<List<Mapping>> cycles = new ArrayList<>();
    Map<String, Mapping> arrivals = new HashMap<>(Map.of(mapping.target(), mapping));
    List<String> frontier = List.of(mapping.target());
    for (int length = 2; length <= MAX_CYCLE_LENGTH; length++) {
      List<String> nextFrontier = new ArrayList<>();
      for (String peer : frontier) {
        for (Mapping next : index.getOutgoing(peer)) {
          if (next.target().equals(mapping.source())) {
            Deque<Mapping> cycle = new ArrayDeque<>(List.of(next));
            while (cycle.size() < length) {
              cycle.addFirst(Objects.requireNonNull(arrivals.get(cycle.getFirst().source())));
            }
            cycles.add(List.copyOf(cycle));
            if (length > 2) {
              return cycles;
            }
          } else if (arrivals.putIfAbsent(next.target(), next) == null) {
            nextFrontier.add(next.target());
          }
        }
      }
      frontier = nextFrontier;
    }
    return cycles;
  }

  /** Returns the problems of rows that start at the source of {@code cycle}'s first mapping. */
  static List<String> findProblems(List<Mapping> cycle, MappingGraph graph) {
    Mapping first = cycle.getFirst();
    RoundTripCheck check = new RoundTripCheck(cycle, graph.getLayout(first.source()));
    for (Rule rule : first.rules()) {
      int codeCount = countCodes(rule.select());
      for (int codeIndex = 0;
          codeIndex < codeCount && !check.evaluator.isExhausted();
          codeIndex++) {
        check.sendProbe(rule.select(), codeIndex);
      }
    }
    String route = cycle.stream().map(Mapping::name).collect(Collectors.joining(", "));
    return check.problemsByColumn.values().stream()
        .limit(MAX_FINDINGS_PER_CYCLE)
        .map(problem -> "on the round trip through " + route + ", " + problem)
        .toList();
  }

  private static int countCodes(Select select) {
    return Math.min(
        MAX_CODES_PER_LIST,
        Selects.listCodeLists(select).stream()
            .mapToInt(codeList -> codeList.codes().size())
            .max()
            .orElse(1));
  }

  private void sendProbe(Select probed, int codeIndex) {
    ProbeRows probe = new ProbeRows(probed, layout, codeIndex);
    Map<Integer, Set<Row>> sent = probe.createTables();
    Map<Integer, Set<Row>> returned = sent;
    for (int hop = 0; hop < cycle.size() && !returned.isEmpty(); hop++) {
      returned = evaluator.applyMapping(cycle.get(hop), returned, hop == 0);
    }
    for (Select reader : readers) {
      List<Row> sentRows = new ArrayList<>();
      List<Row> returnedRows = new ArrayList<>();
      evaluator.evaluateSelect(reader, sent, new HashMap<>(), sentRows::add);
      evaluator.evaluateSelect(reader, returned, new HashMap<>(), returnedRows::add);
      for (int position = 0;
          position < reader.outputs().size() && !evaluator.isExhausted();
          position++) {
        Set<Object> sentValues = collectValues(sentRows, position);
        Set<Object> returnedValues = collectValues(returnedRows, position);
        ColumnRef column = (ColumnRef) reader.outputs().get(position);
        Set<Row> table =
            returned.getOrDefault(reader.from().get(column.fromIndex()).tableIndex(), Set.of());
        for (Object value : returnedValues) {
          boolean isPlaceholder =
              probe.findColumn(value) == null
                  && returnedValues.containsAll(sentValues)
                  && isSoleValue(value, column.columnIndex(), table);
          if (!sentValues.contains(value) && !writtenLiterals.contains(value) && !isPlaceholder) {
            reportValue(reader, column, value, sentValues, probed, probe.findColumn(value));
          }
        }
      }
    }
  }

  /**
   * Returns whether the rows with {@code value} in the column have no other known cell. A layout
   * with a column for each role returns such a row for a role that was not sent.
   */
  private static boolean isSoleValue(Object value, int columnIndex, Set<Row> rows) {
    return rows.stream()
        .filter(row -> value.equals(row.get(columnIndex)))
        .allMatch(row -> row.toList().stream().filter(RoundTripCheck::isValue).count() == 1);
  }

  private static boolean isValue(@Nullable Object cell) {
    return cell != null && !(cell instanceof Key);
  }

  private static Set<Object> collectValues(List<Row> rows, int position) {
    Set<Object> values = new LinkedHashSet<>();
    for (Row row : rows) {
      Object cell = row.get(position);
      if (isValue(cell)) {
        values.add(cell);
      }
    }
    return values;
  }

  /**
   * Reports that {@code column} returned {@code value}, which was sent in {@code origin} if
   * anywhere.
   */
  private void reportValue(
      Select reader,
      ColumnRef column,
      Object value,
      Set<Object> sentValues,
      Select probed,
      @Nullable ColumnRef origin) {
    String peer = cycle.getFirst().source();
    String name = peer + "." + describeColumn(reader, column);
    if (origin == null) {
      if (sentValues.size() == 1) {
        problemsByColumn.putIfAbsent(
            name,
            name
                + " = "
                + Selects.formatLiteral(sentValues.iterator().next())
                + " returns as "
                + Selects.formatLiteral(value)
                + ", so answers can hold both values; make the conversions inverse to each other, or write FROM ONLY in the rule that converts");
      }
      return;
    }
    String originName = peer + "." + describeColumn(probed, origin);
    // A value may rightly return in a second table, such as a list of names, as well.
    boolean isSameTable =
        reader.from().get(column.fromIndex()).tableIndex()
            == probed.from().get(origin.fromIndex()).tableIndex();
    boolean isSameColumn = isSameTable && column.columnIndex() == origin.columnIndex();
    if (!originName.equals(name)
        && (!sentValues.isEmpty()
            ? isSameTable || reader.from().equals(probed.from())
            : isSameTable
                && (!isSameColumn || (column.fromIndex() > 0 && origin.fromIndex() > 0)))) {
      problemsByColumn.putIfAbsent(
          name,
          "a value of "
              + originName
              + " returns in "
              + name
              + "; check the order of the columns and the joins in these mappings for a swap");
    }
  }

  /**
   * Names {@code column} with the conditions that join its table, which tell a sender from a
   * recipient.
   */
  private String describeColumn(Select select, ColumnRef column) {
    Set<String> roles = new LinkedHashSet<>();
    for (Condition conjunct : Conditions.listConjuncts(select)) {
      if (conjunct instanceof Condition.Equal(ColumnRef left, ColumnRef right)
          && Math.max(left.fromIndex(), right.fromIndex()) == column.fromIndex()) {
        ColumnRef parent = left.fromIndex() < right.fromIndex() ? left : right;
        roles.add("via " + Selects.formatColumn(select, layout, parent));
        roles.addAll(listFixedCodes(select, parent.fromIndex()));
      }
    }
    roles.addAll(listFixedCodes(select, column.fromIndex()));
    return Selects.formatColumn(select, layout, column)
        + (roles.isEmpty() ? "" : " (" + String.join(", ", roles) + ")");
  }

  private List<String> listFixedCodes(Select select, int fromIndex) {
    List<String> codes = new ArrayList<>();
    for (Condition conjunct : Conditions.listConjuncts(select)) {
      if (conjunct
              instanceof
              Condition.Compare(
                  ColumnRef column,
                  Condition.ComparisonOperator operator,
                  Object value)
          && operator == Condition.ComparisonOperator.EQUAL
          && column.fromIndex() == fromIndex) {
        codes.add(
            Selects.getColumn(select, layout, column).name()
                + " = "
                + Selects.formatLiteral(value));
      }
    }
    return codes;
  }
}
