package org.peerquery.storage.summary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.model.Deadline;
import org.peerquery.model.Row;
import org.peerquery.record.TableChanges;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.scheduler.WorkBudget;

@SuppressWarnings("NullAway.Init") // Each test creates its catalog.
class DatabaseDigestTest {
  private static final String ROWS =
      """
      WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 600)
      INSERT INTO "a""b" SELECT 3 * i, iif(i % 20, 'text', hex(zeroblob(700))) FROM n;
      """;

  @TempDir Path directory;
  private Catalog catalog;
  private WorkBudget budget;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(id INTEGER PRIMARY KEY, body TEXT)",
        "(id INTEGER, body TEXT); CREATE INDEX covering ON \"a\"\"b\" (body, id)",
        "(id INTEGER PRIMARY KEY, body TEXT) WITHOUT ROWID",
        "(id INTEGER PRIMARY KEY, body TEXT); CREATE TABLE dbstat (name TEXT)"
      })
  void findsExactlyTheChangedRows(String definition) throws Exception {
    createCatalog(definition);
    DatabaseDigest digest = new DatabaseDigest(catalog.getSchema(), 1 << 20);
    scanChanges(digest);
    Random random = new Random(1);
    for (int commit = 0; commit < 40; commit++) {
      List<Row> earlier = readRows();
      int id = 60 * random.nextInt(30);
      String sql =
          switch (commit % 6) {
            case 0 -> "REPLACE INTO t VALUES (%d, 'text'), (%1$d + 1, NULL)";
            case 1 -> "DELETE FROM t WHERE id BETWEEN %d AND %1$d + 50";
            // SQLite then overwrites only the last overflow page.
            case 2 -> "UPDATE t SET body = substr(body, 1, length(body) - 1) || 'x' WHERE id = %d";
            case 3 -> "UPDATE t SET body = '%d' WHERE id %% 90 = 3";
            case 4 -> "REPLACE INTO t VALUES (%d + 2, hex(zeroblob(300)))";
            default -> "DELETE FROM t WHERE id = %d + 3; VACUUM";
          };
      SqliteFixture.executeSql(directory, sql.formatted(id).replace(" t ", " \"a\"\"b\" "));

      TableChanges changes =
          Objects.requireNonNull(scanChanges(digest))
              .getOrDefault(0, new TableChanges(List.of(), List.of()));

      List<Row> later = readRows();
      assertThat(changes.insertedRows())
          .containsExactlyInAnyOrderElementsOf(subtractRows(later, earlier));
      assertThat(changes.deletedRows().stream().map(String::new))
          .containsExactlyInAnyOrderElementsOf(
              subtractRows(earlier, later).stream()
                  .map(
                      row ->
                          ""
                              + TableChanges.hashCell(row.get(0))
                              + TableChanges.hashCell(row.get(1)))
                  .toList());
    }
  }

  @Test
  void readsOnlyTheRowsOfChangedLeaves() throws Exception {
    createCatalog("(id INTEGER PRIMARY KEY, body TEXT)");
    SqliteFixture.executeSql(
        directory,
        "INSERT INTO \"a\"\"b\" SELECT 1e4 * a.id + b.id, '' FROM \"a\"\"b\" a, \"a\"\"b\" b WHERE b.id < 90");
    DatabaseDigest digest = new DatabaseDigest(catalog.getSchema(), 1 << 20);
    assertThat(scanChanges(digest)).as("too many changes").isNull();
    long fullNanos = budget.getWorkNanos();

    SqliteFixture.executeSql(directory, "DELETE FROM \"a\"\"b\" WHERE id = 3");

    assertThat(scanChanges(digest)).containsOnlyKeys(0);
    assertThat(budget.getWorkNanos()).isLessThan(fullNanos / 2);
  }

  @Test
  void stopsAtItsMemoryLimit() throws Exception {
    createCatalog("(id INTEGER PRIMARY KEY, body TEXT)");
    assertThatThrownBy(() -> scanChanges(new DatabaseDigest(catalog.getSchema(), 1_000)))
        .isInstanceOf(WorkBudget.StoppedException.class);
    assertThat(budget.hasReachedRowLimit()).isTrue();
  }

  private void createCatalog(String definition) throws Exception {
    SqliteFixture.assumeWatchable(directory);
    catalog =
        SqliteFixture.createCatalog(
            directory,
            "PRAGMA page_size = 512; CREATE TABLE \"a\"\"b\" " + definition + ";" + ROWS,
            "tables: all");
  }

  private @Nullable Map<Integer, TableChanges> scanChanges(DatabaseDigest digest)
      throws SQLException {
    try (Session session = Catalog.createSession(catalog.getConfig())) {
      waitUntil(
          "the file has a stable version",
          () -> {
            session.beginSnapshot(() -> false);
            return session.findVersion() != null;
          });
      budget =
          new WorkBudget(
              Deadline.afterMillis(60_000), WorkBudget.UNLIMITED, WorkBudget.UNLIMITED, session);
      return digest.scanChanges(session, budget);
    }
  }

  private List<Row> readRows() {
    List<Row> rows = new ArrayList<>();
    catalog.scanTable(0, rows::add);
    return rows;
  }

  private static List<Row> subtractRows(List<Row> rows, List<Row> others) {
    List<Row> remaining = new ArrayList<>(rows);
    others.forEach(remaining::remove);
    return remaining;
  }
}
