package org.peerquery.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.cli.CommandResult.runCommand;

import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.TestPorts;
import org.peerquery.client.PeerClient;
import org.peerquery.dispatch.DispatchMode;
import org.peerquery.server.Peer;
import org.peerquery.server.PeerPhase;
import org.peerquery.server.StateDirectory;

/** psql, psycopg and the JDBC driver against one real peer, over TLS. */
class PostgresClientsTest {
  @TempDir static Path directory;
  private static Peer peer;
  private static String url;

  @BeforeAll
  static void startPeer() throws Exception {
    try (Connection database =
        DriverManager.getConnection("jdbc:sqlite:" + directory.resolve("catalog.db"))) {
      database
          .createStatement()
          .executeUpdate(
              """
              CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT, width DECIMAL, sent DATE, "Is Draft" BOOLEAN);
              INSERT INTO letter VALUES (1, 'Sömmerring 𝄞', -12345.06, '1793-07-23', 1), (2, 'O''Brien', 0.00005, NULL, 0),
                (3, '', 0, '2024-02-29', NULL)
              """);
    }
    Path configFile = Files.writeString(directory.resolve("peer.yaml"), "tables: all\n");
    StateDirectory state = new StateDirectory(directory.resolve("state"));
    int port = TestPorts.allocatePorts(3);
    String create =
        "peer create bonn --state %s --host 127.0.0.1 --http-host archive.example --http-port %d --port %d --postgres-port %d"
            .formatted(state.path(), port, port + 1, port + 2);
    assertThat(runCommand((Object[]) create.split(" ")).exitStatus()).isZero();
    peer = new Peer(state, configFile, DispatchMode.AUTO);
    waitUntil("the peer is ready", () -> peer.getPhase() == PeerPhase.READY);
    Path caFile = state.path().resolve("ca.pem");
    try (PeerClient admin =
        new PeerClient("https://localhost:" + port, state.readTokens().adminToken(), caFile)) {
      String token = admin.postJson("/v1/tokens", Map.of("name", "reader")).path("token").asText();
      url =
          "postgresql://localhost:%d/bonn?sslmode=verify-full&sslrootcert=%s&password=%s"
              .formatted(port + 2, caFile, token);
    }
  }

  @AfterAll
  static void stopPeer() {
    peer.close();
  }

  @Test
  void asksForNoPasswordWithoutTls() {
    // The driver would report a missing password if it were asked for one.
    assertThatThrownBy(
            () ->
                DriverManager.getConnection("jdbc:" + url.replaceFirst("verify-full.*", "disable")))
        .hasMessageContaining("only over TLS");
  }

  /** The driver prepares the fifth execution on the server, and then uses the binary formats. */
  @Test
  void jdbcPassesEachTypeInBothFormats() throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:" + url)) {
      PreparedStatement query =
          connection.prepareStatement(
              "SELECT * FROM letter WHERE id = ? AND title = ? AND width = ? AND sent = ? AND \"Is Draft\" = ? LIMIT ?");
      assertThat(query.getMetaData().getColumnTypeName(4)).isEqualTo("date");
      List<Object> values =
          List.of(
              1L, "Sömmerring 𝄞", new BigDecimal("-12345.06"), Date.valueOf("1793-07-23"), true);
      for (int index = 0; index < values.size(); index++) {
        query.setObject(index + 1, values.get(index));
      }
      query.setInt(6, 10);
      for (int repetition = 0; repetition < 7; repetition++) {
        assertThat(readCells(query.executeQuery(), "id", "title", "width", "sent", "Is Draft"))
            .isEqualTo(values);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void constantUnderACastHasItsValueInPostgres(String queryMode) throws SQLException {
    Properties settings = new Properties();
    settings.setProperty("preferQueryMode", queryMode);
    try (Connection connection = DriverManager.getConnection("jdbc:" + url, settings)) {
      PreparedStatement query =
          connection.prepareStatement(
              """
              SELECT id FROM letter WHERE sent = CAST(? AS date) AND sent >= ?::date AND "Is Draft" = ?
              AND width = ? AND id = '01'::integer AND width < CAST(('3.50') AS numeric)
              AND CAST(sent AS text) = ?
              """);
      Date day = Date.valueOf("1793-07-23");
      List<Object> values = List.of(day, day, true, new BigDecimal("-12345.060"), day);
      for (int index = 0; index < values.size(); index++) {
        query.setObject(index + 1, values.get(index));
      }
      assertThat(readCells(query.executeQuery(), "id")).containsExactly(1L);
      assertThatThrownBy(
              () ->
                  connection
                      .createStatement()
                      .executeQuery("SELECT id FROM letter WHERE id = 'one'::integer"))
          .hasMessageContaining("one");
    }
  }

  @Test
  void timestampWithAnOffsetIsNotComparedAsText() throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:" + url)) {
      PreparedStatement query =
          connection.prepareStatement("SELECT id FROM letter WHERE title >= ?");
      query.setTimestamp(1, Timestamp.valueOf("1993-07-23 10:00:00"));
      assertThatThrownBy(query::executeQuery).hasMessageContaining("LocalDateTime");
      query.setString(1, "1993-07-23 10:00:00+00");
      assertThat(query.executeQuery().next()).isTrue();
    }
  }

  @Test
  void textThatLooksLikeADateWithAnOffsetIsUnchanged() throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:" + url)) {
      PreparedStatement query =
          connection.prepareStatement(
              "SELECT '2021-03-04 -02' AS literal, ? AS parameter FROM letter WHERE id = 1");
      query.setString(1, "2021-03-04 -03");
      assertThat(readCells(query.executeQuery(), "literal", "parameter"))
          .containsExactly("2021-03-04 -02", "2021-03-04 -03");
    }
  }

  @Test
  void timestampThatTheDriverWritesIntoTheSqlIsNotComparedAsText() throws SQLException {
    try (Connection connection =
        DriverManager.getConnection("jdbc:" + url + "&preferQueryMode=simple")) {
      PreparedStatement query =
          connection.prepareStatement("SELECT id FROM letter WHERE title >= ?");
      query.setTimestamp(1, Timestamp.valueOf("1993-07-23 10:00:00"));
      assertThatThrownBy(query::executeQuery).hasMessageContaining("LocalDateTime");
      String sql = "SELECT id FROM letter WHERE title >= '1993-07-23 10:00:00+00'";
      assertThat(connection.createStatement().executeQuery(sql).next()).isTrue();
    }
  }

  @Test
  @ExpectedToFail("only the first cast of a string or text parameter follows PostgreSQL")
  void otherCastOfAConstantHasItsValueInPostgres() throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:" + url)) {
      String sql = "SELECT id FROM letter WHERE id = '01'::text::integer AND id = 0.6::integer";
      assertThat(connection.createStatement().executeQuery(sql).next()).isTrue();
    }
  }

  @Test
  @ExpectedToFail("the JDBC driver sends a date in that form, and without a type too")
  void untypedTextThatLooksLikeADateWithAnOffsetIsUnchanged() throws SQLException {
    try (Connection connection =
        DriverManager.getConnection("jdbc:" + url + "&stringtype=unspecified")) {
      PreparedStatement query =
          connection.prepareStatement("SELECT ? AS parameter FROM letter WHERE id = 1");
      query.setString(1, "2021-03-04 -03");
      assertThat(readCells(query.executeQuery(), "parameter")).containsExactly("2021-03-04 -03");
    }
  }

  @Test
  void wholeNumericParameterIsADecimal() throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:" + url)) {
      PreparedStatement query =
          connection.prepareStatement("SELECT YEAR(sent) / ? AS half FROM letter WHERE id = 1");
      query.setBigDecimal(1, BigDecimal.TWO);
      for (int repetition = 0; repetition < 7; repetition++) {
        assertThat(readCells(query.executeQuery(), "half"))
            .containsExactly(new BigDecimal("896.5"));
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          title LIKE 'O\\_Brien'; []
          title LIKE 'O_\\Brien'; [2]
          title ILIKE 'o' || '_\\b' || '%' OR id = 3; [2, 3]
          (title NOT LIKE ('\\O%')) AND title NOT ILIKE '\\s%'::text; [3]
          title LIKE CAST(? AS TEXT) AND id = 2; [2]
          title ILIKE ?; [2]
          title LIKE ? ESCAPE ''; []
          title LIKE '!O%' ESCAPE '!'; [2]
          """)
  void backslashEscapesInAPattern(String condition, String expectedIds) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:" + url)) {
      PreparedStatement query =
          connection.prepareStatement("SELECT id FROM letter WHERE " + condition + " ORDER BY id");
      if (condition.contains("?")) {
        query.setString(1, "\\O%");
      }
      assertThat(readCells(query.executeQuery(), "id")).hasToString(expectedIds);
    }
  }

  @Test
  void jdbcFetchesRowsInBatches() throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:" + url)) {
      connection.setAutoCommit(false);
      PreparedStatement query =
          connection.prepareStatement("SELECT l.* FROM public.letter AS l ORDER BY 1");
      query.setFetchSize(2);
      assertThat(readCells(query.executeQuery(), "id")).containsExactly(1L, 2L, 3L);
      connection.commit();
      assertThat(connection.isValid(60)).isTrue();
    }
  }

  @Test
  void jdbcListsTablesAndColumns() throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:" + url)) {
      DatabaseMetaData metadata = connection.getMetaData();
      assertThat(connection.getSchema()).isEqualTo("public");
      assertThat(connection.getTransactionIsolation())
          .isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
      assertThat(metadata.getSQLKeywords()).contains("ilike");
      assertThat(metadata.getMaxColumnNameLength()).isEqualTo(63);
      assertThat(readCells(metadata.getCatalogs(), "TABLE_CAT")).containsExactly("bonn");
      assertThat(readCells(metadata.getSchemas(), "TABLE_SCHEM")).contains("public");
      assertThat(readCells(metadata.getTypeInfo(), "TYPE_NAME")).contains("date", "numeric");
      for (int repetition = 0; repetition < 7; repetition++) {
        assertThat(metadata.getColumns(null, null, "other", "%").next()).isFalse();
      }
      assertThat(
              readCells(
                  metadata.getTables("bonn", "public", "%", new String[] {"TABLE", "VIEW"}),
                  "TABLE_NAME"))
          .containsExactly("letter");
      assertThat(
              readCells(metadata.getColumns(null, null, "letter", "%"), "COLUMN_NAME", "TYPE_NAME"))
          .hasToString("[id, int8, title, text, width, numeric, sent, date, Is Draft, bool]");
      for (ResultSet empty :
          List.of(
              metadata.getPrimaryKeys(null, "public", "letter"),
              metadata.getImportedKeys(null, "public", "letter"),
              metadata.getExportedKeys(null, "public", "letter"),
              metadata.getIndexInfo(null, "public", "letter", false, true),
              metadata.getProcedures(null, "public", "%"),
              metadata.getFunctions(null, "public", "%"))) {
        assertThat(empty.next()).isFalse();
      }
    }
  }

  @Test
  void psqlListsAndQueriesTables() throws Exception {
    String script =
        "\\dt\n\\d letter\n\\d+ letter\nSELECT * FROM letter WHERE id = 2; SELECT 1 AS one;\n";
    assertThat(runClient(script, "psql", "-XA", "-v", "ON_ERROR_STOP=1", url))
        .contains(
            "public|letter|table|bonn",
            "sent|date|||\n",
            "Local key",
            "2|O'Brien|0.00005||f",
            "one\n1");
  }

  @Test
  void psycopgPassesEachTypeInBothFormats() throws Exception {
    String script =
        """
        import sys, psycopg
        from datetime import date
        from decimal import Decimal

        expected = [(1, "Sömmerring 𝄞", Decimal("-12345.06"), date(1793, 7, 23), True),
                    (2, "O'Brien", Decimal("0.00005"), None, False), (3, "", 0, date(2024, 2, 29), None)]
        by_all_columns = 'SELECT * FROM letter WHERE id = ? AND title = ? AND width = ? AND sent = ? AND "Is Draft" = ?'
        with psycopg.connect(sys.argv[1]) as connection:
            for binary, marker in [(False, "%t"), (True, "%b")]:
                cursor = connection.cursor(binary=binary)
                assert cursor.execute("SELECT * FROM letter ORDER BY id", prepare=True).fetchall() == expected
                assert cursor.execute(by_all_columns.replace("?", marker), expected[0]).fetchall() == expected[:1]
                connection.rollback()
            with connection.pipeline():
                cursors = [connection.execute("SELECT id FROM letter WHERE id = %s", [1 + n % 3]) for n in range(30)]
            print(sum(cursor.fetchone()[0] for cursor in cursors))
        """;
    assertThat(runClient(script, "/usr/bin/python3", "-", url)).isEqualTo("60\n");
  }

  private static List<Object> readCells(ResultSet rows, String... columnNames) throws SQLException {
    List<Object> cells = new ArrayList<>();
    while (rows.next()) {
      for (String name : columnNames) {
        cells.add(rows.getObject(name));
      }
    }
    return cells;
  }

  private static String runClient(String input, String... command) throws Exception {
    Path outputFile = directory.resolve("output");
    Process client =
        new ProcessBuilder(command)
            .redirectInput(Files.writeString(directory.resolve("input"), input).toFile())
            .redirectOutput(outputFile.toFile())
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(client.waitFor(2, TimeUnit.MINUTES) && client.exitValue() == 0)
          .as("%s", Files.readString(outputFile))
          .isTrue();
    } finally {
      client.destroyForcibly();
    }
    return Files.readString(outputFile);
  }
}
