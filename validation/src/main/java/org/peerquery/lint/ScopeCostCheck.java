package org.peerquery.lint;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.PeerQueryException;
import org.peerquery.rewrite.DerivedGoalCounter;

/**
 * Refuses a network-scoped mapping whose joins ordinary queries could not follow. It plans on the
 * nearest peers only, so that its memory does not grow with the network.
 */
final class ScopeCostCheck {
  // The peers in each direction.
  private static final int SMALL_REGION_SIZE = 6;
  private static final int LARGE_REGION_SIZE = 96;

  private static final int DISTANT_ASKER_COUNT = 2;
  static final long TIMEOUT_MILLIS = 10_000;

  /** With so few peers behind the source, no search is large. */
  private static final int MAX_UNCHECKED_PEER_COUNT = 32;

  private ScopeCostCheck() {}

  /**
   * Accepts a mapping whose {@code previous} version was too costly as well. Returns a warning if
   * {@code deadline} ends the check.
   */
  static List<String> checkMappings(
      MappingGraph graph, Collection<String> names, MappingGraph previous, Deadline deadline) {
    for (String name : names) {
      Mapping mapping = graph.mappings().get(name);
      Mapping earlier = previous.mappings().get(name);
      if (mapping != null
          && !mapping.equals(earlier)
          && isTooCostly(mapping, graph, deadline)
          && (earlier == null
              || !earlier.networkScope()
              || (!isTooCostly(earlier, previous, deadline) && !deadline.isExpired()))) {
        throw new PeerQueryException(
            ErrorCode.INVALID_MAPPING,
            ("mapping '%s' joins shared columns under network scope in more ways than a query can"
                    + " follow, so other members' answers would be partial; remove SET JOIN SCOPE"
                    + " NETWORK, or keep it only in a separate mapping with the few columns that"
                    + " need a join across members")
                .formatted(name));
      }
    }
    return deadline.isExpired()
        ? List.of(
            "not checked whether queries can follow all joins under network scope, because the check reached its timeout; run 'network check'")
        : List.of();
  }

  private static boolean isTooCostly(Mapping mapping, MappingGraph graph, Deadline deadline) {
    if (!mapping.networkScope()) {
      return false;
    }
    GraphIndex index = GraphIndex.getIndex(graph);
    List<String> sources =
        listNearestPeers(
            mapping.source(), peer -> index.getIncoming(peer).stream().map(Mapping::source));
    List<String> readers =
        listNearestPeers(
            mapping.target(), peer -> index.getOutgoing(peer).stream().map(Mapping::target));
    if (sources.size() <= MAX_UNCHECKED_PEER_COUNT) {
      return false;
    }
    int upstreamCount =
        sources.size() < LARGE_REGION_SIZE ? sources.size() : graph.layouts().size();
    // A small region is quick, but can have more goals, because fewer others contain them. So it
    // decides only if the large one times out.
    boolean exceedsNearby =
        exceedsLimit(
            graph,
            sources.stream().limit(SMALL_REGION_SIZE).toList(),
            readers.stream().limit(SMALL_REGION_SIZE).toList(),
            upstreamCount,
            deadline);
    return exceedsLimit(graph, sources, readers, upstreamCount, deadline)
        || (exceedsNearby && deadline.isExpired());
  }

  /**
   * {@code sources} starts with the mapping's source, and {@code readers} with its target.
   *
   * @param upstreamCount the most peers that {@code sources} could have without a limit
   */
  private static boolean exceedsLimit(
      MappingGraph graph,
      List<String> sources,
      List<String> readers,
      int upstreamCount,
      Deadline deadline) {
    GraphIndex index = GraphIndex.getIndex(graph);
    Set<String> peers = new LinkedHashSet<>(sources);
    peers.addAll(readers);
    Set<String> askers = new LinkedHashSet<>(List.of(readers.getFirst()));
    readers.reversed().stream().limit(DISTANT_ASKER_COUNT).forEach(askers::add);
    MappingGraph region =
        CycleRegions.createSubgraph(
            graph,
            peers.stream()
                .flatMap(peer -> index.getIncoming(peer).stream())
                .filter(each -> peers.contains(each.source()))
                .toList());
    return DerivedGoalCounter.exceedsLimit(
        region, sources.getFirst(), askers, (double) sources.size() / upstreamCount, deadline);
  }

  private static List<String> listNearestPeers(
      String first, Function<String, Stream<String>> listNeighbours) {
    List<String> peers = new ArrayList<>(List.of(first));
    for (int index = 0; index < peers.size(); index++) {
      for (String neighbour : listNeighbours.apply(peers.get(index)).toList()) {
        if (peers.size() < LARGE_REGION_SIZE && !peers.contains(neighbour)) {
          peers.add(neighbour);
        }
      }
    }
    return peers;
  }
}
