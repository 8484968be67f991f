package org.peerquery.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.MappingSpec;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;

/**
 * The peers and the mappings of a network. The benchmark addresses a peer by its index in {@code
 * peerNames}.
 */
record Topology(List<String> peerNames, List<Link> mappings, int largestHub) {
  /** A mapping with one of its texts. */
  record Link(String name, int source, int target, String sql) {}

  static Topology describeNetwork(GeneratedNetwork network) {
    return new Topology(
        network.getPeerNames(),
        network.getMappings().stream().map(mapping -> describeMapping(network, mapping)).toList(),
        network.listPeersByLinkCount().getFirst());
  }

  static Link describeMapping(GeneratedNetwork network, MappingSpec mapping) {
    return new Link(
        mapping.name(), mapping.source(), mapping.target(), network.formatMapping(mapping));
  }

  /** {@code texts} has the SQL of each mapping of {@code graph}, by name. */
  static Topology describeGraph(MappingGraph graph, Map<String, String> texts) {
    List<String> peerNames = List.copyOf(graph.layouts().keySet());
    List<Link> links = new ArrayList<>();
    int[] linkCounts = new int[peerNames.size()];
    int largestHub = 0;
    for (Mapping mapping : graph.mappings().values()) {
      int source = peerNames.indexOf(mapping.source());
      int target = peerNames.indexOf(mapping.target());
      links.add(
          new Link(
              mapping.name(), source, target, Objects.requireNonNull(texts.get(mapping.name()))));
      if (++linkCounts[target] > linkCounts[largestHub]) {
        largestHub = target;
      }
    }
    return new Topology(peerNames, links, largestHub);
  }
}
