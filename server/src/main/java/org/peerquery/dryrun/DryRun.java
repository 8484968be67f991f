package org.peerquery.dryrun;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.dryrun.MappingReport.ColumnReport;
import org.peerquery.dryrun.MappingReport.RuleReport;
import org.peerquery.lint.MappingChecker;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Fraction;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.NameCheck;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Row;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.Table;
import org.peerquery.model.UnreachedReason;
import org.peerquery.model.Values;
import org.peerquery.reach.TableReach;
import org.peerquery.reference.Binding;
import org.peerquery.reference.Key;
import org.peerquery.sql.MappingParser;

/**
 * Checks one unsaved mapping and runs it on a sample of its source's stored rows. It blocks, and
 * changes nothing.
 */
final class DryRun {
  private static final int SHOWN_ROW_COUNT = 5;

  /**
   * Asks {@code peer} how many values of each column of a table are invalid; empty if it cannot
   * tell.
   */
  interface InvalidValueCounter {
    List<Long> countInvalidValues(
        String peer, Layout layout, int tableIndex, int rowLimit, Deadline deadline);
  }

  private final Dispatcher dispatcher;
  private final InvalidValueCounter counter;
  private final String asker;
  private final int rowLimit;
  private final Deadline deadline;
  private final Map<Integer, List<Long>> invalidCountsByTable = new HashMap<>();
  private final Map<Object, Key> keys = new HashMap<>();
  private final Map<Key, String> keyNames = new HashMap<>();

  DryRun(
      Dispatcher dispatcher,
      InvalidValueCounter counter,
      String asker,
      int rowLimit,
      Deadline deadline) {
    this.dispatcher = dispatcher;
    this.counter = counter;
    this.asker = asker;
    this.rowLimit = rowLimit;
    this.deadline = deadline;
  }

  /** Fails as saving {@code sql} under {@code name} in {@code graph} would. */
  MappingReport checkMapping(
      MappingGraph graph, String name, String sql, RowSource rows, Deadline reportDeadline) {
    NameCheck.checkName("mapping", name);
    Mapping mapping = MappingParser.parseMapping(name, sql, peer -> graph.layouts().get(peer));
    Mapping replaced = graph.mappings().get(name);
    if (replaced != null && !replaced.target().equals(mapping.target())) {
      throw new PeerQueryException(
          ErrorCode.NAME_TAKEN,
          "mapping '"
              + name
              + "' belongs to peer '"
              + replaced.target()
              + "'; choose another name");
    }
    MappingGraph edited = graph.replaceMapping(mapping);
    List<String> warnings =
        MappingChecker.checkEdit(edited, name, replaced, rows).requireAccepted();

    return new MappingReport(
        graph.version(),
        mapping.source(),
        mapping.target(),
        warnings,
        EvaluationMeter.ofDeadline(deadline)
            .callMetered(
                () -> mapping.rules().stream().map(rule -> runRule(rule, mapping, graph)).toList()),
        TableReach.planTables(edited, mapping.target(), reportDeadline));
  }

  private RuleReport runRule(Rule rule, Mapping mapping, MappingGraph graph) {
    Select select = rule.select();
    Layout layout = graph.getLayout(mapping.source());
    Table target = graph.getLayout(mapping.target()).tables().get(rule.targetTableIndex());
    RuleSample sample =
        RuleSample.fetchSample(
            select, mapping.source(), layout, dispatcher, asker, rowLimit, deadline);
    UnreachedReason failure = sample.failure();
    String unreached =
        failure == null || failure == UnreachedReason.ROW_LIMIT ? null : failure.getWireName();
    List<Binding> bindings = new ArrayList<>();
    for (Map<Integer, Row> match : sample.matches()) {
      Binding binding = new Binding(select.from().size(), keys);
      match.forEach(binding::bindEntry);
      bindings.add(binding);
    }
    List<Expression> outputs = new ArrayList<>();
    List<ColumnReport> columns = new ArrayList<>();
    for (int column = 0; column < target.columns().size(); column++) {
      Expression output = select.outputs().get(column);
      if (!output.equals(new Expression.Literal(null))) {
        outputs.add(output);
        columns.add(
            countValues(
                target.columns().get(column).name(),
                output,
                bindings,
                unreached == null
                    ? sumInvalidValues(output, select, mapping.source(), layout)
                    : null));
      }
    }
    List<List<@Nullable Object>> rows =
        bindings.stream()
            .limit(SHOWN_ROW_COUNT)
            .map(binding -> formatRow(binding.evaluateOutputs(outputs)))
            .toList();
    return new RuleReport(
        rule.line(),
        target.name(),
        bindings.size(),
        failure == UnreachedReason.ROW_LIMIT,
        unreached,
        columns,
        rows);
  }

  private static ColumnReport countValues(
      String name, Expression output, List<Binding> bindings, @Nullable Long invalidCount) {
    List<ColumnRef> inputs = Expressions.listColumns(List.of(output));
    int nullCount = 0;
    int lostCount = 0;
    String lostExample = null;
    for (Binding binding : bindings) {
      if (binding.evaluateExpression(output) == null) {
        nullCount++;
        List<String> values =
            inputs.stream()
                .map(binding::evaluateExpression)
                .filter(Objects::nonNull)
                .map(Values::formatLiteral)
                .toList();
        if (!inputs.isEmpty() && values.size() == inputs.size()) {
          lostExample = lostCount++ == 0 ? String.join(", ", values) : lostExample;
        }
      }
    }
    return new ColumnReport(name, nullCount, invalidCount, lostCount, lostExample);
  }

  private @Nullable Long sumInvalidValues(
      Expression output, Select select, String source, Layout layout) {
    long total = 0;
    for (ColumnRef input : Expressions.listColumns(List.of(output))) {
      List<Long> counts =
          invalidCountsByTable.computeIfAbsent(
              select.from().get(input.fromIndex()).tableIndex(),
              tableIndex ->
                  counter.countInvalidValues(source, layout, tableIndex, rowLimit, deadline));
      if (input.columnIndex() >= counts.size()) {
        return null;
      }
      total += counts.get(input.columnIndex());
    }
    return total;
  }

  private List<@Nullable Object> formatRow(Row row) {
    List<@Nullable Object> cells = new ArrayList<>();
    for (Object cell : Fraction.roundFractions(row).toList()) {
      cells.add(
          cell instanceof Key key
              ? keyNames.computeIfAbsent(key, _ -> "key " + (keyNames.size() + 1))
              : cell instanceof LocalDate date ? date.toString() : cell);
    }
    return cells;
  }
}
