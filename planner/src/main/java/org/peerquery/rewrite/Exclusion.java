package org.peerquery.rewrite;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.RetainedNames;

/**
 * Members that cannot contribute a row to a query, whatever they store.
 *
 * @param mapping one at which the rewriting stopped on a path from each of them, or null if there
 *     is no such path
 */
public record Exclusion(
    Reason reason, @Nullable String mapping, String detail, List<String> peers) {
  public Exclusion {
    mapping = mapping == null ? null : RetainedNames.removeSuffixes(mapping);
    detail = RetainedNames.removeSuffixes(detail);
    peers = List.copyOf(peers);
  }

  public enum Reason {
    /** No sequence of mappings leads from them to the asking peer. */
    NO_PATH,
    /** The mapping does not fill a needed column or table. */
    UNMAPPED,
    /** The mapping's filter, literal or {@code ONLY} admits no needed row. */
    FILTERED;

    /** Returns the name in the HTTP API. */
    @JsonValue
    public String getCode() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
