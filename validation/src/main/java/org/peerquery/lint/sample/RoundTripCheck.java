package org.peerquery.lint.sample;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Deadline;
import org.peerquery.model.Mapping;

/** Finds a record that returns contradicted from a cycle through one mapping. Used once. */
final class RoundTripCheck {
  private static final int MAX_ORIGIN_COUNT = 16;
  private static final int NEIGHBOR_COUNT = 12;
  private static final long CYCLE_STEP_COUNT = 3_000_000;
  private static final long CHASE_STEP_COUNT = 1_500_000;
  private static final long PREVIOUS_STEP_COUNT = 3_000_000;
  private static final long SUSPECT_STEP_COUNT = 1_000_000;

  private final RelayGraph graph;
  private final @Nullable RelayGraph previous;
  private final Samples samples;
  private final Mapping mapping;
  private final Deadline deadline;
  private final StepBudget previousBudget;
  private final List<List<Mapping>> cycles;
  private final Map<RoundTripSearch.Probe, Set<ColumnId>> earlierColumns = new HashMap<>();
  private @Nullable Conflict respelling;
  private boolean hasUndecidedConflict;

  /** A contradiction that the graph {@code previous} has too is not reported. */
  RoundTripCheck(
      RelayGraph graph,
      @Nullable RelayGraph previous,
      Samples samples,
      Mapping mapping,
      Deadline deadline) {
    this.graph = graph;
    this.previous = previous;
    this.samples = samples;
    this.mapping = mapping;
    this.deadline = deadline;
    previousBudget = new StepBudget(PREVIOUS_STEP_COUNT, deadline);
    cycles = ShortCycles.listCycles(graph, mapping);
  }

  /** Lists the peers whose samples the check needs. */
  List<String> listOrigins() {
    return streamCyclePeers().limit(MAX_ORIGIN_COUNT).toList();
  }

  boolean hasUndecidedConflict() {
    return hasUndecidedConflict;
  }

  private Stream<String> streamCyclePeers() {
    return cycles.stream().flatMap(List::stream).map(Mapping::source).distinct();
  }

  /** Returns a contradiction, or else a respelled text, or null. */
  @Nullable Conflict findConflict(boolean chasesNeighbors) {
    for (List<Mapping> cycle : cycles) {
      // Each cycle gets its share, so that a costly one does not hide the others.
      RoundTripSearch.Contradiction found =
          searchCycle(
              cycle,
              new StepBudget(CYCLE_STEP_COUNT / cycles.size(), deadline),
              this::removeEarlier);
      if (found != null) {
        return createConflict(found);
      }
    }
    RoundTripSearch.Contradiction found =
        chasesNeighbors && !cycles.isEmpty() ? chaseNeighbors() : null;
    return found == null ? respelling : createConflict(found);
  }

  /** Starts at each sampled peer of {@code cycle}, and returns what {@code filter} leaves. */
  private RoundTripSearch.@Nullable Contradiction searchCycle(
      List<Mapping> cycle, StepBudget budget, UnaryOperator<RoundTripSearch.Contradiction> filter) {
    RoundTripSearch search = new RoundTripSearch(graph, budget);
    List<String> origins = cycle.stream().map(Mapping::source).toList();
    for (RoundTripSearch.Probe probe : listProbes(origins)) {
      if (budget.isExhausted()) {
        break;
      }
      List<Mapping> path = new ArrayList<>(cycle);
      Collections.rotate(path, -origins.indexOf(probe.origin()));
      RecordComparison comparison = search.followCycle(probe, path);
      var found = new RoundTripSearch.Contradiction(probe, path, comparison.findContradictions());
      if (found.examples().isEmpty()) {
        if (respelling == null) {
          noteRespelling(
              new RoundTripSearch.Contradiction(probe, path, comparison.findRespellings()));
        }
      } else {
        found = filter.apply(found);
        if (!found.examples().isEmpty()) {
          return found;
        }
      }
    }
    return null;
  }

  private RoundTripSearch.@Nullable Contradiction chaseNeighbors() {
    StepBudget budget = new StepBudget(CHASE_STEP_COUNT, deadline);
    Set<String> region =
        ShortCycles.addNeighbors(graph, streamCyclePeers().toList(), NEIGHBOR_COUNT);
    for (RoundTripSearch.Probe probe : listProbes(listOrigins())) {
      for (var found : new RoundTripSearch(graph, budget).chaseProbe(probe, region)) {
        if (found.path().stream().anyMatch(each -> each.name().equals(mapping.name()))) {
          RoundTripSearch.Contradiction remaining = removeEarlier(found);
          if (!remaining.examples().isEmpty()) {
            return remaining;
          }
        }
      }
    }
    return null;
  }

  /** Lists the first record of each origin, then the second of each, and so on. */
  private List<RoundTripSearch.Probe> listProbes(List<String> origins) {
    SortedMap<Integer, List<RoundTripSearch.Probe>> byIndex = new TreeMap<>();
    for (String origin : origins) {
      PeerSample sample = samples.findSample(origin);
      for (int index = 0; sample != null && index < sample.getRecords().size(); index++) {
        byIndex
            .computeIfAbsent(index, _ -> new ArrayList<>())
            .add(new RoundTripSearch.Probe(origin, sample, sample.getRecords().get(index)));
      }
    }
    return byIndex.values().stream().flatMap(List::stream).toList();
  }

  /** Removes the columns in which the previous graph contradicts the same record, on any path. */
  private RoundTripSearch.Contradiction removeEarlier(RoundTripSearch.Contradiction found) {
    if (previous == null) {
      return found;
    }
    RoundTripSearch search = new RoundTripSearch(previous, previousBudget);
    Set<ColumnId> earlier = earlierColumns.computeIfAbsent(found.probe(), _ -> new HashSet<>());
    List<Mapping> previousPath = previous.findPath(found.path());
    if (previousPath != null) {
      earlier.addAll(search.followCycle(found.probe(), previousPath).findContradictions().keySet());
    }
    List<String> peers = found.path().stream().map(Mapping::source).toList();
    for (int neighborCount : List.of(0, NEIGHBOR_COUNT)) {
      if (!earlier.containsAll(found.examples().keySet())) {
        new RoundTripSearch(previous, new StepBudget(PREVIOUS_STEP_COUNT / 6, deadline))
            .chaseProbe(found.probe(), ShortCycles.addNeighbors(previous, peers, neighborCount))
            .forEach(other -> earlier.addAll(other.examples().keySet()));
        previousBudget.addSteps((int) (PREVIOUS_STEP_COUNT / 24));
      }
    }
    Map<ColumnId, String> examples = new LinkedHashMap<>(found.examples());
    examples.keySet().removeAll(earlier);
    // Without a finished search of the previous graph, nothing is known to be new.
    if (!examples.isEmpty() && (previousBudget.isExhausted() || deadline.isExpired())) {
      hasUndecidedConflict = true;
      examples.clear();
    }
    return new RoundTripSearch.Contradiction(found.probe(), found.path(), examples);
  }

  private void noteRespelling(RoundTripSearch.Contradiction found) {
    if (!found.examples().isEmpty()) {
      respelling =
          new Conflict(
              Conflict.Kind.RESPELLED_TEXT,
              List.of(mapping.name()),
              describeExample(found)
                  + ", so answers hold both spellings; make the functions of the two directions inverse");
    }
  }

  private Conflict createConflict(RoundTripSearch.Contradiction found) {
    List<String> suspects = rankSuspects(found.path());
    return new Conflict(
        Conflict.Kind.ROUND_TRIP,
        suspects,
        describeExample(found)
            + ". Suspects, the most likely first: "
            + String.join(", ", suspects)
            + ". Repair the mapping that changes the value. If it guesses the value, keep that rule with FROM ONLY,"
            + " and add a copy of the rule without ONLY that writes NULL for that column, which relays other members' rows");
  }

  private static String describeExample(RoundTripSearch.Contradiction found) {
    Fact.Cell varied = found.probe().record().variedCell();
    return "on the round trip through "
        + found.path().stream().map(Mapping::name).collect(Collectors.joining(", "))
        + ", "
        + found.examples().values().iterator().next()
        + (varied == null
            ? ""
            : " (a stored record, with the listed code "
                + Fact.formatExcerpt(varied.value())
                + " in place of its own)");
  }

  /** Orders the mappings of {@code path} by their share of failing short cycles. */
  private List<String> rankSuspects(List<Mapping> path) {
    Map<String, Double> shares = new LinkedHashMap<>(Map.of(mapping.name(), 0.0));
    for (Mapping suspect : path) {
      List<List<Mapping>> suspectCycles = ShortCycles.listCycles(graph, suspect);
      long stepCount = SUSPECT_STEP_COUNT / path.size() / Math.max(1, suspectCycles.size());
      shares.put(
          suspect.name(),
          suspectCycles.stream()
              .mapToInt(
                  cycle ->
                      searchCycle(cycle, new StepBudget(stepCount, deadline), found -> found)
                              == null
                          ? 0
                          : 1)
              .average()
              .orElse(0));
    }
    return shares.entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .toList();
  }
}
