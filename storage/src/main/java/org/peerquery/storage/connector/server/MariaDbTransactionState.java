package org.peerquery.storage.connector.server;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.mariadb.jdbc.Statement;
import org.mariadb.jdbc.client.Completion;
import org.mariadb.jdbc.client.Context;
import org.mariadb.jdbc.client.ReadableByteBuf;
import org.mariadb.jdbc.client.socket.Reader;
import org.mariadb.jdbc.client.socket.Writer;
import org.mariadb.jdbc.client.util.ClosableLock;
import org.mariadb.jdbc.export.ExceptionFactory;
import org.mariadb.jdbc.message.ClientMessage;
import org.mariadb.jdbc.message.client.QueryPacket;
import org.mariadb.jdbc.message.server.ErrorPacket;
import org.mariadb.jdbc.message.server.OkPacket;
import org.peerquery.storage.connector.Jdbc;

/**
 * Reads from the server's session tracker which kinds of table a transaction has opened. That
 * includes the tables behind stored views and functions, and needs no privilege. The driver
 * discards this part of an OK packet, so this message reads the packet itself.
 */
final class MariaDbTransactionState implements ClientMessage {
  private static final byte ERROR_HEADER = (byte) 0xFF;
  private static final int SESSION_STATE_CHANGED_FLAG = 1 << 14;
  private static final int TRANSACTION_STATE_TYPE = 5;

  private final QueryPacket query;

  /** Has R after a read of a transactional table, and r after that of another. */
  private String state = "";

  private MariaDbTransactionState(String sql) {
    this.query = new QueryPacket(sql);
  }

  /** Returns false if the server, or a proxy before it, has no such tracker. */
  static boolean enableTracking(Connection connection) throws SQLException {
    try {
      Jdbc.executeSql(connection, "SET session_track_transaction_info = 'STATE'");
      return true;
    } catch (SQLException e) {
      if (connection.isClosed()) {
        throw e;
      }
      return false;
    }
  }

  /**
   * Runs {@code sql}, which must have no result set, and returns whether the server confirms that
   * it opened only tables with transactions. It confirms that only for a transaction's first read.
   */
  static boolean readsOnlyTransactionalTables(Connection connection, String sql)
      throws SQLException {
    MariaDbTransactionState message = new MariaDbTransactionState(sql);
    connection.unwrap(org.mariadb.jdbc.Connection.class).getClient().execute(message, false);
    return message.state.contains("R") && !message.state.contains("r");
  }

  @Override
  public int encode(Writer writer, Context context) throws IOException {
    return query.encode(writer, context);
  }

  @Override
  public String description() {
    return query.description();
  }

  @Override
  public Completion readPacket(
      Statement statement,
      int fetchSize,
      long maxRows,
      int resultSetConcurrency,
      int resultSetType,
      boolean closeOnCompletion,
      Reader reader,
      Writer writer,
      Context context,
      ExceptionFactory exceptionFactory,
      ClosableLock lock,
      boolean traceEnable,
      ClientMessage message,
      Consumer<String> redirectHandler)
      throws IOException, SQLException {
    byte[] packet = reader.readPacket(traceEnable);
    if (packet[0] == ERROR_HEADER) {
      ErrorPacket error = new ErrorPacket(new ReadableByteBuf(packet), context);
      throw exceptionFactory.create(error.getMessage(), error.getSqlState(), error.getErrorCode());
    }
    if (packet[0] != 0) {
      throw new IOException("expected an OK packet, but its header is " + packet[0]);
    }
    state = parseState(new ReadableByteBuf(packet));
    return OkPacket.parse(new ReadableByteBuf(packet), context);
  }

  /** Returns the empty text if {@code packet} reports no change of the transaction's state. */
  private static String parseState(ReadableByteBuf packet) {
    packet.skip(); // The header
    packet.readLongLengthEncodedNotNull(); // The affected rows
    packet.readLongLengthEncodedNotNull(); // The last insert id
    int statusFlags = packet.readUnsignedShort();
    packet.readUnsignedShort(); // The warning count
    if ((statusFlags & SESSION_STATE_CHANGED_FLAG) == 0 || packet.readableBytes() == 0) {
      return "";
    }
    packet.skip(packet.readIntLengthEncodedNotNull()); // The status text
    ReadableByteBuf changes = packet.readableBytes() == 0 ? packet : packet.readLengthBuffer();
    while (changes.readableBytes() > 0) {
      int type = changes.readUnsignedByte();
      ReadableByteBuf data = changes.readLengthBuffer();
      if (type == TRANSACTION_STATE_TYPE) {
        return data.readAscii(data.readIntLengthEncodedNotNull());
      }
    }
    return "";
  }
}
