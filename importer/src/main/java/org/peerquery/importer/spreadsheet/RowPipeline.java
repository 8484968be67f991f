package org.peerquery.importer.spreadsheet;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Passes rows, in order, to a consumer on a second thread, so that the caller parses the next batch
 * meanwhile. At most two batches are in memory.
 */
final class RowPipeline implements AutoCloseable {
  private static final int BATCH_CHARACTER_COUNT = 256 * 1024;

  interface BatchConsumer {
    void acceptBatch(List<CsvRow> rows) throws SQLException;
  }

  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private final BatchConsumer consumer;
  private final int columnCount;
  private CompletableFuture<?> runningBatch = CompletableFuture.allOf();
  private List<CsvRow> pendingRows = new ArrayList<>();
  private long pendingCharacterCount;

  RowPipeline(int columnCount, BatchConsumer consumer) {
    this.columnCount = columnCount;
    this.consumer = consumer;
  }

  void addRow(CsvRow row) throws SQLException {
    pendingRows.add(row);
    pendingCharacterCount += columnCount;
    for (String cell : row.cells()) {
      pendingCharacterCount += cell.length();
    }
    if (pendingCharacterCount >= BATCH_CHARACTER_COUNT) {
      submitBatch();
    }
  }

  /** Returns once the consumer has processed all rows. */
  void flushRows() throws SQLException {
    submitBatch();
    awaitRunningBatch();
  }

  @Override
  public void close() {
    executor.close();
  }

  private void submitBatch() throws SQLException {
    awaitRunningBatch();
    List<CsvRow> rows = pendingRows;
    pendingRows = new ArrayList<>();
    pendingCharacterCount = 0;
    runningBatch =
        CompletableFuture.runAsync(
            () -> {
              try {
                consumer.acceptBatch(rows);
              } catch (SQLException e) {
                throw new CompletionException(e);
              }
            },
            executor);
  }

  private void awaitRunningBatch() throws SQLException {
    try {
      runningBatch.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof SQLException cause) {
        throw cause;
      }
      throw e;
    }
  }
}
