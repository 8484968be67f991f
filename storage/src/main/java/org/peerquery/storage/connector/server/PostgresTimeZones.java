package org.peerquery.storage.connector.server;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLSocket;
import org.postgresql.PGProperty;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.ProtocolVersion;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.core.v3.ConnectionFactoryImpl;
import org.postgresql.core.v3.QueryExecutorImpl;
import org.postgresql.jdbc.GSSEncMode;
import org.postgresql.jdbc.SslMode;

/**
 * Reads the time zone that a PostgreSQL server gives a client which names none. The driver always
 * names the JVM's, after which SQL cannot read the server's without privileges. It has no option
 * against that, so this calls the private steps of its login without that parameter.
 */
final class PostgresTimeZones {
  private static final int TIMEOUT_MILLIS = Dialect.CONNECT_TIMEOUT_SECONDS * 1000;
  private static final String TOO_MANY_CONNECTIONS_STATE = "53300";
  private static final Map<String, String> LAST_ZONES_BY_URL = new ConcurrentHashMap<>();

  private PostgresTimeZones() {}

  /**
   * Opens a brief connection with the host and encryption of {@code connection}. If the server has
   * no free one, returns the zone that was read last.
   *
   * @param properties those of {@code connection}, with the parameters of its URL
   */
  static String readServerZone(Connection connection, Properties properties) throws SQLException {
    String url = connection.getMetaData().getURL();
    try {
      LAST_ZONES_BY_URL.put(url, requestZone(connection, properties));
    } catch (SQLException e) {
      if (!TOO_MANY_CONNECTIONS_STATE.equals(e.getSQLState())
          || !LAST_ZONES_BY_URL.containsKey(url)) {
        throw e;
      }
    }
    return Objects.requireNonNull(LAST_ZONES_BY_URL.get(url));
  }

  private static String requestZone(Connection connection, Properties properties)
      throws SQLException {
    QueryExecutor original = connection.unwrap(BaseConnection.class).getQueryExecutor();
    try {
      Field streamField = QueryExecutorBase.class.getDeclaredField("pgStream");
      streamField.setAccessible(true);
      PGStream originalStream = (PGStream) streamField.get(original);
      try (PGStream stream =
          new PGStream(
              originalStream.getSocketFactory(),
              original.getHostSpec(),
              TIMEOUT_MILLIS,
              PGProperty.MAX_SEND_BUFFER_SIZE.getInt(properties))) {
        stream.setNetworkTimeout(TIMEOUT_MILLIS);
        String host = original.getHostSpec().getHost();
        if (originalStream.isGssEncrypted()) {
          invokeStep(
              "enableGSSEncrypted", stream, GSSEncMode.REQUIRE, host, properties, TIMEOUT_MILLIS);
        } else if (originalStream.getSocket() instanceof SSLSocket) {
          // The sslmode in properties decides how the certificate is verified.
          invokeStep("enableSSL", stream, SslMode.REQUIRE, properties, TIMEOUT_MILLIS);
        }
        String user = original.getUser();
        List<?> parameters =
            (List<?>)
                invokeStep("getParametersForStartup", user, original.getDatabase(), properties);
        parameters.removeIf(parameter -> String.valueOf(parameter).startsWith("TimeZone="));
        invokeStep("sendStartupPacket", stream, ProtocolVersion.v3_0, parameters);
        invokeStep("doAuthentication", stream, host, user, properties);
        QueryExecutor executor = new QueryExecutorImpl(stream, TIMEOUT_MILLIS, properties);
        executor.close();
        return Objects.requireNonNull(executor.getParameterStatus("TimeZone"));
      }
    } catch (IOException e) {
      throw createError(e);
    } catch (InvocationTargetException e) {
      throw createError(Objects.requireNonNull(e.getCause()));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the PostgreSQL driver has other private members than expected", e);
    }
  }

  private static Object invokeStep(String name, Object... arguments)
      throws ReflectiveOperationException {
    Method step =
        Arrays.stream(ConnectionFactoryImpl.class.getDeclaredMethods())
            .filter(method -> method.getName().equals(name))
            .findFirst()
            .orElseThrow(() -> new NoSuchMethodException(name));
    step.setAccessible(true);
    return step.invoke(null, arguments);
  }

  private static SQLException createError(Throwable cause) {
    return new SQLException(
        "a further connection to read the server's time zone failed: "
            + cause.getMessage()
            + ". After `ALTER ROLE ... SET timezone`, the peer needs none",
        cause instanceof SQLException failure ? failure.getSQLState() : "08001",
        cause);
  }
}
