package org.peerquery.model;

import java.util.List;

/** A published table or view. Compiled forms address its columns by index. */
public record Table(String name, List<Column> columns) {
  public Table {
    columns = List.copyOf(columns);
  }
}
