package org.peerquery.model;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What one query is pinned to: a mapping graph, and the manifests that fix each snapshot member's
 * rows. Immutable.
 *
 * @param unreadablePeers the peers of {@code graph} whose rows must not be read, with the reason
 * @param departureVersions for each name, the last retained version in which its member was removed
 * @param missingCodeRows the code tables of {@code graph} that lack rows of its version
 */
public record NetworkView(
    MappingGraph graph,
    Manifests manifests,
    Map<String, UnreachedReason> unreadablePeers,
    Map<String, Long> departureVersions,
    MissingCodeRows missingCodeRows) {
  public NetworkView(
      MappingGraph graph, Manifests manifests, Map<String, UnreachedReason> unreadablePeers) {
    this(graph, manifests, unreadablePeers, Map.of(), MissingCodeRows.NONE);
  }

  public NetworkView {
    departureVersions = Map.copyOf(departureVersions);
    unreadablePeers = Map.copyOf(unreadablePeers);
  }

  /** Creates the view of a {@code graph} and {@code manifests} from one state of the registry. */
  public static NetworkView createView(MappingGraph graph, Manifests manifests) {
    Map<String, UnreachedReason> reasons = new HashMap<>();
    graph.departedPeers().forEach(peer -> reasons.put(peer, UnreachedReason.UNREACHABLE));
    for (Manifest manifest : manifests.byMember().values()) {
      if (manifest.isSuspended()) {
        reasons.put(manifest.member(), UnreachedReason.UNREACHABLE);
      }
    }
    return new NetworkView(graph, manifests, reasons);
  }

  public NetworkView withDepartures(Map<String, Long> versions) {
    return new NetworkView(graph, manifests, unreadablePeers, versions, missingCodeRows);
  }

  /**
   * Returns the view for a process whose member directory may be older than it. A name that has
   * passed to a new member is unreachable until that directory has the new key.
   *
   * @param isListed whether the directory at {@code directoryVersion} has an entry of that name
   */
  public NetworkView omitUnlistedSuccessors(long directoryVersion, Predicate<String> isListed) {
    Map<String, UnreachedReason> reasons = null;
    for (Map.Entry<String, Long> departure : departureVersions.entrySet()) {
      String peer = departure.getKey();
      if (graph.layouts().containsKey(peer)
          && !unreadablePeers.containsKey(peer)
          && (directoryVersion < departure.getValue() || !isListed.test(peer))) {
        reasons = reasons == null ? new HashMap<>(unreadablePeers) : reasons;
        reasons.put(peer, UnreachedReason.UNREACHABLE);
      }
    }
    return reasons == null
        ? this
        : new NetworkView(graph, manifests, reasons, departureVersions, missingCodeRows);
  }

  public Versions getVersions() {
    return new Versions(graph.version(), manifests.dataVersion());
  }

  /**
   * Returns the view of a query that names the version of {@code earlierGraph}. It still reads the
   * current snapshots, so neither a member that has left nor a snapshot of another layout is read.
   * Other indexes, such as those from a switch to snapshots, do not change the fingerprint.
   */
  public NetworkView replaceGraph(MappingGraph earlierGraph) {
    Map<String, UnreachedReason> reasons = new HashMap<>(unreadablePeers);
    earlierGraph
        .layouts()
        .forEach(
            (peer, layout) -> {
              Layout currentLayout = graph.layouts().get(peer);
              // Another member may have joined under the name since.
              if (currentLayout == null
                  || earlierGraph.departedPeers().contains(peer)
                  || departureVersions.getOrDefault(peer, 0L) > earlierGraph.version()) {
                reasons.put(peer, UnreachedReason.UNREACHABLE);
              } else if (manifests.findSnapshotManifest(peer) != null
                  && !currentLayout.equals(layout)
                  && currentLayout.computeFingerprint() != layout.computeFingerprint()) {
                reasons.put(peer, UnreachedReason.LAYOUT_CHANGED);
              }
            });
    return new NetworkView(earlierGraph, manifests, reasons);
  }
}
