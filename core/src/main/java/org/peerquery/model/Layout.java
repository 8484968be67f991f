package org.peerquery.model;

import java.util.List;

/** The tables that a peer publishes. Compiled forms address them by index. */
public record Layout(List<Table> tables) {
  public Layout {
    tables = List.copyOf(tables);
  }

  /** Hashes all that a plan depends on, which excludes indexes and foreign keys (64-bit FNV-1a). */
  public long computeFingerprint() {
    StringBuilder text = new StringBuilder();
    for (Table table : tables) {
      text.append(table.name()).append('\0');
      for (Column column : table.columns()) {
        text.append(column.name())
            .append('\1')
            .append(column.type())
            .append(column.local())
            .append(column.unique())
            .append('\2');
      }
    }
    long hash = 0xcbf29ce484222325L;
    for (int index = 0; index < text.length(); index++) {
      hash = (hash ^ text.charAt(index)) * 0x100000001b3L;
    }
    return hash;
  }
}
