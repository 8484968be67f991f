package org.peerquery.model;

import java.util.List;

/** A mapping, compiled against the layouts of its source and its target in one graph version. */
public record Mapping(
    String name, String source, String target, boolean networkScope, List<Rule> rules) {
  public Mapping {
    rules = List.copyOf(rules);
  }
}
