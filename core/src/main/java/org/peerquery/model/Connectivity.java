package org.peerquery.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells whose rows would stop reaching whom without the mappings of one peer. */
public final class Connectivity {
  private static final int MIN_LIST_LENGTH = 4;

  private final List<String> peers;
  private final Map<String, Integer> peerIndexes = new HashMap<>();
  private final BitSet members = new BitSet();
  private final List<List<Integer>> targetsBySource = new ArrayList<>();
  private final List<List<Integer>> sourcesByTarget = new ArrayList<>();

  /**
   * No path would lead from any of {@code sources} to any of {@code targets}, which are members.
   */
  public record Cut(List<String> sources, List<String> targets) {}

  /**
   * Creates a network without links. Paths pass through {@code departedPeers}, but do not end
   * there.
   */
  public Connectivity(Collection<String> memberNames, Collection<String> departedPeers) {
    peers =
        Stream.concat(memberNames.stream(), departedPeers.stream()).distinct().sorted().toList();
    for (String peer : peers) {
      members.set(peerIndexes.size(), !departedPeers.contains(peer));
      peerIndexes.put(peer, peerIndexes.size());
      targetsBySource.add(new ArrayList<>());
      sourcesByTarget.add(new ArrayList<>());
    }
  }

  public static Connectivity ofGraph(MappingGraph graph) {
    Connectivity connectivity = new Connectivity(graph.layouts().keySet(), graph.departedPeers());
    graph.mappings().values().forEach(each -> connectivity.addLink(each.source(), each.target()));
    graph
        .brokenMappings()
        .values()
        .forEach(each -> connectivity.addLink(each.source(), each.target()));
    return connectivity;
  }

  public void addLink(String source, String target) {
    int sourceIndex = Objects.requireNonNull(peerIndexes.get(source), source);
    int targetIndex = Objects.requireNonNull(peerIndexes.get(target), target);
    targetsBySource.get(sourceIndex).add(targetIndex);
    sourcesByTarget.get(targetIndex).add(sourceIndex);
  }

  /** Returns the paths that need {@code peer}. Each source is in one cut; the fewest come first. */
  public List<Cut> findCuts(String peer) {
    Integer removed = peerIndexes.get(peer);
    if (removed == null) {
      return List.of();
    }
    BitSet downstream = findReachableMembers(removed, removed, targetsBySource);
    BitSet pending = findReachableMembers(removed, removed, sourcesByTarget);
    downstream.clear(removed);
    pending.clear(removed);
    Map<BitSet, BitSet> sourcesByLostTargets = new LinkedHashMap<>();
    for (int source = pending.nextSetBit(0); source >= 0; source = pending.nextSetBit(source)) {
      BitSet reached = findReachableMembers(source, removed, targetsBySource);
      // The members of one strongly connected component lose the same targets.
      BitSet component = findReachableMembers(source, removed, sourcesByTarget);
      component.and(reached);
      pending.andNot(component);
      BitSet lost = (BitSet) downstream.clone();
      lost.andNot(reached);
      if (!lost.isEmpty()) {
        sourcesByLostTargets.computeIfAbsent(lost, _ -> new BitSet()).or(component);
      }
    }
    return sourcesByLostTargets.entrySet().stream()
        .map(entry -> new Cut(listNames(entry.getValue()), listNames(entry.getKey())))
        .sorted(Comparator.comparingInt(cut -> cut.sources().size()))
        .toList();
  }

  /** Describes {@code cuts} with about {@code maxNameCount} names. */
  public static String describeCuts(List<Cut> cuts, int maxNameCount) {
    int shownCount = Math.min(cuts.size(), maxNameCount / (2 * MIN_LIST_LENGTH));
    int listLength = maxNameCount / (2 * Math.max(1, shownCount));
    return cuts.stream()
            .limit(shownCount)
            .map(
                cut ->
                    "the rows of "
                        + formatNames(cut.sources(), listLength)
                        + " would no longer reach "
                        + formatNames(cut.targets(), listLength))
            .collect(Collectors.joining("; "))
        + (shownCount < cuts.size() ? "; and " + (cuts.size() - shownCount) + " more groups" : "");
  }

  private static String formatNames(List<String> names, int maxCount) {
    return names.size() <= maxCount
        ? String.join(", ", names)
        : String.join(", ", names.subList(0, maxCount))
            + " and "
            + (names.size() - maxCount)
            + " more";
  }

  private List<String> listNames(BitSet indexes) {
    return indexes.stream().mapToObj(peers::get).toList();
  }

  /** Includes {@code start} if it is a member. No path enters {@code removed}. */
  private BitSet findReachableMembers(int start, int removed, List<List<Integer>> neighbours) {
    BitSet reached = new BitSet(peers.size());
    reached.set(start);
    ArrayDeque<Integer> pending = new ArrayDeque<>(List.of(start));
    while (!pending.isEmpty()) {
      for (Integer next : neighbours.get(pending.removeFirst())) {
        if (next != removed && !reached.get(next)) {
          reached.set(next);
          pending.add(next);
        }
      }
    }
    reached.and(members);
    return reached;
  }
}
