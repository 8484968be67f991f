package org.peerquery.dryrun;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.registry.NetworkListing;
import org.peerquery.registry.Registry;
import org.peerquery.sql.MappingParser;

/**
 * The rules that a member's unsaved layout would break.
 *
 * @param mappingCount the number of mappings from and to that member
 */
public record LayoutCheck(long version, int mappingCount, List<BrokenMapping> brokenMappings) {
  /** Reads only the mappings of {@code peer}, so it needs no graph in this process. It blocks. */
  public static LayoutCheck checkLayout(
      Registry registry, String peer, Layout layout, Deadline deadline) {
    NetworkListing network = registry.listNetwork(OptionalLong.empty(), deadline).join();
    OptionalLong version = OptionalLong.of(network.version());
    Map<String, Layout> savedLayouts = new HashMap<>();
    List<NetworkListing.MappingLink> links =
        network.mappings().stream()
            .filter(link -> link.source().equals(peer) || link.target().equals(peer))
            .toList();
    List<BrokenMapping> brokenMappings = new ArrayList<>();
    for (NetworkListing.MappingLink link : links) {
      for (String name : List.of(link.source(), link.target())) {
        savedLayouts.computeIfAbsent(name, _ -> registry.getLayout(name, version, deadline).join());
      }
      String sql =
          Objects.requireNonNull(registry.getMapping(link.name(), version, deadline).join().sql());
      BrokenMapping broken =
          MappingParser.fitMapping(
                  link.name(),
                  sql,
                  new MappingParser.Endpoints(link.source(), link.target()),
                  name -> name.equals(peer) ? layout : savedLayouts.get(name),
                  savedLayouts::get)
              .broken();
      if (broken != null) {
        brokenMappings.add(broken);
      }
    }
    return new LayoutCheck(network.version(), links.size(), brokenMappings);
  }
}
