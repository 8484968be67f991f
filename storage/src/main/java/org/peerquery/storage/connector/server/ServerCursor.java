package org.peerquery.storage.connector.server;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.StoredColumn;
import org.peerquery.storage.catalog.StoredValues;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.ValueLimit;

/** A streamed result of text values. */
final class ServerCursor implements Cursor {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;
  private static final int NULL_LENGTH = -1;
  private static final int INVALID_LENGTH = -2;

  /** The widest row so far determines the size of later fetches. */
  private static final int FIRST_FETCH_SIZE = 16;

  private final PreparedStatement statement;
  private final ResultSet results;
  private final List<StoredColumn> resultColumns;
  private final ReadSet.@Nullable Read read;
  private final Dialect dialect;
  private final ReadTarget target;
  private final int[] resultIndexes;
  private final @Nullable Object[] values;
  private @Nullable FileChannel spoolFile;
  private @Nullable DataInputStream spoolInput;
  private boolean streaming = true;
  private long maxRowLength;

  /** If {@code read} is not null, the last column is a row hash, which it gets for every row. */
  ServerCursor(
      PreparedStatement statement,
      PublishedTable table,
      ReadTarget target,
      BitSet columns,
      Dialect dialect,
      ReadSet.@Nullable Read read)
      throws SQLException {
    this.statement = statement;
    this.read = read;
    this.dialect = dialect;
    this.target = target;
    statement.setFetchSize(Math.min(FIRST_FETCH_SIZE, dialect.getMaxFetchSize(target)));
    this.results = statement.executeQuery();
    this.resultColumns = columns.stream().mapToObj(table::getStoredColumn).toList();
    this.resultIndexes = PublishedTable.mapResultIndexes(columns);
    this.values = new Object[columns.cardinality()];
  }

  @Override
  public boolean advanceRow() throws SQLException {
    if (spoolInput != null) {
      return readSpooledRow(spoolInput);
    }
    streaming = streaming && fetchRow();
    long rowLength = 1;
    for (int index = 0; streaming && index < values.length; index++) {
      Object value = readText(index);
      values[index] = value;
      rowLength += value instanceof String text ? text.length() : 0;
    }
    if (streaming && rowLength > maxRowLength) {
      maxRowLength = rowLength;
      results.setFetchSize(
          Math.clamp(ValueLimit.MAX_BYTES / rowLength, 1, dialect.getMaxFetchSize(target)));
    }
    return streaming;
  }

  @Override
  public @Nullable Object readValue(int column) {
    return values[resultIndexes[column]];
  }

  /**
   * Moves the unread rows to a temporary file. The MariaDB driver would move them to the heap when
   * another statement runs.
   */
  void spoolRows() throws SQLException {
    if (!streaming) {
      return;
    }
    streaming = false;
    try {
      FileChannel file =
          FileChannel.open(
              Files.createTempFile("peerquery", ".rows"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
      spoolFile = file;
      DataOutputStream output =
          new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
      while (fetchRow()) {
        output.writeBoolean(true);
        for (int index = 0; index < values.length; index++) {
          Object value = readText(index);
          byte[] bytes =
              value instanceof String text ? text.getBytes(StandardCharsets.UTF_8) : new byte[0];
          output.writeInt(
              value == null
                  ? NULL_LENGTH
                  : value instanceof String ? bytes.length : INVALID_LENGTH);
          output.write(bytes);
        }
      }
      output.writeBoolean(false);
      output.flush();
      spoolInput =
          new DataInputStream(new BufferedInputStream(Channels.newInputStream(file.position(0))));
    } catch (IOException e) {
      throw new SQLException("cannot write rows to a temporary file: " + e, e);
    }
  }

  @Override
  public void close() throws SQLException {
    try (statement) {
      while (read != null && streaming) {
        streaming = fetchRow();
      }
      if (streaming) {
        // A warning about the rows that were read comes after the last row.
        streaming = false;
        try {
          results.close();
        } catch (SQLException e) {
          throw translateFailure(e);
        }
        dialect.checkWarnings(statement.getConnection(), target.fromSql());
      }
      if (spoolFile != null) {
        spoolFile.close();
      }
    } catch (IOException e) {
      throw new SQLException("cannot close a temporary file: " + e, e);
    }
  }

  private boolean fetchRow() throws SQLException {
    boolean hasRow;
    try {
      hasRow = results.next();
    } catch (SQLException e) {
      throw translateFailure(e);
    }
    if (!hasRow) {
      streaming = false;
      dialect.checkWarnings(statement.getConnection(), target.fromSql());
    } else if (read != null) {
      read.addRowHash(results.getLong(Math.max(1, values.length) + 1));
    }
    return hasRow;
  }

  /** Rows may have been used, so the reader must start again. */
  private SQLException translateFailure(SQLException failure) {
    return dialect.recordFailedRead(target, failure)
        ? (SQLException) new Session.RewrittenException().initCause(failure)
        : failure;
  }

  private @Nullable Object readText(int index) throws SQLException {
    StoredColumn column = resultColumns.get(index);
    String text = results.getString(index + 1);
    // MariaDB stores and sends surrogates, which are not valid UTF-8.
    if (text != null
        && text.indexOf(REPLACEMENT_CHARACTER) >= 0
        && !Arrays.equals(results.getBytes(index + 1), text.getBytes(StandardCharsets.UTF_8))) {
      return StoredValues.INVALID;
    }
    return ValueLimit.isTagged(column.storage()) ? ValueLimit.decodeValue(column, text) : text;
  }

  private boolean readSpooledRow(DataInputStream input) throws SQLException {
    try {
      boolean hasRow = input.readBoolean();
      for (int index = 0; hasRow && index < values.length; index++) {
        int length = input.readInt();
        values[index] =
            length == NULL_LENGTH
                ? null
                : length == INVALID_LENGTH
                    ? StoredValues.INVALID
                    : new String(input.readNBytes(length), StandardCharsets.UTF_8);
      }
      return hasRow;
    } catch (IOException e) {
      throw new SQLException("cannot read rows from a temporary file: " + e, e);
    }
  }
}
