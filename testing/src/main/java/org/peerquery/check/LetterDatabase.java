package org.peerquery.check;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.peerquery.storage.config.PeerConfig;

/**
 * Writes to one peer's database, as the member's cataloguing software would: one write at a time,
 * each on a connection of its own. Each commit to SQLite survives a power loss. Thread-safe.
 */
final class LetterDatabase {
  /** An atomic change after which every query of {@link CheckNetwork} has the same answer. */
  enum Maintenance {
    /** Exchanges the codes of the two bundles, in both tables. */
    RENUMBER,
    /** {@code TRUNCATE} and {@code INSERT}, or {@code DELETE} where only that is transactional. */
    RELOAD,
    /** {@code DROP}, {@code CREATE} and {@code INSERT}. */
    RECREATE,
    /** Renames renumbered copies over both tables. */
    SWAP,
    /** Renames a copy over the SQLite file. */
    REPLACE_FILE
  }

  private enum Engine {
    SQLITE,
    POSTGRESQL,
    MARIADB
  }

  private static final long OPEN_TRANSACTION_MILLIS = 50;

  private final String peer;
  private final String location;
  private final Path sqliteFile;
  private final Engine engine;

  LetterDatabase(Path networkRoot, String peer) {
    this.peer = peer;
    Path directory = networkRoot.resolve("peers").resolve(peer);
    location = PeerConfig.loadFile(directory.resolve(PeerConfig.FILE_NAME)).database().location();
    sqliteFile = directory.resolve(PeerConfig.DEFAULT_DATABASE);
    engine =
        location.startsWith("jdbc:postgresql:")
            ? Engine.POSTGRESQL
            : location.startsWith("jdbc:") ? Engine.MARIADB : Engine.SQLITE;
  }

  List<Maintenance> listMaintenanceKinds() {
    return switch (engine) {
      case SQLITE -> List.of(Maintenance.values());
      case POSTGRESQL ->
          List.of(Maintenance.RENUMBER, Maintenance.RELOAD, Maintenance.RECREATE, Maintenance.SWAP);
      case MARIADB -> List.of(Maintenance.RENUMBER, Maintenance.RELOAD, Maintenance.SWAP);
    };
  }

  synchronized void createTables(boolean usesWal) throws SQLException {
    try (Connection connection = openConnection()) {
      if (engine == Engine.SQLITE && usesWal) {
        executeAll(connection, "PRAGMA journal_mode = WAL");
      }
      createTable(connection, "letter", CheckNetwork.COLUMNS);
      createTable(connection, "bundle", Bundle.COLUMNS);
      for (Bundle bundle : Bundle.listBundles(peer)) {
        executeAll(
            connection,
            "INSERT INTO bundle VALUES (" + bundle.getCode() + ", '" + bundle.getLabel() + "')");
      }
    }
  }

  synchronized Response insertLetters(List<Letter> letters) throws SQLException {
    try (Connection connection = openConnection()) {
      connection.setAutoCommit(false);
      for (Letter letter : letters) {
        executeInsert(connection, letter);
      }
      connection.commit();
    }
    return Response.SUCCESS;
  }

  synchronized Response insertAndRollBack(Letter letter) throws SQLException, InterruptedException {
    try (Connection connection = openConnection()) {
      connection.setAutoCommit(false);
      executeInsert(connection, letter);
      Thread.sleep(OPEN_TRANSACTION_MILLIS);
      connection.rollback();
    }
    return Response.SUCCESS;
  }

  synchronized Response deleteLetter(Letter letter) throws SQLException {
    try (Connection connection = openConnection();
        PreparedStatement statement =
            connection.prepareStatement("DELETE FROM letter WHERE shelfmark = ?")) {
      statement.setString(1, letter.shelfmark());
      statement.executeUpdate();
    }
    return Response.SUCCESS;
  }

  /** Gives the letters {@code columns}, atomically. The note may have either of its names. */
  synchronized Response changeLayout(List<String> columns) throws SQLException {
    try (Connection connection = openConnection()) {
      if (!readLetterColumns(connection).equals(columns)) {
        swapTables(connection, columns);
      }
    }
    return Response.SUCCESS;
  }

  synchronized Response runMaintenance(Maintenance kind)
      throws SQLException, IOException, InterruptedException {
    Path copy = sqliteFile.resolveSibling("copy.db");
    try (Connection connection = openConnection()) {
      switch (kind) {
        case RENUMBER -> {
          connection.setAutoCommit(false);
          renumberBundles(connection, "");
          connection.commit();
        }
        case RELOAD, RECREATE -> reloadLetters(connection, kind == Maintenance.RECREATE);
        case SWAP -> swapTables(connection, readLetterColumns(connection));
        case REPLACE_FILE -> writeCopy(connection, copy);
      }
    }
    if (kind == Maintenance.REPLACE_FILE) {
      syncPath(copy);
      Files.move(copy, sqliteFile, StandardCopyOption.ATOMIC_MOVE);
      syncPath(sqliteFile.resolveSibling("."));
    }
    return Response.SUCCESS;
  }

  private void renumberBundles(Connection connection, String tablePrefix) throws SQLException {
    long codeSum = Bundle.listBundles(peer).stream().mapToLong(Bundle::getCode).sum();
    executeAll(
        connection,
        "UPDATE " + tablePrefix + "bundle SET code = " + codeSum + " - code",
        "UPDATE " + tablePrefix + "letter SET bundle_code = " + codeSum + " - bundle_code");
  }

  private void reloadLetters(Connection connection, boolean recreatesTable)
      throws SQLException, InterruptedException {
    List<String> columns = readLetterColumns(connection);
    executeAll(connection, "CREATE TEMPORARY TABLE saved AS SELECT * FROM letter");
    connection.setAutoCommit(false);
    if (recreatesTable) {
      createTable(connection, "letter", columns);
    } else {
      executeAll(
          connection, (engine == Engine.POSTGRESQL ? "TRUNCATE" : "DELETE FROM") + " letter");
    }
    executeAll(connection, "INSERT INTO letter SELECT * FROM saved");
    Thread.sleep(OPEN_TRANSACTION_MILLIS);
    connection.commit();
  }

  private void swapTables(Connection connection, List<String> letterColumns) throws SQLException {
    String copied = String.join(", ", Letter.STORED_COLUMNS) + ", bundle_code";
    createTable(connection, "new_letter", letterColumns);
    createTable(connection, "new_bundle", Bundle.COLUMNS);
    executeAll(
        connection,
        "INSERT INTO new_letter (" + copied + ") SELECT " + copied + " FROM letter",
        "INSERT INTO new_bundle SELECT * FROM bundle",
        "DROP TABLE IF EXISTS old_letter",
        "DROP TABLE IF EXISTS old_bundle");
    renumberBundles(connection, "new_");
    if (engine == Engine.MARIADB) {
      executeAll(
          connection,
          "RENAME TABLE letter TO old_letter, new_letter TO letter,"
              + " bundle TO old_bundle, new_bundle TO bundle");
      return;
    }
    connection.setAutoCommit(false);
    for (String table : List.of("letter", "bundle")) {
      executeAll(
          connection,
          "ALTER TABLE " + table + " RENAME TO old_" + table,
          "ALTER TABLE new_" + table + " RENAME TO " + table);
    }
    connection.commit();
  }

  /** Writes a copy with other pages and the same journal mode. */
  private static void writeCopy(Connection connection, Path copy) throws SQLException, IOException {
    Files.deleteIfExists(copy);
    try (PreparedStatement statement = connection.prepareStatement("VACUUM INTO ?")) {
      statement.setString(1, copy.toString());
      statement.execute();
    }
    try (Statement statement = connection.createStatement();
        ResultSet mode = statement.executeQuery("PRAGMA journal_mode");
        Connection copyConnection = DriverManager.getConnection("jdbc:sqlite:" + copy)) {
      mode.next();
      executeAll(copyConnection, "PRAGMA journal_mode = " + mode.getString(1));
    }
  }

  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private static List<String> readLetterColumns(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT * FROM letter WHERE 0 = 1")) {
      List<String> columns = new ArrayList<>();
      for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
        columns.add(result.getMetaData().getColumnName(index));
      }
      return columns;
    }
  }

  /** Replaces a table of that name. An index keeps its name in a swap, so that name is unique. */
  private static void createTable(Connection connection, String name, List<String> columns)
      throws SQLException {
    executeAll(
        connection,
        "DROP TABLE IF EXISTS " + name,
        columns.stream()
            .map(
                column ->
                    column
                        + (CheckNetwork.INTEGER_COLUMNS.contains(column)
                            ? " INTEGER"
                            : column.equals("revision")
                                ? " VARCHAR(100)"
                                : " VARCHAR(100) DEFAULT 'none'"))
            .collect(Collectors.joining(", ", "CREATE TABLE " + name + " (", ")")),
        "CREATE INDEX index_%s ON %s (%s)"
            .formatted(
                Long.toHexString(System.nanoTime()),
                name,
                columns.contains("sender") ? "sender" : "code"));
  }

  private static void executeInsert(Connection connection, Letter letter) throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement(
            "INSERT INTO letter ("
                + String.join(", ", Letter.STORED_COLUMNS)
                + ", bundle_code) SELECT ?, ?, ?, ?, ?, code FROM bundle WHERE label = ?")) {
      int parameterIndex = 1;
      for (String column : Letter.STORED_COLUMNS) {
        statement.setObject(parameterIndex++, letter.getCell(column));
      }
      statement.setString(parameterIndex, letter.getBundle().getLabel());
      if (statement.executeUpdate() != 1) {
        throw new SQLException("table bundle lacks " + letter.getBundle().getLabel());
      }
    }
  }

  private static void executeAll(Connection connection, String... statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  private Connection openConnection() throws SQLException {
    return DriverManager.getConnection(
        engine == Engine.SQLITE
            ? "jdbc:sqlite:"
                + sqliteFile
                + "?busy_timeout=5000&transaction_mode=IMMEDIATE&synchronous=3"
            : location);
  }
}
