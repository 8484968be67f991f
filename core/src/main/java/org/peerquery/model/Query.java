package org.peerquery.model;

import java.util.List;
import java.util.OptionalLong;

/** A query over one peer's layout, with its parameters bound: the union of {@code branches}. */
public record Query(
    List<String> columnNames,
    List<Select> branches,
    List<SortKey> orderBy,
    OptionalLong limit,
    long offset) {
  public Query {
    columnNames = List.copyOf(columnNames);
    branches = List.copyOf(branches);
    orderBy = List.copyOf(orderBy);
  }
}
