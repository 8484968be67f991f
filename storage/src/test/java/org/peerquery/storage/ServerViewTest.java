package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.runTask;
import static org.peerquery.storage.Subqueries.selectAll;

import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Interval;
import org.peerquery.logic.LikePattern;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.DatabaseServer.Engine;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

/** A view has the rows that its definition gives on the server, under any condition. */
class ServerViewTest extends ServerEngineFixture {
  private static final String ZONE_OFFSET_VIEW =
      "tables: []\nviews:\n  v: SELECT extract(timezone_hour FROM now()) AS offset_hours";

  @Test
  void conditionSplitsNoGroup() throws Exception {
    String castSql = isPostgres() ? "sender::text" : "sender COLLATE utf8mb4_bin";
    Catalog catalog =
        createCatalog(
            "grouped",
            (isPostgres()
                    ? "CREATE EXTENSION citext; CREATE TABLE letter (sender CITEXT);"
                    : "CREATE TABLE letter (sender VARCHAR(20));")
                + """
                INSERT INTO letter VALUES ('Goethe'), ('GOETHE'), ('GOETHE');
                CREATE VIEW stored_view AS SELECT sender, count(*) AS n FROM letter GROUP BY sender
                """,
            """
            tables: [stored_view]
            views:
              own_view: SELECT sender, count(*) AS n FROM letter GROUP BY sender
              cast_view: SELECT %s AS name, count(*) AS n FROM letter GROUP BY sender
              window_view: SELECT sender, count(*) OVER (PARTITION BY sender) AS n FROM letter
              distinct_view: SELECT DISTINCT sender, 3 AS n FROM letter
              union_view: SELECT sender, 3 AS n FROM letter UNION SELECT sender, 3 FROM letter
            """
                .formatted(castSql));
    List<Domain> domains = new ArrayList<>();
    for (String pattern : List.of("%oethe%", "%OETHE%", "Goe%", "GOE%", "Goethe", "GOETHE")) {
      domains.add(Domain.ofPattern(new LikePattern(pattern, false, false)));
    }
    domains.add(Domain.ofIntervals(List.of(new Interval("Ga", true, "H", true))));
    domains.add(Domain.ofIntervals(List.of(new Interval("G", true, "GZ", true))));
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      for (PublishedTable table : catalog.getSchema().tables()) {
        Goal goal = createGoal(List.of(createAtom(table.index(), 0, 1)), 0, 1);
        List<Row> scanned =
            runTask(evaluator, createTask(catalog.getLayout(), selectAll(), goal)).rows();
        assertThat(scanned).isNotEmpty();
        for (Domain domain : domains) {
          Task task = createTask(catalog.getLayout(), Subqueries.selectDomain(0, domain), goal);
          assertThat(formatRows(runTask(evaluator, task)))
              .as("%s %s", table.fromSql(), domain)
              .containsExactlyInAnyOrderElementsOf(
                  scanned.stream()
                      .filter(row -> domain.contains(row.get(0)))
                      .map(Row::toString)
                      .toList());
        }
      }
    }
  }

  @Test
  void viewReadsTheClockInTheTimeZoneOfItsDatabase() throws Exception {
    Catalog catalog =
        isPostgres()
            ? createCatalog(
                "zoned", "ALTER DATABASE zoned SET timezone = 'Asia/Seoul'", ZONE_OFFSET_VIEW)
            : createCatalog(
                "zoned",
                "DO 0",
                "tables: []\nviews:\n  v: SELECT timestampdiff(HOUR, utc_timestamp(), now()) AS offset_hours");
    assertThat(SqliteFixture.scanRows(catalog, 0)).containsExactly("[9]");
  }

  @Test
  void unreadableViewIsWithheldAloneUntilItIsRepaired() throws Exception {
    Catalog catalog =
        createCatalog("unreadable", "CREATE TABLE letter (title TEXT)", "tables: all");
    String definer = "former_user@localhost";
    server.executeSql(
        "unreadable",
        isPostgres()
            ? "CREATE MATERIALIZED VIEW report AS SELECT 1 AS n"
            : "CREATE USER %1$s; GRANT SELECT ON *.* TO %1$s; CREATE DEFINER = %1$s VIEW report AS SELECT count(*) AS n FROM letter"
                .formatted(definer));
    Layout layout = catalog.refreshLayout();
    assertThat(layout.tables()).hasSize(2);
    catalog.restrictLayout(new Catalog.Acceptance(null, _ -> {}));
    server.executeSql(
        "unreadable",
        isPostgres() ? "REFRESH MATERIALIZED VIEW report WITH NO DATA" : "DROP USER " + definer);
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      Task task = createTask(layout, selectAll(), createGoal(List.of(createAtom(1, 0)), 0));
      assertThat(runTask(evaluator, task).failure()).isEqualTo(UnreachedReason.LAYOUT_CHANGED);
      assertThat(catalog.getLayout().tables()).extracting(Table::name).containsExactly("letter");
      assertThat(catalog.getSchema().omissions().problems())
          .singleElement()
          .asString()
          .contains("`report`", isPostgres() ? "populated" : "definer");
      server.executeSql(
          "unreadable",
          isPostgres()
              ? "REFRESH MATERIALIZED VIEW report"
              : "CREATE USER %1$s; GRANT SELECT ON *.* TO %1$s".formatted(definer));
      waitUntil("the view is published again", () -> catalog.getLayout().equals(layout));
    }
  }

  @Test
  void viewsThatAMigrationMakesInvalidAreWithheldAlone() throws Exception {
    String tablesSql =
        """
        CREATE TABLE letter (title VARCHAR(9)); CREATE TABLE scan (id INT);
        CREATE TABLE person (name VARCHAR(9) %1$s); CREATE TABLE note (access VARCHAR(9) %1$s);
        """;
    Catalog catalog =
        createCatalog(
            "migrated",
            isPostgres()
                ? tablesSql.formatted("")
                : tablesSql.formatted("COLLATE utf8mb4_general_ci")
                    + "CREATE FULLTEXT INDEX words ON letter (title)",
            """
            tables: [letter]
            views:
              widened: SELECT title FROM letter WHERE 1 IN (SELECT * FROM scan)
            """
                + (isPostgres()
                    ? "  retyped: SELECT access FROM note WHERE access = 'public'"
                    : """
                        united: SELECT name FROM person UNION SELECT access FROM note
                        bounded: SELECT name FROM person, note WHERE name BETWEEN access AND name
                        searched: SELECT title FROM letter WHERE MATCH (title) AGAINST ('ode')
                      """));
    catalog.restrictLayout(new Catalog.Acceptance(null, _ -> {}));
    server.executeSql(
        "migrated",
        "ALTER TABLE scan ADD page INT;"
            + (isPostgres()
                ? "ALTER TABLE note ALTER access TYPE INT USING 1"
                : "ALTER TABLE note MODIFY access VARCHAR(9) COLLATE utf8mb4_unicode_ci; DROP INDEX words ON letter"));
    assertThat(catalog.refreshLayout().tables()).extracting(Table::name).containsExactly("letter");
    assertThat(catalog.getSchema().omissions().problems()).hasSize(isPostgres() ? 2 : 4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE setting SET cutoff = 'x'", "INSERT INTO setting VALUES ('1')"})
  void viewThatFailsOnItsDataStaysInTheLayout(String changeSql) throws Exception {
    assumeTrue(isPostgres());
    String database = changeSql.startsWith("UPDATE") ? "invalid_value" : "second_row";
    Catalog catalog =
        createCatalog(
            database,
            """
            CREATE TABLE letter (year INT); CREATE TABLE setting (cutoff TEXT); INSERT INTO setting VALUES ('1900');
            CREATE FUNCTION get_cutoff() RETURNS INT STABLE LANGUAGE sql AS 'SELECT (SELECT cutoff::int FROM setting)';
            CREATE VIEW released AS SELECT year FROM letter WHERE year < get_cutoff()
            """,
            "tables: [letter, released]");
    catalog.restrictLayout(new Catalog.Acceptance(null, _ -> {}));
    server.executeSql(database, changeSql + "; ALTER TABLE letter ADD title TEXT");
    assertThatThrownBy(catalog::refreshLayout).hasMessageContaining("get_cutoff");
    assertThat(catalog.getLayout().tables()).extracting(Table::name).contains("released");
  }

  @Test
  void constantBehindAnOuterJoinIsNullWithoutAMatch() throws Exception {
    Catalog catalog =
        createCatalog(
            "outer_constant",
            """
            CREATE TABLE letter (id INT PRIMARY KEY); INSERT INTO letter VALUES (1), (2);
            CREATE TABLE scan (letter_id INT PRIMARY KEY); INSERT INTO scan VALUES (2);
            CREATE VIEW item AS SELECT l.id, s.access, s.opens, s.pages FROM letter l LEFT JOIN
              (SELECT letter_id, 'online' AS access, TIME '09:00:00' AS opens, 7 AS pages FROM scan) s
              ON s.letter_id = l.id
            """,
            "tables: [item]");
    assertThat(SqliteFixture.scanRows(catalog, 0))
        .containsExactlyInAnyOrder("[1, null, null, null]", "[2, online, 09:00:00, 7]");
  }

  @Test
  void newColumnOfASubqueryTakesNoUnqualifiedName() throws Exception {
    checkNewColumnIsHidden(
        "unqualified",
        "SELECT title, (SELECT note FROM loan) AS note FROM gift",
        "ALTER TABLE loan ADD note VARCHAR(20) DEFAULT 'private'");
  }

  @Test
  void newColumnOfAUnionTakesNoAcceptedPosition() throws Exception {
    checkNewColumnIsHidden(
        "positional",
        "SELECT * FROM gift UNION ALL SELECT * FROM loan",
        "ALTER TABLE loan DROP remark, ADD donor VARCHAR(20) DEFAULT 'private'");
  }

  private void checkNewColumnIsHidden(String database, String viewSql, String changeSql)
      throws Exception {
    Catalog catalog =
        createCatalog(
            database,
            """
            CREATE TABLE gift (title TEXT, note TEXT); INSERT INTO gift VALUES ('a', 'b');
            CREATE TABLE loan (title TEXT, remark TEXT); INSERT INTO loan VALUES ('c', 'd')
            """,
            "tables: []\nviews:\n  v: " + viewSql);
    catalog.restrictLayout(new Catalog.Acceptance(null, _ -> {}));
    server.executeSql(database, changeSql);
    List<String> rows =
        catalog.refreshLayout().tables().isEmpty() ? List.of() : SqliteFixture.scanRows(catalog, 0);
    assertThat(rows).noneMatch(row -> row.contains("private"));
  }

  @Test
  void lockedTableThatIsNotAcceptedFailsNoOther() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createCatalog("unaccepted", "CREATE TABLE letter (title TEXT)", "tables: all");
    catalog.restrictLayout(new Catalog.Acceptance(null, _ -> {}));
    try (Connection member = server.openConnection("unaccepted")) {
      Jdbc.executeSql(member, "CREATE TABLE staging (title TEXT)");
      Jdbc.executeSql(member, "BEGIN; LOCK TABLE staging");
      assertThat(catalog.refreshLayout().tables())
          .extracting(Table::name)
          .containsExactly("letter");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newTableThatDiffersInCaseReplacesNoListedOne(boolean dropsListedTable) throws Exception {
    String database = "cased_" + dropsListedTable;
    String listedSql = isPostgres() ? "\"Letter\"" : "Letter";
    Catalog catalog =
        createCatalog(database, "CREATE TABLE " + listedSql + " (title TEXT)", "tables: [letter]");
    catalog.restrictLayout(new Catalog.Acceptance(null, _ -> {}));
    server.executeSql(
        database,
        "CREATE TABLE letter (private_note TEXT)"
            + (dropsListedTable ? "; DROP TABLE " + listedSql : ""));
    assertThat(catalog.refreshLayout().tables()).isEmpty();
    assertThat(catalog.getSchema().omissions().problems())
        .singleElement()
        .asString()
        .contains("`Letter`", "`letter`");
  }

  @Test
  void viewReadsTheClockInAServerTimeZoneThatDiffersFromThatOfTheLog() throws Exception {
    assumeTrue(isPostgres());
    server.executeSql("postgres", "ALTER SYSTEM SET log_timezone = 'UTC'");
    server.stopProcess();
    server.startProcess();
    assertThat(
            SqliteFixture.scanRows(createCatalog("server_zone", "SELECT 1", ZONE_OFFSET_VIEW), 0))
        .containsExactly("[9]");
  }

  @Test
  void openConnectionFollowsAReloadedServerTimeZone() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog = createCatalog("reloaded_zone", "SELECT 1", ZONE_OFFSET_VIEW);
    Task task =
        createTask(catalog.getLayout(), selectAll(), createGoal(List.of(createAtom(0, 0)), 0));
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      assertThat(formatRows(runTask(evaluator, task))).containsExactly("[9]");
      reloadServerZone("Etc/GMT+8");
      assertThat(formatRows(runTask(evaluator, task))).containsExactly("[-8]");
    } finally {
      reloadServerZone("Asia/Tokyo");
    }
  }

  @Test
  void connectionBehindAPoolerFollowsAReloadedServerTimeZone() throws Exception {
    assumeTrue(isPostgres());
    server.createDatabase("pooled_zone", "SELECT 1");
    Catalog catalog =
        SqliteFixture.openCatalog(
            directory,
            "database: %s\ndatabase_user: postgres\n".formatted(server.startPooler("pooled_zone"))
                + ZONE_OFFSET_VIEW);
    Task task =
        createTask(catalog.getLayout(), selectAll(), createGoal(List.of(createAtom(0, 0)), 0));
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      assertThat(formatRows(runTask(evaluator, task))).containsExactly("[9]");
      reloadServerZone("Etc/GMT+8");
      assertThat(formatRows(runTask(evaluator, task))).containsExactly("[-8]");
    } finally {
      reloadServerZone("Asia/Tokyo");
    }
  }

  @Test
  void openConnectionFollowsAChangedGlobalTimeZone() throws Exception {
    assumeFalse(isPostgres());
    Catalog catalog =
        createCatalog(
            "global_zone",
            "DO 0",
            "tables: []\nviews:\n  v: SELECT timestampdiff(HOUR, utc_timestamp(), now()) AS offset_hours");
    Task task =
        createTask(catalog.getLayout(), selectAll(), createGoal(List.of(createAtom(0, 0)), 0));
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      assertThat(formatRows(runTask(evaluator, task))).containsExactly("[9]");
      server.executeSql("global_zone", "SET GLOBAL time_zone = '-08:00'");
      assertThat(formatRows(runTask(evaluator, task))).containsExactly("[-8]");
    } finally {
      server.executeSql("global_zone", "SET GLOBAL time_zone = '+09:00'");
    }
  }

  private void reloadServerZone(String zone) throws Exception {
    String previousLoadTime = readConfigLoadTime();
    server.executeSql("postgres", "ALTER SYSTEM SET timezone = '" + zone + "'");
    server.executeSql("postgres", "SELECT pg_reload_conf()");
    waitUntil("the server has reloaded", () -> !readConfigLoadTime().equals(previousLoadTime));
  }

  private String readConfigLoadTime() throws Exception {
    try (Connection connection = server.openConnection("postgres")) {
      return Jdbc.queryColumn(connection, "SELECT pg_conf_load_time()").getFirst();
    }
  }

  @Test
  void slowPrefixSearchBlocksNoConnectionAndIsCancelled() throws Exception {
    assumeFalse(isPostgres());
    Catalog catalog =
        createCatalog(
            "slow_prefix",
            "CREATE TABLE t (name VARCHAR(9)); INSERT INTO t VALUES ('Goethe')",
            "tables: []\nviews: {v: SELECT name FROM t WHERE sleep(600) = 0}");
    Domain domain = Domain.ofPattern(new LikePattern("Goe%", false, false));
    Task task =
        createTask(
            catalog.getLayout(),
            Subqueries.selectDomain(0, domain),
            createGoal(List.of(createAtom(0, 0)), 0));
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog);
        Connection connection = server.openConnection("slow_prefix")) {
      var result = Subqueries.submitTask(evaluator, task);
      waitUntil("the search runs", () -> hasSleepingStatement(connection));
      assertThat(catalog.refreshLayout().tables()).hasSize(1);
      task.deadline().cancel();
      assertThat(result.join().failure()).isEqualTo(UnreachedReason.TIMEOUT);
      waitUntil("the search has ended", () -> !hasSleepingStatement(connection));
    }
  }

  private static boolean hasSleepingStatement(Connection connection) throws Exception {
    return Jdbc.queryRows(connection, "SHOW PROCESSLIST").stream()
        .anyMatch(row -> row[6].equals("User sleep"));
  }

  @Test
  void foreignKeyJoinsATableWithAnInvisiblePrimaryKey() throws Exception {
    assumeFalse(isPostgres());
    Catalog catalog =
        createCatalog(
            "invisible_key",
            """
            CREATE TABLE unit (id INT AUTO_INCREMENT INVISIBLE PRIMARY KEY, code VARCHAR(9) UNIQUE);
            CREATE TABLE letter (code VARCHAR(9), FOREIGN KEY (code) REFERENCES unit (code));
            INSERT INTO unit VALUES ('StA'); INSERT INTO letter VALUES ('STA')
            """,
            "tables: all");
    assertThat(SqliteFixture.scanRows(catalog, 0)).containsExactly("[StA]");
  }

  @Test
  void invisibleColumnIsPublishedOnlyAsPartOfAKey() throws Exception {
    assumeFalse(isPostgres());
    Catalog catalog =
        createCatalog(
            "invisible_columns",
            """
            CREATE TABLE map (nr INT INVISIBLE AUTO_INCREMENT PRIMARY KEY, title TEXT, price INT INVISIBLE, code VARBINARY(2) INVISIBLE UNIQUE);
            CREATE TABLE sheet (label TEXT, map_nr INT INVISIBLE, map_code VARBINARY(2),
              FOREIGN KEY (map_nr) REFERENCES map (nr), FOREIGN KEY (map_code) REFERENCES map (code));
            INSERT INTO map (title, price, code) VALUES ('Town', 9, x'0a');
            INSERT INTO sheet (label, map_nr, map_code) VALUES ('North', 1, x'0a')
            """,
            "tables: all");
    assertThat(SqliteFixture.scanRows(catalog, 0)).containsExactly("[Town, 1, 0a]");
    assertThat(SqliteFixture.scanRows(catalog, 1)).containsExactly("[North, 0a, 1]");
    assertThat(catalog.getLayout().tables().getFirst().primaryKey()).containsExactly(1);
    assertThat(SqliteFixture.listColumns(catalog, Column::local))
        .containsExactly("map.nr", "sheet.map_nr");
  }

  @Test
  void generatedInvisibleKeyIsThePrimaryKeyAlthoughTheServerHidesIt() throws Exception {
    assumeTrue(engine == Engine.MYSQL);
    String hidingSql = "SET GLOBAL show_gipk_in_create_table_and_information_schema = ";
    try {
      Catalog catalog =
          createCatalog(
              "generated_key",
              "SET sql_generate_invisible_primary_key = ON; CREATE TABLE map (title TEXT); INSERT INTO map VALUES ('Town');"
                  + (hidingSql + "OFF"),
              "tables: all");
      assertThat(SqliteFixture.scanRows(catalog, 0)).containsExactly("[Town, 1]");
      assertThat(catalog.getLayout().tables().getFirst().primaryKey()).containsExactly(1);
      assertThat(SqliteFixture.listColumns(catalog, Column::local))
          .containsExactly("map.my_row_id");
    } finally {
      server.executeSql("mysql", hidingSql + "ON");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "INVISIBLE"})
  void systemVersioningExtendsNoKey(String visibility) throws Exception {
    assumeTrue(engine == Engine.MARIADB);
    Catalog catalog =
        createCatalog(
            "versioned_" + visibility.length(),
            """
            CREATE TABLE deed (nr INT PRIMARY KEY, serial INT UNIQUE,
              valid_from TIMESTAMP(6) GENERATED ALWAYS AS ROW START %1$s, valid_to TIMESTAMP(6) GENERATED ALWAYS AS ROW END %1$s,
              PERIOD FOR SYSTEM_TIME (valid_from, valid_to)) WITH SYSTEM VERSIONING
            """
                .formatted(visibility),
            "tables: all");
    Table deed = catalog.getLayout().tables().getFirst();
    assertThat(deed.columns()).hasSize(visibility.isEmpty() ? 4 : 2);
    assertThat(deed.primaryKey()).containsExactly(0);
    assertThat(SqliteFixture.listColumns(catalog, Column::local)).containsExactly("deed.nr");
    assertThat(SqliteFixture.listColumns(catalog, Column::unique))
        .containsExactly("deed.nr", "deed.serial");
  }

  @Test
  void vectorReadsAsNullInTablesAndViews() throws Exception {
    assumeTrue(engine == Engine.MYSQL);
    Catalog catalog =
        createCatalog(
            "vectors",
            "CREATE TABLE t (n INTEGER, embedding VECTOR(2)); INSERT INTO t VALUES (1, string_to_vector('[1, 2]'))",
            "tables: all\nviews: {v: SELECT * FROM t}");
    assertThat(SqliteFixture.scanRows(catalog, 0)).containsExactly("[1, null]");
    assertThat(SqliteFixture.scanRows(catalog, 1)).containsExactly("[1, null]");
  }
}
