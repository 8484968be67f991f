package org.peerquery.lint.sample;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyedRule;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Row;
import org.peerquery.model.Select;
import org.peerquery.reference.Binding;
import org.peerquery.reference.Key;

/**
 * Runs one compiled rule on a few rows by nested loops. Unlike the reference evaluator it pads a
 * {@code LEFT JOIN} only if nothing matches, which omits subsumed rows and keeps the work linear in
 * the optional tables. Immutable.
 */
final class RuleRunner {
  private static final int MAX_STEP_COUNT = 50_000;
  private static final int MAX_ROW_COUNT = 1_000;
  private static final int MAX_TEXT_LENGTH = 100_000;
  private static final int CHARACTERS_PER_STEP = 64;

  /** The combinations of lookup keys are exponential. Past this many, only some become rows. */
  private static final int MAX_CHOICE_ROW_COUNT = 64;

  /**
   * One {@code FROM} entry.
   *
   * @param filter the conjuncts of {@code WHERE} that read no later entry
   * @param codeRowsByValue the entry's code rows, under the value that {@code probe} must have
   */
  private record Loop(
      Select.From entry,
      Condition filter,
      Expression probe,
      Map<Object, List<Row>> codeRowsByValue) {}

  private static final Expression.Literal ANY_ROW = new Expression.Literal(true);

  private final KeyedRule rule;
  private final List<Loop> loops = new ArrayList<>();
  private final List<Expression> outputs;

  /** {@code codeRows} gives the code rows of a source table, with their hidden cells. */
  RuleRunner(KeyedRule rule, List<List<Row>> codeRows) {
    this.rule = rule;
    outputs = rule.listOutputs();
    List<Condition> conjuncts = Conditions.listConjuncts(rule.select().where());
    for (Select.From entry : rule.select().from()) {
      int fromIndex = loops.size();
      Condition filter =
          new Condition.And(
              conjuncts.stream().filter(conjunct -> findLastEntry(conjunct) == fromIndex).toList());
      loops.add(createLoop(entry, fromIndex, filter, codeRows.get(entry.tableIndex())));
    }
  }

  private static int findLastEntry(Condition condition) {
    return Expressions.listFromIndexes(Conditions.listOperands(condition)).stream()
        .reduce(0, Math::max);
  }

  private static Loop createLoop(
      Select.From entry, int fromIndex, Condition filter, List<Row> codeRows) {
    for (Condition conjunct :
        Conditions.listConjuncts(new Condition.And(List.of(entry.on(), filter)))) {
      if (conjunct instanceof Condition.Equal(ColumnRef left, ColumnRef right)
          && (left.fromIndex() == fromIndex) != (right.fromIndex() == fromIndex)) {
        int column = (left.fromIndex() == fromIndex ? left : right).columnIndex();
        Map<Object, List<Row>> index = new HashMap<>();
        for (Row row : codeRows) {
          Object value = row.get(column);
          if (value != null) {
            index.computeIfAbsent(value, _ -> new ArrayList<>()).add(row);
          }
        }
        return new Loop(entry, filter, left.fromIndex() == fromIndex ? right : left, index);
      }
    }
    return new Loop(entry, filter, ANY_ROW, Map.of(true, codeRows));
  }

  /**
   * Adds the rule's rows on {@code tables} to {@code results}. Returns false if it passed a limit.
   */
  boolean runRule(
      List<List<Row>> tables, Map<Object, Key> keys, Set<Fact> results, StepBudget budget) {
    Run run = new Run(tables, new Binding(loops.size(), keys), results);
    try {
      var _ =
          EvaluationMeter.ofListener(_ -> budget.checkDeadline())
              .callMetered(
                  () -> {
                    run.runLoop(0);
                    return true;
                  });
    } catch (CancellationException timeout) {
      return false;
    }
    budget.addSteps(1 + run.stepCount);
    return !run.isStopped();
  }

  private final class Run {
    private final List<List<Row>> tables;
    private final Binding binding;
    private final Set<Fact> results;
    private int stepCount;

    Run(List<List<Row>> tables, Binding binding, Set<Fact> results) {
      this.tables = tables;
      this.binding = binding;
      this.results = results;
    }

    boolean isStopped() {
      return stepCount > MAX_STEP_COUNT || results.size() > MAX_ROW_COUNT;
    }

    void runLoop(int fromIndex) {
      if (fromIndex == loops.size()) {
        addRows();
        return;
      }
      Loop loop = loops.get(fromIndex);
      boolean hasMatch = joinRows(fromIndex, tables.get(loop.entry().tableIndex()));
      Object value =
          loop.codeRowsByValue().isEmpty() ? null : binding.evaluateExpression(loop.probe());
      if (value != null) {
        hasMatch |= joinRows(fromIndex, loop.codeRowsByValue().getOrDefault(value, List.of()));
      }
      binding.bindEntry(fromIndex, null);
      if (!hasMatch && loop.entry().optional() && binding.testCondition(loop.filter())) {
        runLoop(fromIndex + 1);
      }
    }

    private void addRows() {
      @Nullable Object[] cells = new Object[outputs.size()];
      for (int column = 0; column < cells.length && !isStopped(); column++) {
        stepCount++;
        cells[column] = binding.evaluateOutput(outputs.get(column));
        if (outputs.get(column) instanceof Expression.Call
            && cells[column] instanceof String text) {
          stepCount +=
              text.length() > MAX_TEXT_LENGTH
                  ? MAX_STEP_COUNT
                  : text.length() / CHARACTERS_PER_STEP;
        }
      }
      if (isStopped()) {
        return;
      }
      Consumer<Row> collector = row -> results.add(new Fact(rule.targetTableIndex(), row));
      if (rule.countChoiceRows(cells) <= MAX_CHOICE_ROW_COUNT) {
        rule.expandChoices(cells, collector);
      } else {
        rule.expandEachChoice(cells, collector);
      }
    }

    private boolean joinRows(int fromIndex, List<Row> rows) {
      Loop loop = loops.get(fromIndex);
      boolean hasMatch = false;
      for (int index = 0; index < rows.size() && !isStopped(); index++) {
        stepCount++;
        binding.bindEntry(fromIndex, rows.get(index));
        if (binding.testCondition(loop.entry().on()) && binding.testCondition(loop.filter())) {
          hasMatch = true;
          runLoop(fromIndex + 1);
        }
      }
      return hasMatch;
    }
  }
}
