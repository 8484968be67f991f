package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.peerquery.Polling.waitUntil;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.model.Deadline;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.TableScan;
import org.peerquery.storage.connector.Session;

/** A read with a lock yields to a writer in a rollback journal mode. */
class SqliteWriterTest {
  private static final String ENDLESS_VIEW =
      """
      tables: []
      views:
        v: WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT i FROM n WHERE i < 0
      types: {v.i: integer}
      """;

  @TempDir Path directory;

  /** Commits {@code sql} repeatedly until {@code read} has ended. */
  private void writeUntilDone(FutureTask<?> read, String sql) throws SQLException {
    Thread.ofPlatform().daemon().start(read);
    waitUntil(
        "the read has yielded",
        () -> {
          SqliteFixture.executeSql(directory, "PRAGMA busy_timeout = 20000;" + sql);
          return read.isDone();
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN EXCLUSIVE; INSERT INTO t VALUES (1); COMMIT",
        "PRAGMA journal_mode = MEMORY; INSERT INTO t VALUES (1)",
        "VACUUM"
      })
  void lockedReadFailsForAWriterWithoutAJournal(String sql) throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(directory, "CREATE TABLE t (n INTEGER)", ENDLESS_VIEW);
    SqliteFixture.assumeWatchable(directory);
    Deadline deadline = Deadline.afterMillis(30_000);
    Session session = Catalog.createSession(catalog.getConfig());
    session.preferLocks();
    session.beginSnapshot(deadline::isExpired);
    FutureTask<Boolean> read =
        new FutureTask<>(
            () -> {
              try (session) {
                return session.isCausedByWriter(
                    catchThrowable(
                        () ->
                            TableScan.scanCells(
                                session, catalog.getSchema().tables().getFirst(), _ -> {})));
              }
            });
    writeUntilDone(read, sql);
    assertThat(read.get()).isTrue();
  }

  @Test
  void scanYieldsBeforeItsFirstRow() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(directory, "CREATE TABLE t (n INTEGER)", ENDLESS_VIEW);
    FutureTask<TableScan.Progress> scan =
        new FutureTask<>(
            () ->
                TableScan.scanUntil(
                    catalog.getConfig(),
                    catalog.getSchema().tables().getFirst(),
                    new BitSet(),
                    Deadline.afterMillis(30_000),
                    _ -> {}));
    writeUntilDone(scan, "INSERT INTO t VALUES (1)");
    assertThat(scan.get().complete()).isFalse();
  }
}
