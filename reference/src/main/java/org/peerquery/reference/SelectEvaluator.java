package org.peerquery.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expressions;
import org.peerquery.model.Row;
import org.peerquery.model.Select;

/**
 * Evaluates one select by nested loops, in the order of its {@code FROM} list.
 *
 * <p>Two shortcuts skip only combinations that would fail anyway: a conjunct of {@code WHERE} is
 * tested as soon as its entries are bound, and a hash index supplies the rows that can satisfy the
 * equalities with earlier entries.
 */
final class SelectEvaluator {
  /**
   * One loop. A row is indexed under its values of the other sides of the equalities with {@code
   * probe}.
   */
  private record Loop(
      Select.From entry,
      List<Expression> probe,
      Map<List<Object>, List<Row>> index,
      Condition filter) {}

  private final Select select;
  private final Binding binding;
  private final Runnable checkpoint;
  private final Consumer<Row> consumer;
  private final List<Loop> loops = new ArrayList<>();

  private SelectEvaluator(
      Select select, Map<Object, Key> keys, Runnable checkpoint, Consumer<Row> consumer) {
    this.select = select;
    this.binding = new Binding(select.from().size(), keys);
    this.checkpoint = checkpoint;
    this.consumer = consumer;
  }

  /**
   * Passes each row of {@code select} on {@code instance} to {@code consumer}, duplicates included.
   *
   * @param keys the keys made so far by the same application of a mapping
   * @param checkpoint runs for each row that a loop tries, and may throw
   */
  static void evaluateSelect(
      Select select,
      Instance instance,
      Map<Object, Key> keys,
      Runnable checkpoint,
      Consumer<Row> consumer) {
    SelectEvaluator evaluator = new SelectEvaluator(select, keys, checkpoint, consumer);
    for (int fromIndex = 0; fromIndex < select.from().size(); fromIndex++) {
      evaluator.loops.add(evaluator.prepareLoop(fromIndex, instance));
    }
    evaluator.runLoop(0);
  }

  private void runLoop(int fromIndex) {

    if (fromIndex == loops.size()) {
      consumer.accept(binding.evaluateOutputs(select.outputs()));
      return;
    }
    Loop loop = loops.get(fromIndex);
    List<Object> probeValues = binding.evaluateAll(loop.probe());
    for (Row row :
        probeValues == null ? List.<Row>of() : loop.index().getOrDefault(probeValues, List.of())) {
      checkpoint.run();
      binding.bindEntry(fromIndex, row);
      if (binding.testCondition(loop.entry().on()) && binding.testCondition(loop.filter())) {
        runLoop(fromIndex + 1);
      }
    }
    // LEFT JOIN pads every left row, with or without a match.
    binding.bindEntry(fromIndex, null);
    if (loop.entry().optional() && binding.testCondition(loop.filter())) {
      runLoop(fromIndex + 1);
    }
  }

  private Loop prepareLoop(int fromIndex, Instance instance) {
    Select.From entry = select.from().get(fromIndex);
    List<Condition> filters =
        Conditions.listConjuncts(select.where()).stream()
            .filter(conjunct -> listEntries(conjunct).max().orElse(0) == fromIndex)
            .toList();
    List<Expression> indexed = new ArrayList<>();
    List<Expression> probe = new ArrayList<>();
    for (Condition conjunct :
        Stream.concat(Conditions.listConjuncts(entry.on()).stream(), filters.stream()).toList()) {
      if (conjunct instanceof Condition.Equal(Expression left, Expression right)) {
        for (List<Expression> sides : List.of(List.of(left, right), List.of(right, left))) {
          if (listEntries(sides.get(0)).allMatch(index -> index == fromIndex)
              && listEntries(sides.get(1)).allMatch(index -> index < fromIndex)) {
            indexed.add(sides.get(0));
            probe.add(sides.get(1));
          }
        }
      }
    }
    Map<List<Object>, List<Row>> index = new HashMap<>();
    for (Row row : instance.tables().get(entry.tableIndex())) {
      binding.bindEntry(fromIndex, row);
      List<Object> values = binding.evaluateAll(indexed);
      if (values != null) {
        index.computeIfAbsent(values, _ -> new ArrayList<>()).add(row);
      }
    }
    return new Loop(entry, probe, index, new Condition.And(filters));
  }

  private static IntStream listEntries(Condition condition) {
    return Conditions.listOperands(condition).stream().flatMapToInt(SelectEvaluator::listEntries);
  }

  private static IntStream listEntries(Expression expression) {
    return Expressions.listFromIndexes(List.of(expression)).stream().mapToInt(Integer::intValue);
  }
}
