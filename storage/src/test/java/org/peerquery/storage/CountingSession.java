package org.peerquery.storage;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Session;

/** Counts the rows that the cursors of a session return. */
public final class CountingSession {
  private record CountingCursor(Cursor cursor, AtomicInteger rowCount) implements Cursor {
    @Override
    public boolean advanceRow() throws SQLException {
      boolean hasRow = cursor.advanceRow();
      rowCount.addAndGet(hasRow ? 1 : 0);
      return hasRow;
    }

    @Override
    public @Nullable Object readValue(int column) throws SQLException {
      return cursor.readValue(column);
    }

    @Override
    public void close() throws SQLException {
      cursor.close();
    }
  }

  private CountingSession() {}

  public static Session wrapSession(Session session, AtomicInteger rowCount) {
    return (Session)
        Proxy.newProxyInstance(
            Session.class.getClassLoader(),
            new Class<?>[] {Session.class},
            (_, method, arguments) -> {
              try {
                Object result = method.invoke(session, arguments);
                return result instanceof Cursor cursor
                    ? new CountingCursor(cursor, rowCount)
                    : result;
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
