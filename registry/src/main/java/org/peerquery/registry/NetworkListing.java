package org.peerquery.registry;

import java.util.List;

/** The names of the peers and the mappings of one version, each list sorted by name. */
public record NetworkListing(long version, List<String> peers, List<MappingLink> mappings) {
  public NetworkListing {
    peers = List.copyOf(peers);
    mappings = List.copyOf(mappings);
  }

  /** The two ends of a mapping. */
  public record MappingLink(String name, String source, String target) {}
}
