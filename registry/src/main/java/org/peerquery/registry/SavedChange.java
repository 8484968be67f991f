package org.peerquery.registry;

import java.util.List;

/** An acknowledged change. A request that changed nothing gets the current {@code version}. */
public record SavedChange(long version, long dataVersion, List<String> warnings) {
  public SavedChange {
    warnings = List.copyOf(warnings);
  }
}
