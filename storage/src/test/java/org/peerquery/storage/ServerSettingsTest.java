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
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.logic.Domain;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Selection;
import org.peerquery.model.Table;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.DatabaseServer.Engine;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.server.ServerSession;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

/** A view reads as in a plain session of its role, without the server's silent limits. */
class ServerSettingsTest extends ServerEngineFixture {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 8);

  /** The values to draw by name. */
  private static final Map<String, List<String>> POSTGRES_SETTINGS =
      new TreeMap<>(
          Map.of(
              "DateStyle", List.of("'ISO, DMY'", "'German'", "'SQL, Euro'", "'YMD'", "'Postgres'"),
              "TimeZone", List.of("'America/Lima'", "'Asia/Kolkata'"),
              "IntervalStyle", List.of("'iso_8601'", "'sql_standard'"),
              "array_nulls", List.of("off"),
              "default_transaction_isolation", List.of("'serializable'", "'read uncommitted'"),
              "extra_float_digits", List.of("-5"),
              "gin_fuzzy_search_limit", List.of("5"),
              "quote_all_identifiers", List.of("on"),
              "standard_conforming_strings", List.of("off"),
              "transform_null_equals", List.of("on")));

  private static final String POSTGRES_TABLES_SQL =
      """
      CREATE EXTENSION dblink; CREATE EXTENSION pg_trgm; CREATE EXTENSION citext;
      CREATE TABLE letter AS SELECT CASE WHEN n % 10 = 0 THEN 'harvest ' ELSE 'invoice ' END || n AS x FROM generate_series(1, 3000) AS n;
      CREATE INDEX ON letter USING gin (x gin_trgm_ops); ANALYZE letter;
      CREATE TABLE deed (x text); INSERT INTO deed VALUES ('03.04.05');
      CREATE TABLE unit (code citext PRIMARY KEY); CREATE TABLE item (x citext REFERENCES unit);
      INSERT INTO unit VALUES ('StA'); INSERT INTO item VALUES ('STA');
      ALTER DATABASE random_settings SET enable_seqscan = off; ALTER DATABASE random_settings SET jit = off
      """;

  private static final List<String> POSTGRES_VIEWS =
      List.of(
          "SELECT to_char(x::date, 'YYYY-MM-DD') AS x FROM deed",
          "SELECT to_char(to_timestamp(0), 'HH24:MI') AS x",
          "SELECT (interval '1 day 2 hours')::text AS x",
          "SELECT concat(('{NULL}'::text[])[1] IS NULL, ' ', 1 = NULL, ' ', length('\\t')) AS x",
          "SELECT (1 / 3::float8)::text AS x",
          "SELECT count(*)::text AS x FROM letter WHERE x LIKE '%harvest%'");

  private static final Map<String, List<String>> MARIADB_SETTINGS =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("cte_max_recursion_depth", List.of("2000")),
              Map.entry("default_regex_flags", List.of("'DOTALL'")),
              Map.entry("default_week_format", List.of("1", "3")),
              Map.entry("div_precision_increment", List.of("0", "9")),
              Map.entry("group_concat_max_len", List.of("4", "1024")),
              Map.entry("init_connect", List.of("'SET time_zone = \"-03:00\"'")),
              Map.entry("lc_time_names", List.of("'de_DE'")),
              Map.entry("max_error_count", List.of("0")),
              Map.entry("max_recursive_iterations", List.of("1", "10")),
              Map.entry("max_sort_length", List.of("64")),
              Map.entry("sql_mode", List.of("''", "'ANSI'", "'NO_BACKSLASH_ESCAPES'")),
              Map.entry("sql_select_limit", List.of("0", "1")),
              Map.entry("time_zone", List.of("'+05:30'")),
              Map.entry("tmp_table_size", List.of("1024", "65536"))));

  private static final String MARIADB_TABLES_SQL =
      """
      CREATE TABLE letter (id INT PRIMARY KEY, x VARCHAR(200));
      INSERT INTO letter WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 900)
        SELECT i, concat(IF(i % 10 = 0, 'harvest ', 'invoice '), i) FROM n;
      CREATE TABLE note (body TEXT COLLATE utf8mb4_general_ci);
      INSERT INTO note SELECT concat(repeat('a', 2000), id % 2) FROM letter WHERE id <= 4;
      CREATE TABLE unit (code VARCHAR(9) PRIMARY KEY); CREATE TABLE item (x VARCHAR(9), FOREIGN KEY (x) REFERENCES unit (code));
      INSERT INTO unit VALUES ('StA'); INSERT INTO item VALUES ('STA');
      CREATE VIEW tree AS WITH RECURSIVE c AS (SELECT id, x, 0 AS depth FROM letter
        UNION ALL SELECT id, x, depth + 1 FROM c WHERE depth < 2) SELECT * FROM c
      """;

  private static final List<String> MARIADB_VIEWS =
      List.of(
          "SELECT concat_ws(' ', week('2021-01-03'), 2 / 3, monthname('1793-03-01'), from_unixtime(1), 1 || 0, length('\\n')) AS x",
          "SELECT concat('', concat('a', char(10 USING utf8mb4)) REGEXP 'a.') AS x",
          "SELECT group_concat(x ORDER BY id) AS x FROM letter",
          "SELECT concat('', count(*) OVER (PARTITION BY body)) AS x FROM note",
          "SELECT concat('', count(*)) AS x FROM tree",
          "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200) SELECT concat('', max(i)) AS x FROM n");

  /** What the plain session sets, where the server has it. */
  private static final Map<String, String> LIFTED_LIMITS =
      Map.of(
          "group_concat_max_len", "1000000",
          "max_recursive_iterations", "1000",
          "max_sort_length", "8192",
          "tmp_table_size", "100000000");

  /** The evaluator keeps its connections, which must follow each change. */
  @Test
  void randomSettingsChangeViewsAsInAPlainSession() throws Exception {
    String database = "random_settings";
    List<String> viewSqls = isPostgres() ? POSTGRES_VIEWS : MARIADB_VIEWS;
    StringBuilder config = new StringBuilder("tables: [item, letter, unit]\nviews:\n");
    for (int index = 0; index < viewSqls.size(); index++) {
      config.append("  v%d: |\n    %s\n".formatted(index, viewSqls.get(index)));
    }
    Catalog catalog =
        createCatalog(
            database, isPostgres() ? POSTGRES_TABLES_SQL : MARIADB_TABLES_SQL, config.toString());
    Selection harvest =
        Subqueries.selectDomain(0, Domain.ofPattern(new LikePattern("%harvest%", false, false)));
    List<String> resetSqls = new ArrayList<>();
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog);
        Connection administrator = server.openConnection(database)) {
      for (int seed = 0; seed < SEED_COUNT; seed++) {
        List<String> changeSqls = drawChanges(new SplittableRandom(seed), administrator, resetSqls);
        try {
          applyChanges(administrator, changeSqls);
          for (int index = 0; index < viewSqls.size(); index++) {
            assertThat(readRows(evaluator, catalog, 3 + index, selectAll()))
                .as("seed %d: %s after %s", seed, viewSqls.get(index), changeSqls)
                .hasSameElementsAs(readPlainRows(administrator, database, viewSqls.get(index)));
          }
          assertThat(readRows(evaluator, catalog, 1, harvest))
              .as("seed %d: %s", seed, changeSqls)
              .hasSize(isPostgres() ? 300 : 90);
          assertThat(SqliteFixture.scanRows(Catalog.openCatalog(catalog.getConfig()), 0))
              .as("seed %d: %s", seed, changeSqls)
              .containsExactly("[StA]");
        } finally {
          applyChanges(administrator, resetSqls);
          resetSqls.clear();
        }
      }
    }
  }

  /**
   * Returns the statements that set random values, and adds their inverses to {@code resetSqls}.
   */
  private List<String> drawChanges(
      SplittableRandom random, Connection administrator, List<String> resetSqls)
      throws SQLException {
    List<String> scopes =
        isPostgres()
            ? List.of(
                "ALTER SYSTEM SET", "ALTER DATABASE random_settings SET", "ALTER ROLE reader SET")
            : List.of("SET GLOBAL");
    List<String> sqls = new ArrayList<>();
    for (var setting : (isPostgres() ? POSTGRES_SETTINGS : MARIADB_SETTINGS).entrySet()) {
      String name = setting.getKey();
      for (String scope : scopes) {
        if (random.nextInt(scopes.size() + 1) == 0
            && (isPostgres() || hasVariable(administrator, name))) {
          List<String> values = setting.getValue();
          sqls.add(scope + " " + name + " = " + values.get(random.nextInt(values.size())));
          boolean isServerZone = name.equals("time_zone");
          resetSqls.add(scope + " " + name + " = " + (isServerZone ? "'+09:00'" : "DEFAULT"));
        }
      }
    }
    return sqls;
  }

  private static boolean hasVariable(Connection connection, String name) throws SQLException {
    return !Jdbc.queryRows(connection, "SHOW VARIABLES WHERE Variable_name = ?", name).isEmpty();
  }

  private void applyChanges(Connection administrator, List<String> sqls) throws SQLException {
    for (String sql : sqls) {
      Jdbc.executeSql(administrator, sql);
    }
    if (sqls.stream().anyMatch(sql -> sql.startsWith("ALTER SYSTEM"))) {
      String loadTimeSql = "SELECT extract(epoch FROM pg_conf_load_time())";
      List<String> previousLoadTime = Jdbc.queryColumn(administrator, loadTimeSql);
      Jdbc.executeSql(administrator, "SELECT pg_reload_conf()");
      waitUntil(
          "the server has reloaded",
          () -> !Jdbc.queryColumn(administrator, loadTimeSql).equals(previousLoadTime));
    }
  }

  /** On PostgreSQL, dblink logs in without the parameters of the JDBC driver. */
  private List<String> readPlainRows(Connection administrator, String database, String viewSql)
      throws SQLException {
    String sql = "SELECT concat('[', x, ']') FROM (" + viewSql + ") AS v";
    if (isPostgres()) {
      return Jdbc.queryColumn(
          administrator,
          "SELECT x FROM dblink(?::text, ?::text) AS plain (x text)",
          server.formatReaderConnectionInfo(database),
          "SET gin_fuzzy_search_limit = 0; SET extra_float_digits = 1; " + sql);
    }
    try (Connection plain = server.openReaderConnection(database)) {
      Jdbc.executeSql(plain, "SET sql_select_limit = 1000");
      for (Map.Entry<String, String> limit : LIFTED_LIMITS.entrySet()) {
        if (hasVariable(plain, limit.getKey())) {
          Jdbc.executeSql(plain, "SET " + limit.getKey() + " = " + limit.getValue());
        }
      }
      return Jdbc.queryColumn(plain, sql);
    }
  }

  private static List<String> readRows(
      DatabaseEvaluator evaluator, Catalog catalog, int tableIndex, Selection selection) {
    return formatRows(runTask(evaluator, createColumnTask(catalog, tableIndex, selection)));
  }

  /** Selects the last column, of at most two. */
  private static Task createColumnTask(Catalog catalog, int tableIndex, Selection selection) {
    boolean hasKey = catalog.getLayout().tables().get(tableIndex).columns().size() == 2;
    return createTask(
        catalog.getLayout(),
        selection,
        createGoal(
            List.of(
                hasKey ? createAtom(tableIndex, Subqueries.UNUSED, 0) : createAtom(tableIndex, 0)),
            0));
  }

  @Test
  void fieldOrderOfDatesHoldsBehindAPooler() throws Exception {
    assumeTrue(isPostgres());
    server.createDatabase("pooled", "ALTER DATABASE pooled SET DateStyle = 'ISO, DMY'");
    Catalog catalog =
        SqliteFixture.openCatalog(
            directory,
            "database: %s\ndatabase_user: postgres\n".formatted(server.startPooler("pooled"))
                + "tables: []\nviews:\n  v: SELECT '03.04.1793'::text::date AS written");
    assertThat(SqliteFixture.scanRows(catalog, 0)).containsExactly("[1793-04-03]");
  }

  @Test
  void recursionPassesTheDefaultLimitOfMariaDb() throws Exception {
    assumeTrue(engine == Engine.MARIADB);
    Catalog catalog =
        createCatalog(
            "deep_recursion",
            "DO 0",
            "tables: []\nviews:\n  v: WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1200) SELECT i FROM n");
    assertThat(SqliteFixture.scanRows(catalog, 0)).hasSize(1200);
  }

  @Test
  void recursionThatOutgrowsMemoryLosesNoRow() throws Exception {
    assumeTrue(engine == Engine.MARIADB);
    Catalog catalog =
        createCatalog(
            "wide_recursion",
            """
            CREATE TABLE unit (id INT PRIMARY KEY, parent_id INT, title VARCHAR(16000), KEY (parent_id));
            INSERT INTO unit VALUES (1, NULL, ''); INSERT INTO unit SELECT seq, 1, '' FROM seq_2_to_1000;
            INSERT INTO unit SELECT seq + 1000, seq, '' FROM seq_2_to_1000;
            CREATE VIEW tree AS WITH RECURSIVE c AS (SELECT id, title FROM unit WHERE parent_id IS NULL
              UNION ALL SELECT u.id, u.title FROM unit u JOIN c ON u.parent_id = c.id) SELECT title, id FROM c
            """,
            "tables: [tree]");
    assertThat(SqliteFixture.scanRows(catalog, 0)).hasSize(1999);
    assertThat(SqliteFixture.scanRows(catalog, 0)).hasSize(1999);
  }

  @Test
  void limitThatTruncatesAResultFailsTheRead() throws Exception {
    assumeFalse(isPostgres());
    List<String> viewSqls =
        List.of(
            "SELECT n FROM t WHERE n = 1 OR repeat(x, 100000000) IS NOT NULL",
            "SELECT n FROM t WHERE NOT concat(repeat(x, 50), 'b') REGEXP '^(a+)+$|b'",
            "WITH RECURSIVE c (n) AS (SELECT n FROM t WHERE n = 1 UNION ALL SELECT n + 1 FROM c) SELECT n FROM c WHERE n % 100000 = 1");
    Catalog catalog =
        createCatalog(
            "truncated",
            "CREATE TABLE t (n INT, x TEXT); INSERT INTO t VALUES (1, 'a'), (2, 'a')",
            viewSqls.stream()
                .map(sql -> "  v%d: %s\n".formatted(viewSqls.indexOf(sql), sql))
                .collect(Collectors.joining("", "tables: []\nviews:\n", "")));
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      for (int index = 0; index < viewSqls.size(); index++) {
        assertThat(runTask(evaluator, createColumnTask(catalog, index, selectAll())).failure())
            .as(viewSqls.get(index))
            .isEqualTo(UnreachedReason.DATABASE_ERROR);
      }
    }
    PublishedTable view = catalog.getSchema().tables().getFirst();
    try (ServerSession session = new ServerSession(catalog.getConfig())) {
      session.beginSnapshot(() -> false);
      Cursor cursor = session.openCursor(view, BitSet.valueOf(new long[] {1}), Probe.SCAN);
      assertThat(cursor.advanceRow()).isTrue();
      assertThatThrownBy(cursor::close).hasMessageContaining("max_allowed_packet");
    }
  }

  @Test
  void limitFailsTheReadAlthoughTheServerListsNoWarning() throws Exception {
    assumeFalse(isPostgres());
    try {
      Catalog catalog =
          createCatalog(
              "no_warnings",
              "CREATE TABLE t (x TEXT); INSERT INTO t VALUES ('a'); SET GLOBAL max_error_count = 0",
              "tables: []\nviews:\n  v: SELECT length(repeat(x, 100000000)) AS n FROM t");
      assertThatThrownBy(() -> SqliteFixture.scanRows(catalog, 0))
          .hasMessageContaining("truncated");
    } finally {
      server.executeSql("mysql", "SET GLOBAL max_error_count = DEFAULT");
    }
  }

  @Test
  void warningOfACastFailsNoRead() throws Exception {
    assumeFalse(isPostgres());
    Catalog catalog =
        createCatalog(
            "cast_warning",
            "CREATE TABLE t (x TEXT); INSERT INTO t VALUES ('1790 or later')",
            "tables: []\nviews:\n  v: SELECT CAST(x AS SIGNED) AS n FROM t");
    assertThat(SqliteFixture.scanRows(catalog, 0)).containsExactly("[1790]");
  }

  @Test
  void globalPointInTimeRevivesNoDeletedRow() throws Exception {
    assumeTrue(engine == Engine.MARIADB);
    try {
      Catalog catalog =
          createCatalog(
              "versioned",
              """
              CREATE TABLE t (x TEXT) WITH SYSTEM VERSIONING;
              SET timestamp = 1000000000; INSERT INTO t VALUES ('deleted');
              SET timestamp = DEFAULT; UPDATE t SET x = 'current';
              SET GLOBAL system_versioning_asof = '2010-01-01'
              """,
              "tables: [t]");
      assertThat(SqliteFixture.scanRows(catalog, 0)).containsExactly("[current]");
    } finally {
      server.executeSql("mysql", "SET GLOBAL system_versioning_asof = DEFAULT");
    }
  }

  @Test
  void urlOptionChangesNoTimeZone() throws Exception {
    assumeFalse(isPostgres());
    String settings =
        server
            .createDatabase("url_zone", "DO 0")
            .replace(
                "/url_zone",
                "/url_zone?timezone=UTC&connectionTimeZone=UTC&forceConnectionTimeZoneToSession=true");
    Catalog catalog =
        SqliteFixture.openCatalog(
            directory, settings + "tables: []\nviews:\n  v: SELECT hour(from_unixtime(1)) AS h");
    assertThat(SqliteFixture.scanRows(catalog, 0)).containsExactly("[9]");
  }

  @Test
  void overflowOfWarningsFailsOnlyAViewThatCanMeetALimit() throws Exception {
    assumeFalse(isPostgres());
    Catalog catalog =
        createCatalog(
            "many_warnings",
            """
            CREATE TABLE t (n INT PRIMARY KEY, x TEXT);
            INSERT INTO t WITH RECURSIVE c (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM c WHERE i < 256)
              SELECT a.i * 257 + b.i, '1790?' FROM c AS a, c AS b;
            CREATE VIEW stored_view AS SELECT CAST(x AS SIGNED) AS y, length(repeat(x, IF(n = 66000, 100000000, 1))) AS z FROM t
            """,
            """
            tables: [stored_view]
            views:
              v1: SELECT CAST(x AS SIGNED) AS y, length(repeat(x, IF(n = 66000, 100000000, 1))) AS z FROM t
              v2: SELECT CAST(x AS SIGNED) AS y, year(str_to_date(x, '%d.%m.%Y')) AS z FROM t WHERE n IN (n)
            """);
    for (int tableIndex : new int[] {0, 1}) {
      assertThatThrownBy(() -> SqliteFixture.scanRows(catalog, tableIndex))
          .hasMessageContainingAll("may be truncated", "max_error_count", "1790?");
    }
    assertThat(SqliteFixture.scanRows(catalog, 2)).hasSize(257 * 257);
  }

  @Test
  void viewKeepsGroupsApartThatDifferAfterSixteenKilobytes() throws Exception {
    assumeFalse(isPostgres());
    assertThat(readGroupSizes("long_groups", "TEXT", 60_000)).containsOnly("[1]");
  }

  @Test
  void viewThatSortsALongtextIsRead() throws Exception {
    assumeFalse(isPostgres());
    assertThat(readGroupSizes("long_type", "LONGTEXT COLLATE utf8mb4_unicode_ci", 1500))
        .containsExactly("[1]", "[1]");
  }

  @Test
  @ExpectedToFail("the server compares max_sort_length bytes of such a key, and gives no warning")
  void viewKeepsLongtextsApartThatDifferAfterSixteenKilobytes() throws Exception {
    assumeTrue(engine == Engine.MARIADB);
    assertThat(readGroupSizes("longer_groups", "LONGTEXT", 20_000)).containsOnly("[1]");
  }

  /** Groups two texts that differ after {@code prefixLength} characters. */
  private List<String> readGroupSizes(String database, String type, int prefixLength)
      throws Exception {
    Catalog catalog =
        createCatalog(
            database,
            "CREATE TABLE t (x %s); INSERT INTO t VALUES (concat(repeat('a', %2$d), 1)), (concat(repeat('a', %2$d), 2))"
                .formatted(type, prefixLength),
            "tables: []\nviews:\n  v: SELECT count(*) OVER (PARTITION BY x) AS n FROM t");
    return SqliteFixture.scanRows(catalog, 0);
  }

  @Test
  void viewIsWithheldIfItsFunctionReadsATableWithoutAPolicy() throws Exception {
    assumeTrue(isPostgres());
    String database = "function_policy";
    Catalog catalog =
        createCatalog(
            database,
            """
            CREATE TABLE letter (x text); INSERT INTO letter VALUES ('Ode');
            CREATE TABLE deed (x text); INSERT INTO deed VALUES ('Ode');
            ALTER TABLE deed ENABLE ROW LEVEL SECURITY; CREATE POLICY all_rows ON deed USING (true);
            CREATE FUNCTION read_static() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT x FROM letter); END';
            CREATE FUNCTION read_nested() RETURNS text LANGUAGE sql RETURN read_static();
            CREATE FUNCTION read_dynamic() RETURNS SETOF text LANGUAGE plpgsql AS $$BEGIN RETURN QUERY EXECUTE 'SELECT x FROM let' || 'ter'; END$$;
            CREATE FUNCTION read_as_owner() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT read_static()';
            CREATE FUNCTION clean(letter text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN trim(letter); END';
            CREATE FUNCTION read_guarded() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN read_static(); EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
            CREATE VIEW stored_view AS SELECT read_nested() AS x
            """,
            """
            tables: [stored_view]
            views:
              v1_dynamic: SELECT read_dynamic() AS x
              v2_after_policy: SELECT x FROM deed WHERE x = read_static()
              v3_guarded: SELECT read_guarded() AS x
              v4_as_owner: SELECT read_as_owner() AS x FROM deed
              v5_same_name: SELECT clean(x) AS x FROM deed
            """);
    catalog.restrictLayout(new Catalog.Acceptance(null, _ -> {}));
    var layout = catalog.getLayout();
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      for (int tableIndex = 0; tableIndex < 4; tableIndex++) {
        Task task = createColumnTask(catalog, tableIndex, selectAll());
        assertThat(formatRows(runTask(evaluator, task))).containsExactly("[Ode]");
        server.executeSql(database, "ALTER TABLE letter ENABLE ROW LEVEL SECURITY");
        assertThat(runTask(evaluator, task).failure()).isEqualTo(UnreachedReason.LAYOUT_CHANGED);
        assertThat(catalog.getLayout().tables())
            .extracting(Table::name)
            .containsExactly("v4_as_owner", "v5_same_name");
        assertThat(catalog.getSchema().omissions().problems())
            .hasSize(4)
            .allMatch(problem -> problem.contains("row-level security hides all rows of `letter`"));
        assertThat(readRows(evaluator, catalog, 0, selectAll())).containsExactly("[Ode]");
        assertThat(readRows(evaluator, catalog, 1, selectAll())).containsExactly("[Ode]");
        server.executeSql(database, "ALTER TABLE letter DISABLE ROW LEVEL SECURITY");
        assertThat(catalog.refreshLayout()).isEqualTo(layout);
      }
    }
  }

  @Test
  void tableWithoutAPolicyIsWithheldWithItsViewsUntilItHasOne() throws Exception {
    assumeTrue(isPostgres());
    String database = "no_policy";
    Catalog catalog =
        createCatalog(
            database,
            """
            CREATE TABLE letter (x text); INSERT INTO letter VALUES ('open'), ('closed');
            CREATE ROLE editor; GRANT SELECT ON letter TO editor;
            CREATE VIEW as_invoker WITH (security_invoker) AS SELECT x FROM letter;
            CREATE VIEW as_editor AS SELECT x FROM letter; ALTER VIEW as_editor OWNER TO editor;
            CREATE VIEW owner_view AS SELECT x FROM letter WHERE x = 'open'
            """,
            """
            tables: [as_editor, as_invoker, letter, owner_view]
            views:
              own_view: SELECT x FROM public.letter
              with_alias: SELECT x FROM owner_view AS letter
            """);
    catalog.restrictLayout(new Catalog.Acceptance(null, _ -> {}));
    var layout = catalog.getLayout();
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      for (int tableIndex = 0; tableIndex < 4; tableIndex++) {
        Task task = createColumnTask(catalog, tableIndex, selectAll());
        assertThat(formatRows(runTask(evaluator, task))).isNotEmpty();
        server.executeSql(
            database,
            """
            ALTER TABLE letter ENABLE ROW LEVEL SECURITY;
            DROP POLICY IF EXISTS open_rows ON letter; DROP POLICY IF EXISTS unrelated ON letter;
            CREATE POLICY unrelated ON letter FOR UPDATE USING (true)
            """);
        assertThat(runTask(evaluator, task).failure()).isEqualTo(UnreachedReason.LAYOUT_CHANGED);
        assertThat(catalog.getLayout().tables())
            .extracting(Table::name)
            .containsExactly("owner_view", "with_alias");
        assertThat(catalog.getSchema().omissions().problems())
            .hasSize(4)
            .allMatch(problem -> problem.contains("row-level security hides all rows of `letter`"));
        server.executeSql(
            database,
            "CREATE POLICY open_rows ON letter TO editor, pg_read_all_data USING (x = 'open')");
        assertThat(catalog.refreshLayout()).isEqualTo(layout);
        assertThat(formatRows(runTask(evaluator, task))).containsExactly("[open]");
      }
    }
  }

  @Test
  void replicaIsReadAlthoughItsDefaultLevelIsSerializable() throws Exception {
    assumeTrue(isPostgres());
    String settings =
        server.createDatabase(
            "replica",
            """
            CREATE TABLE letter (x text); INSERT INTO letter VALUES ('Ode');
            ALTER DATABASE replica SET default_transaction_isolation = 'serializable'
            """);
    try {
      server.restartPostgres(/* isStandby= */ true);
      Catalog catalog = SqliteFixture.openCatalog(directory, settings + "tables: [letter]");
      try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
        assertThat(readRows(evaluator, catalog, 0, selectAll())).containsExactly("[Ode]");
      }
    } finally {
      server.restartPostgres(/* isStandby= */ false);
    }
  }
}
