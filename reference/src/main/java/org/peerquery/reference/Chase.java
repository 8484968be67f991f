package org.peerquery.reference;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyedRule;
import org.peerquery.model.Expression;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Row;

/**
 * The forward chase: runs mappings on rows, and keeps one instance for each path.
 *
 * <p>Cycles make the paths infinite. An instance that has a {@link Homomorphism} into an earlier
 * one at its peer is dropped, because the earlier one yields as much on every continuation.
 */
final class Chase {
  /**
   * The instances of all paths from one start, by the peer where they end.
   *
   * @param unfinishedPeers the peers that lack an instance because of a {@link ChaseLimits limit}
   */
  record Closure(
      Instance start, Map<String, List<Instance>> instances, Set<String> unfinishedPeers) {}

  private record Arrival(String peer, Instance instance, boolean stored) {}

  static final class LimitException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  /** Bounds a join that tries many combinations and yields few rows. */
  private static final long STEPS_PER_ROW = 100;

  private final MappingGraph graph;
  private final CompiledGraph compiledGraph;
  private final ChaseLimits limits;
  private final ChaseBudget budget;
  private final Map<String, List<Mapping>> mappingsBySource;

  Chase(MappingGraph graph, CompiledGraph compiledGraph, ChaseLimits limits) {
    this(graph, compiledGraph, limits, ChaseBudget.UNLIMITED);
  }

  Chase(MappingGraph graph, CompiledGraph compiledGraph, ChaseLimits limits, ChaseBudget budget) {
    this.budget = budget;
    this.graph = graph;
    this.compiledGraph = compiledGraph;
    this.limits = limits;
    this.mappingsBySource =
        graph.mappings().values().stream().collect(Collectors.groupingBy(Mapping::source));
  }

  /**
   * Follows all paths from {@code start} at {@code peer}, breadth first, up to network-scoped
   * mappings.
   *
   * @param stored whether {@code start} holds the stored rows of {@code peer}
   */
  Closure followPaths(String peer, Instance start, boolean stored) {
    Closure closure = new Closure(start, new HashMap<>(), new HashSet<>());
    Deque<Arrival> arrivals = new ArrayDeque<>(List.of(new Arrival(peer, start, stored)));
    budget.reserveRows(start.countRows());
    while (!arrivals.isEmpty()) {
      Arrival arrival = arrivals.remove();
      Instance instance = arrival.instance();
      List<Instance> expanded =
          closure.instances().computeIfAbsent(arrival.peer(), _ -> new ArrayList<>());
      if (instance.countRows() == 0
          || expanded.stream().anyMatch(other -> instance.isContainedIn(other, budget))) {
        budget.reserveRows(-instance.countRows());
        continue;
      }
      if (expanded.size() == limits.instanceCount()) {
        closure.unfinishedPeers().add(arrival.peer());
        continue;
      }
      expanded.add(instance);
      Instance storedRows =
          arrival.stored() ? instance : Instance.createEmpty(graph.getLayout(arrival.peer()));
      for (Mapping mapping : mappingsBySource.getOrDefault(arrival.peer(), List.of())) {
        if (!mapping.networkScope()) {
          Instance output = applyMapping(mapping, instance, storedRows, closure.unfinishedPeers());
          budget.reserveRows(output.countRows());
          arrivals.add(new Arrival(mapping.target(), output, false));
        }
      }
    }
    return closure;
  }

  /**
   * Returns {@code storedClosures} and one closure for each network-scoped mapping, at their least
   * fixed point. Each round applies these mappings to all rows at their sources, and an output that
   * has grown replaces the previous one.
   */
  List<Closure> applyNetworkScope(Map<String, Closure> storedClosures) {
    Map<String, Closure> outputs = new LinkedHashMap<>();
    Supplier<List<Closure>> closures =
        () -> Stream.concat(storedClosures.values().stream(), outputs.values().stream()).toList();
    boolean hasGrown = true;
    for (int round = 1; hasGrown; round++) {
      hasGrown = false;
      for (Mapping mapping :
          graph.mappings().values().stream().filter(Mapping::networkScope).toList()) {
        if (closures.get().stream()
            .noneMatch(each -> each.instances().containsKey(mapping.source()))) {
          // No origin reaches the source, so no path carries the target's code rows.
          continue;
        }
        Closure stored = storedClosures.get(mapping.source());
        Instance storedRows =
            stored == null
                ? Instance.createEmpty(graph.getLayout(mapping.source()))
                : stored.start();
        Closure previous =
            outputs.computeIfAbsent(
                mapping.name(),
                _ ->
                    followPaths(
                        mapping.target(),
                        Instance.createEmpty(graph.getLayout(mapping.target())),
                        false));
        Instance output =
            applyMapping(
                mapping,
                uniteInstances(mapping.source(), closures.get(), storedRows),
                storedRows,
                previous.unfinishedPeers());
        if (Homomorphism.canMapInto(output, previous.start(), budget)) {
          continue;
        }
        if (round >= limits.roundCount()) {
          previous.unfinishedPeers().add(mapping.target());
        } else {
          outputs.put(mapping.name(), followPaths(mapping.target(), output, false));
          hasGrown = true;
        }
      }
    }
    return closures.get();
  }

  /** Returns the union of all paths that end at {@code peer}. */
  Instance uniteInstances(String peer, List<Closure> closures, @Nullable Instance storedRows) {
    return Instance.uniteInstances(
        compiledGraph.getKeyedLayout(peer),
        closures.stream()
            .flatMap(closure -> closure.instances().getOrDefault(peer, List.of()).stream())
            .toList(),
        storedRows);
  }

  /** Returns the peers that lack an instance, and all peers that their rows could reach. */
  Set<String> findUnfinishedPeers(List<Closure> closures) {
    Set<String> peers = new HashSet<>();
    Deque<String> pending = new ArrayDeque<>();
    closures.forEach(closure -> pending.addAll(closure.unfinishedPeers()));
    while (!pending.isEmpty()) {
      String peer = pending.remove();
      if (peers.add(peer)) {
        mappingsBySource
            .getOrDefault(peer, List.of())
            .forEach(mapping -> pending.add(mapping.target()));
      }
    }
    return peers;
  }

  /**
   * Runs the {@code ONLY} rules of {@code mapping} on {@code storedRows} and the others on {@code
   * input}. Past a limit it yields no rows and adds the target to {@code unfinishedPeers}.
   */
  Instance applyMapping(
      Mapping mapping, Instance input, Instance storedRows, Set<String> unfinishedPeers) {
    CompiledGraph.CompiledMapping compiled = compiledGraph.compileMapping(mapping, input.links());
    List<List<Row>> tables = compiledGraph.createCodeTables(mapping.target());
    Map<Object, Key> keys = new HashMap<>();
    AtomicInteger rowCount = new AtomicInteger();
    Runnable checkpoint = createCheckpoint();
    try {
      for (KeyedRule rule : compiled.rules()) {
        RuleEvaluator.evaluateRule(
            rule,
            rule.select().storedOnly() ? storedRows : input,
            keys,
            checkpoint,
            row -> {
              if (rowCount.incrementAndGet() > limits.rowCount() || hasOversizedText(row, rule)) {
                throw new LimitException();
              }
              tables.get(rule.targetTableIndex()).add(row);
            });
      }
    } catch (LimitException e) {
      unfinishedPeers.add(mapping.target());
      return Instance.createEmpty(graph.getLayout(mapping.target()));
    }
    // Dropping subsumed rows is a homomorphism too. Without it each LEFT JOIN on a path doubles the
    // rows.
    return new Instance(
        tables.stream().map(rows -> Rows.removeSubsumed(rows, budget::checkDeadline)).toList(),
        compiled.targetLinks());
  }

  /** Returns what the joins of one mapping or query run for each row that they try. */
  Runnable createCheckpoint() {
    AtomicLong stepCount = new AtomicLong();
    return () -> {
      budget.checkDeadline();
      if (stepCount.incrementAndGet() > STEPS_PER_ROW * limits.rowCount()) {
        throw new LimitException();
      }
    };
  }

  /** A concatenation on a cycle can double a text with each round trip. */
  private boolean hasOversizedText(Row row, KeyedRule rule) {
    return IntStream.range(0, row.size())
        .anyMatch(
            column ->
                row.get(column) instanceof String text
                    && text.length() > limits.textLength()
                    && rule.select().outputs().get(column) instanceof Expression.Call);
  }
}
