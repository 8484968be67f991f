package org.peerquery.lint;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/**
 * A likely mistake in {@code mapping}. The message names the mapping, the effect and the remedy.
 */
public record Finding(Kind kind, String mapping, String message) {
  /** The JSON spelling is the lower-case name. */
  public enum Kind {
    STAMPED_LITERAL,
    LOCAL_COMPARISON,
    UNFILLED_LOOKUP,
    ROUND_TRIP,
    AMBIGUOUS_TEMPLATE,
    RECURSIVE_CYCLE,
    AMBIGUOUS_KEY,
    RECORD_KEYS,
    UNBOUNDED_CYCLE,
    BROKEN_MAPPING;

    @JsonValue
    public String getWireName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  static Finding createAtLine(Kind kind, String mapping, int line, String problem) {
    return new Finding(kind, mapping, "mapping '" + mapping + "', line " + line + ": " + problem);
  }
}
