package org.peerquery.reference;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Row;

/** Decides with the reference evaluator whether a changed mapping makes wrong rows. */
public final class MutantEffects {
  private static final int MAX_INCOMING_COUNT = 3;
  private static final ChaseLimits LIMITS = new ChaseLimits(100, 10_000, 100, 1 << 22);

  private static final long TIMEOUT_MILLIS = 3_000;

  private MutantEffects() {}

  /**
   * Returns whether the mapping {@code name} of {@code mutated} makes rows that its version in
   * {@code original} does not, from its source's stored rows or from those of a neighbor.
   */
  public static boolean addsRows(
      MappingGraph original,
      MappingGraph mutated,
      String name,
      Map<String, List<List<Row>>> storedRows) {
    String source = original.mappings().get(name).source();
    CompiledGraph compiled = new CompiledGraph(original, /* tracksRecords= */ false);
    Chase correct = new Chase(original, compiled, LIMITS);
    Chase changed =
        new Chase(mutated, new CompiledGraph(mutated, /* tracksRecords= */ false), LIMITS);
    Instance stored = compiled.extendStoredRows(source, storedRows.get(source));
    Stream<Instance> relayed =
        original.mappings().values().stream()
            .filter(mapping -> mapping.target().equals(source))
            .limit(MAX_INCOMING_COUNT)
            .map(
                mapping -> {
                  Instance rows =
                      compiled.extendStoredRows(mapping.source(), storedRows.get(mapping.source()));
                  return correct.applyMapping(mapping, rows, rows, new HashSet<>());
                });
    Instance empty = Instance.createEmpty(original.getLayout(source));
    Predicate<List<Instance>> addsRows =
        inputs -> {
          Set<String> correctOverflows = new HashSet<>();
          Set<String> overflows = new HashSet<>();
          Instance expected =
              correct.applyMapping(
                  original.mappings().get(name),
                  inputs.getFirst(),
                  inputs.getLast(),
                  correctOverflows);
          Instance actual =
              changed.applyMapping(
                  mutated.mappings().get(name), inputs.getFirst(), inputs.getLast(), overflows);
          return correctOverflows.isEmpty()
              && (!overflows.isEmpty() || isNotContained(actual, expected));
        };
    return addsRows.test(List.of(stored, stored))
        || relayed.anyMatch(input -> addsRows.test(List.of(input, empty)));
  }

  private static boolean isNotContained(Instance actual, Instance expected) {
    try {
      return !Homomorphism.canMapInto(
          actual, expected, new ChaseBudget(Deadline.afterMillis(TIMEOUT_MILLIS), Long.MAX_VALUE));
    } catch (Chase.LimitException undecided) {
      return false;
    }
  }
}
