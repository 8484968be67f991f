package org.peerquery.conformance;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Builds a peer.yaml that publishes all tables. */
public final class PeerSettings {
  private final Map<String, List<String>> entriesByField = new TreeMap<>();

  /** {@code entry} is an element of a list, or has the form {@code key: value}. */
  public void addEntry(String field, String entry) {
    entriesByField.computeIfAbsent(field, _ -> new ArrayList<>()).add(entry);
  }

  public String formatYaml() {
    StringBuilder yaml = new StringBuilder("tables: all\n");
    entriesByField.forEach(
        (field, entries) ->
            yaml.append(
                (entries.getFirst().contains(":") ? "%s: {%s}\n" : "%s: [%s]\n")
                    .formatted(field, String.join(", ", entries))));
    return yaml.toString();
  }
}
