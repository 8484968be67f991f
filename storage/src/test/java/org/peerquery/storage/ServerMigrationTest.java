package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.storage.Subqueries.UNUSED;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.runBatch;
import static org.peerquery.storage.Subqueries.runTask;
import static org.peerquery.storage.Subqueries.selectAll;
import static org.peerquery.storage.Subqueries.selectDomain;
import static org.peerquery.storage.Subqueries.selectValue;

import java.math.BigDecimal;
import java.sql.Connection;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.logic.Domain;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Table;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.DatabaseServer.Engine;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.TableScan;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

/** After a change of the database, an open evaluator answers as a new session does. */
class ServerMigrationTest extends ServerEngineFixture {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 2);
  private static final int MIGRATION_COUNT = 10;

  /** More than the executions after which the PostgreSQL driver prepares a statement. */
  private static final int WARM_UP_COUNT = 12;

  private static final String POSTGRES_TABLES_SQL =
      """
      CREATE SCHEMA overlay; CREATE SCHEMA extensions; CREATE EXTENSION citext;
      ALTER DATABASE %1$s SET search_path = overlay, public, extensions;
      CREATE TABLE public.letter (title text, width numeric); CREATE INDEX ON letter (title text_pattern_ops);
      INSERT INTO letter VALUES ('Ode', 1.5), ('Oper', 2.5), ('ode', 3.5);
      CREATE FUNCTION public.count_letters() RETURNS numeric STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) + 0.5 FROM letter); END'
      """;

  private static final List<String> POSTGRES_VIEWS =
      List.of(
          "SELECT title, width FROM letter",
          "SELECT title, count_letters() AS width FROM public.letter",
          "SELECT to_char('03.04.05'::text::date, 'YYYY-MM-DD') AS title, 1.5 AS width");

  /** Each keeps the names of the columns. {@code %2$d} is a new number. */
  private static final List<String> POSTGRES_MIGRATIONS =
      List.of(
          "DROP TABLE IF EXISTS overlay.letter; CREATE TABLE overlay.letter AS SELECT title || %2$d AS title, width FROM public.letter LIMIT 2",
          "DROP TABLE IF EXISTS overlay.letter",
          "INSERT INTO letter VALUES ('Ode %2$d', %2$d.25)",
          """
          CREATE COLLATION IF NOT EXISTS public.caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
          DROP INDEX IF EXISTS letter_title_idx; ALTER TABLE letter ALTER title TYPE text COLLATE caseless\
          """,
          "DROP INDEX IF EXISTS letter_title_idx; ALTER TABLE letter ALTER title TYPE citext",
          "ALTER EXTENSION citext SET SCHEMA extensions",
          "ALTER DATABASE %1$s SET DateStyle = 'ISO, DMY'",
          "ALTER DATABASE %1$s SET DateStyle = 'ISO, YMD'");

  private static final String MARIADB_TABLES_SQL =
      """
      CREATE TABLE letter (title VARCHAR(40), width DECIMAL(6, 1), KEY (title));
      INSERT INTO letter VALUES ('Ode', 1.5), ('Oper', 2.5), ('ode', 3.5);
      CREATE DATABASE %1$s_other; CREATE TABLE %1$s_other.deed (title VARCHAR(40) CHARACTER SET latin1, width DECIMAL(6, 1));
      INSERT INTO %1$s_other.deed SELECT * FROM letter
      """;

  private static final List<String> MARIADB_VIEWS =
      List.of(
          "SELECT title, width FROM %1$s_other.deed",
          "SELECT title, width / 7 AS width FROM letter");

  private static final List<String> MARIADB_MIGRATIONS =
      List.of(
          "ALTER TABLE %1$s_other.deed MODIFY width DECIMAL(7, 2); INSERT INTO %1$s_other.deed VALUES ('Oase', %2$d.25)",
          "ALTER TABLE letter MODIFY width DECIMAL(8, 3); INSERT INTO letter VALUES ('Ort', %2$d.125)",
          "ALTER TABLE %1$s_other.deed CONVERT TO CHARACTER SET utf8mb4; INSERT INTO %1$s_other.deed VALUES ('Łódź %2$d', 0.5)",
          "ALTER TABLE letter CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_bin",
          "SET GLOBAL div_precision_increment = 8",
          "SET GLOBAL div_precision_increment = DEFAULT");

  @Test
  void answersAfterRandomMigrationsEqualThoseOfANewSession() throws Exception {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      String database = "migrated" + seed;
      List<String> viewSqls =
          (isPostgres() ? POSTGRES_VIEWS : MARIADB_VIEWS)
              .stream().map(sql -> sql.formatted(database)).toList();
      StringBuilder config = new StringBuilder("tables: [letter]\nviews:\n");
      viewSqls.forEach(sql -> config.append("  v%d: %s\n".formatted(viewSqls.indexOf(sql), sql)));
      Catalog catalog =
          createCatalog(
              database,
              (isPostgres() ? POSTGRES_TABLES_SQL : MARIADB_TABLES_SQL).formatted(database),
              config.toString());
      List<String> migrations = isPostgres() ? POSTGRES_MIGRATIONS : MARIADB_MIGRATIONS;
      SplittableRandom random = new SplittableRandom(seed);
      StringBuilder history = new StringBuilder("seed " + seed);
      try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
        for (int step = 0; step < MIGRATION_COUNT; step++) {
          for (int index = 0; index <= viewSqls.size(); index++) {
            String sql = index == 0 ? "SELECT * FROM letter" : viewSqls.get(index - 1);
            compareAnswers(
                evaluator, catalog, index, readPlainRows(database, sql), history + "\n" + sql);
          }
          String sql =
              migrations.get(random.nextInt(migrations.size())).formatted(database, step + 10);
          history.append('\n').append(sql);
          server.executeSql(database, sql);
        }
      } finally {
        if (!isPostgres()) {
          server.executeSql(database, "SET GLOBAL div_precision_increment = DEFAULT");
        }
      }
    }
  }

  /** On PostgreSQL the driver hides the database's DateStyle from the session. */
  private List<String[]> readPlainRows(String database, String sql) throws Exception {
    try (Connection plain = server.openConnection(database)) {
      if (isPostgres()) {
        Jdbc.queryRows(
            plain,
            """
            SELECT set_config('DateStyle', split_part(setting, '=', 2), false) FROM pg_db_role_setting, unnest(setconfig) AS setting
            WHERE setting LIKE 'DateStyle%' AND setdatabase = (SELECT oid FROM pg_database WHERE datname = current_database())
            """);
      }
      return Jdbc.queryRows(plain, sql);
    }
  }

  private static void compareAnswers(
      DatabaseEvaluator evaluator,
      Catalog catalog,
      int tableIndex,
      List<String[]> rows,
      String description) {
    List<String> titles = rows.stream().map(row -> row[0]).toList();
    assertThat(readColumn(evaluator, catalog, tableIndex, 0, selectAll()))
        .as(description)
        .hasSameElementsAs(titles);
    assertThat(readColumn(evaluator, catalog, tableIndex, 0, selectPrefix("O")))
        .as(description)
        .hasSameElementsAs(titles.stream().filter(title -> title.startsWith("O")).toList());
    for (String[] row : rows) {
      assertThat(readColumn(evaluator, catalog, tableIndex, 0, selectValue(0, row[0])))
          .as(description)
          .containsOnly(row[0]);
      BigDecimal width = new BigDecimal(row[1]).stripTrailingZeros();
      assertThat(readColumn(evaluator, catalog, tableIndex, 1, selectValue(0, width)))
          .as(description)
          .containsOnly(width.toPlainString());
    }
  }

  private static Selection selectPrefix(String prefix) {
    return selectDomain(0, Domain.ofPattern(new LikePattern(prefix + "%", false, false)));
  }

  private static Task createColumnTask(
      Catalog catalog, int tableIndex, int column, Selection selection) {
    int columnCount = catalog.getLayout().tables().get(tableIndex).columns().size();
    int[] variables = new int[Math.max(columnCount, column + 1)];
    Arrays.fill(variables, UNUSED);
    variables[column] = 0;
    return createTask(
        catalog.getLayout(), selection, createGoal(List.of(createAtom(tableIndex, variables)), 0));
  }

  /** Plans again for a new layout, as a coordinator does. */
  private static List<String> readColumn(
      DatabaseEvaluator evaluator,
      Catalog catalog,
      int tableIndex,
      int column,
      Selection selection) {
    SubqueryResult result =
        runTask(evaluator, createColumnTask(catalog, tableIndex, column, selection));
    if (result.failure() == UnreachedReason.LAYOUT_CHANGED) {
      result = runTask(evaluator, createColumnTask(catalog, tableIndex, column, selection));
    }
    return formatRows(result).stream().map(row -> row.substring(1, row.length() - 1)).toList();
  }

  @Test
  void literalNowIsTheTimeOfEachRead() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createCatalog(
            "clock",
            "CREATE TABLE letter (title text, shown timestamptz)",
            "tables: []\nviews:\n  v: SELECT title FROM letter WHERE shown <= 'now'");
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      for (int count = 1; count <= WARM_UP_COUNT; count++) {
        server.executeSql("clock", "INSERT INTO letter VALUES ('%d', now())".formatted(count));
        assertThat(readColumn(evaluator, catalog, 0, 0, selectAll())).hasSize(count);
      }
    }
  }

  @Test
  void movedExtensionOrRenamedCollationFailsNoRead() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createCatalog(
            "moved",
            """
            CREATE EXTENSION citext; CREATE SCHEMA extensions; ALTER DATABASE moved SET search_path = public, extensions;
            CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
            CREATE TABLE unit (a citext UNIQUE, b text COLLATE caseless UNIQUE); INSERT INTO unit VALUES ('StA', 'StA');
            CREATE TABLE item (a citext REFERENCES unit (a), b text COLLATE caseless REFERENCES unit (b)); INSERT INTO item VALUES ('STA', 'STA')
            """,
            "tables: all");
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      server.executeSql("moved", "ALTER EXTENSION citext SET SCHEMA extensions");
      assertThat(readColumn(evaluator, catalog, 0, 0, selectAll())).containsExactly("StA");
      server.executeSql("moved", "ALTER COLLATION caseless RENAME TO folded");
      assertThat(readColumn(evaluator, catalog, 0, 1, selectAll())).containsExactly("StA");
    }
  }

  @Test
  void dropOfAHidingTableInvalidatesAnEarlierSnapshot() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createCatalog(
            "hidden",
            """
            CREATE SCHEMA "Overlay"; ALTER DATABASE hidden SET search_path = "Overlay", public;
            CREATE TABLE public.letter (title text); CREATE TABLE "Overlay".letter AS SELECT 'Ode'::text AS title
            """,
            "tables: [letter]");
    PublishedTable table = catalog.getSchema().tables().getFirst();
    try (Session session = Catalog.createSession(catalog.getConfig())) {
      session.beginSnapshot(() -> false);
      server.executeSql("hidden", "INSERT INTO public.letter TABLE letter; DROP TABLE letter");
      try (Cursor cursor =
          session.openCursor(table, TableScan.selectAllColumns(table), Probe.SCAN)) {
        assertThat(cursor.advanceRow()).isFalse();
      }
      // The table's hash cannot tell, since the name is resolved as of now.
      assertThat(session.validateSnapshot()).isFalse();
      catalog.refreshLayout();
      server.executeSql("hidden", "CREATE TABLE \"Overlay\".letter (title text)");
      table = catalog.getSchema().tables().getFirst();
      session.close();
      session.beginSnapshot(() -> false);
      server.executeSql("hidden", "DROP TABLE letter");
      session.openCursor(table, TableScan.selectAllColumns(table), Probe.SCAN).close();
      assertThat(session.validateSnapshot()).isFalse();
    }
  }

  @Test
  void correctedEnumLabelEndsTheFilters() throws Exception {
    assumeTrue(engine == Engine.MARIADB);
    Catalog catalog =
        createCatalog(
            "labels",
            "CREATE TABLE letter (kind ENUM('brief', 'Karte')) STATS_PERSISTENT = 0; INSERT INTO letter VALUES ('brief')",
            "tables: all");
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      waitUntil(
          "the member has a summary",
          () ->
              readColumn(evaluator, catalog, 0, 0, selectValue(0, "Brief")).isEmpty()
                  && Subqueries.findSummary(evaluator) != null);
      server.executeSql("labels", "ALTER TABLE letter MODIFY kind ENUM('Brief', 'Karte')");
      assertThat(Subqueries.findSummary(evaluator)).isNull();
      assertThat(readColumn(evaluator, catalog, 0, 0, selectValue(0, "Brief")))
          .containsExactly("Brief");
    }
  }

  private Catalog createRespelledCatalog(String database) throws Exception {
    return createCatalog(
        database,
        """
        CREATE TABLE box (code VARCHAR(9) PRIMARY KEY); CREATE TABLE item (id INT PRIMARY KEY, box_code VARCHAR(9), KEY (box_code));
        CREATE TABLE sheet (id INT PRIMARY KEY, item_id INT, FOREIGN KEY (item_id) REFERENCES item (id));
        INSERT INTO box VALUES ('StA 1'); INSERT INTO item VALUES (1, 'StA 1'); INSERT INTO sheet VALUES (1, 1)
        """,
        """
        tables: [item, sheet]
        views: {visible_box: SELECT code FROM box}
        primary_keys: {visible_box: code}
        references: {item.box_code: visible_box.code}
        records: {item: box_code, sheet: item_id}
        """);
  }

  @Test
  void recordOfAGrandchildHasTheCurrentSpelling() throws Exception {
    assumeFalse(isPostgres());
    Catalog catalog = createRespelledCatalog("grandchild");
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      List<String> records = readColumn(evaluator, catalog, 1, 2, selectAll());
      server.executeSql(
          "grandchild", "INSERT INTO item VALUES (2, 'STA 1'); INSERT INTO sheet VALUES (2, 2)");
      assertThat(readColumn(evaluator, catalog, 1, 2, selectAll())).hasSameElementsAs(records);
    }
  }

  @Test
  void batchedPrefixesFindARespelledRow() throws Exception {
    assumeFalse(isPostgres());
    Catalog catalog = createRespelledCatalog("batched");
    server.executeSql("batched", "INSERT INTO item VALUES (2, 'STA 1')");
    catalog.refreshLayout();
    Task task =
        createTask(
            catalog.getLayout(),
            selectPrefix("StA"),
            createGoal(List.of(createAtom(0, 1, 0)), 0, 1));
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      for (int count = 0; count < WARM_UP_COUNT; count++) {
        for (SubqueryResult result : runBatch(evaluator, List.of(task, task, task))) {
          assertThat(formatRows(result)).containsExactlyInAnyOrder("[StA 1, 1]", "[StA 1, 2]");
        }
      }
    }
  }

  @Test
  void viewIsWithheldIfANewColumnCanChangeWhatItsFunctionReads() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createCatalog(
            "functions",
            """
            CREATE TABLE gift (note text); CREATE TABLE loan (id int); INSERT INTO gift VALUES ('open'); INSERT INTO loan VALUES (1);
            CREATE FUNCTION read_name() RETURNS text LANGUAGE sql AS 'SELECT (SELECT note FROM loan) FROM gift';
            CREATE FUNCTION read_row() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT to_jsonb(l)::text FROM loan l); END';
            CREATE FUNCTION read_nested() RETURNS text LANGUAGE sql AS 'SELECT read_row()';
            CREATE FUNCTION read_id() RETURNS text LANGUAGE sql AS 'SELECT max(l.id)::text FROM public.loan AS l';
            CREATE VIEW by_name AS SELECT read_name() AS x; CREATE VIEW harmless AS SELECT read_id() AS x
            """,
            "tables: [by_name, harmless]\nviews: {by_row: SELECT read_nested() AS x}");
    catalog.restrictLayout(new Catalog.Acceptance(null, _ -> {}));
    Task byName = createColumnTask(catalog, 0, 0, selectAll());
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      assertThat(formatRows(runTask(evaluator, byName))).containsExactly("[open]");
      server.executeSql("functions", "ALTER TABLE loan ADD note text DEFAULT 'secret'");
      assertThat(runTask(evaluator, byName).failure()).isEqualTo(UnreachedReason.LAYOUT_CHANGED);
      assertThat(catalog.getLayout().tables()).extracting(Table::name).containsExactly("harmless");
      catalog.acceptView("by_name");
      assertThat(readColumn(evaluator, catalog, 0, 0, selectAll())).containsExactly("secret");
    }
  }

  @Test
  @ExpectedToFail("the SELECT and EXECUTE privileges show no definition of a function")
  void newColumnLeaksThroughNoFunctionOfMariaDb() throws Exception {
    assumeTrue(engine == Engine.MARIADB);
    Catalog catalog =
        createCatalog(
            "hidden_function",
            """
            CREATE TABLE gift (note TEXT); CREATE TABLE loan (id INT); INSERT INTO gift VALUES ('open'); INSERT INTO loan VALUES (1);
            CREATE FUNCTION read_name() RETURNS TEXT READS SQL DATA RETURN (SELECT (SELECT note FROM loan) FROM gift);
            CREATE VIEW by_name AS SELECT read_name() AS x
            """,
            "tables: [by_name]");
    catalog.restrictLayout(new Catalog.Acceptance(null, _ -> {}));
    server.executeSql("hidden_function", "ALTER TABLE loan ADD note TEXT DEFAULT 'secret'");
    assertThat(catalog.refreshLayout().tables()).isEmpty();
  }
}
