package org.peerquery.model;

import java.util.List;

/** A mapping, compiled against the layouts of its source and its target in one graph version. */
public record Mapping(
    String name,
    String source,
    String target,
    boolean networkScope,
    KeyMode keyMode,
    List<Rule> rules) {
  public Mapping {
    rules = List.copyOf(rules);
  }

  /** Creates a mapping without {@code SET KEYS}. */
  public Mapping(
      String name, String source, String target, boolean networkScope, List<Rule> rules) {
    this(name, source, target, networkScope, KeyMode.DEFAULT, rules);
  }
}
