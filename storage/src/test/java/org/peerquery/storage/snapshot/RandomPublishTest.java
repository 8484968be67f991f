package org.peerquery.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.sqlite.PageFile;
import org.peerquery.storage.scheduler.EvaluatorCounters;

/** SQLite checks the pages that a load writes, and then changes them. */
class RandomPublishTest {
  private static final List<String> WORDS =
      List.of("ode", "Ode", "Müller", "Łódź", "1793", "a\0b", "", "x".repeat(300), "書簡", "-");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 249, 250, 900, 5000})
  void loadsAndUpdatesGiveAValidFileWithTheRowsOfTheSource(int rowCount) throws Exception {
    SplittableRandom random = new SplittableRandom(rowCount);
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            """
            CREATE TABLE keyed (id INTEGER PRIMARY KEY, n INTEGER, title TEXT, note TEXT, price DECIMAL);
            CREATE TABLE keyless (n INTEGER, title TEXT, note TEXT, price DECIMAL)
            """,
            "tables: all");
    insertRows(random, rowCount);
    try (SnapshotStore store = openStore("owner");
        SnapshotStore mirror = openStore("mirror")) {
      Snapshot snapshot = null;
      for (int divisor : new int[] {1, 997, 200, 97, 5, 499}) {
        snapshot = store.exportSnapshot(catalog, snapshot, SnapshotProgress.IGNORED);
        checkFile(snapshot);
        assertThat(store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED))
            .isSameAs(snapshot);
        String condition =
            " WHERE rowid %% %d = %d;".formatted(divisor + 1, random.nextInt(divisor));
        for (String table : List.of("keyed", "keyless")) {
          SqliteFixture.executeSql(
              directory,
              List.of(
                          "DELETE FROM %s",
                          "UPDATE %s SET title = 'new ' || substr(title, 3), n = -n",
                          "UPDATE %s SET note = NULL",
                          "UPDATE %s SET title = coalesce(title, '') || ' ode'")
                      .get(random.nextInt(4))
                      .formatted(table)
                  + condition);
        }
        insertRows(random, random.nextInt(3));
      }
      snapshot.writeRows(directory.resolve("diff"));
      checkFile(mirror.applyDiff(directory.resolve("diff"), SnapshotProgress.IGNORED));
    }
  }

  @Test
  void frequentWordIsFoundAndDeletedThroughItsDoclistIndex() throws Exception {
    Catalog catalog = createLetters(40_000);
    try (SnapshotStore store = openStore("owner")) {
      Snapshot first = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
      SqliteFixture.executeSql(directory, "DELETE FROM letter WHERE id % 3950 < 30");
      Snapshot second = store.exportSnapshot(catalog, first, SnapshotProgress.IGNORED);

      for (Snapshot snapshot : List.of(first, second)) {
        checkFile(snapshot);
        try (StoreConnection connection = snapshot.openConnection()) {
          assertThat(connection.queryNumber("SELECT count(*) FROM postings0_idx WHERE pgno & 1"))
              .isPositive();
          assertThat(
                  connection.queryNumber(
                      "SELECT count(*) FROM t0 WHERE id % 7 = 0 AND (SELECT rowid FROM postings0 WHERE postings0 MATCH 'bletter AND b' || c0) = id"))
              .isEqualTo(connection.queryNumber("SELECT count(*) FROM t0 WHERE id % 7 = 0"));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"id INTEGER PRIMARY KEY", "id INTEGER"})
  void changeOfOneCellWritesNoIndexOfAnother(String idSql) throws Exception {
    Catalog catalog = createLetters(20_000, idSql);
    try (SnapshotStore store = openStore("owner")) {
      Snapshot first = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
      SqliteFixture.executeSql(directory, "UPDATE letter SET box = box + 1 WHERE id % 1000 = 0");
      Snapshot second = store.exportSnapshot(catalog, first, SnapshotProgress.IGNORED);

      try (PageFile pages = PageFile.openFile(second.getFile());
          StoreConnection connection = second.openConnection()) {
        assertThat(
                connection.queryNumber(
                    "SELECT count(*) FROM dbstat WHERE name IN ('t0_c0', 't0_c1', 'postings0_data') AND pageno - 1 IN "
                        + pages.getOverlayPages().toString().replace('{', '(').replace('}', ')')))
            .isZero();
        assertThat(pages.isOverlay()).isTrue();
      }
    }
  }

  private Catalog createLetters(int rowCount) throws Exception {
    return createLetters(rowCount, "id INTEGER PRIMARY KEY");
  }

  private Catalog createLetters(int rowCount, String idSql) throws Exception {
    return SqliteFixture.createCatalog(
        directory,
        """
        CREATE TABLE letter (%s, title TEXT, box INTEGER);
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d)
        INSERT INTO letter SELECT i, 'letter ' || i, i / 10 FROM n
        """
            .formatted(idSql, rowCount),
        "tables: all");
  }

  private SnapshotStore openStore(String name) throws Exception {
    return new SnapshotStore(directory.resolve(name), new EvaluatorCounters());
  }

  private static void checkFile(Snapshot snapshot) throws Exception {
    Path copy = snapshot.getFile().resolveSibling("copy");
    try (PageFile pages = PageFile.openFile(snapshot.getFile())) {
      pages.copyPages(copy);
    }
    assertThat(SnapshotContent.verifyContent(copy, snapshot.getLayout(), snapshot.getMetadata()))
        .isTrue();
    assertThat(
            SnapshotContent.verifySearchIndexes(copy, snapshot.getLayout(), snapshot.getMetadata()))
        .isTrue();
  }

  /** A third of the rows repeat the previous one. The sizes surround those at which cells spill. */
  private void insertRows(SplittableRandom random, int rowCount) throws SQLException {
    try (Connection connection = SqliteFixture.openWriter(directory)) {
      Jdbc.executeSql(connection, "BEGIN");
      for (String table : List.of("keyed", "keyless")) {
        try (PreparedStatement insert =
            connection.prepareStatement(
                "INSERT INTO " + table + " (n, title, note, price) VALUES (?, ?, ?, ?)")) {
          for (int index = 0; index < rowCount; index++) {
            if (index == 0 || random.nextInt(3) > 0) {
              insert.setLong(1, random.nextLong() >> random.nextInt(Long.SIZE));
              insert.setString(2, drawText(random, 60, rowCount == 900 ? 17_000 : 5000));
              insert.setString(3, drawText(random, 8, 4200));
              insert.setDouble(4, random.nextInt(-50, 50) / 4.0);
            }
            insert.executeUpdate();
          }
        }
      }
      Jdbc.executeSql(connection, "COMMIT");
    }
  }

  /** One text in {@code longRatio} is long. */
  private static String drawText(SplittableRandom random, int longRatio, int maxLength) {
    if (random.nextInt(10) == 0) {
      return null;
    }
    if (random.nextInt(longRatio) == 0) {
      return "y".repeat((random.nextBoolean() ? 1020 : maxLength) - random.nextInt(200));
    }
    StringJoiner text = new StringJoiner(" ");
    for (int count = random.nextInt(4); count > 0; count--) {
      text.add(
          random.nextBoolean()
              ? WORDS.get(random.nextInt(WORDS.size()))
              : Integer.toString(random.nextInt(50_000), Character.MAX_RADIX));
    }
    return text.toString();
  }
}
