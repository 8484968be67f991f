package org.peerquery.lint;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;

/**
 * A likely mistake in {@code mapping}. The message names the mapping, the effect and the remedy.
 *
 * @param suspects the mappings that together cause it, the most suspect first
 */
public record Finding(Kind kind, String mapping, String message, List<String> suspects) {
  public Finding {
    suspects = List.copyOf(suspects);
  }

  Finding(Kind kind, String mapping, String message) {
    this(kind, mapping, message, mapping.isEmpty() ? List.of() : List.of(mapping));
  }

  /** The JSON spelling is the lower-case name. */
  public enum Kind {
    STAMPED_LITERAL,
    LOCAL_COMPARISON,
    UNFILLED_LOOKUP,
    BLOCKED_RELAY,
    UNDECLARED_KEY,
    ROUND_TRIP,
    MERGED_RECORDS,
    MISMATCHED_KEY,
    ACCEPTED,
    NOT_CHECKED,
    AMBIGUOUS_TEMPLATE,
    RECURSIVE_CYCLE,
    AMBIGUOUS_KEY,
    RECORD_KEYS,
    SHARED_RECORD,
    SPLIT_RECORD,
    WRONG_DEFAULT,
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
