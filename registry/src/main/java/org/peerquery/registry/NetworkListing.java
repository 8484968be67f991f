package org.peerquery.registry;

import java.util.List;
import org.peerquery.model.Connectivity;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * The names of the peers and the mappings of one version, each list sorted by name.
 *
 * @param departedPeers former members whose layouts remain as links, which {@code peers} omits
 * @param suspendedMappings those that {@code mappings} omits
 * @param deletedMappings the deleted mappings between these peers whose history is retained
 * @param membersWithoutLayout those that have joined, which {@code peers} omits until they have one
 */
public record NetworkListing(
    long version,
    List<String> peers,
    List<MappingLink> mappings,
    List<String> departedPeers,
    List<MappingLink> suspendedMappings,
    List<MappingLink> deletedMappings,
    List<String> membersWithoutLayout) {
  private static final int MAX_CUT_NAME_COUNT = 8_192;

  public NetworkListing {
    peers = List.copyOf(peers);
    mappings = List.copyOf(mappings);
    departedPeers = List.copyOf(departedPeers);
    suspendedMappings = List.copyOf(suspendedMappings);
    deletedMappings = List.copyOf(deletedMappings);
    membersWithoutLayout = List.copyOf(membersWithoutLayout);
  }

  public NetworkListing(long version, List<String> peers, List<MappingLink> mappings) {
    this(version, peers, mappings, List.of(), List.of(), List.of(), List.of());
  }

  /** The two ends of a mapping. */
  public record MappingLink(String name, String source, String target) {}

  /** Throws {@link ErrorCode#SPLITS_NETWORK} if other members need the mappings of {@code peer}. */
  public void checkRemovable(String peer) {
    Connectivity connectivity = new Connectivity(peers, departedPeers);
    mappings.forEach(link -> connectivity.addLink(link.source(), link.target()));
    List<Connectivity.Cut> cuts = connectivity.findCuts(peer);
    if (!cuts.isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.SPLITS_NETWORK,
          "without the mappings of peer '"
              + peer
              + "', "
              + Connectivity.describeCuts(cuts, MAX_CUT_NAME_COUNT)
              + "; pass mappings=keep (--mappings keep) to leave its layout and mappings as a link without rows, or mappings=delete to delete them");
    }
  }
}
