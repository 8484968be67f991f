package org.peerquery.storage.connector.sqlite;

import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.StoredValues;
import org.peerquery.storage.connector.Cursor;
import org.sqlite.SQLiteConnection;
import org.sqlite.core.Codes;
import org.sqlite.core.CoreStatement;
import org.sqlite.core.DB;

/**
 * A prepared statement that is its own cursor. It steps through the driver's native layer, without
 * a JDBC result set.
 */
public final class SqliteStatement implements Cursor {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;
  private static final int MAX_RESULT_COLUMNS = 2000;

  private final DB database;
  private final CoreStatement statement;
  private final long pointer;
  private final BitSet columns;
  private final int[] resultIndexes;
  private final boolean utf8;
  private boolean open;
  private boolean hasRow;
  private boolean beforeFirstRow;
  private boolean discarded;

  SqliteStatement(SQLiteConnection connection, String sql, BitSet columns, boolean utf8)
      throws SQLException {
    this.database = connection.getDatabase();
    this.statement = (CoreStatement) connection.prepareStatement(sql);
    this.pointer = statement.pointer.safeRunLong((_, address) -> address);
    this.columns = columns;
    this.resultIndexes = PublishedTable.mapResultIndexes(columns);
    this.utf8 = utf8;
  }

  /** Prepares {@code sql} on a UTF-8 file. The cursor's columns are those of the result. */
  public static SqliteStatement prepareStatement(SQLiteConnection connection, String sql)
      throws SQLException {
    BitSet columns = new BitSet();
    columns.set(0, MAX_RESULT_COLUMNS);
    return new SqliteStatement(connection, sql, columns, true);
  }

  public byte @Nullable [] readBytes(int column) throws SQLException {
    return database.column_blob(pointer, resultIndexes[column]);
  }

  BitSet getColumns() {
    return columns;
  }

  boolean selectsAll(BitSet required) {
    for (int column = required.nextSetBit(0);
        column >= 0;
        column = required.nextSetBit(column + 1)) {
      if (!columns.get(column)) {
        return false;
      }
    }
    return true;
  }

  boolean isOpen() {
    return open;
  }

  public void executeQuery(@Nullable Object[] parameters) throws SQLException {
    try {
      hasRow = database.execute(statement, parameters);
    } catch (SQLException e) {
      // The driver finalizes the statement on some errors. A closed statement is replaced like an
      // open one.
      open = true;
      if (!statement.pointer.isClosed()) {
        database.reset(pointer);
        open = false;
      }
      throw e;
    }
    open = true;
    beforeFirstRow = true;
  }

  @Override
  public boolean advanceRow() throws SQLException {
    if (beforeFirstRow) {
      beforeFirstRow = false;
    } else if (hasRow) {
      int status = database.step(pointer);
      hasRow = status == Codes.SQLITE_ROW;
      if (!hasRow) {
        database.reset(pointer);
        if (status != Codes.SQLITE_DONE) {
          database.throwex(status);
        }
      }
    }
    return hasRow;
  }

  @Override
  public @Nullable Object readValue(int column) throws SQLException {
    int index = resultIndexes[column];
    return switch (database.column_type(pointer, index)) {
      case Codes.SQLITE_INTEGER -> database.column_long(pointer, index);
      case Codes.SQLITE_FLOAT -> database.column_double(pointer, index);
      case Codes.SQLITE_TEXT ->
          utf8
              ? decodeText(database.column_blob(pointer, index))
              : database.column_text(pointer, index);
      case Codes.SQLITE_NULL -> null;
      default -> StoredValues.INVALID;
    };
  }

  @Override
  public void close() throws SQLException {
    if (hasRow) {
      database.reset(pointer);
    }
    hasRow = false;
    open = false;
    if (discarded) {
      statement.pointer.close();
    }
  }

  /** Frees the statement, at once or when its cursor closes. */
  void discardStatement() throws SQLException {
    discarded = true;
    if (!open) {
      statement.pointer.close();
    }
  }

  private static Object decodeText(byte[] bytes) {
    String text = new String(bytes, StandardCharsets.UTF_8);
    boolean valid =
        text.indexOf(REPLACEMENT_CHARACTER) < 0
            || Arrays.equals(bytes, text.getBytes(StandardCharsets.UTF_8));
    return valid ? text : StoredValues.INVALID;
  }
}
