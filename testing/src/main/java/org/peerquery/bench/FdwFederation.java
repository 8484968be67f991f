package org.peerquery.bench;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.peerquery.generate.Field;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.LetterQuery;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.model.Row;

/**
 * The members of a generated network as databases of one local PostgreSQL server, and a hub
 * database that unites them through postgres_fdw. A central database holds all their letters in one
 * table.
 *
 * <p>Every choice favors postgres_fdw: each member has one indexed table in a common layout, so
 * there are no joins and no translation; scans and commits run concurrently; plans are cached; no
 * TLS.
 */
final class FdwFederation {
  static final List<Field> FIELDS =
      List.of(
          Field.SENDER,
          Field.SHELFMARK,
          Field.TITLE,
          Field.DATE,
          Field.RECIPIENT,
          Field.PLACE,
          Field.INSTITUTION);
  private static final String COLUMNS =
      FIELDS.stream()
          .map(
              field ->
                  LetterQuery.getColumnName(field)
                      + (field == Field.DATE ? " date" : " text COLLATE \"C\""))
          .collect(Collectors.joining(", "));

  private final GeneratedNetwork network;
  private final int port;
  private final String hubDatabase;

  FdwFederation(GeneratedNetwork network, int port) {
    this.network = network;
    this.port = port;
    NetworkSpec spec = network.getSpec();
    hubDatabase =
        "peerquery_"
            + Long.toHexString(spec.seed())
            + "_"
            + spec.peerCount()
            + "_"
            + spec.sharedLetterCount()
            + "_"
            + Report.formatName(spec.profile());
  }

  /** Creates and fills the databases, unless an earlier run has. It changes no other database. */
  void createDatabases() throws SQLException {
    try (Connection admin = openConnection("postgres");
        Statement statement = admin.createStatement()) {
      try (ResultSet existing =
          statement.executeQuery(
              "SELECT 1 FROM pg_database WHERE datname = '" + hubDatabase + "'")) {
        if (existing.next()) {
          return;
        }
      }
      for (int peer = 0; peer < network.getSpec().peerCount(); peer++) {
        statement.execute("CREATE DATABASE " + getMemberDatabase(peer));
        fillDatabase(getMemberDatabase(peer), network.listLettersAtPeer(peer, FIELDS));
      }
      statement.execute("CREATE DATABASE " + getCentralDatabase());
      fillDatabase(
          getCentralDatabase(),
          IntStream.range(0, network.getSpec().peerCount())
              .boxed()
              .flatMap(peer -> network.listLettersAtPeer(peer, FIELDS).stream())
              .toList());
      statement.execute("CREATE DATABASE " + hubDatabase);
    }
    try (Connection hub = openConnection(hubDatabase);
        Statement statement = hub.createStatement()) {
      statement.execute("CREATE EXTENSION postgres_fdw; CREATE TABLE letter (" + COLUMNS + ")");
      for (int peer = 0; peer < network.getSpec().peerCount(); peer++) {
        statement.execute(
            """
            CREATE SERVER member_%1$d FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%2$d',
              dbname '%3$s', sslmode 'disable', async_capable 'true', parallel_commit 'true', fetch_size '1000');
            CREATE USER MAPPING FOR postgres SERVER member_%1$d OPTIONS (user 'postgres');
            CREATE FOREIGN TABLE letter_%1$d () INHERITS (letter) SERVER member_%1$d OPTIONS (table_name 'letter');
            ANALYZE letter_%1$d"""
                .formatted(peer, port, getMemberDatabase(peer)));
      }
    }
  }

  Connection openQueryConnection(boolean isCentral) throws SQLException {
    Connection connection = openConnection(isCentral ? getCentralDatabase() : hubDatabase);
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET plan_cache_mode = force_generic_plan; SET jit = off");
    }
    return connection;
  }

  /** Returns the server's main process, which is the parent of every backend. */
  static ProcessHandle findServerProcess(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet backend = statement.executeQuery("SELECT pg_backend_pid()")) {
      backend.next();
      return ProcessHandle.of(backend.getLong(1))
          .flatMap(ProcessHandle::parent)
          .orElseThrow(
              () -> new SQLException("the PostgreSQL server does not run on this machine"));
    }
  }

  private void fillDatabase(String database, List<Row> letters) throws SQLException {
    String arrays =
        FIELDS.stream()
            .map(field -> field == Field.DATE ? "?::date[]" : "?")
            .collect(Collectors.joining(", "));
    try (Connection connection = openConnection(database);
        Statement statement = connection.createStatement();
        PreparedStatement insert =
            connection.prepareStatement(
                "INSERT INTO letter SELECT * FROM unnest(" + arrays + ")")) {
      statement.execute("CREATE TABLE letter (" + COLUMNS + ")");
      for (int column = 0; column < FIELDS.size(); column++) {
        int columnIndex = column;
        insert.setArray(
            column + 1,
            connection.createArrayOf(
                "text", letters.stream().map(row -> row.get(columnIndex)).toArray()));
      }
      insert.execute();
      statement.execute("CREATE INDEX ON letter (sender)");
      statement.execute("VACUUM ANALYZE letter");
    }
  }

  private String getCentralDatabase() {
    return hubDatabase + "_central";
  }

  private String getMemberDatabase(int peer) {
    return hubDatabase + "_" + peer;
  }

  private Connection openConnection(String database) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:"
            + port
            + "/"
            + database
            + "?user=postgres&sslmode=disable&prepareThreshold=1");
  }
}
