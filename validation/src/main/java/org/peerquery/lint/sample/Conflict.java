package org.peerquery.lint.sample;

import java.util.List;

/**
 * Evidence from members' rows against some mappings.
 *
 * @param suspects the mappings that together cause it, the most suspect first
 * @param description the example and the remedy
 */
public record Conflict(Kind kind, List<String> suspects, String description) {
  /** What the rows show. */
  public enum Kind {
    ROUND_TRIP,
    RESPELLED_TEXT,
    MERGED_RECORDS,
    MISMATCHED_KEY,
    AMBIGUOUS_KEY,
    UNDECLARED_KEY,
    SPLIT_RECORD
  }

  public Conflict {
    suspects = List.copyOf(suspects);
  }
}
