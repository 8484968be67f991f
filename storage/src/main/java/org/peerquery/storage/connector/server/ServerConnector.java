package org.peerquery.storage.connector.server;

import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.connector.Jdbc;

/** Opens the successive connections of one session or watch, in auto-commit mode. */
final class ServerConnector {
  static final int CONTROL_TIMEOUT_MILLIS = 30_000;

  private static final String AUTHORIZATION_ERROR_CLASS = "28";

  private final PeerConfig config;
  private final Dialect dialect;

  ServerConnector(PeerConfig config) {
    this.config = config;
    String url = config.database().location();
    if (url.startsWith("jdbc:postgresql:")) {
      dialect = new PostgresDialect();
    } else if (url.startsWith("jdbc:mariadb:") || url.startsWith("jdbc:mysql:")) {
      dialect = new MariaDbDialect(url);
    } else {
      throw createConfigurationError(
          "`database` must be an SQLite file, or start with jdbc:postgresql:, jdbc:mariadb: or jdbc:mysql:.");
    }
  }

  Dialect getDialect() {
    return dialect;
  }

  Connection openConnection() throws SQLException {
    Properties properties = new Properties();
    if (config.database().user() != null) {
      properties.setProperty("user", config.database().user());
    }
    String password = readPassword();
    if (password != null) {
      properties.setProperty("password", password);
    }
    Connection opened;
    try {
      opened = dialect.openConnection(config.database().location(), properties);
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
      dialect.configureSession(opened);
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
