package org.peerquery.storage;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.peerquery.model.Column;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;

/** Builds peer directories with SQLite catalogs. */
public final class SqliteFixture {
  private SqliteFixture() {}

  public static Catalog createCatalog(Path directory, String sql, String peerYaml)
      throws IOException, SQLException {
    Files.createDirectories(directory);
    executeSql(directory, sql);
    return openCatalog(directory, peerYaml);
  }

  public static Catalog openCatalog(Path directory, String peerYaml) throws IOException {
    return Catalog.openCatalog(
        PeerConfig.loadFile(Files.writeString(directory.resolve("peer.yaml"), peerYaml)));
  }

  public static Connection openWriter(Path directory) throws SQLException {
    return DriverManager.getConnection("jdbc:sqlite:" + directory.resolve("catalog.db"));
  }

  public static void executeSql(Path directory, String sql) throws SQLException {
    try (Connection connection = openWriter(directory);
        Statement statement = connection.createStatement()) {
      statement.executeUpdate("PRAGMA synchronous = OFF; " + sql);
    }
  }

  public static List<String> scanRows(Catalog catalog, int tableIndex) {
    List<String> rows = new ArrayList<>();
    catalog.scanTable(tableIndex, row -> rows.add(row.toString()));
    return rows;
  }

  public static List<String> listColumns(Catalog catalog, Predicate<Column> predicate) {
    return catalog.getLayout().tables().stream()
        .flatMap(
            table ->
                table.columns().stream()
                    .filter(predicate)
                    .map(column -> table.name() + "." + column.name()))
        .toList();
  }

  /** Skips the test unless changes of a file in {@code directory} can be watched. */
  public static void assumeWatchable(Path directory) throws IOException {
    assumeTrue(
        System.getProperty("os.name").equals("Linux")
            && Set.of("ext4", "xfs", "btrfs", "tmpfs", "overlay")
                .contains(Files.getFileStore(directory).type()),
        "the temporary directory is not on a local file system of Linux");
  }
}
