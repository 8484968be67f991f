package org.peerquery.dryrun;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.lint.Selects;
import org.peerquery.logic.Output;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Subsumption;
import org.peerquery.logic.Terms;
import org.peerquery.model.Column;
import org.peerquery.model.Condition;
import org.peerquery.model.Deadline;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.Table;
import org.peerquery.model.UnreachedReason;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.JoinPlan;
import org.peerquery.rewrite.Planner;
import org.peerquery.rewrite.QueryPlan;

/**
 * The source's stored rows that satisfy one rule's joins and filters, before any conversion.
 *
 * @param matches for each match, the row of each {@code FROM} entry that was not padded, with the
 *     columns that the rule's outputs read
 */
record RuleSample(List<Map<Integer, Row>> matches, @Nullable UnreachedReason failure) {
  private static final String SAMPLE_PEER = "(sample)";

  /**
   * Fetches at most {@code rowLimit} matches. The rule becomes a mapping that copies its inputs to
   * a peer of its own, so the planner builds the subquery that a real query would send.
   */
  static RuleSample fetchSample(
      Select select,
      String source,
      Layout layout,
      Dispatcher dispatcher,
      String asker,
      int rowLimit,
      Deadline deadline) {
    List<ColumnRef> inputs = listInputs(select, layout);
    QueryPlan plan = planInputs(select, inputs, source, layout, deadline);
    List<Row> rows = new ArrayList<>();
    UnreachedReason failure = null;
    for (JoinPlan join : plan.joins()) {
      JoinPlan.Component component = join.components().getFirst();
      GoalPlan goalPlan = Objects.requireNonNull(plan.goalPlans().get(component.root()));
      List<PeerSubquery> subqueries =
          goalPlan.subqueries().stream()
              .filter(subquery -> subquery.peer().equals(source))
              .toList();
      failure = goalPlan.unplanned().isEmpty() ? failure : UnreachedReason.REWRITING_LIMIT;
      for (SubqueryResult result :
          dispatcher
              .dispatchSubqueries(
                  asker, subqueries, new Selection(List.of(), null, rowLimit), deadline)
              .join()) {
        failure = result.failure() == null ? failure : result.failure();
        result.rows().forEach(row -> rows.add(projectRow(join, row)));
      }
    }
    return new RuleSample(
        Subsumption.removeSubsumed(rows).stream()
            .map(row -> splitRow(row, inputs, select, layout))
            .toList(),
        failure);
  }

  /**
   * Lists the columns that the outputs read, and each table's key, which keeps equal rows apart.
   */
  private static List<ColumnRef> listInputs(Select select, Layout layout) {
    Set<Integer> wholeRows = new HashSet<>();
    select
        .outputs()
        .forEach(
            output ->
                Expressions.streamNodes(output)
                    .forEach(
                        part -> {
                          if (part instanceof Expression.WholeRow row) {
                            wholeRows.add(row.fromIndex());
                          }
                        }));
    Set<ColumnRef> inputs = new LinkedHashSet<>(Expressions.listColumns(select.outputs()));
    for (int fromIndex = 0; fromIndex < select.from().size(); fromIndex++) {
      List<Column> columns = Selects.getTable(select, layout, fromIndex).columns();
      for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
        if (columns.get(columnIndex).unique() || wholeRows.contains(fromIndex)) {
          inputs.add(new ColumnRef(fromIndex, columnIndex));
        }
      }
    }
    return inputs.isEmpty() ? List.of(new ColumnRef(0, 0)) : List.copyOf(inputs);
  }

  private static QueryPlan planInputs(
      Select select, List<ColumnRef> inputs, String source, Layout layout, Deadline deadline) {
    List<Column> columns = new ArrayList<>();
    List<Expression> outputs = new ArrayList<>();
    for (ColumnRef input : inputs) {
      outputs.add(new ColumnRef(0, columns.size()));
      columns.add(
          new Column(
              "input_" + columns.size(),
              Selects.getColumn(select, layout, input).type(),
              false,
              false,
              false,
              null));
    }
    Mapping copy =
        new Mapping(
            SAMPLE_PEER,
            source,
            SAMPLE_PEER,
            false,
            List.of(
                new Rule(
                    0, new Select(select.from(), select.where(), List.copyOf(inputs), true), 1)));
    MappingGraph graph =
        new MappingGraph(
            0,
            new TreeMap<>(
                Map.of(
                    source,
                    layout,
                    SAMPLE_PEER,
                    new Layout(List.of(new Table("inputs", columns))))),
            new TreeMap<>(Map.of(copy.name(), copy)),
            new TreeMap<>());
    Query query =
        new Query(
            columns.stream().map(Column::name).toList(),
            List.of(
                new Select(
                    List.of(new Select.From(0, false, Condition.TRUE)),
                    Condition.TRUE,
                    outputs,
                    false)),
            List.of(),
            OptionalLong.empty(),
            0);
    return new Planner(MemoryBudget.TEMPORARY_PLANNER.getBytes())
        .planQuery(graph, SAMPLE_PEER, query, deadline);
  }

  private static Row projectRow(JoinPlan join, Row row) {
    @Nullable Object[] bindings = new Object[join.variableCount()];
    List<Integer> variables = join.components().getFirst().variables();
    for (int column = 0; column < variables.size(); column++) {
      bindings[variables.get(column)] = row.get(column);
    }
    @Nullable Object[] cells = new Object[join.columnCount()];
    for (Output output : join.outputs()) {
      cells[output.column()] = Terms.evaluateOutput(output, bindings);
    }
    return new Row(cells);
  }

  private static Map<Integer, Row> splitRow(
      Row row, List<ColumnRef> inputs, Select select, Layout layout) {
    Map<Integer, Row> entries = new HashMap<>();
    for (int fromIndex = 0; fromIndex < select.from().size(); fromIndex++) {
      @Nullable Object[] cells =
          new Object[Selects.getTable(select, layout, fromIndex).columns().size()];
      boolean isPadded = select.from().get(fromIndex).optional();
      for (int index = 0; index < inputs.size(); index++) {
        if (inputs.get(index).fromIndex() == fromIndex && row.get(index) != null) {
          cells[inputs.get(index).columnIndex()] = row.get(index);
          isPadded = false;
        }
      }
      if (!isPadded) {
        entries.put(fromIndex, new Row(cells));
      }
    }
    return entries;
  }
}
