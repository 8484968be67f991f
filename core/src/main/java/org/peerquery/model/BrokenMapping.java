package org.peerquery.model;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A saved mapping of which some or all rules no longer fit the layout of its source or its target.
 *
 * @param targetTables the indexes of the target's tables that can lack rows, or null if any can
 * @param isSourceRetained whether the rows that reach the source pass through its retained layout,
 *     so that only its stored rows are lost
 * @param isTargetRetained whether rows pass through the target's retained layout, so that only the
 *     queries in its current layout lose any
 * @param isUnconfirmed whether its rules fit, and only join code rows that its source has not
 *     confirmed
 */
public record BrokenMapping(
    String name,
    String source,
    String target,
    String problem,
    @Nullable Set<Integer> targetTables,
    boolean isSourceRetained,
    boolean isTargetRetained,
    boolean isUnconfirmed) {
  public BrokenMapping {
    targetTables = targetTables == null ? null : Set.copyOf(targetTables);
  }

  public BrokenMapping(
      String name,
      String source,
      String target,
      String problem,
      @Nullable Set<Integer> targetTables) {
    this(name, source, target, problem, targetTables, false, false, false);
  }

  /** Creates a mapping of which no rule is in force. */
  public BrokenMapping(String name, String source, String target, String problem) {
    this(name, source, target, problem, null);
  }

  public BrokenMapping withRetainedEnds(boolean retainsSource, boolean retainsTarget) {
    return new BrokenMapping(
        name, source, target, problem, targetTables, retainsSource, retainsTarget, isUnconfirmed);
  }

  public boolean affectsTable(int targetTableIndex) {
    return targetTables == null || targetTables.contains(targetTableIndex);
  }

  /** Creates a wholly broken mapping whose last intact version has left the registry's history. */
  public static BrokenMapping createWithoutBaseline(String name, String source, String target) {
    return new BrokenMapping(
        name,
        source,
        target,
        "mapping '"
            + name
            + "' broke before the oldest retained version, so its saved meaning is unknown; review it and save it again");
  }
}
