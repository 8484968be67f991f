package org.peerquery.lint;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.PeerQueryException;

/**
 * Checks mappings for cycles that must be refused and for likely mistakes. The results depend only
 * on the arguments, except that the search for recursive cycles has a timeout. Thread-safe.
 */
public final class MappingChecker {
  private static final int MAX_WARNING_COUNT = 50;
  private static final long MAX_RECURSION_SEARCH_MILLIS = 10_000;

  private MappingChecker() {}

  /**
   * Refuses a cycle through one of {@code changedMappings} on which values would change without
   * end.
   *
   * @throws PeerQueryException {@code INVALID_MAPPING}, naming the cycle
   */
  public static void checkCycles(MappingGraph graph, Collection<String> changedMappings) {
    List<Finding> cycles = findUnboundedCycles(graph, Set.copyOf(changedMappings));
    if (!cycles.isEmpty()) {
      throw new PeerQueryException(ErrorCode.INVALID_MAPPING, cycles.getFirst().message());
    }
  }

  /**
   * Returns cycles that {@link #checkCycles} would refuse. Each finding names one of {@code
   * mappings}.
   */
  public static List<Finding> findUnboundedCycles(MappingGraph graph, Set<String> mappings) {
    return mappings.isEmpty()
        ? List.of()
        : CycleCheck.findUnboundedCycles(new ColumnGraph(graph), mappings::contains);
  }

  /**
   * Refuses the mapping {@code name} in {@code graph} as {@link #checkCycles} does, or if it has an
   * ambiguous key or closes a recursive cycle that the version from {@code previousVersion}, which
   * gives null for a new mapping, did not have.
   *
   * @throws PeerQueryException {@code INVALID_MAPPING}, naming the key or cycle and the remedy
   */
  public static void refuseMistakes(
      MappingGraph graph, String name, Supplier<@Nullable Mapping> previousVersion) {
    Mapping mapping = Objects.requireNonNull(graph.mappings().get(name), name);
    KeyCheck.refuseAmbiguousKeys(mapping, graph, previousVersion);
    // A value that changes in each round looks like a recursion too, and has another remedy.
    checkCycles(graph, Set.of(name));
    RecursionCheck.refuseRecursion(mapping, graph, previousVersion);
  }

  /**
   * Returns the warnings for saving the mapping {@code name}, which {@code graph} already holds.
   * They include those that it newly causes in the mappings that read its target.
   */
  public static List<String> checkMapping(MappingGraph graph, String name) {
    Mapping mapping = Objects.requireNonNull(graph.mappings().get(name), name);
    GraphIndex index = GraphIndex.getIndex(graph);
    Set<String> warnings = new LinkedHashSet<>();
    Consumer<Finding> addWarning = finding -> warnings.add(finding.message());
    checkRules(mapping, graph, index).forEach(addWarning);
    checkRoundTrips(mapping, graph, index, true).forEach(addWarning);
    BitSet filledBefore = index.findTablesFilledWithout(mapping);
    BitSet filledNow = index.getFilledTables(mapping.target());
    for (Mapping reader :
        filledBefore.equals(filledNow) ? List.<Mapping>of() : index.getOutgoing(mapping.target())) {
      List<Finding> earlier = RuleChecks.checkPassThrough(reader, graph, filledBefore);
      RuleChecks.checkPassThrough(reader, graph, filledNow).stream()
          .filter(finding -> !earlier.contains(finding))
          .forEach(addWarning);
    }
    return warnings.size() <= MAX_WARNING_COUNT
        ? List.copyOf(warnings)
        : Stream.concat(
                warnings.stream().limit(MAX_WARNING_COUNT),
                Stream.of(
                    (warnings.size() - MAX_WARNING_COUNT)
                        + " more warnings; 'network check' lists them"))
            .toList();
  }

  /**
   * Returns the findings of all mappings, ordered by mapping.
   *
   * @throws PeerQueryException {@code DEADLINE_EXCEEDED}, rather than an incomplete list
   */
  public static List<Finding> checkNetwork(MappingGraph graph, Deadline deadline) {
    ColumnGraph columns = new ColumnGraph(graph);
    GraphIndex index = GraphIndex.getIndex(graph);
    Set<Finding> findings = new LinkedHashSet<>(CycleCheck.findUnboundedCycles(columns, _ -> true));
    for (BrokenMapping broken : graph.brokenMappings().values()) {
      findings.add(
          new Finding(
              Finding.Kind.BROKEN_MAPPING,
              broken.name(),
              "mapping '"
                  + broken.name()
                  + "' no longer fits the layouts, so the peers behind it are unreached until it is saved again: "
                  + broken.problem()));
    }
    for (Mapping mapping : graph.mappings().values()) {
      if (deadline.isExpired()) {
        throw new PeerQueryException(
            ErrorCode.DEADLINE_EXCEEDED,
            "the check of "
                + graph.mappings().size()
                + " mappings passed its deadline; retry when the peer is less busy");
      }
      findings.addAll(checkRules(mapping, graph, index));
      findings.addAll(KeyCheck.checkKeys(mapping, graph, index));
      findings.addAll(checkRoundTrips(mapping, graph, index, false));
    }
    long remainingMillis = deadline.getRemainingMillis();
    long searchMillis = Math.min(remainingMillis / 3, MAX_RECURSION_SEARCH_MILLIS);
    streamRecursiveCycles(graph, deadline.shortenBy(remainingMillis - searchMillis))
        .forEach(findings::add);
    return findings.stream().sorted(Comparator.comparing(Finding::mapping)).toList();
  }

  /** Lazily finds the cycles on which each round can link more records, as far as time allows. */
  public static Stream<Finding> streamRecursiveCycles(MappingGraph graph, Deadline deadline) {
    return new RecursionCheck(graph, deadline)
        .streamFindings(
            findUnboundedCycles(graph, graph.mappings().keySet()).stream()
                .map(Finding::mapping)
                .toList());
  }

  private static List<Finding> checkRules(Mapping mapping, MappingGraph graph, GraphIndex index) {
    return Stream.concat(
            RuleChecks.checkPassThrough(mapping, graph, index.getFilledTables(mapping.source()))
                .stream(),
            RuleChecks.checkTemplates(mapping).stream())
        .toList();
  }

  /**
   * Reports the first faulty cycle through {@code mapping}.
   *
   * @param fromEveryPeer whether probes also start at the other peers of the cycle, whose rules may
   *     accept values that this mapping's probes lack
   */
  private static List<Finding> checkRoundTrips(
      Mapping mapping, MappingGraph graph, GraphIndex index, boolean fromEveryPeer) {
    for (List<Mapping> cycle : RoundTripCheck.listCycles(mapping, index)) {
      List<Mapping> rotated = new ArrayList<>(cycle);
      for (int start = 0; start < (fromEveryPeer ? cycle.size() : 1); start++) {
        List<String> problems = RoundTripCheck.findProblems(rotated, graph);
        if (!problems.isEmpty()) {
          return problems.stream()
              .map(
                  problem ->
                      new Finding(
                          Finding.Kind.ROUND_TRIP,
                          mapping.name(),
                          "mapping '" + mapping.name() + "': " + problem))
              .toList();
        }
        Collections.rotate(rotated, -1);
      }
    }
    return List.of();
  }
}
