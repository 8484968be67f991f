package org.peerquery.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.connector.Jdbc;

class PageScrubberTest {
  private static final String ROWS_SQL = "SELECT id || ':' || v FROM t ORDER BY v, id";

  @TempDir Path directory;

  @Test
  void erasesUnallocatedBytesAndNothingElse() throws Exception {
    // The long values fill overflow pages with the byte that marks a leaf page.
    SqliteFixture.executeSql(
        directory,
        """
        CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); CREATE INDEX i ON t (v);
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3000)
        INSERT INTO t SELECT i, printf('%.*c', iif(i % 100 = 0, 9000, i * 7 % 90), char(13)) FROM n;
        CREATE TABLE small (v TEXT); INSERT INTO small VALUES ('kept');
        """);
    Path file = directory.resolve("catalog.db");
    List<String> expectedRows = queryColumn(ROWS_SQL);
    long page =
        Long.parseLong(
            queryColumn("SELECT rootpage FROM sqlite_schema WHERE name = 'small'").getFirst());
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(
          StandardCharsets.UTF_8.encode("withdrawn"), (page - 1) * PageScrubber.PAGE_BYTES + 2000);
    }

    PageScrubber.scrubFile(file);

    assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).contains("withdrawn")).isFalse();
    assertThat(queryColumn("PRAGMA integrity_check")).containsExactly("ok");
    assertThat(queryColumn("SELECT v FROM small")).containsExactly("kept");
    assertThat(queryColumn(ROWS_SQL)).isEqualTo(expectedRows);
  }

  private List<String> queryColumn(String sql) throws SQLException {
    try (Connection connection = SqliteFixture.openWriter(directory)) {
      return Jdbc.queryColumn(connection, sql);
    }
  }
}
