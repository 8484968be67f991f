package org.peerquery.lint.sample;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;

/**
 * Reads the first rows of one peer's tables, and the rows with given values, each once. A failed
 * read gives no rows. Not thread-safe.
 */
final class SampleReader {
  private static final int HEAD_ROW_COUNT = 256;
  private static final int MAX_MATCH_COUNT = 2_000;

  private final Layout layout;
  private final RowSource.Reader reader;
  private final Map<Integer, CompletableFuture<List<Row>>> heads = new HashMap<>();
  private final Map<Fact.Cell, List<Row>> matches = new HashMap<>();
  private boolean hasFailed;

  SampleReader(Layout layout, RowSource.Reader reader) {
    this.layout = layout;
    this.reader = reader;
  }

  boolean hasStaleRows() {
    return reader.hasStaleRows();
  }

  boolean hasFailed() {
    return hasFailed;
  }

  /** Starts to read the first rows of {@code tables}, so that they share one round trip. */
  void prefetchHeads(List<Integer> tables) {
    for (int tableIndex : tables) {
      var _ = requestHead(tableIndex);
    }
  }

  private CompletableFuture<List<Row>> requestHead(int tableIndex) {
    return heads.computeIfAbsent(tableIndex, _ -> requestRows(tableIndex, null, HEAD_ROW_COUNT));
  }

  List<Row> readHead(int tableIndex) {
    return awaitRows(requestHead(tableIndex));
  }

  /** Returns the first {@code rowLimit} rows, which it reads only if the head is not all rows. */
  List<Row> extendHead(int tableIndex, int rowLimit) {
    List<Row> head = readHead(tableIndex);
    return head.size() < HEAD_ROW_COUNT ? head : awaitRows(requestRows(tableIndex, null, rowLimit));
  }

  List<Row> readDistinctRows(int tableIndex, List<Integer> columns, int rowLimit) {
    return awaitRows(reader.readRows(new RowSource.Request(tableIndex, columns, null, rowLimit)));
  }

  /** Reads the rows that have one of {@code cells}, in one round trip. */
  void loadMatches(Collection<Fact.Cell> cells) {
    Map<ColumnId, Set<Object>> valuesByColumn = new LinkedHashMap<>();
    for (Fact.Cell cell : cells) {
      if (matches.putIfAbsent(cell, new ArrayList<>()) == null) {
        valuesByColumn.computeIfAbsent(cell.column(), _ -> new LinkedHashSet<>()).add(cell.value());
      }
    }
    Map<ColumnId, CompletableFuture<List<Row>>> replies = new LinkedHashMap<>();
    valuesByColumn.forEach(
        (column, values) ->
            replies.put(
                column,
                readHead(column.tableIndex()).size() < HEAD_ROW_COUNT
                    ? requestHead(column.tableIndex())
                    : requestRows(
                        column.tableIndex(),
                        new RowSource.Filter(column.columnIndex(), values),
                        MAX_MATCH_COUNT)));
    replies.forEach(
        (column, reply) -> {
          List<Row> rows = awaitRows(reply);
          // So many rows belong to other records.
          for (Row row : rows.size() < MAX_MATCH_COUNT ? rows : List.<Row>of()) {
            Object value = row.get(column.columnIndex());
            if (value != null && valuesByColumn.getOrDefault(column, Set.of()).contains(value)) {
              getMatches(new Fact.Cell(column, value)).add(row);
            }
          }
        });
  }

  /** Returns the rows that have {@code cell}, after {@link #loadMatches} has read them. */
  List<Row> getMatches(Fact.Cell cell) {
    return Objects.requireNonNull(matches.get(cell));
  }

  private CompletableFuture<List<Row>> requestRows(
      int tableIndex, RowSource.@Nullable Filter filter, int rowLimit) {
    List<Integer> columns =
        IntStream.range(0, layout.tables().get(tableIndex).columns().size()).boxed().toList();
    return reader.readRows(new RowSource.Request(tableIndex, columns, filter, rowLimit));
  }

  private List<Row> awaitRows(CompletableFuture<List<Row>> reply) {
    try {
      return reply.join();
    } catch (CompletionException failure) {
      hasFailed = true;
      return List.of();
    }
  }
}
