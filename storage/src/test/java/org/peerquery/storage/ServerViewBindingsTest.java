package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.runTask;
import static org.peerquery.storage.Subqueries.selectAll;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

/** A changed table withholds each view whose text does not exclude the change. */
class ServerViewBindingsTest extends ServerEngineFixture {
  private static final String TABLES_SQL =
      """
      CREATE TABLE gift (id INT PRIMARY KEY, title VARCHAR(20), note VARCHAR(20));
      CREATE TABLE loan (id INT PRIMARY KEY, title VARCHAR(20), remark VARCHAR(20));
      INSERT INTO gift VALUES (1, 'a', 'b'); INSERT INTO loan VALUES (1, 'c', 'd');
      CREATE VIEW stored_gift AS SELECT * FROM gift
      """;
  private static final String ADD_NOTE_SQL =
      "ALTER TABLE loan ADD note VARCHAR(20) DEFAULT 'private'";
  private static final String REPLACE_REMARK_SQL =
      "ALTER TABLE loan DROP remark, ADD donor VARCHAR(20) DEFAULT 'private'";

  private static final String ORDINARY_VIEWS =
      """
      listed: SELECT id, title FROM loan
      wildcard: SELECT * FROM loan
      filtered: SELECT * FROM loan WHERE id IN (SELECT id FROM SCHEMA.gift)
      joined: SELECT l.* FROM loan l JOIN gift g ON l.id = g.id
      qualified: SELECT g.note, l.title FROM gift g JOIN loan l ON l.id = g.id
      aliased: SELECT upper(title) AS note FROM loan
      united: SELECT title FROM gift UNION SELECT title FROM loan
      grouped: SELECT l.id, l.title, count(*) AS n, max(g.note) AS note FROM loan l JOIN gift g ON g.id = l.id GROUP BY l.id
      of_stored: SELECT g.note FROM stored_gift g JOIN loan USING (id)
      unusual_text: SELECT id, 'it''s "?" 😀' AS label FROM loan
      """;

  @Test
  void harmlessChangeWithholdsAViewWhoseTextDoesNotExcludeIt() throws Exception {
    Catalog catalog =
        createAcceptedCatalog(
            "harmless",
            """
            limited: SELECT * FROM (SELECT DISTINCT * FROM loan LIMIT 5) AS recent
            correlated: SELECT (SELECT g.note FROM loan l WHERE l.id = g.id) AS note FROM gift g
            outer_name: SELECT note FROM gift WHERE id IN (SELECT id FROM loan)
            inner_name: SELECT title FROM loan WHERE id IN (SELECT id FROM gift WHERE note = 'b')
            with_schema: SELECT note FROM SCHEMA.gift WHERE id IN (SELECT id FROM SCHEMA.loan)
            ordered: SELECT upper(title) AS note FROM loan ORDER BY note
            united: SELECT note FROM gift UNION SELECT title FROM loan
            """);
    server.executeSql("harmless", ADD_NOTE_SQL);
    assertThat(catalog.refreshLayout().tables()).isEmpty();
    catalog.acceptView("limited");
    assertThat(listColumns(catalog.refreshLayout()))
        .containsExactly("limited.id", "limited.title", "limited.remark");
  }

  @Test
  void addedColumnWithholdsNoOrdinaryView() throws Exception {
    Catalog catalog = createAcceptedCatalog("ordinary", ORDINARY_VIEWS);
    Layout layout = catalog.getLayout();
    server.executeSql("ordinary", ADD_NOTE_SQL + (isPostgres() ? "" : " AFTER id"));
    assertThat(listColumns(catalog.refreshLayout())).isEqualTo(listColumns(layout));
    server.executeSql("ordinary", "ALTER TABLE loan DROP note");
    assertThat(listColumns(catalog.refreshLayout())).isEqualTo(listColumns(layout));
    server.executeSql("ordinary", REPLACE_REMARK_SQL);
    assertThat(catalog.refreshLayout().tables()).hasSameSizeAs(layout.tables());
  }

  @Test
  void reboundNameIsWithheld() throws Exception {
    Catalog catalog =
        createAcceptedCatalog(
            "rebound",
            """
            selected: SELECT title, (SELECT note FROM loan) AS note FROM gift
            filtered: SELECT title FROM gift WHERE EXISTS (SELECT 1 FROM loan WHERE note = 'b')
            with_schema: SELECT (SELECT note FROM SCHEMA.loan) AS note FROM gift
            with_query: WITH c AS (SELECT * FROM loan) SELECT (SELECT note FROM c) AS note FROM gift
            same_alias: SELECT (SELECT max(note) FROM loan x) AS note FROM gift x
            of_stored: SELECT (SELECT note FROM loan) AS note FROM stored_gift
            nested_with: SELECT (SELECT note FROM (WITH c AS (SELECT * FROM loan) SELECT * FROM c) AS d) AS note FROM gift
            chained_with: WITH c AS (SELECT * FROM loan), d AS (SELECT (SELECT note FROM c) AS note FROM gift) SELECT note FROM d
            natural_join: SELECT remark FROM gift NATURAL JOIN loan
            """);
    server.executeSql("rebound", ADD_NOTE_SQL);
    assertThat(catalog.refreshLayout().tables()).isEmpty();
    server.executeSql("rebound", "ALTER TABLE loan DROP note");
    assertThat(catalog.refreshLayout().tables()).hasSize(9);
  }

  @Test
  void wholeRowValueWithANewColumnIsWithheld() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createAcceptedCatalog(
            "whole_row",
            """
            as_json: SELECT title, to_jsonb(l) AS data FROM loan l
            as_text: SELECT loan::text AS data FROM loan
            as_row: SELECT ROW(l.*)::text AS data FROM loan l
            as_field: SELECT l.to_jsonb AS data FROM loan l
            nested: SELECT to_jsonb(x) AS data FROM (SELECT * FROM loan LIMIT 5) AS x
            twice: SELECT to_jsonb(a) AS data FROM loan a JOIN loan b USING (id)
            grouped: SELECT id, title, to_jsonb(l) AS data FROM loan l GROUP BY id
            expanded: SELECT e.value FROM loan l, jsonb_each_text(to_jsonb(l)) e
            filtered: SELECT title FROM loan l WHERE l::text LIKE '%p%'
            counted: SELECT count(DISTINCT l.*) AS n FROM loan l
            aggregated: SELECT (SELECT jsonb_agg(l.*)) AS data FROM loan l
            other_row: SELECT to_jsonb(g) AS data FROM gift g
            """);
    server.executeSql("whole_row", "ALTER TABLE loan ADD donor TEXT DEFAULT 'private'");
    assertThat(listColumns(catalog.refreshLayout())).containsExactly("other_row.data");
  }

  @Test
  void columnAliasesReadNoNewColumn() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createAcceptedCatalog(
            "aliases",
            """
            of_table: SELECT r FROM loan AS l (i, t, r)
            with_schema: SELECT r FROM public."loan"/* c */l(i, t, r)
            of_join: SELECT r FROM (loan JOIN gift USING (id)) j (i, t, r)
            """);
    server.executeSql("aliases", REPLACE_REMARK_SQL);
    assertThat(catalog.refreshLayout().tables()).isEmpty();
  }

  @Test
  void nameThatDiffersOnlyInCaseReadsNoNewColumn() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createAcceptedCatalog(
            "letter_case",
            "v: SELECT (SELECT \"Remark\" FROM loan) AS r FROM (SELECT note AS \"Remark\" FROM gift) g");
    server.executeSql("letter_case", "ALTER TABLE loan ADD \"Remark\" TEXT");
    assertThat(catalog.refreshLayout().tables()).isEmpty();
  }

  @Test
  void wholeRowValueOfAStoredViewHasNoNewColumn() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createCatalog(
            "stored_row",
            TABLES_SQL + "; CREATE VIEW v AS SELECT to_jsonb(l) AS data FROM loan l",
            "tables: [v]");
    catalog.restrictLayout(new Catalog.Acceptance(null, _ -> {}));
    server.executeSql("stored_row", ADD_NOTE_SQL);
    List<String> rows =
        catalog.refreshLayout().tables().isEmpty() ? List.of() : SqliteFixture.scanRows(catalog, 0);
    assertThat(rows).noneMatch(row -> row.contains("private"));
  }

  @Test
  void rowValueOfAStoredViewIsWithheldUntilItIsAccepted() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createCatalog(
            "stored_rows",
            TABLES_SQL
                + """
                ; CREATE VIEW direct AS SELECT title, to_jsonb(l) AS data FROM loan l;
                CREATE VIEW nested AS SELECT * FROM direct;
                CREATE MATERIALIZED VIEW copied AS SELECT data FROM direct;
                CREATE VIEW counted AS SELECT count(l) AS n, count(l.*) AS m FROM loan l;
                CREATE VIEW window_count AS SELECT count(l.*) OVER () AS n FROM loan l;
                CREATE VIEW distinct_count AS SELECT count(DISTINCT l) AS n FROM loan l;
                CREATE VIEW filtered AS SELECT title FROM loan l WHERE l::text LIKE '%p%';
                CREATE VIEW other_row AS SELECT to_jsonb(g) AS data FROM gift g JOIN loan USING (id);
                CREATE VIEW subquery AS SELECT to_jsonb(x) AS data FROM (SELECT * FROM loan) AS x
                """,
            """
            tables: [direct, nested, copied, counted, distinct_count, filtered, other_row, subquery, window_count]
            views: {wrapped: 'SELECT title, data FROM nested'}
            """);
    catalog.restrictLayout(new Catalog.Acceptance(null, _ -> {}));
    List<String> allColumns = listColumns(catalog.getLayout());
    for (String changeSql : List.of(ADD_NOTE_SQL, "ALTER TABLE loan RENAME TO lending")) {
      server.executeSql("stored_rows", changeSql);
      assertThat(listColumns(catalog.refreshLayout()))
          .containsExactly(
              "counted.n", "counted.m", "other_row.data", "subquery.data", "window_count.n");
    }
    catalog.acceptLayout();
    assertThat(listColumns(catalog.refreshLayout())).isEqualTo(allColumns);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tables: [v]", "tables: []\nviews: {w: SELECT data FROM v}"})
  void taskRightAfterTheChangeReadsNoWiderRowOfAStoredView(String peerYaml) throws Exception {
    assumeTrue(isPostgres());
    String database = "immediate_row_" + peerYaml.length();
    Catalog catalog =
        createCatalog(
            database,
            TABLES_SQL + "; CREATE VIEW v AS SELECT l::text AS data FROM loan l",
            peerYaml);
    catalog.restrictLayout(new Catalog.Acceptance(null, _ -> {}));
    Task task =
        createTask(catalog.getLayout(), selectAll(), createGoal(List.of(createAtom(0, 0)), 0));
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      assertThat(formatRows(runTask(evaluator, task))).containsExactly("[(1,c,d)]");
      server.executeSql(database, ADD_NOTE_SQL);
      assertThat(runTask(evaluator, task).failure()).isEqualTo(UnreachedReason.LAYOUT_CHANGED);
    }
  }

  @Test
  void rowCountOrWithQueryHidesNoNewColumn() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createAcceptedCatalog(
            "rewritten",
            """
            column_count: SELECT count(l) AS n FROM (SELECT to_jsonb(x) -> 'note' AS l FROM loan x) AS l
            with_query: WITH c AS MATERIALIZED (SELECT * FROM loan) SELECT to_jsonb(a) AS data FROM c a JOIN c b USING (id)
            """);
    server.executeSql("rewritten", ADD_NOTE_SQL);
    assertThat(catalog.refreshLayout().tables()).isEmpty();
  }

  @Test
  void shiftedWildcardOfAGroupedUnionIsWithheld() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createAcceptedCatalog(
            "grouped_union",
            "v: SELECT * FROM (SELECT id, title, note FROM gift UNION SELECT l.* FROM loan l GROUP BY id) AS u");
    server.executeSql("grouped_union", REPLACE_REMARK_SQL);
    assertThat(catalog.refreshLayout().tables()).isEmpty();
  }

  @Test
  void unionOfWildcardsIsWithheld() throws Exception {
    Catalog catalog =
        createCatalog(
            "offsets",
            "CREATE TABLE gift (title TEXT); CREATE TABLE loan (title TEXT)",
            """
            tables: []
            views:
              unequal: SELECT g.*, 'g' AS kind FROM gift g UNION ALL SELECT 'l', l.* FROM loan l
              equal: SELECT 0 AS n, g.*, 'g' AS kind FROM gift g UNION ALL SELECT 1, l.*, 'l' FROM loan l
            """);
    catalog.restrictLayout(new Catalog.Acceptance(null, _ -> {}));
    assertThat(catalog.getSchema().omissions().problems()).isEmpty();
    server.executeSql(
        "offsets", "ALTER TABLE gift ADD donor TEXT; ALTER TABLE loan ADD donor TEXT");
    assertThat(catalog.refreshLayout().tables()).isEmpty();
  }

  @Test
  void newLastColumnOfOneJoinedTableTakesNoAcceptedName() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createCatalog(
            "one_table",
            "CREATE TABLE gift (title TEXT); CREATE TABLE loan (due TEXT)",
            """
            tables: []
            views:
              column_list: WITH c (t, d) AS (SELECT * FROM gift, loan) SELECT d FROM c
              opposite: SELECT * FROM gift, loan UNION SELECT * FROM loan, gift
              short_list: WITH c (t) AS (SELECT * FROM gift) SELECT t FROM c
              same_order: SELECT * FROM gift, loan UNION SELECT * FROM gift, loan
            """);
    catalog.restrictLayout(new Catalog.Acceptance(null, _ -> {}));
    assertThat(catalog.getSchema().omissions().problems()).isEmpty();
    server.executeSql("one_table", "ALTER TABLE gift ADD donor TEXT");
    assertThat(catalog.refreshLayout().tables()).isEmpty();
  }

  @Test
  void unionOfJoinsIsWithheld() throws Exception {
    Catalog catalog =
        createCatalog(
            "join_order",
            "CREATE TABLE gift (title TEXT); CREATE TABLE loan (due VARCHAR(20))",
            """
            tables: []
            views:
              opposite: SELECT * FROM gift, loan UNION SELECT * FROM loan, gift
              computed: SELECT upper(due) AS due FROM (SELECT * FROM gift, loan UNION ALL SELECT * FROM loan, gift) u
              same_order: SELECT * FROM gift, loan UNION SELECT * FROM gift, loan
              by_name: SELECT due FROM (SELECT * FROM gift, loan) a UNION SELECT title FROM (SELECT * FROM loan, gift) b
            """);
    catalog.restrictLayout(new Catalog.Acceptance(null, _ -> {}));
    assertThat(catalog.getSchema().omissions().problems()).isEmpty();
    server.executeSql("join_order", "ALTER TABLE gift ADD donor TEXT");
    assertThat(catalog.refreshLayout().tables()).isEmpty();
  }

  @Test
  void columnNumberOverAShiftedWildcardIsWithheld() throws Exception {
    Catalog catalog =
        createAcceptedCatalog(
            "ordinal",
            """
            limited: SELECT * FROM loan ORDER BY 3 DESC LIMIT 1
            parenthesized: SELECT * FROM loan ORDER BY (3) LIMIT 1
            """);
    server.executeSql("ordinal", REPLACE_REMARK_SQL);
    assertThat(catalog.refreshLayout().tables()).isEmpty();
  }

  @Test
  void droppedColumnDoesNotPassItsNameOn() throws Exception {
    Catalog catalog =
        createAcceptedCatalog(
            "dropped",
            """
            text_name: SELECT (SELECT title FROM loan) AS title FROM gift
            number_name: SELECT (SELECT id + 1 FROM loan) AS id FROM gift
            """);
    server.executeSql("dropped", "ALTER TABLE loan DROP title, DROP id");
    assertThat(catalog.refreshLayout().tables()).isEmpty();
  }

  @Test
  void shiftedPositionalWildcardIsWithheld() throws Exception {
    Catalog catalog =
        createAcceptedCatalog(
            "shifted",
            """
            united: SELECT * FROM gift UNION ALL SELECT * FROM loan
            half_listed: SELECT id, title, note FROM gift UNION SELECT * FROM SCHEMA.loan
            column_list: WITH c (i, t, r) AS (SELECT * FROM loan) SELECT r FROM c
            """);
    server.executeSql("shifted", REPLACE_REMARK_SQL);
    assertThat(catalog.refreshLayout().tables()).isEmpty();
  }

  @Test
  void unionOfTablesThatChangeAlikeReturnsWithoutItsNewColumn() throws Exception {
    Catalog catalog =
        createAcceptedCatalog("alike", "v: SELECT * FROM gift UNION ALL SELECT * FROM loan");
    String changeSql = " ADD donor VARCHAR(20)" + (isPostgres() ? "" : " AFTER id");
    server.executeSql("alike", "ALTER TABLE gift" + changeSql + "; ALTER TABLE loan" + changeSql);
    assertThat(catalog.refreshLayout().tables()).isEmpty();
    catalog.acceptView("v");
    assertThat(listColumns(catalog.refreshLayout())).containsExactly("v.id", "v.title", "v.note");
  }

  @Test
  void viewThatAnAddedColumnMakesInvalidIsWithheldAlone() throws Exception {
    Catalog catalog =
        createAcceptedCatalog(
            "invalid",
            """
            united: SELECT * FROM gift UNION ALL SELECT * FROM loan
            ambiguous: SELECT note FROM gift JOIN loan ON loan.id = gift.id
            column_list: WITH c (i, t, r) AS (SELECT * FROM loan) SELECT r FROM c
            listed: SELECT title FROM loan
            """);
    server.executeSql("invalid", ADD_NOTE_SQL);
    assertThat(catalog.refreshLayout().tables())
        .extracting(Table::name)
        .contains("listed")
        .doesNotContain("united", "ambiguous");
  }

  @Test
  void taskRightAfterTheChangeReadsNoNewColumn() throws Exception {
    Catalog catalog =
        createAcceptedCatalog("immediate", "v: SELECT (SELECT note FROM loan) AS note FROM gift");
    Task task =
        createTask(catalog.getLayout(), selectAll(), createGoal(List.of(createAtom(0, 0)), 0));
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      assertThat(formatRows(runTask(evaluator, task))).containsExactly("[b]");
      server.executeSql("immediate", "ALTER TABLE loan ADD donor VARCHAR(20)");
      assertThat(formatRows(runTask(evaluator, task))).containsExactly("[b]");
      server.executeSql("immediate", ADD_NOTE_SQL);
      assertThat(runTask(evaluator, task).failure()).isEqualTo(UnreachedReason.LAYOUT_CHANGED);
    }
  }

  private Catalog createAcceptedCatalog(String database, String viewsYaml) throws Exception {
    Catalog catalog =
        createCatalog(
            database,
            TABLES_SQL,
            "tables: []\nviews:\n"
                + viewsYaml.replace("SCHEMA", isPostgres() ? "public" : database).indent(2));
    catalog.restrictLayout(new Catalog.Acceptance(null, _ -> {}));
    assertThat(catalog.getLayout().tables()).hasSize((int) viewsYaml.lines().count());
    return catalog;
  }

  private static List<String> listColumns(Layout layout) {
    return layout.tables().stream()
        .flatMap(
            table -> table.columns().stream().map(column -> table.name() + "." + column.name()))
        .toList();
  }
}
