package org.peerquery.storage.connector.server;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;

/**
 * A socket to a database server that tells a slow statement from a connection that was lost without
 * a FIN or RST. While a read gets no byte, it asks the server about the statement at intervals.
 */
final class MonitoredSocket extends Socket {
  /**
   * The read timeout that enables the checks. It applies while the server refuses them. Any other
   * timeout keeps its usual meaning.
   */
  static final int MONITORED_TIMEOUT_MILLIS = 600_000;

  private static final int CHECK_INTERVAL_MILLIS = 5000;
  private static final String CONNECTION_ERROR_CLASS = "08";

  interface StatementCheck {
    boolean isStatementRunning() throws SQLException;
  }

  private final StatementCheck check;
  private volatile int timeoutMillis;

  MonitoredSocket(StatementCheck check) {
    this.check = check;
  }

  @Override
  public void setSoTimeout(int timeout) throws SocketException {
    super.setSoTimeout(timeout == MONITORED_TIMEOUT_MILLIS ? CHECK_INTERVAL_MILLIS : timeout);
    timeoutMillis = timeout;
  }

  @Override
  public int getSoTimeout() {
    return timeoutMillis;
  }

  @Override
  public InputStream getInputStream() throws IOException {
    return new FilterInputStream(super.getInputStream()) {
      @Override
      public int read() throws IOException {
        byte[] bytes = new byte[1];
        return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        return readBytes(in, bytes, offset, length);
      }
    };
  }

  /** After a negative check it waits one more interval, for a result that was just sent. */
  private int readBytes(InputStream input, byte[] bytes, int offset, int length)
      throws IOException {
    long confirmationNanos = System.nanoTime();
    for (boolean isLost = false; ; ) {
      try {
        return input.read(bytes, offset, length);
      } catch (SocketTimeoutException e) {
        if (isLost || timeoutMillis != MONITORED_TIMEOUT_MILLIS) {
          throw e;
        }
      }
      try {
        isLost = !check.isStatementRunning();
        confirmationNanos = System.nanoTime();
      } catch (SQLException e) {
        boolean isUnreachable =
            String.valueOf(e.getSQLState()).startsWith(CONNECTION_ERROR_CLASS)
                && e.getErrorCode() <= 0;
        isLost =
            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - confirmationNanos)
                >= (isUnreachable
                    ? ServerConnector.CONTROL_TIMEOUT_MILLIS
                    : MONITORED_TIMEOUT_MILLIS);
      }
    }
  }
}
