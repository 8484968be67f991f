package org.peerquery.lint.sample;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.Row;

/** Reads a few of the rows that members store. Thread-safe. */
public interface RowSource {
  /** Keeps the rows whose cell in {@code column} is one of {@code values}. */
  record Filter(int column, Set<Object> values) {}

  /**
   * Asks for at most {@code rowLimit} distinct rows of a table, with NULL outside {@code columns}.
   */
  record Request(int tableIndex, List<Integer> columns, @Nullable Filter filter, int rowLimit) {}

  /** The rows of one member. */
  interface Reader {
    /** Completes by the reader's deadline, and exceptionally if the member gave no rows. */
    CompletableFuture<List<Row>> readRows(Request request);

    /** Returns whether a reply held rows from an earlier time, which may be withdrawn by now. */
    default boolean hasStaleRows() {
      return false;
    }
  }

  /** May block until {@code deadline}. */
  Reader openReader(String peer, Layout layout, Deadline deadline);

  /** Returns a source that reads the member of {@code draft} as if that were committed. */
  default RowSource withManifest(Manifest draft) {
    return this;
  }

  /** Returns a source of {@code storedRows}, by peer and table. Other peers store nothing. */
  static RowSource ofRows(Map<String, List<List<Row>>> storedRows) {
    return (peer, _, _) ->
        request -> {
          List<List<Row>> tables = storedRows.get(peer);
          Filter filter = request.filter();
          return CompletableFuture.completedFuture(
              (tables == null ? Stream.<Row>empty() : tables.get(request.tableIndex()).stream())
                  .filter(
                      row -> filter == null || filter.values().contains(row.get(filter.column())))
                  .map(
                      row ->
                          new Fact(request.tableIndex(), row)
                              .mapCells(
                                  cell ->
                                      request.columns().contains(cell.column().columnIndex())
                                          ? cell.value()
                                          : null)
                              .row())
                  .distinct()
                  .limit(request.rowLimit())
                  .toList());
        };
  }
}
