package org.peerquery.lint;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.Table;

/**
 * A target column that a mapping leaves empty, and could fill from a source column.
 *
 * @param sourceCodes the codes of the rows that hold the source value, by column
 * @param targetCodes the codes of the rows that get it
 * @param evidence why the two seem to correspond
 */
record ColumnRepair(
    ColumnId source,
    Map<Integer, Object> sourceCodes,
    ColumnId target,
    Map<Integer, Object> targetCodes,
    String evidence) {
  private static final Expression PLACEHOLDER_KEY = new Expression.MakeKey("", List.of());

  /** Pairs columns as the mappings in the other direction do, and by their names. */
  static List<ColumnRepair> findRepairs(
      Mapping mapping, MappingGraph graph, MeaningMatcher matcher) {
    Layout source = graph.getLayout(mapping.source());
    Layout target = graph.getLayout(mapping.target());
    List<ColumnRepair> repairs = new ArrayList<>();
    for (Mapping reverse : GraphIndex.getIndex(graph).getIncoming(mapping.source())) {
      if (reverse.source().equals(mapping.target())) {
        reverse.rules().stream()
            .filter(rule -> !rule.select().storedOnly())
            .forEach(rule -> repairs.addAll(invertRule(reverse, rule, target)));
      }
    }
    Set<ColumnId> readColumns = new HashSet<>();
    for (Rule rule : mapping.rules()) {
      Expressions.listColumns(rule.select().outputs())
          .forEach(input -> readColumns.add(RuleInputs.locateColumn(rule.select(), input)));
    }
    for (Rule rule : mapping.rules()) {
      matchNames(rule, source, target, matcher).stream()
          .filter(repair -> !readColumns.contains(repair.source()))
          .forEach(repairs::add);
    }
    Set<List<ColumnId>> pairs = new HashSet<>();
    return repairs.stream()
        .filter(repair -> holdsValues(source, repair.source()))
        .filter(repair -> holdsValues(target, repair.target()))
        .filter(repair -> mapping.rules().stream().noneMatch(repair::isTargetFilledBy))
        .filter(repair -> pairs.add(List.of(repair.source(), repair.target())))
        .toList();
  }

  private static boolean holdsValues(Layout layout, ColumnId id) {
    return !layout.tables().get(id.tableIndex()).isCodeTable()
        && FlowModel.holdsValues(layout, layout.getColumn(id));
  }

  private static List<ColumnRepair> invertRule(Mapping reverse, Rule rule, Layout layout) {
    Select select = rule.select();
    List<ColumnRepair> repairs = new ArrayList<>();
    for (int column = 0; column < select.outputs().size(); column++) {
      Expression output = select.outputs().get(column);
      if (!(output instanceof Expression.MakeKey)) {
        for (ColumnRef input : FlowModel.listInputs(output, select, layout)) {
          repairs.add(
              new ColumnRepair(
                  new ColumnId(rule.targetTableIndex(), column),
                  collectLiterals(rule),
                  RuleInputs.locateColumn(select, input),
                  new CodeTransfer(select, layout, input.fromIndex()).getRequiredCodes(),
                  "mapping '" + reverse.name() + "' pairs them"));
        }
      }
    }
    return repairs;
  }

  /** Pairs the columns of the table that {@code rule} writes with those of its first table. */
  private static List<ColumnRepair> matchNames(
      Rule rule, Layout source, Layout target, MeaningMatcher matcher) {
    int fromIndex = rule.select().from().getFirst().tableIndex();
    Table from = source.tables().get(fromIndex);
    Table table = target.tables().get(rule.targetTableIndex());
    Map<Column, Column> guesses = matcher.matchColumns(from, table);
    List<ColumnRepair> repairs = new ArrayList<>();
    for (int index = 0; index < table.columns().size(); index++) {
      Column column = table.columns().get(index);
      Column match =
          rule.select().outputs().get(index).equals(Expression.NULL)
              ? guesses.getOrDefault(column, NameMatcher.findColumn(from, column.name()))
              : null;
      if (match != null) {
        repairs.add(
            new ColumnRepair(
                new ColumnId(fromIndex, from.columns().indexOf(match)),
                Map.of(),
                new ColumnId(rule.targetTableIndex(), index),
                Map.of(),
                "a guess from their names"));
      }
    }
    return repairs;
  }

  private static Map<Integer, Object> collectLiterals(Rule rule) {
    Map<Integer, Object> literals = new HashMap<>();
    for (int column = 0; column < rule.select().outputs().size(); column++) {
      if (rule.select().outputs().get(column) instanceof Expression.Literal(Object value)
          && value != null) {
        literals.put(column, value);
      }
    }
    return literals;
  }

  /** A rule that writes another code, such as another attribute, writes other rows. */
  private boolean writesTargetRows(Rule rule) {
    return rule.targetTableIndex() == target.tableIndex()
        && collectLiterals(rule).entrySet().stream()
            .allMatch(
                literal ->
                    literal
                        .getValue()
                        .equals(targetCodes.getOrDefault(literal.getKey(), literal.getValue())));
  }

  private boolean isTargetFilledBy(Rule rule) {
    return writesTargetRows(rule)
        && !rule.select().outputs().get(target.columnIndex()).equals(Expression.NULL);
  }

  /**
   * Returns a rule of {@code mapping} with the copy added, or else a new rule. It lacks the
   * conversion and real keys, so it serves only a {@link FlowModel}.
   */
  Rule createRule(Mapping mapping, Layout targetLayout) {
    return mapping.rules().stream()
        .filter(this::writesTargetRows)
        .min(
            Comparator.comparing((Rule rule) -> rule.select().storedOnly())
                .thenComparing(rule -> findSourceEntry(rule.select()) < 0))
        .map(this::extendRule)
        .orElseGet(() -> createNewRule(targetLayout));
  }

  private int findSourceEntry(Select select) {
    return IntStream.range(0, sourceCodes.isEmpty() ? select.from().size() : 1)
        .filter(index -> select.from().get(index).tableIndex() == source.tableIndex())
        .findFirst()
        .orElse(-1);
  }

  private Rule extendRule(Rule rule) {
    Select select = rule.select();
    List<Select.From> from = new ArrayList<>(select.from());
    int fromIndex = findSourceEntry(select);
    if (fromIndex < 0) {
      fromIndex = from.size();
      from.add(new Select.From(source.tableIndex(), true, createSourceFilter(fromIndex)));
    }
    List<Expression> outputs = new ArrayList<>(select.outputs());
    outputs.set(target.columnIndex(), new ColumnRef(fromIndex, source.columnIndex()));
    return new Rule(
        target.tableIndex(),
        new Select(from, select.where(), outputs, select.storedOnly()),
        rule.line());
  }

  private Rule createNewRule(Layout targetLayout) {
    List<Expression> outputs = new ArrayList<>();
    for (Column column : targetLayout.tables().get(target.tableIndex()).columns()) {
      outputs.add(FlowModel.holdsValues(targetLayout, column) ? Expression.NULL : PLACEHOLDER_KEY);
    }
    targetCodes.forEach((column, code) -> outputs.set(column, new Expression.Literal(code)));
    outputs.set(target.columnIndex(), new ColumnRef(0, source.columnIndex()));
    Select.From from = new Select.From(source.tableIndex(), false, Condition.TRUE);
    return new Rule(
        target.tableIndex(), new Select(List.of(from), createSourceFilter(0), outputs, false), 0);
  }

  private Condition createSourceFilter(int fromIndex) {
    List<Condition> filters = new ArrayList<>();
    filters.add(new Condition.NotNull(new ColumnRef(fromIndex, source.columnIndex())));
    sourceCodes.forEach(
        (column, code) ->
            filters.add(
                new Condition.Compare(
                    new ColumnRef(fromIndex, column), Condition.ComparisonOperator.EQUAL, code)));
    return new Condition.And(filters);
  }
}
