package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.runTask;
import static org.peerquery.storage.Subqueries.selectAll;

import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.model.Layout;
import org.peerquery.storage.DatabaseServer.Engine;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.storage.catalog.SchemaReader;
import org.peerquery.storage.catalog.TableScan;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

/** Each subquery reads one committed state, whatever the member's application does meanwhile. */
class ServerSnapshotTest extends ServerEngineFixture {
  private static final int LOOKUP_COUNT = 3000;

  private static final String TABLES =
      """
      CREATE TABLE person (id INTEGER PRIMARY KEY, name VARCHAR(30)) %1$s;
      CREATE TABLE letter (sender_id INTEGER, title VARCHAR(30)) %1$s;
      INSERT INTO person VALUES (1, 'Goethe'); INSERT INTO letter VALUES (1, 'by Goethe');
      CREATE VIEW stored_view AS SELECT * FROM letter;
      """;
  private static final String PUBLISHED =
      "tables: [person, letter, stored_view]\nviews: {own_view: SELECT * FROM letter}";

  /** Returns a task for the name and the title that {@code letterTable} links. */
  private static Task createJoin(Catalog catalog, String letterTable) {
    List<String> names = catalog.getLayout().tables().stream().map(table -> table.name()).toList();
    return createTask(
        catalog.getLayout(),
        selectAll(),
        createGoal(
            List.of(
                createAtom(names.indexOf("person"), 0, 1),
                createAtom(names.indexOf(letterTable), 0, 2)),
            1,
            2));
  }

  /** Checks the joins with {@code letterTables} while {@code sql} runs {@code writeCount} times. */
  private void checkDuringWrites(
      Catalog catalog, String database, String sql, int writeCount, String... letterTables) {
    List<Task> tasks = Arrays.stream(letterTables).map(name -> createJoin(catalog, name)).toList();
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      CompletableFuture<Void> writes =
          CompletableFuture.runAsync(
              () -> {
                try (Connection connection = server.openConnection(database)) {
                  for (int count = 0; count < writeCount; count++) {
                    Jdbc.executeSql(connection, sql);
                  }
                } catch (SQLException e) {
                  throw new AssertionError(e);
                }
              },
              command -> Thread.ofPlatform().start(command));
      do {
        for (Task task : tasks) {
          assertThat(formatRows(runTask(evaluator, task)))
              .as(sql)
              .containsExactly("[Goethe, by Goethe]");
        }
      } while (!writes.isDone());
      writes.join();
    }
  }

  @Test
  void reloadsAndRewritesAreAtomic() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createCatalog(
            "reloaded",
            TABLES.formatted("") + "CREATE MATERIALIZED VIEW materialized AS SELECT * FROM letter",
            PUBLISHED.replace("stored_view", "stored_view, materialized"));
    String renumbering = "UPDATE person SET id = id + 1;";
    String insertion = "INSERT INTO letter SELECT id, 'by Goethe' FROM person;";
    String view = "CREATE OR REPLACE VIEW stored_view AS SELECT * FROM letter;";
    String transaction = "BEGIN; %s SELECT pg_sleep(0.01); COMMIT";
    checkDuringWrites(
        catalog,
        "reloaded",
        transaction.formatted(
            renumbering
                + "TRUNCATE letter;"
                + insertion
                + "REFRESH MATERIALIZED VIEW materialized;"),
        20,
        "materialized");
    server.executeSql("reloaded", "DROP MATERIALIZED VIEW materialized");
    catalog = SqliteFixture.openCatalog(directory, server.formatSettings("reloaded") + PUBLISHED);
    for (String sql :
        List.of(
            renumbering + "TRUNCATE letter;" + insertion,
            "ALTER TABLE letter ALTER title TYPE VARCHAR(30) USING title || '';",
            "DROP TABLE letter; CREATE TABLE letter (sender_id INTEGER, title VARCHAR(30));"
                + insertion)) {
      boolean keepsView = sql.contains("TRUNCATE");
      checkDuringWrites(
          catalog,
          "reloaded",
          transaction.formatted(keepsView ? sql : "DROP VIEW stored_view;" + sql + view),
          20,
          "letter",
          "stored_view",
          "own_view");
    }
  }

  @Test
  void schemaThatIsReadDuringAReloadKeepsItsKeys() throws Exception {
    assumeTrue(isPostgres());
    String definition = "CREATE TABLE person (code TEXT PRIMARY KEY)";
    Catalog catalog = createCatalog("recreated", definition, "tables: all");
    Layout layout = catalog.getLayout();
    server.executeSql("recreated", "DROP TABLE person;" + definition);
    try (Session session = Catalog.createSession(catalog.getConfig())) {
      session.beginSnapshot(() -> false);
      SchemaReader reader = session.createSchemaReader();
      server.executeSql("recreated", "DROP TABLE person;" + definition);
      reader.describeTable("person");
      assertThat(session.validateSnapshot()).isFalse();
    }
    assertThat(catalog.refreshLayout()).isEqualTo(layout);
  }

  @Test
  void tableSwapsAreAtomicAndKeepTheLayout() throws Exception {
    assumeFalse(isPostgres());
    Catalog catalog =
        createCatalog("swapped", TABLES.formatted("") + "CREATE DATABASE staging", PUBLISHED);
    checkDuringWrites(
        catalog,
        "swapped",
        """
        CREATE TABLE staging.letter LIKE letter; CREATE TABLE staging.person LIKE person;
        INSERT INTO staging.letter SELECT sender_id + 1, title FROM letter;
        INSERT INTO staging.person SELECT id + 1, name FROM person;
        RENAME TABLE letter TO staging.old_letter, staging.letter TO letter,
          person TO staging.old_person, staging.person TO person;
        DROP TABLE staging.old_letter, staging.old_person
        """,
        Integer.getInteger("swapCount", 60),
        "letter",
        "stored_view",
        "own_view");
  }

  @Test
  void sessionThatAwaitsAnotherOnesSchemaBlocksNoRename() throws Exception {
    Catalog catalog = createCatalog("renamed", TABLES.formatted(""), PUBLISHED);
    CompletableFuture<Boolean> rebuildStart = new CompletableFuture<>();
    CompletableFuture<Boolean> renameEnd = new CompletableFuture<>();
    try (Session rebuilding = Catalog.createSession(catalog.getConfig());
        Session waiting = Catalog.createSession(catalog.getConfig());
        Connection member = server.openConnection("renamed");
        ExecutorService executor = Executors.newCachedThreadPool()) {
      // Stands for a session whose statement is queued behind the member's.
      Session delayed =
          (Session)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {Session.class},
                  (_, method, arguments) -> {
                    if (method.getName().equals("createSchemaReader")) {
                      rebuildStart.complete(true);
                      renameEnd.join();
                    }
                    return method.invoke(rebuilding, arguments);
                  });
      Jdbc.executeSql(member, "CREATE TABLE added (id INTEGER)");
      long newDigest = rebuilding.beginSnapshot(() -> false);
      rebuilding.releaseTables();
      waiting.beginSnapshot(() -> false);
      waiting.prepareTables(catalog.getSchema().tables());
      Future<?> first = executor.submit(() -> catalog.resolveSchema(delayed, newDigest));
      rebuildStart.join();
      Future<?> second = executor.submit(() -> catalog.resolveSchema(waiting, newDigest));
      try {
        Jdbc.executeSql(
            member, isPostgres() ? "SET lock_timeout = '10s'" : "SET lock_wait_timeout = 10");
        Jdbc.executeSql(member, "ALTER TABLE person RENAME TO old_person");
        Jdbc.executeSql(member, "ALTER TABLE old_person RENAME TO person");
      } finally {
        renameEnd.complete(true);
      }
      assertThat(second.get()).isSameAs(first.get());
    }
  }

  @Test
  void tablesWithoutTransactionsAreReadInOneState() throws Exception {
    assumeFalse(isPostgres());
    checkDuringWrites(
        createCatalog("unversioned", TABLES.formatted("ENGINE = MyISAM"), PUBLISHED),
        "unversioned",
        "UPDATE person, letter SET id = 3 - id, sender_id = 3 - sender_id; DO SLEEP(0.002)",
        300,
        "letter",
        "stored_view",
        "own_view");
  }

  @ParameterizedTest
  @CsvSource({"integer_keys, INTEGER", "text_keys, VARCHAR(9)"})
  void validatesManyLookupsWithFewOpenTables(String database, String keyType) throws Exception {
    assumeFalse(isPostgres());
    String sql =
        "CREATE TABLE letter (id %s PRIMARY KEY, title TEXT) ENGINE = MyISAM; INSERT INTO letter VALUES "
                .formatted(keyType)
            + IntStream.range(0, LOOKUP_COUNT)
                .mapToObj(key -> "(" + key + ", 'draft')")
                .collect(Collectors.joining(", "));
    Catalog catalog = createCatalog(database, sql, "tables: all");
    try (Connection application = server.openConnection(database)) {
      long initialCount = readOpenedTableCount(application);
      assertThat(areLookupsValid(catalog, database, "SELECT 1")).isTrue();
      assertThat(readOpenedTableCount(application) - initialCount).isLessThan(LOOKUP_COUNT / 2);
    }
    for (String change :
        List.of(
            "UPDATE letter SET title = 'edited' WHERE id = '2999'",
            "DELETE FROM letter WHERE id = '1500'",
            "INSERT INTO letter VALUES ('1500', 'draft')")) {
      assertThat(areLookupsValid(catalog, database, change)).as(change).isFalse();
    }
    String change = "UPDATE letter SET title = 'edited' WHERE id = '7'";
    assertThat(areLookupsValid(catalog, database, change)).isFalse();
    assertThat(areLookupsValid(catalog, database, "INSERT INTO letter VALUES ('-1', 'new')"))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"indexed_ranges, INTEGER PRIMARY KEY", "unindexed_ranges, INTEGER"})
  void manyRangeReadsAreInvalidatedOnlyByTheirOwnRows(String database, String keyType)
      throws Exception {
    assumeFalse(isPostgres());
    String sql =
        "CREATE TABLE letter (id %s, revision INTEGER) ENGINE = MyISAM; INSERT INTO letter VALUES "
                .formatted(keyType)
            + IntStream.range(0, LOOKUP_COUNT)
                .mapToObj(key -> "(" + key + ", 0)")
                .collect(Collectors.joining(", "));
    Catalog catalog = createCatalog(database, sql, "tables: all");
    assertThat(areEvenRangesValid(catalog, database, 1001)).isTrue();
    assertThat(areEvenRangesValid(catalog, database, 1000)).isFalse();
  }

  /** Reads each even key as a range, and validates while the row {@code changedKey} is updated. */
  private boolean areEvenRangesValid(Catalog catalog, String database, int changedKey)
      throws Exception {
    String updateSql = "UPDATE letter SET revision = revision + 1 WHERE id = " + changedKey;
    try (Session session = Catalog.createSession(catalog.getConfig());
        Connection application = server.openConnection(database);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      PublishedTable table =
          catalog.resolveSchema(session, session.beginSnapshot(() -> false)).tables().getFirst();
      session.prepareTables(List.of(table));
      for (long key = 0; key < LOOKUP_COUNT; key += 2) {
        Probe probe = new Probe(Probe.Kind.RANGE, 0, List.of(key, key));
        session.openCursor(table, TableScan.selectAllColumns(table), probe).close();
      }
      Jdbc.executeSql(application, updateSql);
      Future<Boolean> validation = executor.submit(session::validateSnapshot);
      while (!validation.isDone()) {
        Jdbc.executeSql(application, updateSql);
        Thread.sleep(5);
      }
      return validation.get();
    }
  }

  private static long readOpenedTableCount(Connection connection) throws SQLException {
    return Long.parseLong(
        Jdbc.queryRows(connection, "SHOW GLOBAL STATUS LIKE 'Opened_tables'").getFirst()[1]);
  }

  /** Looks up each key of the only table, runs {@code sql}, and looks up the key 7 again. */
  private boolean areLookupsValid(Catalog catalog, String database, String sql) throws Exception {
    try (Session session = Catalog.createSession(catalog.getConfig())) {
      List<PublishedTable> tables =
          catalog.resolveSchema(session, session.beginSnapshot(() -> false)).tables();
      session.prepareTables(tables);
      for (long key = 0; key < LOOKUP_COUNT; key++) {
        lookUpKey(session, tables.getFirst(), key);
      }
      server.executeSql(database, sql);
      lookUpKey(session, tables.getFirst(), 7);
      return session.validateSnapshot();
    }
  }

  private static void lookUpKey(Session session, PublishedTable table, long key)
      throws SQLException {
    Object value = table.columns().getFirst().isNumeric() ? key : Long.toString(key);
    Probe probe = new Probe(Probe.Kind.KEYS, 0, List.of(value));
    try (Cursor cursor = session.openCursor(table, TableScan.selectAllColumns(table), probe)) {
      var _ = cursor.advanceRow();
    }
  }

  @Test
  void viewsOfAnotherDatabaseWithoutTransactionsAreReadInOneState() throws Exception {
    assumeFalse(isPostgres());
    server.createDatabase("legacy", TABLES.formatted("ENGINE = MyISAM"));
    checkDuringWrites(
        createCatalog(
            "facade",
            """
            CREATE TABLE unrelated (id INTEGER); CREATE VIEW person AS SELECT * FROM legacy.person;
            CREATE VIEW stored_view AS SELECT * FROM legacy.letter
            """,
            """
            tables: [person, stored_view]
            views: {own_view: SELECT * FROM legacy.letter, nested_view: SELECT * FROM stored_view}
            """),
        "legacy",
        "UPDATE person, letter SET id = 3 - id, sender_id = 3 - sender_id; DO SLEEP(0.002)",
        300,
        "stored_view",
        "own_view",
        "nested_view");
  }

  @Test
  void serverDefaultThatDisconnectsAfterATransactionIsOverridden() throws Exception {
    assumeFalse(isPostgres());
    String settings =
        server.createDatabase(
            "released", "CREATE TABLE letter (id INTEGER); INSERT INTO letter VALUES (1)");
    server.executeSql("released", "SET GLOBAL completion_type = 2");
    try {
      Catalog catalog = SqliteFixture.openCatalog(directory, settings + "tables: all");
      assertThat(SqliteFixture.scanRows(catalog, 0)).containsExactly("[1]");
    } finally {
      server.executeSql("released", "SET GLOBAL completion_type = 0");
    }
  }

  @Test
  void urlOptionForServerPreparedStatementsFailsNoSearch() throws Exception {
    assumeFalse(isPostgres());
    String settings =
        server
            .createDatabase(
                "prepared",
                "CREATE TABLE letter (title VARCHAR(9) CHARACTER SET latin1, KEY (title))")
            .replaceFirst("(jdbc:[^?\\s]*)(\\?)?", "$1?useServerPrepStmts=true&");
    Catalog catalog = SqliteFixture.openCatalog(directory, settings + "tables: all");
    Task task =
        createTask(
            catalog.getLayout(),
            Subqueries.selectValue(0, "書"),
            createGoal(List.of(createAtom(0, 0)), 0));
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      assertThat(formatRows(runTask(evaluator, task))).isEmpty();
    }
  }

  @Test
  void settingsHoldBehindAPoolerAndDoNotLeak() throws Exception {
    assumeTrue(isPostgres());
    server.createDatabase("pooled", "ALTER DATABASE pooled SET extra_float_digits = 0");
    String url = server.startPooler("pooled");
    String settingsSql =
        "SELECT concat_ws(' ', current_setting('transaction_isolation'), current_setting('transaction_read_only'), current_setting('lock_timeout'), 11.323543901234567::float8, (SELECT count(*) FROM pg_prepared_statements)) AS settings";
    Catalog catalog =
        SqliteFixture.openCatalog(
            directory,
            "database: %s\ndatabase_user: postgres\ntables: []\nviews:\n  v: %s"
                .formatted(url, settingsSql));
    Task task =
        createTask(catalog.getLayout(), selectAll(), createGoal(List.of(createAtom(0, 0)), 0));
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog);
        Connection application =
            DriverManager.getConnection(url + "?prepareThreshold=0", "postgres", "")) {
      for (int count = 0; count < 10; count++) {
        assertThat(formatRows(runTask(evaluator, task)))
            .containsExactly("[repeatable read on 100ms 11.323543901234567 0]");
        assertThat(Jdbc.queryColumn(application, settingsSql))
            .containsExactly("read committed off 0 11.3235439012346 0");
        Jdbc.executeSql(application, "RESET ALL");
      }
    }
  }

  @Test
  void valuesDoNotDependOnTheSqlMode() throws Exception {
    assumeFalse(isPostgres());
    String settings =
        server.createDatabase(
            "modes", "CREATE TABLE t (a CHAR(8)); INSERT INTO t VALUES ('ab'), ('')");
    server.executeSql(
        "modes",
        "SET GLOBAL sql_mode = 'ANSI,PAD_CHAR_TO_FULL_LENGTH%s'"
            .formatted(engine == Engine.MARIADB ? ",ORACLE,EMPTY_STRING_IS_NULL" : ""));
    try {
      Catalog catalog =
          SqliteFixture.openCatalog(
              directory, settings + "tables: []\nviews:\n  v: SELECT \"a\" FROM t");
      assertThat(SqliteFixture.scanRows(catalog, 0)).containsExactly("[ab]", "[]");
    } finally {
      server.executeSql("modes", "SET GLOBAL sql_mode = DEFAULT");
    }
  }

  /** Returns whether a snapshot is valid if {@code sql} commits between two scans of each table. */
  private boolean isValidAcross(Catalog catalog, String database, String sql) throws Exception {
    try (Session session = Catalog.createSession(catalog.getConfig())) {
      List<PublishedTable> tables =
          catalog.resolveSchema(session, session.beginSnapshot(() -> false)).tables();
      session.prepareTables(tables);
      for (String nextSql : List.of(sql, "SELECT 1")) {
        for (PublishedTable table : tables) {
          TableScan.scanCells(session, table, _ -> {});
        }
        server.executeSql(database, nextSql);
      }
      return session.validateSnapshot();
    }
  }

  @Test
  void catalogChangeThatLocksNoTableInvalidatesTheSnapshot() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createCatalog(
            "unlocked",
            """
            CREATE TYPE form AS ENUM ('note'); CREATE TABLE letter (form form); CREATE TABLE heir (form form);
            CREATE SCHEMA staging; CREATE TABLE staging.letter (form form);
            CREATE SCHEMA rules; CREATE FUNCTION rules.cutoff() RETURNS int RETURN 1
            """,
            "tables: [letter]\nviews: {v: SELECT rules.cutoff() AS n}");
    List<String> undetectedSqls = new ArrayList<>();
    String insertion = "INSERT INTO letter VALUES ('note')";
    for (String sql :
        List.of(
            insertion,
            "ALTER TYPE form RENAME VALUE 'note' TO 'card'",
            "CREATE OR REPLACE FUNCTION rules.cutoff() RETURNS int RETURN 2",
            "ALTER TABLE heir INHERIT letter",
            "BEGIN; ALTER SCHEMA public RENAME TO previous; ALTER SCHEMA staging RENAME TO public; COMMIT")) {
      if (isValidAcross(catalog, "unlocked", sql)) {
        undetectedSqls.add(sql);
      }
    }
    assertThat(undetectedSqls).containsExactly(insertion);
  }

  @Test
  void replacedFunctionOfACastInvalidatesAViewOfPeerYaml() throws Exception {
    assumeTrue(isPostgres());
    String functionSql = "CREATE OR REPLACE FUNCTION rank_form(form) RETURNS int RETURN ";
    Catalog catalog =
        createCatalog(
            "cast_function",
            "CREATE TYPE form AS ENUM ('note'); CREATE TABLE letter (kind form);"
                + functionSql
                + "1; CREATE CAST (form AS int) WITH FUNCTION rank_form",
            "tables: []\nviews: {v: SELECT CAST(kind AS int) AS n FROM letter}");
    assertThat(isValidAcross(catalog, "cast_function", functionSql + "2")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"letter, true", "plain_view, true", "calling_view, false", "guarded, false"})
  void replacedFunctionInvalidatesOnlyReadsThatMayCallOne(String table, boolean isValid)
      throws Exception {
    assumeTrue(isPostgres());
    String database = "function_" + table;
    Catalog catalog =
        createCatalog(
            database,
            """
            CREATE FUNCTION cutoff() RETURNS int RETURN 1; CREATE TABLE letter (n int DEFAULT cutoff());
            CREATE VIEW plain_view AS SELECT abs(n) FROM letter; CREATE VIEW calling_view AS SELECT cutoff();
            CREATE TABLE guarded (n int); ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON guarded USING (n < cutoff())
            """,
            "tables: [" + table + "]\nviews: {v: SELECT abs(n) FROM letter}");
    assertThat(
            isValidAcross(
                catalog, database, "CREATE OR REPLACE FUNCTION cutoff() RETURNS int RETURN 2"))
        .isEqualTo(isValid);
  }

  @Test
  void parentThatSpellsAKeyIsPartOfTheSnapshot() throws Exception {
    assumeFalse(isPostgres());
    Catalog catalog =
        createCatalog(
            "respelled",
            """
            CREATE TABLE child (code VARCHAR(9)); CREATE TABLE parent (code VARCHAR(9) PRIMARY KEY) ENGINE = MyISAM;
            INSERT INTO child VALUES ('sta'); INSERT INTO parent VALUES ('StA')
            """,
            "tables: all\nreferences: {child.code: parent.code}");
    PublishedTable child = catalog.getSchema().tables().getFirst();
    try (Session session = Catalog.createSession(catalog.getConfig())) {
      session.beginSnapshot(() -> false);
      TableScan.scanCells(session, child, _ -> {});
      server.executeSql("respelled", "UPDATE parent SET code = 'STA'");
      TableScan.scanCells(session, child, _ -> {});
      assertThat(session.validateSnapshot()).isFalse();
    }
  }

  @Test
  void schemaIsStoredUnderTheDigestOfItsOwnRead() throws Exception {
    String definition = "CREATE TABLE person (id INTEGER)";
    Catalog catalog = createCatalog("restored", "CREATE TABLE letter (id INTEGER)", "tables: all");
    server.executeSql("restored", definition);
    try (Session session = Catalog.createSession(catalog.getConfig())) {
      long digest = session.beginSnapshot(() -> false);
      session.releaseTables();
      server.executeSql("restored", "DROP TABLE person");
      assertThat(catalog.resolveSchema(session, digest).tables()).hasSize(1);
    }
    server.executeSql("restored", definition);
    assertThat(catalog.refreshLayout().tables()).hasSize(2);
  }

  @Test
  void changeOutsideTheDigestRebuildsTheSchema() throws Exception {
    server.createDatabase("elsewhere", TABLES.formatted(""));
    Catalog catalog =
        createCatalog(
            "retyped",
            TABLES.formatted(""),
            isPostgres() ? PUBLISHED : PUBLISHED.replace("FROM letter", "FROM elsewhere.letter"));
    server.executeSql(
        "retyped",
        isPostgres()
            ? "ALTER TABLE person ALTER id ADD GENERATED BY DEFAULT AS IDENTITY"
            : "ALTER TABLE elsewhere.letter MODIFY title TEXT");
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      assertThat(formatRows(runTask(evaluator, createJoin(catalog, "own_view"))))
          .containsExactly("[Goethe, by Goethe]");
    }
  }

  @Test
  void tableThatBecameVolatileSinceTheDigestInvalidatesTheSnapshot() throws Exception {
    Catalog catalog = createCatalog("converted", "CREATE TABLE letter (id INTEGER)", "tables: all");
    String sql =
        isPostgres()
            ? """
                CREATE EXTENSION file_fdw; CREATE SERVER files FOREIGN DATA WRAPPER file_fdw; DROP TABLE letter;
                CREATE FOREIGN TABLE letter (id INTEGER) SERVER files OPTIONS (filename '/dev/null')
                """
            : "ALTER TABLE letter ENGINE = MyISAM";
    assertThat(readSchemaAfterInvalidScan(catalog, "converted", sql).tables())
        .singleElement()
        .matches(PublishedTable::isVolatile);
  }

  @Test
  void joinWithAStoredViewSurvivesACommit() throws Exception {
    assumeFalse(isPostgres());
    Catalog catalog = createCatalog("written", TABLES.formatted(""), PUBLISHED);
    assertThat(isValidAcross(catalog, "written", "UPDATE letter SET title = 'edited'")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"InnoDB, true", "MyISAM, false", "MEMORY, false", "Aria, false"})
  void engineBehindAStoredViewOrFunctionDecidesWhetherACommitInvalidates(
      String engineName, boolean expectedValidity) throws Exception {
    assumeTrue(engineName.equals("Aria") ? engine == Engine.MARIADB : !isPostgres());
    for (String view : List.of("stored_view", "function_view")) {
      String database = view + "_" + engineName;
      Catalog catalog =
          createCatalog(
              database,
              TABLES.formatted("")
                  + """
                  ALTER TABLE letter ENGINE = %s;
                  CREATE FUNCTION get_title() RETURNS VARCHAR(30) READS SQL DATA RETURN (SELECT max(title) FROM letter);
                  CREATE VIEW function_view AS SELECT get_title() AS title FROM person
                  """
                      .formatted(engineName),
              "tables: [person, " + view + "]");
      try (Session session = Catalog.createSession(catalog.getConfig())) {
        List<PublishedTable> tables =
            catalog.resolveSchema(session, session.beginSnapshot(() -> false)).tables();
        session.prepareTables(tables);
        Set<Object> titles = new HashSet<>();
        for (String title : List.of("edited", "edited again")) {
          for (PublishedTable table : tables) {
            TableScan.scanCells(session, table, cells -> titles.add(cells[cells.length - 1]));
          }
          server.executeSql(database, "UPDATE letter SET title = '" + title + "'");
        }
        assertThat(session.validateSnapshot()).as(view).isEqualTo(expectedValidity);
        assertThat(titles.contains("edited")).as(view).isNotEqualTo(expectedValidity);
      }
    }
  }

  @Test
  @ExpectedToFail("a MyISAM table is validated by reading it again, which each write to it defeats")
  void joinWithATableWithoutTransactionsSurvivesAWrite() throws Exception {
    assumeFalse(isPostgres());
    Catalog catalog = createCatalog("overwritten", TABLES.formatted("ENGINE = MyISAM"), PUBLISHED);
    assertThat(isValidAcross(catalog, "overwritten", "UPDATE letter SET title = 'edited'"))
        .isTrue();
  }

  @Test
  void keyThatChangedSinceTheDigestInvalidatesTheSnapshot() throws Exception {
    Catalog catalog =
        createCatalog("rekeyed", "CREATE TABLE letter (id INTEGER PRIMARY KEY)", "tables: all");
    String sql =
        "ALTER TABLE letter DROP " + (isPostgres() ? "CONSTRAINT letter_pkey" : "PRIMARY KEY");
    assertThat(
            readSchemaAfterInvalidScan(catalog, "rekeyed", sql)
                .layout()
                .tables()
                .getFirst()
                .primaryKey())
        .isEmpty();
  }

  /** Runs {@code sql} between the hash of the schema and a scan, and returns the next schema. */
  private Schema readSchemaAfterInvalidScan(Catalog catalog, String database, String sql)
      throws Exception {
    try (Session session = Catalog.createSession(catalog.getConfig())) {
      session.beginSnapshot(() -> false);
      session.releaseTables();
      server.executeSql(database, sql);
      TableScan.scanCells(session, catalog.getSchema().tables().getFirst(), _ -> {});
      assertThat(session.validateSnapshot()).isFalse();
      session.endSnapshot();
      return catalog.resolveSchema(session, session.beginSnapshot(() -> false));
    }
  }

  @Test
  void lockWaitDoesNotPostponeTheNextDigest() throws Exception {
    assumeFalse(isPostgres());
    Catalog catalog = createCatalog("postponed", "CREATE TABLE letter (id INTEGER)", "tables: all");
    try (Session session = Catalog.createSession(catalog.getConfig());
        Connection member = server.openConnection("postponed")) {
      Jdbc.executeSql(member, "CREATE TABLE note (id INTEGER); LOCK TABLES letter WRITE");
      long digest = session.beginSnapshot(() -> false);
      session.endSnapshot();
      Jdbc.executeSql(member, "UNLOCK TABLES; CREATE TABLE person (id INTEGER)");
      waitUntil("the digest changes", () -> session.beginSnapshot(() -> false) != digest);
    }
  }
}
