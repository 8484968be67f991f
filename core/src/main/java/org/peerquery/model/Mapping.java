package org.peerquery.model;

import java.util.List;
import java.util.Set;

/**
 * A mapping, compiled against the layouts of its source and its target in one graph version.
 *
 * @param acceptedKinds the kinds of finding that its {@code -- accept:} comments name
 */
public record Mapping(
    String name,
    String source,
    String target,
    boolean networkScope,
    KeyMode keyMode,
    List<Rule> rules,
    Set<String> acceptedKinds) {
  public Mapping {
    rules = List.copyOf(rules);
    acceptedKinds = Set.copyOf(acceptedKinds);
  }

  /** Creates a mapping without {@code SET KEYS}. */
  public Mapping(
      String name, String source, String target, boolean networkScope, List<Rule> rules) {
    this(name, source, target, networkScope, KeyMode.DEFAULT, rules, Set.of());
  }
}
