package org.peerquery.execute;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.model.MappingPath;
import org.peerquery.rewrite.Exclusion;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.QueryPlan;

/** The peers that could contribute a row to a plan. Immutable, and compared by identity. */
public final class Coverage {
  private static final int BYTES_PER_PEER = 120;
  private static final int BYTES_PER_STEP = 30;

  private final List<String> peers;
  private final List<List<MappingPath>> paths;

  private final List<Exclusion> exclusions;

  private Coverage(SortedMap<String, List<MappingPath>> pathsByPeer, List<Exclusion> exclusions) {
    this.exclusions = exclusions;
    peers = List.copyOf(pathsByPeer.keySet());
    paths = List.copyOf(pathsByPeer.values());
  }

  static Coverage collectCoverage(QueryPlan plan) {
    SortedMap<String, List<MappingPath>> pathsByPeer = new TreeMap<>();
    for (RootUse use : RootUse.listUses(plan)) {
      for (PeerSubquery subquery : use.plan().subqueries()) {
        pathsByPeer
            .computeIfAbsent(subquery.peer(), _ -> new ArrayList<>(2))
            .addAll(use.prefixPaths(subquery.paths()));
      }
      for (GoalPlan.UnplannedPeer peer : use.plan().unplanned()) {
        pathsByPeer
            .computeIfAbsent(peer.peer(), _ -> new ArrayList<>(2))
            .addAll(use.prefixPaths(List.of(peer.path())));
      }
    }
    return new Coverage(pathsByPeer, plan.exclusions().get());
  }

  /** Returns the names of the peers, sorted. */
  public List<String> getPeers() {
    return peers;
  }

  /** Returns the other members, grouped by the reason that they cannot contribute. */
  public List<Exclusion> getExclusions() {
    return exclusions;
  }

  /** Returns the index of {@code peer} in {@link #getPeers}. */
  public int findPeerIndex(String peer) {
    return Collections.binarySearch(peers, peer);
  }

  /** Returns the distinct paths to a peer, as mapping names from the asking peer outward. */
  public List<List<String>> listPaths(int peerIndex) {
    return listMappingNames(paths.get(peerIndex));
  }

  /** Returns the mapping names of each distinct path in {@code paths}. */
  public static List<List<String>> listMappingNames(List<MappingPath> paths) {
    Set<List<String>> distinctPaths = new LinkedHashSet<>();
    for (MappingPath path : paths) {
      List<String> names = new ArrayList<>();
      for (MappingPath.Step step : path.listSteps()) {
        names.add(step.mapping());
      }
      distinctPaths.add(names);
    }
    return List.copyOf(distinctPaths);
  }

  /** Estimates the memory that a cached coverage keeps alive, its serialized text included. */
  int estimateBytes() {
    int byteCount = BYTES_PER_PEER * (1 + peers.size());
    for (List<MappingPath> peerPaths : paths) {
      for (MappingPath path : peerPaths) {
        byteCount += BYTES_PER_STEP * path.countSteps();
      }
    }
    return byteCount;
  }
}
