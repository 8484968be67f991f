package org.peerquery.lint.sample;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Mapping;
import org.peerquery.reference.Key;

/** Sends sample records around the cycles of one graph. Not thread-safe. */
final class RoundTripSearch {
  private static final int MAX_ARRIVALS_PER_PEER = 16;

  /** A record of {@code origin}, with the sample that it is from. */
  record Probe(String origin, PeerSample sample, PeerSample.SampleRecord record) {}

  /** What contradicts a probe after {@code path}: an example for each column. */
  record Contradiction(Probe probe, List<Mapping> path, Map<ColumnId, String> examples) {}

  private record Candidate(RelayGraph.Arrival arrival, int valueCount, int order) {}

  private final RelayGraph graph;
  private final StepBudget budget;

  RoundTripSearch(RelayGraph graph, StepBudget budget) {
    this.graph = graph;
    this.budget = budget;
  }

  /** Compares {@code probe} with what returns from {@code cycle}, which starts at its origin. */
  RecordComparison followCycle(Probe probe, List<Mapping> cycle) {
    return compareArrival(probe, graph.followPath(startPath(probe), cycle, budget));
  }

  /**
   * Follows all paths among the peers of {@code region}, except where an earlier arrival subsumes
   * the rows, and returns the contradictions at the probe's origin.
   */
  List<Contradiction> chaseProbe(Probe probe, Set<String> region) {
    List<Contradiction> contradictions = new ArrayList<>();
    Map<String, List<RelayGraph.Arrival>> expanded = new HashMap<>();
    // Arrivals with more values go first, because they subsume the others.
    Queue<Candidate> pending =
        new PriorityQueue<>(
            Comparator.comparingInt((Candidate candidate) -> -candidate.valueCount())
                .thenComparingInt(Candidate::order));
    pending.add(new Candidate(startPath(probe), 0, 0));
    for (int order = 1; !pending.isEmpty() && !budget.isExhausted(); ) {
      RelayGraph.Arrival arrival = pending.remove().arrival();
      List<RelayGraph.Arrival> earlier =
          expanded.computeIfAbsent(arrival.peer(), _ -> new ArrayList<>());
      if (earlier.stream().anyMatch(other -> isSubsumed(arrival, other))) {
        continue;
      }
      if (!earlier.isEmpty() && arrival.peer().equals(probe.origin())) {
        Map<ColumnId, String> examples = compareArrival(probe, arrival).findContradictions();
        if (!examples.isEmpty()) {
          contradictions.add(new Contradiction(probe, arrival.path(), examples));
          continue;
        }
      }
      if (earlier.size() < MAX_ARRIVALS_PER_PEER) {
        RelayGraph.Arrival core = RelayGraph.removeRedundantFacts(arrival, budget);
        earlier.add(core);
        for (Mapping mapping : graph.getOutgoing(arrival.peer())) {
          RelayGraph.Arrival next =
              region.contains(mapping.target())
                  ? graph.applyMapping(core, mapping, new HashMap<>(), budget)
                  : null;
          if (next != null && !next.facts().isEmpty()) {
            pending.add(new Candidate(next, countValues(next.facts()), order++));
          }
        }
      }
    }
    return contradictions;
  }

  private RelayGraph.Arrival startPath(Probe probe) {
    return graph.startPath(probe.origin(), probe.record().facts());
  }

  private RecordComparison compareArrival(Probe probe, RelayGraph.Arrival arrival) {
    return new RecordComparison(
        graph, probe.sample().getUsage(), probe.record().facts(), arrival, budget);
  }

  private boolean isSubsumed(RelayGraph.Arrival arrival, RelayGraph.Arrival other) {
    return FactMatcher.canMapInto(arrival.facts(), other.facts(), budget);
  }

  private static int countValues(List<Fact> facts) {
    Set<Object> values = new HashSet<>();
    for (Fact fact : facts) {
      for (int column = 0; column < fact.row().size(); column++) {
        Object cell = fact.row().get(column);
        if (cell != null && !(cell instanceof Key)) {
          values.add(cell);
        }
      }
    }
    return values.size();
  }
}
