package org.peerquery.storage;

import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.peerquery.Polling.waitUntil;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.peerquery.TestPorts;

/**
 * A PostgreSQL, MariaDB or MySQL server of its own for a test, on a free loopback port. The test is
 * skipped if the server is not installed, or fails if the environment has {@code CI}. Peers connect
 * as a user that may only SELECT.
 */
public final class DatabaseServer implements AutoCloseable {
  public enum Engine {
    POSTGRESQL("postgres"),
    MARIADB("mariadbd"),
    MYSQL("mysqld");

    private final String serverProgram;

    Engine(String serverProgram) {
      this.serverProgram = serverProgram;
    }
  }

  private static final String READER = "reader";
  private static final String PASSWORD = "test password";
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private final Engine engine;

  /** Also the {@code tmpdir}, since a starting server deletes all temporary tables in that. */
  private final Path directory;

  private final int port;
  private Process process;
  private Process pooler;

  private DatabaseServer(Engine engine) throws IOException {
    this.engine = engine;
    this.directory = Files.createTempDirectory("peerquery-database");
    this.port = TestPorts.allocatePorts(1);
  }

  private static void requireProgram(String name) {
    boolean isInstalled = findProgram(name) != null;
    if (!isInstalled && System.getenv("CI") != null) {
      throw new AssertionError(name + " is not installed, and CI skips no database server");
    }
    assumeTrue(isInstalled, name + " is not installed");
  }

  public static DatabaseServer startServer(Engine engine)
      throws IOException, InterruptedException, SQLException {
    requireProgram(engine.serverProgram);
    DatabaseServer server = new DatabaseServer(engine);
    server.initializeData();
    server.startProcess();
    server.executeSql(
        server.getSystemDatabase(),
        engine == Engine.POSTGRESQL
            ? "CREATE USER reader PASSWORD '%s'; GRANT pg_read_all_data TO reader"
                .formatted(PASSWORD)
            : "CREATE USER reader@'127.0.0.1' IDENTIFIED BY '%s'; GRANT SELECT ON *.* TO reader@'127.0.0.1'"
                .formatted(PASSWORD));
    return server;
  }

  /**
   * Creates a database, runs the statements of {@code sql} in it, and returns the lines of a
   * peer.yaml that reads it.
   */
  public String createDatabase(String name, String sql) throws IOException, SQLException {
    executeSql(getSystemDatabase(), "CREATE DATABASE " + name);
    executeSql(name, sql);
    return formatSettings(name);
  }

  public String formatSettings(String database) throws IOException {
    return "database: %s\ndatabase_user: %s\ndatabase_password_file: %s\n"
        .formatted(
            getUrl(database),
            READER,
            Files.writeString(directory.resolve("password"), PASSWORD + "\n"));
  }

  public String getUrl(String database) {
    return "jdbc:%s://127.0.0.1:%d/%s"
        .formatted(engine.name().toLowerCase(Locale.ROOT), port, database);
  }

  /** Connects with all privileges. */
  public Connection openConnection(String database) throws SQLException {
    return DriverManager.getConnection(
        getUrl(database).replace("jdbc:mysql:", "jdbc:mariadb:")
            + (engine == Engine.POSTGRESQL
                ? "?user=postgres&stringtype=unspecified"
                : "?user=root&allowMultiQueries=true&sslMode=disable"));
  }

  /** Connects with the account that peers use. Requires MariaDB or MySQL. */
  Connection openReaderConnection(String database) throws SQLException {
    return DriverManager.getConnection(
        getUrl(database).replace("jdbc:mysql:", "jdbc:mariadb:")
            + "?sslMode=disable&allowPublicKeyRetrieval=true",
        READER,
        PASSWORD);
  }

  /** Returns the parameters with which libpq connects with the account that peers use. */
  String formatReaderConnectionInfo(String database) {
    return "host=127.0.0.1 port=%d dbname=%s user=%s password='%s'"
        .formatted(port, database, READER, PASSWORD);
  }

  /** A standby without a primary serves the data that it has. */
  void restartPostgres(boolean isStandby) throws IOException, InterruptedException {
    stopProcess();
    Path signalFile = Path.of(getDataPath(), "standby.signal");
    if (isStandby) {
      Files.createFile(signalFile);
    } else {
      Files.deleteIfExists(signalFile);
    }
    startProcess();
  }

  int getPort() {
    return port;
  }

  public void executeSql(String database, String sql) throws SQLException {
    try (Connection connection = openConnection(database);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /**
   * Starts PgBouncer in transaction mode with one server connection, and returns the URL of {@code
   * database} behind it. The user {@code postgres} needs no password.
   */
  public String startPooler(String database) throws IOException {
    requireProgram("pgbouncer");
    int poolerPort = TestPorts.allocatePorts(1);
    Files.writeString(directory.resolve("users.txt"), "\"postgres\" \"\"\n");
    Files.writeString(
        directory.resolve("pgbouncer.ini"),
        """
        [databases]
        * = host=127.0.0.1 port=%d
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = %d
        unix_socket_dir =
        auth_type = trust
        auth_file = users.txt
        pool_mode = transaction
        default_pool_size = 1
        """
            .formatted(port, poolerPort));
    pooler = launchProgram("pgbouncer", "pgbouncer.ini");
    String url = getUrl(database).replace(":" + port, ":" + poolerPort);
    waitUntil(
        "the pooler is ready",
        () -> {
          try (Connection connection = DriverManager.getConnection(url, "postgres", "")) {
            return !connection.isClosed();
          } catch (SQLException starting) {
            return false;
          }
        });
    return url;
  }

  public String getSystemDatabase() {
    return engine == Engine.POSTGRESQL ? "postgres" : "mysql";
  }

  public void startProcess() throws IOException {
    startProcess(/* skipsGrantTables= */ false);
  }

  /** PostgreSQL ignores {@code skipsGrantTables}. */
  void startProcess(boolean skipsGrantTables) throws IOException {
    if (engine == Engine.POSTGRESQL) {
      // ALTER SYSTEM cannot override an option of the command line.
      Files.writeString(
          Path.of(getDataPath(), "postgresql.conf"),
          "timezone = 'Asia/Tokyo'\n",
          StandardOpenOption.APPEND);
    }
    process =
        engine == Engine.POSTGRESQL
            ? launchProgram(
                "postgres", "-D", getDataPath(), "-p", "" + port, "-h", "127.0.0.1", "-k", "", "-F")
            : launchProgram(
                engine.serverProgram,
                "--no-defaults",
                "--datadir=" + getDataPath(),
                "--tmpdir=" + directory,
                "--port=" + port,
                "--bind-address=127.0.0.1",
                "--socket=" + directory.resolve("socket"),
                "--user=" + System.getProperty("user.name"),
                "--skip-name-resolve",
                "--skip-grant-tables=" + (skipsGrantTables ? "1" : "0"),
                "--character-set-server=utf8mb4",
                "--default-time-zone=+09:00",
                "--innodb-flush-log-at-trx-commit=0",
                "--loose-innodb-log-file-size=16M",
                "--loose-mysqlx=OFF",
                "--skip-log-bin");
    try {
      waitUntil("the server is ready", this::isReady);
    } catch (AssertionError e) {
      process.destroy();
      throw e;
    }
  }

  public void stopProcess() throws IOException, InterruptedException {
    if (engine == Engine.POSTGRESQL) {
      launchProgram("pg_ctl", "stop", "-D", getDataPath(), "-m", "fast").waitFor();
    }
    process.destroy();
    process.waitFor();
  }

  @Override
  public void close() throws IOException {
    try {
      if (pooler != null) {
        pooler.destroyForcibly().waitFor();
      }
      stopProcess();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      paths.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
    }
  }

  private void initializeData() throws IOException, InterruptedException {
    if (IS_ROOT && engine == Engine.POSTGRESQL) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("nobody"));
    }
    Process initializer =
        engine == Engine.POSTGRESQL
            ? launchProgram(
                "initdb",
                "-D",
                getDataPath(),
                "-U",
                "postgres",
                "-A",
                "trust",
                "-E",
                "UTF8",
                "--locale=C",
                "--no-sync")
            : engine == Engine.MYSQL
                ? launchMySqlInitializer()
                : launchProgram(
                    "mariadb-install-db",
                    "--no-defaults",
                    "--datadir=" + getDataPath(),
                    "--tmpdir=" + directory,
                    "--auth-root-authentication-method=normal",
                    "--skip-test-db",
                    "--innodb-log-file-size=16M");
    if (initializer.waitFor() != 0) {
      throw new IOException(Files.readString(directory.resolve("log")));
    }
    if (engine == Engine.POSTGRESQL) {
      Files.writeString(
          Path.of(getDataPath(), "pg_hba.conf"),
          "host all reader 127.0.0.1/32 scram-sha-256\nhost all all 127.0.0.1/32 trust\n");
    }
  }

  private Process launchMySqlInitializer() throws IOException {
    Path script =
        Files.writeString(
            directory.resolve("init.sql"),
            "CREATE USER root@'127.0.0.1';\nGRANT ALL ON *.* TO root@'127.0.0.1' WITH GRANT OPTION;\n");
    return launchProgram(
        engine.serverProgram,
        "--no-defaults",
        "--initialize-insecure",
        "--datadir=" + getDataPath(),
        "--tmpdir=" + directory,
        "--user=" + System.getProperty("user.name"),
        "--init-file=" + script);
  }

  private boolean isReady() {
    if (!process.isAlive()) {
      throw new AssertionError(engine + " exited; see " + directory.resolve("log"));
    }
    try (Connection connection = openConnection(getSystemDatabase())) {
      return connection.isValid(0);
    } catch (SQLException starting) {
      return false;
    }
  }

  private String getDataPath() {
    return directory.resolve("data").toString();
  }

  /** PostgreSQL runs only as an unprivileged user. */
  private Process launchProgram(String name, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            IS_ROOT && engine == Engine.POSTGRESQL
                ? List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups")
                : List.of());
    command.add(String.valueOf(findProgram(name)));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("log").toFile()))
        .start();
  }

  private static Path findProgram(String name) {
    Stream<Path> debianVersions =
        Stream.ofNullable(new File("/usr/lib/postgresql").listFiles())
            .flatMap(Arrays::stream)
            .map(version -> version.toPath().resolve("bin"));
    return Stream.concat(
            debianVersions,
            Arrays.stream((System.getenv("PATH") + ":/usr/sbin").split(":", -1)).map(Path::of))
        .map(path -> path.resolve(name))
        .filter(Files::isExecutable)
        // MariaDB installs mysqld as a link to its own server.
        .filter(path -> !path.endsWith("mysqld") || !Files.isSymbolicLink(path))
        .findFirst()
        .orElse(null);
  }
}
