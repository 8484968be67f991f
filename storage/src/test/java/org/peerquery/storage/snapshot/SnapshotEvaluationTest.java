package org.peerquery.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Interval;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.WordPattern;
import org.peerquery.model.Fraction;
import org.peerquery.model.Row;
import org.peerquery.model.Values;
import org.peerquery.storage.CountingSession;
import org.peerquery.storage.PeriodSamples;
import org.peerquery.storage.RandomGoals;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.TableScan;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.ProbePlanner;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.sqlite.ImmutableSession;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.SubqueryEvaluator;

class SnapshotEvaluationTest {
  static final String LONG_TEXTS_SQL =
      """
      CREATE TABLE t (v TEXT);
      INSERT INTO t VALUES (''), (NULL), (char(0)), (char(0) || 'abc'), (' 1790'), ('1790'), ('b'), ('c'), (printf('%.2000c', 'a'));
      """;

  @TempDir Path directory;

  @Test
  void equalsNestedLoopsAfterEachDiff() throws Exception {
    SqliteFixture.executeSql(
        directory,
        """
        CREATE TABLE plain (a TEXT, b TEXT COLLATE RTRIM, c INTEGER, d BIGINT, e DECIMAL, f DATE);
        CREATE TABLE keyed (a TEXT, b TEXT COLLATE NOCASE, c INTEGER, d BIGINT, e REAL, f DATE);
        """);
    Catalog catalog =
        SqliteFixture.openCatalog(
            directory,
            """
            tables: all
            views: {mixed: "SELECT * FROM plain WHERE c > 2 UNION ALL SELECT * FROM keyed WHERE c < 2"}
            null_values: {keyed.a: [Z], keyed.c: [-1]}
            """);
    try (SnapshotStore store = openStore()) {
      Snapshot snapshot = null;
      for (int round = 0; round < 3; round++) {
        try (Connection connection = SqliteFixture.openWriter(directory)) {
          Jdbc.executeSql(connection, "DELETE FROM keyed WHERE rowid = " + (round + 5));
          connection.setAutoCommit(false);
          RandomGoals.insertRows(connection, "plain", 8, round);
          RandomGoals.insertRows(connection, "keyed", round == 0 ? 45 : 1, round + 10);
          connection.commit();
        }
        snapshot = store.exportSnapshot(catalog, snapshot, SnapshotProgress.IGNORED);
        new RandomGoals(catalog, round)
            .checkSubqueries(snapshot, Integer.getInteger("goalCount", 100));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 120, 300})
  void textProbesFindEveryRowOfAScan(int paddingLength) throws Exception {
    Random random = new Random(paddingLength);
    List<String> values = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      String value = createText(random, 1 + random.nextInt(12));
      values.add(index % 2 == 0 ? value + "x".repeat(2 * paddingLength) : value);
    }
    try (Connection connection = SqliteFixture.openWriter(directory)) {
      connection.setAutoCommit(false);
      Jdbc.executeSql(connection, "CREATE TABLE t (v TEXT)");
      for (String value : values) {
        Jdbc.queryRows(connection, "INSERT INTO t VALUES (?) RETURNING v", value);
      }
      connection.commit();
    }
    List<Domain> domains = new ArrayList<>();
    for (int index = 0; index < 1500; index++) {
      int[] text =
          Values.normalizeText(values.get(random.nextInt(values.size()))).codePoints().toArray();
      int start = random.nextInt(Math.min(text.length, 6));
      int count =
          random.nextBoolean() ? text.length - start : 1 + random.nextInt(text.length - start);
      String part = new String(text, start, count);
      boolean ignoresCase = random.nextBoolean();
      String pattern =
          (start > 0 || random.nextBoolean() ? "%" : "")
              + (ignoresCase && random.nextBoolean() ? part.toUpperCase(Locale.ROOT) : part)
              + (random.nextInt(3) > 0 ? "%" : "");
      domains.add(
          switch (index % 6) {
            case 0 -> Domain.ofPoints(List.of(part));
            case 1 ->
                Domain.ofIntervals(List.of(new Interval(part, true, createText(random, 2), false)));
            default -> Domain.ofPattern(new LikePattern(pattern, ignoresCase, false));
          });
    }
    checkDomains("tables: all", domains);
  }

  @Test
  void longTextProbesFindEmptyTextsAndAcceptEmptyBounds() throws Exception {
    SqliteFixture.executeSql(directory, LONG_TEXTS_SQL);
    checkDomains("tables: all", listEmptyTextDomains());
  }

  @Test
  void longTextProbesFindEveryRowInAFileOfRevision0() throws Exception {
    SqliteFixture.executeSql(directory, LONG_TEXTS_SQL);
    copyFileOfRevision0(directory.resolve("snapshots"));
    try (SnapshotStore store = openStore()) {
      checkDomains(
          SqliteFixture.openCatalog(directory, "tables: all"),
          store.listSnapshots().getFirst(),
          listEmptyTextDomains());
    }
  }

  @Test
  void hugeTextIsFoundWithoutIndexingItsWords() throws Exception {
    SqliteFixture.executeSql(
        directory,
        "CREATE TABLE t (v TEXT); INSERT INTO t VALUES ('Goethe'), (printf('%.2000000c', ' ') || 'Georg Forster')");
    checkDomains(
        "tables: all",
        List.of(
            Domain.ofPattern(WordPattern.parsePattern("forster", false)),
            Domain.ofPattern(new LikePattern("%orste%", false, false))));

    try (SnapshotStore store = openStore();
        StoreConnection connection =
            StoreConnection.openForReading(store.listSnapshots().getFirst().getFile())) {
      assertThat(
              connection.queryNumber("SELECT count(*) FROM vocabulary0 WHERE word LIKE '%forster'"))
          .isZero();
    }
  }

  /** Copies the snapshot of {@link #LONG_TEXTS_SQL} that release 0.2.0 wrote. */
  static void copyFileOfRevision0(Path storeDirectory) throws IOException {
    String name = "4e004498faad680b.db";
    try (InputStream input =
        SnapshotEvaluationTest.class.getResourceAsStream("/snapshot-revision-0/" + name)) {
      Files.copy(input, Files.createDirectories(storeDirectory).resolve(name));
    }
  }

  private static List<Domain> listEmptyTextDomains() {
    List<Domain> domains = new ArrayList<>();
    for (String bound : List.of("", "\0", "b")) {
      domains.add(Domain.ofPoints(List.of(bound, "c")));
      for (boolean isInclusive : List.of(true, false)) {
        domains.add(Domain.ofIntervals(List.of(new Interval(null, false, bound, isInclusive))));
        domains.add(Domain.ofIntervals(List.of(new Interval(bound, isInclusive, null, false))));
      }
    }
    for (String pattern : List.of("", "%", "\0AB%")) {
      domains.add(Domain.ofPattern(new LikePattern(pattern, true, false)));
    }
    domains.addAll(PeriodSamples.listDomains());
    return domains;
  }

  @ParameterizedTest
  @CsvSource({"period, 0", "text, 0", "text, 20000"})
  void periodProbesFindEveryRowOfAScan(String type, int longTextLength) throws Exception {
    SqliteFixture.executeSql(
        directory,
        "CREATE TABLE t (v TEXT); INSERT INTO t VALUES ('%s'), (%s)"
            .formatted(
                "x".repeat(longTextLength),
                String.join("), (", PeriodSamples.quoteTexts(PeriodSamples.listTexts()))));
    checkDomains("tables: all\ntypes: {t.v: " + type + "}", PeriodSamples.listDomains());
  }

  @ParameterizedTest
  @ValueSource(strings = {"integer", "decimal"})
  void numberProbesFindEveryRowOfAScan(String type) throws Exception {
    List<String> numerals =
        List.of(
            "0",
            "-1",
            "7",
            "0.1",
            "0.10000000000000000001",
            "-2.5",
            "9007199254740993",
            "9223372036854775807",
            "-9223372036854775808",
            "9223372036854775808",
            "1e400",
            "-1e400",
            "1e-400",
            "123456789.123456789123456789");
    SqliteFixture.executeSql(
        directory,
        "CREATE TABLE t (v TEXT); INSERT INTO t VALUES ('"
            + String.join("'), ('", numerals)
            + "')");
    List<Object> bounds = new ArrayList<>();
    numerals.forEach(numeral -> bounds.add(Values.normalizeNumber(new BigDecimal(numeral))));
    bounds.add(Fraction.parseFraction("1/3"));
    bounds.add(null);
    List<Domain> domains = new ArrayList<>();
    for (Object low : bounds) {
      for (Object high : bounds) {
        domains.add(Domain.ofIntervals(List.of(new Interval(low, true, high, true))));
      }
    }
    checkDomains("tables: all\ntypes: {t.v: " + type + "}", domains);
  }

  @Test
  void indexesServeEveryKindOfCondition() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            """
            CREATE TABLE letter (name TEXT, body TEXT, written DATE, price DECIMAL);
            WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000)
            INSERT INTO letter SELECT 'Person ' || i, i || printf('%.150c', ' '), date('1700-01-01', i || ' days'), i + 0.5 FROM n;
            INSERT INTO letter VALUES ('Samuel Sömmerring', 'An Georg Forster, Mainz', '1793-07-23', 0.25);
            """,
            "tables: all");
    try (SnapshotStore store = openStore()) {
      Snapshot snapshot = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
      List<List<Domain>> domainsByColumn =
          List.of(
              List.of(
                  Domain.ofPoints(List.of("Samuel Sömmerring")),
                  Domain.ofPattern(WordPattern.parsePattern("soemmerring sam*", false)),
                  Domain.ofPattern(new LikePattern("SAMUEL SÖ%", true, false)),
                  Domain.ofIntervals(List.of(new Interval("Q", true, null, false)))),
              List.of(
                  Domain.ofPoints(List.of("An Georg Forster, Mainz")),
                  Domain.ofPattern(WordPattern.parsePattern("Förster georg", false)),
                  Domain.ofPattern(new LikePattern("An G%", false, false)),
                  Domain.ofPattern(new LikePattern("aN gEORG fORSTER, m%", true, false)),
                  Domain.ofPattern(new LikePattern("% forst%", true, false)),
                  Domain.ofPattern(new LikePattern("%orste%", false, false))),
              List.of(
                  Domain.ofIntervals(
                      List.of(new Interval(LocalDate.of(1790, 1, 1), true, null, false)))),
              List.of(
                  Domain.ofPoints(List.of(new BigDecimal("0.25"))),
                  Domain.ofIntervals(List.of(new Interval(null, false, 1L, true)))));
      PublishedTable table =
          StoreSchema.createSchema(snapshot.getLayout(), snapshot.getMetadata())
              .tables()
              .getFirst();
      try (StoreConnection connection = snapshot.openConnection()) {
        for (int column = 0; column < domainsByColumn.size(); column++) {
          for (Domain domain : domainsByColumn.get(column)) {
            Probe probe =
                ProbePlanner.planProbes(table.columns().get(column), column, domain).getFirst();
            if (probe.kind() == Probe.Kind.CASE_PREFIX) {
              checkCasePrefix(snapshot, table, probe);
              continue;
            }
            String sql = "SELECT c0 FROM t0" + probe.formatClauses(table, 1);
            Object[] parameters = probe.parameters().toArray();
            assertThat(readColumn(connection.openCursor(sql, parameters), 0))
                .as(sql)
                .containsExactly("Samuel Sömmerring");
            assertThat(
                    readColumn(connection.openCursor("EXPLAIN QUERY PLAN " + sql, parameters), 3))
                .as(sql)
                .noneMatch(step -> step.toString().startsWith("SCAN t0"));
          }
        }
      }
    }
  }

  /** Requires the one row, and at most one other index entry for each character. */
  private static void checkCasePrefix(Snapshot snapshot, PublishedTable table, Probe probe)
      throws SQLException {
    AtomicInteger rowCount = new AtomicInteger();
    try (Session session = new ImmutableSession(snapshot.getFile(), snapshot.getId(), true)) {
      session.beginSnapshot(() -> false);
      Cursor cursor =
          new CasePrefixCursor(
              CountingSession.wrapSession(session, rowCount),
              table,
              TableScan.selectAllColumns(table),
              probe);
      assertThat(readColumn(cursor, 0)).containsExactly("Samuel Sömmerring");
    }
    assertThat(rowCount.get())
        .isLessThanOrEqualTo(probe.parameters().getFirst().toString().length());
  }

  private void checkDomains(String peerYaml, List<Domain> domains) throws IOException {
    Catalog catalog = SqliteFixture.openCatalog(directory, peerYaml);
    try (SnapshotStore store = openStore()) {
      checkDomains(catalog, store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED), domains);
    }
  }

  private static void checkDomains(Catalog catalog, Snapshot snapshot, List<Domain> domains) {
    List<Row> rows = new ArrayList<>();
    catalog.scanTable(0, rows::add);
    Goal goal = Subqueries.createGoal(List.of(Subqueries.createAtom(0, 0)), 0);
    for (Domain domain : domains) {
      SubqueryEvaluator.Task task =
          Subqueries.createTask(snapshot.getLayout(), Subqueries.selectDomain(0, domain), goal);
      Set<Row> expected =
          rows.stream().filter(row -> domain.contains(row.get(0))).collect(Collectors.toSet());
      assertThat(Set.copyOf(Subqueries.runTask(snapshot, task).rows()))
          .as("%s", domain)
          .isEqualTo(expected);
      if (snapshot.getSummary().excludesRequest(task.subquery(), task.selection())) {
        assertThat(expected).as("%s", domain).isEmpty();
      }
    }
  }

  private SnapshotStore openStore() throws IOException {
    return new SnapshotStore(directory.resolve("snapshots"), new EvaluatorCounters());
  }

  private static List<Object> readColumn(Cursor cursor, int column) throws SQLException {
    List<Object> values = new ArrayList<>();
    try (cursor) {
      while (cursor.advanceRow()) {
        values.add(cursor.readValue(column));
      }
    }
    return values;
  }

  private static String createText(Random random, int length) {
    int[] alphabet =
        "aaabbeEssSkK  ,'\"*0\0ßẞſäÄøİıiσςΣ\u0308\u0345ᾳﬁ½ǅ東が😀𐐀𐐨ʼ".codePoints().toArray();
    return new String(
        random.ints(length, 0, alphabet.length).map(index -> alphabet[index]).toArray(), 0, length);
  }
}
