package org.peerquery.cli.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.client.PeerClient;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.NameCheck;
import org.peerquery.model.PeerQueryException;

/**
 * The mappings into one peer, as one version has them. {@code sqlByName} includes {@code
 * suspendedNames}.
 */
record SavedMappings(
    String target,
    long version,
    SortedMap<String, String> sqlByName,
    Set<String> suspendedNames,
    Set<String> peerNames) {
  /** Reads those into {@code target}, or into the peer of {@code client} if that is null. */
  static SavedMappings fetchMappings(PeerClient client, @Nullable String target)
      throws IOException {
    String peer = target != null ? target : client.getJson("/v1/status").path("name").asText();
    JsonNode network = client.getJson("/v1/network");
    Set<String> peerNames = new TreeSet<>(network.path("peers").findValuesAsText("name"));
    peerNames.addAll(network.path("departed_peers").findValuesAsText("name"));
    if (!peerNames.contains(peer)) {
      throw new PeerQueryException(ErrorCode.NOT_FOUND, "peer '" + peer + "' is not a member");
    }
    long version = network.path("version").asLong();
    List<String> suspendedNames = listNames(network.path("suspended_mappings"), peer);
    SortedMap<String, String> sqlByName = new TreeMap<>();
    for (String name :
        Stream.concat(listNames(network.path("mappings"), peer).stream(), suspendedNames.stream())
            .toList()) {
      // The name becomes a file name.
      NameCheck.checkName("mapping", name);
      sqlByName.put(
          name, client.requestText("GET", "/v1/mappings/" + name + "?version=" + version, ""));
    }
    return new SavedMappings(peer, version, sqlByName, new TreeSet<>(suspendedNames), peerNames);
  }

  private static List<String> listNames(JsonNode links, String target) {
    return links
        .valueStream()
        .filter(link -> link.path("target").asText().equals(target))
        .map(link -> link.path("name").asText())
        .toList();
  }
}
