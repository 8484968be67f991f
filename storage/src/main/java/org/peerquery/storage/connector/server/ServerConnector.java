package org.peerquery.storage.connector.server;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.connector.Jdbc;

/** Opens the successive connections of one session or watch, in auto-commit mode. */
final class ServerConnector {
  static final int CONTROL_TIMEOUT_MILLIS = 30_000;

  private static final String AUTHORIZATION_ERROR_CLASS = "28";

  /** Finds user information, or a password that the driver takes as a part of another value. */
  private static final Pattern MISPLACED_PASSWORD =
      Pattern.compile("(?i)^[^/]*//[^/?]*@|^[^?]*password=|=[^&]*password=");

  private final PeerConfig config;
  private final Dialect dialect;

  ServerConnector(PeerConfig config) {
    this.config = config;
    String url = config.database().location();
    if (url.startsWith("jdbc:postgresql:")) {
      dialect = new PostgresDialect(url);
    } else if (config.database().isMariaDb()) {
      dialect = new MariaDbDialect(url);
    } else {
      throw createConfigurationError(
          "`database` must be an SQLite file, or start with jdbc:postgresql:, jdbc:mariadb: or jdbc:mysql:.");
    }
  }

  Dialect getDialect() {
    return dialect;
  }

  ServerConnection openConnection() throws SQLException {
    String password = readPassword();
    AtomicReference<Dialect.@Nullable Backend> backend = new AtomicReference<>();
    List<Socket> sockets = new CopyOnWriteArrayList<>();
    DriverSocketFactory.SUPPLIER.set(
        () -> {
          Socket socket =
              new MonitoredSocket(() -> Objects.requireNonNull(backend.get()).isStatementRunning());
          sockets.add(socket);
          return socket;
        });
    Connection opened;
    try {
      opened = connectToServer(password);
    } finally {
      DriverSocketFactory.SUPPLIER.remove();
    }
    try {
      Dialect.Backend configured =
          dialect.configureSession(opened, () -> connectToServer(password));
      backend.set(configured);
      opened.setNetworkTimeout(Runnable::run, MonitoredSocket.MONITORED_TIMEOUT_MILLIS);
      return new ServerConnection(opened, configured, sockets);
    } catch (SQLException e) {
      Jdbc.closeConnection(opened);
      throw e;
    }
  }

  private Connection connectToServer(@Nullable String password) throws SQLException {
    // The drivers' and the servers' messages would repeat the URL, or the misplaced password.
    String url = config.database().location();
    if (MISPLACED_PASSWORD.matcher(url).find() || !dialect.acceptsUrl(url)) {
      throw new SQLException(
          "the URL is not valid. Its form is jdbc:ENGINE://HOST:PORT/DATABASE?NAME=VALUE&NAME=VALUE, and a password belongs in `database_password_file` or `database_password_env`");
    }
    Properties properties = new Properties();
    properties.setProperty("socketFactory", DriverSocketFactory.class.getName());
    if (config.database().user() != null) {
      properties.setProperty("user", config.database().user());
    }
    if (password != null) {
      properties.setProperty("password", password);
    }
    Connection opened;
    try {
      opened = dialect.openConnection(url, properties);
    } catch (SQLException e) {
      boolean isLoginRefused =
          String.valueOf(e.getSQLState()).startsWith(AUTHORIZATION_ERROR_CLASS);
      if (isLoginRefused && password != null && !password.equals(password.strip())) {
        throw new SQLException(
            e.getMessage()
                + ". The password begins or ends with white space, which counts as part of it; remove that if it is unintended",
            e.getSQLState(),
            e);
      }
      throw e;
    }
    if (opened == null) {
      throw createConfigurationError("`database` is not a valid JDBC URL.");
    }
    try {
      opened.setNetworkTimeout(Runnable::run, CONTROL_TIMEOUT_MILLIS);
    } catch (SQLException e) {
      Jdbc.closeConnection(opened);
      throw e;
    }
    return opened;
  }

  /** Reads it for each connection, so that a changed password file needs no restart. */
  private @Nullable String readPassword() {
    String variable = config.database().passwordVariable();
    String file = config.database().passwordFile();
    if (variable != null) {
      String password = System.getenv(variable);
      if (password == null) {
        throw createConfigurationError(
            "the environment variable " + variable + " in `database_password_env` is not set.");
      }
      return password;
    }
    try {
      return file == null
          ? null
          : Files.readString(config.file().toAbsolutePath().resolveSibling(file))
              .replaceAll("^\uFEFF|[\r\n]+$", "");
    } catch (IOException e) {
      throw createConfigurationError(
          "the file " + file + " in `database_password_file` cannot be read as UTF-8 text.");
    }
  }

  private PeerQueryException createConfigurationError(String message) {
    return new PeerQueryException(ErrorCode.INVALID_CONFIGURATION, config.file() + ": " + message);
  }
}
