package org.peerquery.rewrite;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingPath;
import org.peerquery.model.RetainedNames;
import org.peerquery.model.UnreachedReason;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.search.Recursion;
import org.peerquery.rewrite.term.Lists;

/** Collects the places where a plan can lack rows, and the peers and warnings that follow. */
final class PlanGaps {
  private static final int MAX_NAMED_MAPPING_COUNT = 5;

  private record Gap(int peerIndex, MappingPath path, UnreachedReason reason) {}

  private final CompiledGraph graph;
  private final List<Gap> gaps = new ArrayList<>();
  private final List<Gap> singlePeers = new ArrayList<>();

  PlanGaps(CompiledGraph graph) {
    this.graph = graph;
  }

  /**
   * Adds the peer at the end of {@code path} and all peers behind it, except those whose rows pass
   * through a retained layout instead.
   */
  void addGap(int peerIndex, MappingPath path, UnreachedReason reason) {
    Gap gap = new Gap(peerIndex, path, reason);
    BrokenMapping broken = findBrokenMapping(gap);
    if (broken == null || !broken.isTargetRetained() || readsCurrentLayout(path)) {
      (broken != null && broken.isSourceRetained() ? singlePeers : gaps).add(gap);
    }
  }

  /**
   * Returns whether a query or a network-scoped mapping reads the target of the last step of {@code
   * path}. Neither reads a retained layout.
   */
  private boolean readsCurrentLayout(MappingPath path) {
    if (path instanceof MappingPath.Step last && last.prefix() instanceof MappingPath.Step reader) {
      Mapping mapping = graph.getGraph().mappings().get(reader.mapping());
      return mapping != null && mapping.networkScope();
    }
    return true;
  }

  private @Nullable BrokenMapping findBrokenMapping(Gap gap) {
    return gap.reason() == UnreachedReason.LAYOUT_CHANGED
            && gap.path() instanceof MappingPath.Step step
        ? graph.getGraph().brokenMappings().get(step.mapping())
        : null;
  }

  /** Adds a peer whose subquery exceeds a limit. */
  void addPeer(int peerIndex, MappingPath path) {
    singlePeers.add(new Gap(peerIndex, path, UnreachedReason.REWRITING_LIMIT));
  }

  /** Returns each member at or behind a gap, with a shortest path through one. */
  List<GoalPlan.UnplannedPeer> listUnplannedPeers() {
    Map<Integer, GoalPlan.UnplannedPeer> unplanned = new LinkedHashMap<>();
    ArrayDeque<Gap> pending = new ArrayDeque<>();
    gaps.forEach(gap -> pending.add(resolveReason(gap)));
    while (!pending.isEmpty()) {
      Gap gap = pending.removeFirst();
      if (unplanned.putIfAbsent(gap.peerIndex(), describePeer(gap)) == null) {
        for (CompiledGraph.Edge edge : graph.listIncomingEdges(gap.peerIndex())) {
          int source = edge.source().getPeerIndex();
          MappingPath path =
              new MappingPath.Step(gap.path(), edge.mapping(), graph.getPeer(source).getName());
          pending.add(new Gap(source, path, gap.reason()));
        }
      }
    }
    singlePeers.forEach(gap -> unplanned.putIfAbsent(gap.peerIndex(), describePeer(gap)));
    return unplanned.values().stream()
        .filter(each -> !graph.getGraph().departedPeers().contains(each.peer()))
        .toList();
  }

  private Gap resolveReason(Gap gap) {
    BrokenMapping broken = findBrokenMapping(gap);
    return broken != null && broken.isUnconfirmed()
        ? new Gap(gap.peerIndex(), gap.path(), UnreachedReason.UNREACHABLE)
        : gap;
  }

  List<String> listWarnings(List<Recursion> recursions, boolean timedOut) {
    Set<String> warnings = new LinkedHashSet<>();
    Set<String> limited = new LinkedHashSet<>();
    for (Gap gap : Lists.concatenateLists(gaps, singlePeers)) {
      if (gap.path() instanceof MappingPath.Step step) {
        BrokenMapping broken = findBrokenMapping(gap);
        if (broken != null) {
          warnings.add(
              "mapping '"
                  + broken.name()
                  + (broken.isUnconfirmed()
                      ? "' joins a code table: "
                      : RetainedNames.isRetained(broken.name())
                          ? "' uses an earlier layout: "
                          : "' no longer fits the layouts of its peers: ")
                  + broken.problem());
        } else if (limited.size() < MAX_NAMED_MAPPING_COUNT) {
          limited.add(step.mapping());
        }
      }
    }
    for (Recursion recursion : recursions) {
      warnings.add(
          "rewriting does not close on the cycle of the mappings "
              + String.join(", ", recursion.mappings().reversed())
              + ", so the peers that feed it are covered only if they are few and small; if each round can link more records, 'peerquery network check' reports recursive_cycle with an example and the remedy");
    }
    if (timedOut && !(gaps.isEmpty() && singlePeers.isEmpty())) {
      warnings.add("rewriting ran out of time; repeat the query, or use a larger timeout_ms");
    } else if (recursions.isEmpty() && !limited.isEmpty()) {
      warnings.add(
          "rewriting reached its limit at the mappings "
              + String.join(", ", limited)
              + ", whose rules have too many combinations; select fewer columns or join fewer tables");
    }
    return warnings.stream().map(RetainedNames::removeSuffixes).distinct().toList();
  }

  private GoalPlan.UnplannedPeer describePeer(Gap gap) {
    return new GoalPlan.UnplannedPeer(
        graph.getPeer(gap.peerIndex()).getName(), gap.path(), gap.reason());
  }
}
