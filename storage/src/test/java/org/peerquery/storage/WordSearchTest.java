package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.SearchPattern;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.logic.WordPattern;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;
import org.peerquery.model.ValueFunction;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotProgress;
import org.peerquery.storage.snapshot.SnapshotStore;

/** {@code MATCH} on texts that are built from one or several columns. */
class WordSearchTest {
  private static final List<String> WORDS =
      List.of(
          "Georg",
          "Forster",
          "Förster",
          "Fo\u0308rster",
          "foerster",
          "von",
          "W",
          "Weiß",
          "weiss",
          "1793",
          "Anna-Georg",
          "",
          "魯迅");
  private static final Term SURNAME = new Term.Variable(0);
  private static final Term GIVEN_NAME = new Term.Variable(1);
  private static final Term TITLE = new Term.Variable(2);
  private static final Term FULL_NAME = formatText(List.of("", ", ", ""), SURNAME, GIVEN_NAME);
  private static final Term CONCATENATED_NAME =
      new Term.Call(
          ValueFunction.OneWay.CONCAT,
          List.of(
              new Term.Call(ValueFunction.OneWay.TRIM, List.of(GIVEN_NAME)),
              new Term.Constant(" von "),
              SURNAME));
  private static final List<Term> TEXTS =
      List.of(
          SURNAME,
          FULL_NAME,
          CONCATENATED_NAME,
          formatText(List.of("", " (", ")"), FULL_NAME, TITLE),
          formatText(List.of("", "s ", ""), GIVEN_NAME, SURNAME),
          new Term.Call(ValueFunction.OneWay.CONCAT, List.of(GIVEN_NAME, SURNAME)));

  @TempDir Path directory;
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX a ON person (surname); CREATE INDEX b ON person (given_name)",
        "DROP TABLE person; CREATE TABLE person (surname TEXT, given_name TEXT, _rowid_ TEXT)",
        "SELECT 1"
      })
  void findsTheRowsOfAScanAfterEachCommit(String schemaSql) throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            "CREATE TABLE person (surname TEXT, given_name TEXT COLLATE NOCASE, title TEXT);"
                + schemaSql,
            "tables: all");
    try (DatabaseEvaluator live = new DatabaseEvaluator(catalog);
        SnapshotStore store = openStore()) {
      for (int rowCount : List.of(2, 5, 1000)) {
        insertPersons(rowCount);
        SqliteFixture.executeSql(directory, "DELETE FROM person WHERE rowid = 2; VACUUM");
        Snapshot snapshot = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
        List<Row> rows = new ArrayList<>();
        catalog.scanTable(0, rows::add);
        for (int iteration = 0; iteration < 150; iteration++) {
          Term text = TEXTS.get(iteration % TEXTS.size());
          String pattern =
              drawText()
                  + (random.nextInt(4) == 0 ? " " + drawText().replaceAll("(..?).*", "$1*") : "");
          pattern = iteration % 5 == 0 ? misspellWord(pattern) : pattern;
          Domain domain = parseDomain(pattern);
          Set<Row> expected =
              rows.stream()
                  .map(row -> Terms.evaluateTerm(text, row.toList().toArray()))
                  .filter(domain::contains)
                  .map(value -> new Row(new Object[] {value}))
                  .collect(Collectors.toSet());
          Task task = createTask(snapshot.getLayout(), text, pattern);
          assertThat(Set.copyOf(Subqueries.runTask(snapshot, task).rows()))
              .as("%s in %s", pattern, text)
              .isEqualTo(
                  Set.copyOf(
                      Subqueries.runTask(live, createTask(catalog.getLayout(), text, pattern))
                          .rows()))
              .isEqualTo(expected);
          assertThat(expected.isEmpty() || !isExcluded(snapshot, text, pattern)).isTrue();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "WITHOUT ROWID"})
  void searchesAColumnWithoutAnIndex(String tableOption) throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            """
            CREATE TABLE person (surname TEXT, given_name TEXT, title TEXT PRIMARY KEY) %s;
            WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
            INSERT INTO person SELECT iif(i %% 2, 'Forster ', 'Kant ') || i, 'Georg', i FROM n;
            """
                .formatted(tableOption),
            "tables: all");
    try (DatabaseEvaluator live = new DatabaseEvaluator(catalog)) {
      Task task = createTask(catalog.getLayout(), FULL_NAME, "forster");
      assertThat(Subqueries.runTask(live, task).rows()).hasSize(1_000);
    }
  }

  @Test
  void summaryExcludesAWordThatNoColumnHas() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            "CREATE TABLE person (surname TEXT, given_name TEXT, title TEXT); INSERT INTO person VALUES ('Forster', 'Georg', 'Kant')",
            "tables: all");
    try (SnapshotStore store = openStore()) {
      Snapshot snapshot = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
      for (Term text : List.of(FULL_NAME, CONCATENATED_NAME)) {
        assertThat(isExcluded(snapshot, text, "georg kant")).isTrue();
        assertThat(isExcluded(snapshot, text, "georg forster")).isFalse();
      }
      assertThat(isExcluded(snapshot, CONCATENATED_NAME, "von forster")).isFalse();
    }
  }

  @Test
  void sortingByTheSearchedColumnAddsNoIndexScan() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            "CREATE TABLE person (surname TEXT, given_name TEXT, title TEXT)",
            "tables: all");
    insertPersons(100);
    EvaluatorCounters counters = new EvaluatorCounters();
    try (SnapshotStore store = new SnapshotStore(directory.resolve("snapshots"), counters)) {
      Snapshot snapshot = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
      Task unsorted = createTask(snapshot.getLayout(), SURNAME, "weiss");
      List<Row> rows = Subqueries.runTask(snapshot, unsorted).rows();
      long unsortedCount = counters.getTotal(EvaluatorCounters.Counter.SQL_EXECUTIONS);
      Selection page =
          new Selection(
              unsorted.selection().filters(),
              new Selection.Page(List.of(new SortKey(0, false)), null),
              100);
      Task sorted = new Task(1, "asker", unsorted.subquery(), page, unsorted.deadline());
      assertThat(Subqueries.runTask(snapshot, sorted).rows()).isNotEmpty().hasSameElementsAs(rows);
      assertThat(counters.getTotal(EvaluatorCounters.Counter.SQL_EXECUTIONS))
          .isEqualTo(2 * unsortedCount);
    }
  }

  private static boolean isExcluded(Snapshot snapshot, Term text, String pattern) {
    Task task = createTask(snapshot.getLayout(), text, pattern);
    return snapshot.getSummary().excludesRequest(task.subquery(), task.selection());
  }

  private static Task createTask(Layout layout, Term text, String pattern) {
    Goal goal =
        Subqueries.createGoal(List.of(Subqueries.createAtom(0, 0, 1, 2)), List.of(), List.of(text));
    return Subqueries.createTask(layout, Subqueries.selectDomain(0, parseDomain(pattern)), goal);
  }

  private static Domain parseDomain(String pattern) {
    return pattern.endsWith("~")
        ? SearchPattern.parsePattern(pattern).listCandidateDomains(1).getFirst()
        : Domain.ofPattern(WordPattern.parsePattern(pattern, false));
  }

  /** Returns a search for the near spellings of the first word, after one random edit. */
  private String misspellWord(String pattern) {
    String word = pattern.strip().replaceAll("[ *-].*", "") + "e";
    int index = random.nextInt(word.length());
    return word.substring(0, index)
        + "rxe".charAt(random.nextInt(3))
        + word.substring(index + 1)
        + "~";
  }

  private static Term formatText(List<String> segments, Term... arguments) {
    return new Term.Call(new ValueFunction.FormatText(segments), List.of(arguments));
  }

  private SnapshotStore openStore() throws Exception {
    return new SnapshotStore(directory.resolve("snapshots"), new EvaluatorCounters());
  }

  private void insertPersons(int rowCount) throws SQLException {
    try (Connection connection = SqliteFixture.openWriter(directory)) {
      connection.setAutoCommit(false);
      for (int index = 0; index < rowCount; index++) {
        Jdbc.queryRows(
            connection,
            "INSERT INTO person VALUES (?, ?, ?) RETURNING surname",
            drawText(),
            drawText(),
            drawText());
      }
      connection.commit();
    }
  }

  private String drawText() {
    return Stream.generate(() -> WORDS.get(random.nextInt(WORDS.size())))
        .limit(1 + random.nextInt(2))
        .collect(Collectors.joining(" "));
  }
}
