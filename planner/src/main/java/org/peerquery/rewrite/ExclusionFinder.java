package org.peerquery.rewrite;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.unfold.Workspace;

/** Gives each member that a plan does not involve the reason for that. Used once. */
final class ExclusionFinder {
  private static final Cause NO_PATH =
      () ->
          new Exclusion(
              Exclusion.Reason.NO_PATH,
              null,
              "no sequence of mappings leads to the asking peer",
              List.of());
  private static final String UNSATISFIABLE =
      "no stored row can satisfy both the query's conditions and those of the mappings";

  /** Many causes reach no excluded peer, so their text is written on demand. */
  private interface Cause {
    /** Returns an exclusion without peers. */
    Exclusion explainCause();
  }

  private record Visit(int peerIndex, Cause cause) {}

  private final CompiledGraph graph;
  private final BitSet involvedPeers = new BitSet();
  private final @Nullable Cause[] causes;

  private ExclusionFinder(CompiledGraph graph, Collection<GoalPlan> plans) {
    this.graph = graph;
    causes = new Cause[graph.getPeerCount()];
    for (GoalPlan plan : plans) {
      plan.subqueries().forEach(subquery -> involvedPeers.set(graph.getPeerIndex(subquery.peer())));
      plan.unplanned().forEach(peer -> involvedPeers.set(graph.getPeerIndex(peer.peer())));
    }
  }

  /** Returns the same list for as long as a query's plans stay cached. Thread-safe. */
  static final class Memo {
    private final IdentityCache<List<Exclusion>> exclusions = new IdentityCache<>();

    List<Exclusion> getExclusions(
        CompiledGraph graph,
        int askerIndex,
        Collection<GoalPlan> usefulPlans,
        Collection<GoalPlanner.Result> results) {
      Supplier<List<Exclusion>> finder =
          () ->
              findExclusions(
                  graph,
                  askerIndex,
                  usefulPlans,
                  results.stream().flatMap(result -> result.stops().stream()).toList());
      // The first result is that of a root goal at the asking peer, and so identifies the asker.
      List<Object> inputs = new ArrayList<>(results);
      inputs.add(graph);
      inputs.addAll(usefulPlans);
      return results.isEmpty() ? finder.get() : exclusions.getValue(inputs, finder);
    }
  }

  private static List<Exclusion> findExclusions(
      CompiledGraph graph, int askerIndex, Collection<GoalPlan> plans, List<Stop> stops) {
    ExclusionFinder finder = new ExclusionFinder(graph, plans);
    if (finder.involvedPeers.cardinality() < graph.getPeerCount()) {
      finder.blameStops(stops);
      if (finder.hasUnexplainedPeer()) {
        finder.blameConditions(askerIndex);
      }
    }
    return finder.groupPeers();
  }

  /** A filter comes first, because the rows behind it would arrive without it. */
  private void blameStops(List<Stop> stops) {
    Workspace workspace = new Workspace();
    List<Stop> hidingStops =
        stops.stream()
            .filter(stop -> hidesUninvolvedPeer(stop.edge().source().getPeerIndex()))
            .toList();
    spreadCauses(
        hidingStops,
        stop -> {
          Exclusion filter = stop.findFilter(workspace);
          return filter == null ? null : () -> filter;
        });
    spreadCauses(hidingStops, stop -> () -> stop.explainUnmapped(graph.getGraph()));
  }

  /**
   * Gives each peer without a cause that of the nearest stop. It calls {@code explainer} only for a
   * stop that a peer's cause may come from.
   */
  private void spreadCauses(List<Stop> stops, Function<Stop, @Nullable Cause> explainer) {
    ArrayDeque<Visit> pending = new ArrayDeque<>();
    for (Stop stop : stops) {
      int source = stop.edge().source().getPeerIndex();
      Cause cause = causes[source] == null ? explainer.apply(stop) : null;
      if (cause != null) {
        causes[source] = cause;
        pending.add(new Visit(source, cause));
      }
    }
    for (Visit visit = pending.poll(); visit != null; visit = pending.poll()) {
      for (CompiledGraph.Edge edge : graph.listIncomingEdges(visit.peerIndex())) {
        int source = edge.source().getPeerIndex();
        if (!involvedPeers.get(source) && causes[source] == null) {
          causes[source] = visit.cause();
          pending.add(new Visit(source, visit.cause()));
        }
      }
    }
  }

  /** Most stops lead only to peers that other paths reach, and explaining one is costly. */
  private boolean hidesUninvolvedPeer(int peerIndex) {
    for (CompiledGraph.Edge edge : graph.listIncomingEdges(peerIndex)) {
      if (!involvedPeers.get(edge.source().getPeerIndex())) {
        return true;
      }
    }
    return !involvedPeers.get(peerIndex);
  }

  /** The other peers with a path got a goal that no stored row satisfies, or the query has none. */
  private void blameConditions(int askerIndex) {
    BitSet seen = new BitSet();
    seen.set(askerIndex);
    causes[askerIndex] =
        () -> new Exclusion(Exclusion.Reason.FILTERED, null, UNSATISFIABLE, List.of());
    ArrayDeque<Integer> pending = new ArrayDeque<>(List.of(askerIndex));
    for (Integer target = pending.poll(); target != null; target = pending.poll()) {
      for (CompiledGraph.Edge edge : graph.listIncomingEdges(target)) {
        int source = edge.source().getPeerIndex();
        if (!seen.get(source)) {
          seen.set(source);
          pending.add(source);
          if (causes[source] == null) {
            String mapping = edge.mapping();
            causes[source] =
                () -> new Exclusion(Exclusion.Reason.FILTERED, mapping, UNSATISFIABLE, List.of());
          }
        }
      }
    }
  }

  private boolean hasUnexplainedPeer() {
    return IntStream.range(0, causes.length)
        .anyMatch(index -> causes[index] == null && !involvedPeers.get(index));
  }

  private List<Exclusion> groupPeers() {
    Map<Exclusion, List<String>> peersByExclusion = new LinkedHashMap<>();
    Map<Cause, List<String>> peersByCause = new HashMap<>();
    for (int index = involvedPeers.nextClearBit(0);
        index < causes.length;
        index = involvedPeers.nextClearBit(index + 1)) {
      String peer = graph.getPeer(index).getName();
      if (!graph.getGraph().departedPeers().contains(peer)) {
        peersByCause
            .computeIfAbsent(
                Objects.requireNonNullElse(causes[index], NO_PATH),
                cause ->
                    peersByExclusion.computeIfAbsent(cause.explainCause(), _ -> new ArrayList<>()))
            .add(peer);
      }
    }
    for (String member : graph.getGraph().membersWithoutLayout()) {
      peersByExclusion.computeIfAbsent(NO_PATH.explainCause(), _ -> new ArrayList<>()).add(member);
    }
    List<Exclusion> exclusions = new ArrayList<>();
    peersByExclusion.forEach(
        (cause, peers) ->
            exclusions.add(new Exclusion(cause.reason(), cause.mapping(), cause.detail(), peers)));
    return List.copyOf(exclusions);
  }
}
