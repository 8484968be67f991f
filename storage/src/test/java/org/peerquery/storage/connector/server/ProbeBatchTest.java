package org.peerquery.storage.connector.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.TableScan;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;

final class ProbeBatchTest {
  @TempDir Path directory;

  @Test
  void overlappingRangesOfTwoStatementsReturnEachStoredRowOnce() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            "CREATE TABLE t (n INTEGER); CREATE INDEX i ON t (n); INSERT INTO t VALUES (1), (4), (4), (8)",
            "tables: all");
    PublishedTable table = catalog.getSchema().tables().getFirst();
    BitSet columns = TableScan.selectAllColumns(table);
    Probe low = new Probe(Probe.Kind.RANGE, 0, List.of(1L, 5L));
    Probe high = new Probe(Probe.Kind.RANGE, 0, List.of(3L, 9L));
    ProbeBatch batch = new ProbeBatch();
    try (Session session = Catalog.createSession(catalog.getConfig())) {
      session.beginSnapshot(() -> false);
      for (Probe range : List.of(low, high)) {
        batch.prefetchRows(
            List.of(() -> batch.findRows(table, columns, range)),
            (_, _, _, _) -> session.openCursor(table, columns, range));
      }
    }
    Probe union = new Probe(Probe.Kind.UNION, 0, List.of(low, high));
    assertThat(readValues(batch.findRows(table, columns, union)))
        .containsExactlyInAnyOrder(1L, 4L, 4L, 8L);
  }

  private static List<Object> readValues(Cursor cursor) throws SQLException {
    List<Object> values = new ArrayList<>();
    while (cursor.advanceRow()) {
      values.add(cursor.readValue(0));
    }
    return values;
  }
}
