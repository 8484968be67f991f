package org.peerquery.storage.snapshot;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.SubqueryPriority;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.proto.SummaryProto;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.sqlite.ChecksumVfs;
import org.peerquery.storage.connector.sqlite.OverlayWriter;
import org.peerquery.storage.connector.sqlite.SqliteStatement;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.wire.Messages;
import org.sqlite.ProgressHandler;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteOpenMode;
import org.sqlite.jdbc4.JDBC4Connection;

/**
 * A connection for building or copying a snapshot's file. SQL fails once the thread is interrupted.
 * Used by one thread.
 */
final class StoreConnection implements AutoCloseable {
  /** Also bounds the memory in which SQLite sorts an index. */
  private static final int PAGE_CACHE_KIB = 16 << 10;

  private static final int INSTRUCTIONS_PER_POLL = 2_000;
  private static final String METADATA_KEY = "metadata";
  private static final String SUMMARY_KEY = "summary";

  private final SQLiteConnection connection;
  private final Map<String, SqliteStatement> statements = new HashMap<>();

  private StoreConnection(String uri, boolean isWritable) throws SQLException {
    SQLiteConfig config = new SQLiteConfig();
    config.setReadOnly(!isWritable);
    config.setOpenMode(SQLiteOpenMode.NOMUTEX);

    connection = new JDBC4Connection("jdbc:sqlite:" + uri, uri, config.toProperties());
    // In auto-commit mode the driver runs BEGIN and COMMIT after every statement.
    connection.getConnectionConfig().setAutoCommit(false);
    ProgressHandler.setHandler(
        connection,
        INSTRUCTIONS_PER_POLL,
        new ProgressHandler() {
          @Override
          protected int progress() {
            SubqueryPriority.yieldToSubqueries();
            return Thread.currentThread().isInterrupted() ? 1 : 0;
          }
        });
  }

  static StoreConnection openForReading(Path file) throws SQLException {
    return new StoreConnection("file:" + file.toUri().getRawPath() + "?immutable=1", false);
  }

  /** Fails each read of a page that differs from its checksum in the trailer of {@code file}. */
  static StoreConnection openVerified(Path file) throws SQLException {
    return new StoreConnection(ChecksumVfs.formatUri(file), false);
  }

  /** Begins a transaction without a journal: after a failure the caller deletes {@code file}. */
  static StoreConnection openForWriting(Path file) throws SQLException {
    return beginTransaction("file:" + file.toUri().getRawPath());
  }

  /** Like {@link #openForWriting(Path)}, for the {@code file} of {@code overlay}. */
  static StoreConnection openForWriting(Path file, OverlayWriter overlay) throws SQLException {
    return ChecksumVfs.openForWriting(file, overlay, StoreConnection::beginTransaction);
  }

  private static StoreConnection beginTransaction(String uri) throws SQLException {
    StoreConnection opened = new StoreConnection(uri, true);
    try {
      for (String sql :
          List.of(
              "PRAGMA page_size = " + PageScrubber.PAGE_BYTES,
              "PRAGMA journal_mode = OFF",
              "PRAGMA synchronous = OFF",
              "PRAGMA secure_delete = ON",
              "PRAGMA cache_size = -" + PAGE_CACHE_KIB,
              "BEGIN",
              "CREATE TABLE IF NOT EXISTS properties (name TEXT PRIMARY KEY, content BLOB)")) {
        opened.executeSql(sql);
      }
      return opened;
    } catch (SQLException e) {
      opened.close();
      throw e;
    }
  }

  /** Ignores the extended part of the code of {@code failure}. */
  static boolean hasErrorCode(SQLException failure, SQLiteErrorCode expected) {
    return (failure.getErrorCode() & 0xFF) == expected.code;
  }

  /** Runs a statement that is not repeated. */
  void executeSql(String sql) throws SQLException {
    Jdbc.executeSql(connection, sql);
  }

  void executeUpdate(String sql, @Nullable Object... parameters) throws SQLException {
    openCursor(sql, parameters).close();
  }

  /** At most one cursor of each {@code sql} can be open. Its columns are those of the result. */
  SqliteStatement openCursor(String sql, @Nullable Object... parameters) throws SQLException {
    SqliteStatement statement = statements.get(sql);
    if (statement == null) {
      statement = SqliteStatement.prepareStatement(connection, sql);
      statements.put(sql, statement);
    }
    statement.executeQuery(parameters);
    return statement;
  }

  /** Returns the integer in the first cell of the result, or 0 if there is none. */
  long queryNumber(String sql) throws SQLException {
    try (Cursor cursor = openCursor(sql)) {
      return cursor.advanceRow() && cursor.readValue(0) instanceof Long number ? number : 0;
    }
  }

  /** Returns the blob in the first cell of the result, or null if there is no row. */
  byte @Nullable [] queryBytes(String sql, Object parameter) throws SQLException {
    try (SqliteStatement cursor = openCursor(sql, parameter)) {
      return cursor.advanceRow() ? cursor.readBytes(0) : null;
    }
  }

  /** Returns the number of the root page of each table and index, by name. */
  Map<String, Integer> readRootPageNumbers() throws SQLException {
    Map<String, Integer> pageNumbers = new HashMap<>();
    for (String[] row : Jdbc.queryRows(connection, "SELECT name, rootpage FROM sqlite_schema")) {
      pageNumbers.put(row[0], Integer.parseInt(row[1]));
    }
    return pageNumbers;
  }

  SnapshotProto.SnapshotMetadata readMetadata() throws SQLException {
    return Messages.parseMessage(
        SnapshotProto.SnapshotMetadata.parser(), readProperty(METADATA_KEY));
  }

  DataSummary readSummary() throws SQLException {
    return DataSummary.fromProto(
        Messages.parseMessage(SummaryProto.DataSummary.parser(), readProperty(SUMMARY_KEY)));
  }

  void writeProperties(SnapshotProto.SnapshotMetadata metadata, DataSummary summary)
      throws SQLException {
    // An update to content of the same size writes only the pages that differ.
    String sql = "INSERT INTO properties VALUES (?1, ?2) ON CONFLICT DO UPDATE SET content = ?2";
    executeUpdate(sql, METADATA_KEY, metadata.toByteArray());
    executeUpdate(sql, SUMMARY_KEY, summary.toProto().toByteArray());
  }

  @Override
  public void close() {
    Jdbc.closeConnection(connection);
  }

  private byte[] readProperty(String name) throws SQLException {
    byte[] content = queryBytes("SELECT content FROM properties WHERE name = ?", name);
    if (content == null) {
      throw new SQLException("the file has no " + name);
    }
    return content;
  }
}
