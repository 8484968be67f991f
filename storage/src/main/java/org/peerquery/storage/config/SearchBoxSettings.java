package org.peerquery.storage.config;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The key {@code search_box} of {@code peer.yaml}.
 *
 * @param table the table of the records, or null to guess it
 * @param columns the searched columns, or none to guess them
 * @param where an SQL condition on {@code table} that every result satisfies
 */
public record SearchBoxSettings(
    @Nullable String table, List<String> columns, @Nullable String where, boolean isPublic) {
  public static final SearchBoxSettings DEFAULT =
      new SearchBoxSettings(null, List.of(), null, false);
}
