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
import java.util.List;
import java.util.stream.Collectors;

/**
 * Writes to one peer's SQLite file, as the member's cataloguing software would. Each commit
 * survives a power loss.
 */
record LetterDatabase(Path networkRoot, String peer) {
  private static final long OPEN_TRANSACTION_MILLIS = 50;

  void createTable(String journalMode) throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("PRAGMA journal_mode = " + journalMode);
      statement.executeUpdate(
          formatTable("letter", CheckNetwork.COLUMNS)
              + "CREATE INDEX by_sender ON letter (sender)");
    }
  }

  Response insertLetter(Letter letter) throws SQLException {
    try (Connection connection = openConnection()) {
      executeInsert(connection, letter);
    }
    return Response.SUCCESS;
  }

  void insertLetters(List<Letter> letters) throws SQLException {
    try (Connection connection = openConnection()) {
      connection.setAutoCommit(false);
      for (Letter letter : letters) {
        executeInsert(connection, letter);
      }
      connection.commit();
    }
  }

  Response insertAndRollBack(Letter letter) throws SQLException, InterruptedException {
    try (Connection connection = openConnection()) {
      connection.setAutoCommit(false);
      executeInsert(connection, letter);
      Thread.sleep(OPEN_TRANSACTION_MILLIS);
      connection.rollback();
    }
    return Response.SUCCESS;
  }

  Response deleteLetter(Letter letter) throws SQLException {
    try (Connection connection = openConnection();
        PreparedStatement statement =
            connection.prepareStatement("DELETE FROM letter WHERE shelfmark = ?")) {
      statement.setString(1, letter.shelfmark());
      statement.executeUpdate();
    }
    return Response.SUCCESS;
  }

  /**
   * Rebuilds the table with {@code columns} in one transaction. The note column may have either of
   * its names.
   */
  Response changeLayout(List<String> columns) throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      String copied =
          String.join(
              ", ",
              CheckNetwork.COLUMNS.stream().filter(column -> !column.equals("note")).toList());
      statement.executeUpdate(
          "BEGIN IMMEDIATE;"
              + formatTable("rebuilt", columns)
              + "INSERT INTO rebuilt ("
              + copied
              + ") SELECT "
              + copied
              + " FROM letter; DROP TABLE letter; ALTER TABLE rebuilt RENAME TO letter; CREATE INDEX by_sender ON letter (sender); COMMIT");
    }
    return Response.SUCCESS;
  }

  /**
   * Renames a copy over the file. Returns status 409 in WAL mode, where the old log would corrupt
   * the copy. SQLite fails a concurrent write to the old file.
   */
  Response replaceFile() throws SQLException, IOException {
    Path file = resolveFile();
    Path copy = file.resolveSibling("copy.db");
    try (Connection lockingConnection = openConnection();
        Statement lockingStatement = lockingConnection.createStatement();
        Connection connection = openConnection();
        PreparedStatement copyStatement = connection.prepareStatement("VACUUM INTO ?")) {
      try (ResultSet mode = lockingStatement.executeQuery("PRAGMA journal_mode")) {
        if (mode.next() && mode.getString(1).equals("wal")) {
          return new Response(409, "{}");
        }
      }
      lockingStatement.execute("BEGIN IMMEDIATE");
      Files.deleteIfExists(copy);
      copyStatement.setString(1, copy.toString());
      copyStatement.execute();
      syncPath(copy);
      Files.move(copy, file, StandardCopyOption.ATOMIC_MOVE);
      syncPath(file.resolveSibling("."));
    }
    return Response.SUCCESS;
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private Path resolveFile() {
    return networkRoot.resolve("peers").resolve(peer).resolve("catalog.db");
  }

  private static String formatTable(String name, List<String> columns) {
    return columns.stream()
        .map(column -> column + (column.equals("year") ? " INTEGER" : " TEXT DEFAULT 'none'"))
        .collect(Collectors.joining(", ", "CREATE TABLE " + name + " (", ");"));
  }

  private static void executeInsert(Connection connection, Letter letter) throws SQLException {
    List<String> columns = List.of("shelfmark", "sender", "year", "reply_to", "stamp");
    try (PreparedStatement statement =
        connection.prepareStatement(
            "INSERT INTO letter (" + String.join(", ", columns) + ") VALUES (?, ?, ?, ?, ?)")) {
      for (int index = 0; index < columns.size(); index++) {
        statement.setObject(index + 1, letter.getCell(columns.get(index)));
      }
      statement.executeUpdate();
    }
  }

  private Connection openConnection() throws SQLException {
    Connection connection =
        DriverManager.getConnection("jdbc:sqlite:" + resolveFile() + "?busy_timeout=5000");
    try (Statement statement = connection.createStatement()) {
      statement.execute("PRAGMA synchronous = EXTRA");
    } catch (SQLException exception) {
      connection.close();
      throw exception;
    }
    return connection;
  }
}
