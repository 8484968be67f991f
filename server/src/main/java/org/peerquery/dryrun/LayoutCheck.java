package org.peerquery.dryrun;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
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
    List<NetworkListing.MappingLink> links =
        network.mappings().stream()
            .filter(link -> link.source().equals(peer) || link.target().equals(peer))
            .toList();
    SavedLayouts saved = new SavedLayouts(registry, deadline, new HashMap<>());
    List<BrokenMapping> brokenMappings = new ArrayList<>();
    for (NetworkListing.MappingLink link : links) {
      Map<String, Layout> layouts = saved.readLayouts(link, network.version());
      layouts.put(peer, layout);
      String sql =
          Objects.requireNonNull(
              registry
                  .getMapping(link.name(), OptionalLong.of(network.version()), deadline)
                  .join()
                  .sql());
      Map<String, Layout> baseline = saved.findBaseline(link, network.version());
      BrokenMapping broken =
          baseline == null
              ? BrokenMapping.createWithoutBaseline(link.name(), link.source(), link.target())
              : MappingParser.fitMapping(
                      link.name(),
                      sql,
                      new MappingParser.Endpoints(link.source(), link.target()),
                      layouts::get,
                      baseline::get)
                  .broken();
      if (broken != null) {
        brokenMappings.add(broken);
      }
    }
    return new LayoutCheck(network.version(), links.size(), brokenMappings);
  }

  private record PeerVersion(String peer, long version) {}

  /** Reads the layouts of a mapping's source and target, by peer. Each is fetched once. */
  private record SavedLayouts(
      Registry registry, Deadline deadline, Map<PeerVersion, Layout> cache) {
    Map<String, Layout> readLayouts(NetworkListing.MappingLink link, long version) {
      Map<String, Layout> layouts = new HashMap<>();
      for (String peer : List.of(link.source(), link.target())) {
        layouts.put(
            peer,
            cache.computeIfAbsent(
                new PeerVersion(peer, version),
                _ -> registry.getLayout(peer, OptionalLong.of(version), deadline).join()));
      }
      return layouts;
    }

    /** Returns those under which the mapping was last intact, or null if they are not retained. */
    @Nullable Map<String, Layout> findBaseline(NetworkListing.MappingLink link, long version) {
      long intactVersion = registry.findIntactVersion(link.name(), version, deadline).join();
      try {
        return readLayouts(link, intactVersion);
      } catch (CompletionException e) {
        if (e.getCause() instanceof PeerQueryException cause
            && cause.getCode() == ErrorCode.NOT_FOUND) {
          return null;
        }
        throw e;
      }
    }
  }
}
