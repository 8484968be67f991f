package org.peerquery.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.storage.Subqueries.UNUSED;
import static org.peerquery.storage.Subqueries.createAtom;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Interval;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Output;
import org.peerquery.logic.RowOrder;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Subsumption;
import org.peerquery.logic.Term;
import org.peerquery.logic.WordPattern;
import org.peerquery.model.Aggregation;
import org.peerquery.model.Layout;
import org.peerquery.model.Records;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;
import org.peerquery.model.ValueFunction;
import org.peerquery.storage.MappedFiles;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.EvaluatorCounters;

/**
 * Compares random counts and pages of a snapshot with those of its source, which joins every row.
 */
class RowArraysTest {
  private static final int LETTER_COUNT = 2_000;
  private static final int PERSON_COUNT = 300;
  private static final int COLUMN_COUNT = 5;
  private static final List<String> WORDS =
      List.of("Brief", "brief,", "Briefe", "Müller", "Mueller", "Muller", "an", "w".repeat(300));

  // The variables of a letter.
  private static final int ID = 0;
  private static final int TITLE = 1;
  private static final int DATE = 2;
  private static final int KIND = 3;
  private static final int AUTHOR = 4;
  private static final int RECORD = 5;
  private static final int VARIABLE_COUNT = 24;

  @TempDir Path directory;
  private final EvaluatorCounters counters = new EvaluatorCounters();
  private Random random;
  private Layout layout;

  /** The letters have a key, have none, or share their records. */
  @ParameterizedTest
  @ValueSource(strings = {"letter", "copy", "grouped"})
  void resultsEqualThoseOfTheSourceAfterEachPublish(String anchorName) throws Exception {
    random = new Random(Integer.getInteger("seed", 1));
    createSource();
    Catalog catalog =
        SqliteFixture.openCatalog(directory, "tables: all\nrecords: {grouped: [date]}");
    layout = catalog.getLayout();
    int savingCount = 0;
    try (SnapshotStore store = new SnapshotStore(directory.resolve("store"), counters);
        DatabaseEvaluator source = new DatabaseEvaluator(catalog)) {
      Snapshot snapshot = null;
      for (int round = 0; round < 2; round++) {
        Snapshot previous = snapshot;
        snapshot = store.exportSnapshot(catalog, previous, SnapshotProgress.IGNORED);
        if (previous != null) {
          snapshot.rebuildIndexes(previous);
        }
        for (int index = 0; index < Integer.getInteger("goalCount", 30); index++) {
          savingCount += compareResults(anchorName, snapshot, source) ? 1 : 0;
        }
        SqliteFixture.executeSql(
            directory,
            """
            DELETE FROM %1$s WHERE rowid %% 97 = 0;
            UPDATE %1$s SET title = 'Briefe an Muller', date = '01.01.1650' WHERE rowid %% 89 = 0;
            UPDATE mention SET letter_id = letter_id + 1 WHERE rowid %% 101 = 0;
            """
                .formatted(anchorName));
      }
    }
    if (anchorName.equals("letter")) {
      assertThat(savingCount).as("the results that need far fewer statements").isGreaterThan(10);
    }
  }

  @Test
  void damagedArrayFailsTheReadAndIsBuiltAgain() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            """
            CREATE TABLE letter (id INTEGER PRIMARY KEY);
            WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 70000)
            INSERT INTO letter SELECT i FROM n
            """,
            "tables: all");
    RowArray.Key key = new RowArray.Key(RowArray.Kind.PRESENCE, 0, 0);
    try (SnapshotStore store = new SnapshotStore(directory.resolve("store"), counters)) {
      RowArrays arrays =
          new RowArrays(store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED));
      assertThat(arrays.findArray(key)).isNull();
      RowArrays.awaitBuilds();
      MappedFiles.zeroPages(MappedFiles.listDeletedMappings(directory.toString()));

      assertThatThrownBy(() -> arrays.findArray(key).getCode(1500))
          .hasMessageContaining("checksum");
      assertThat(arrays.findArray(key)).isNull();
      RowArrays.awaitBuilds();
      assertThat(IntStream.rangeClosed(0, 70_001).map(arrays.findArray(key)::getCode).sum())
          .isEqualTo(70_000);
      arrays.dropArrays();
    }
  }

  /** Returns whether the snapshot ran under half of the source's SQL statements. */
  private boolean compareResults(String anchorName, Snapshot snapshot, DatabaseEvaluator source) {
    long shapeSeed = random.nextLong();
    Goal[] goals =
        Stream.generate(
                () ->
                    createGoal(anchorName, random.nextInt(6) == 0 ? random : new Random(shapeSeed)))
            .limit(1 + random.nextInt(3))
            .toArray(Goal[]::new);
    Selection selection = createSelection();
    long sourceCount = -countStatements(source.getCounters());
    SubqueryResult expected =
        Subqueries.runTask(
            source,
            Subqueries.createTask(
                layout,
                selection.page() == null
                    ? selection
                    : new Selection(selection.filters(), null, 1_000_000),
                goals));
    sourceCount += countStatements(source.getCounters());
    long snapshotCount;
    for (boolean isLast = false; true; isLast = true) {
      snapshotCount = -countStatements(counters);
      SubqueryResult result =
          Subqueries.runTask(
              snapshot, Subqueries.createTask(snapshot.getLayout(), selection, goals));
      snapshotCount += countStatements(counters);
      checkResult(result, expected.rows(), selection, Arrays.toString(goals) + selection);
      if (isLast) {
        return 2 * snapshotCount < sourceCount;
      }
      RowArrays.awaitBuilds();
    }
  }

  /** For a page, {@code allRows} are those of all pages. It may have or omit subsumed rows. */
  private static void checkResult(
      SubqueryResult result, List<Row> allRows, Selection selection, String description) {
    assertThat(result.failure()).isNull();
    Selection.Page page = selection.page();
    if (page == null) {
      assertThat(Set.copyOf(result.rows())).as(description).isEqualTo(Set.copyOf(allRows));
      return;
    }
    RowOrder order = new RowOrder(page.order());
    Set<Row> maximalRows = Set.copyOf(Subsumption.removeSubsumed(Set.copyOf(allRows)));
    assertThat(result.rows().stream().filter(maximalRows::contains))
        .as(description)
        .isEqualTo(
            maximalRows.stream()
                .filter(row -> page.after() == null || order.compare(row, page.after()) > 0)
                .filter(
                    row -> !result.hasMore() || order.compare(row, result.rows().getLast()) <= 0)
                .sorted(order)
                .toList());
    Set<Row> union = new HashSet<>(maximalRows);
    union.addAll(result.rows());
    assertThat(Set.copyOf(Subsumption.removeSubsumed(union)))
        .as(description)
        .isEqualTo(maximalRows);
  }

  private static long countStatements(EvaluatorCounters source) {
    return source.getTotal(EvaluatorCounters.Counter.SQL_EXECUTIONS);
  }

  /** The columns are the record, a text to search, a date and two values to group by. */
  private Goal createGoal(String anchorName, Random shape) {
    List<Atom> atoms =
        new ArrayList<>(
            List.of(createAtom(findTable(anchorName), ID, TITLE, DATE, KIND, AUTHOR, RECORD)));
    List<Constraint> constraints = new ArrayList<>();
    Term text = new Term.Variable(TITLE);
    int textSource = shape.nextInt(5);
    if (textSource == 1) {
      atoms.add(createAtom(findTable("person"), AUTHOR, 6, 7));
    } else if (textSource >= 3) {
      atoms.add(createAtom(findTable("mention"), ID, 8, 9));
      atoms.add(createAtom(findTable("person"), 8, 6, 7));
      constraints.add(requireValue(9, random.nextBoolean() ? "sender" : "recipient"));
    }
    if (atoms.size() > 1) {
      text = shape.nextBoolean() ? new Term.Variable(6) : formatText(6, 7);
    }
    if (random.nextInt(4) == 0) {
      constraints.add(
          new Constraint.Member(
              new Term.Variable(random.nextBoolean() ? KIND : TITLE), Domain.NOT_NULL));
    }
    Term year =
        new Term.Call(
            new ValueFunction.ParseText(List.of("", ".", ".", ""), 2),
            List.of(new Term.Variable(DATE)));
    Term recordId =
        new Term.Call(
            new ValueFunction.ParseText(List.of("", Records.SEPARATOR, ""), 0),
            List.of(
                new Term.Call(
                    new ValueFunction.FormatText(List.of("bonn/", "")),
                    List.of(new Term.Variable(RECORD)))));
    List<Output> outputs = new ArrayList<>();
    outputs.add(new Output(0, recordId, List.of()));
    outputs.add(new Output(1, text, List.of()));
    outputs.add(
        new Output(
            2, year, random.nextInt(6) == 0 ? List.of(requireValue(KIND, "k1")) : List.of()));
    if (random.nextInt(4) > 0) {
      outputs.add(
          new Output(
              3,
              atoms.size() > 1 && shape.nextBoolean()
                  ? formatText(KIND, 7)
                  : new Term.Variable(KIND),
              List.of()));
    }
    List<List<Conjunction>> groups = new ArrayList<>();
    if (shape.nextBoolean() && random.nextInt(4) > 0) {
      groups.add(
          List.of(
              new Conjunction(
                  List.of(
                      createAtom(findTable("mention"), ID, 10, 11),
                      createAtom(findTable("person"), 10, UNUSED, 12)),
                  List.of(requireValue(11, "recipient")),
                  List.of(new Output(4, new Term.Variable(12), List.of())))));
    }
    return new Goal(
        VARIABLE_COUNT, COLUMN_COUNT, new Conjunction(atoms, constraints, outputs), groups);
  }

  private Selection createSelection() {
    List<Selection.Filter> filters = new ArrayList<>();
    if (random.nextInt(4) > 0) {
      filters.add(
          new Selection.Filter(
              1,
              Domain.ofPattern(
                  random.nextInt(4) == 0
                      ? new LikePattern(
                          chooseItem(List.of("Brief%", "%ller%", "_r%")), false, false)
                      : WordPattern.parsePattern(
                          chooseItem(
                              List.of("brief", "müller", "muller", "brie*", "an brief", "w*")),
                          random.nextInt(8) == 0))));
    }
    if (random.nextInt(3) == 0) {
      filters.add(
          new Selection.Filter(
              2, Domain.ofIntervals(List.of(new Interval("1702", true, "1708", false)))));
    }
    if (random.nextInt(3) == 0) {
      Row after =
          random.nextBoolean()
              ? null
              : new Row(
                  new Object[] {null, null, omitSome("170" + random.nextInt(10)), null, null});
      SortKey key = new SortKey(2, random.nextBoolean());
      return new Selection(
          filters, new Selection.Page(List.of(key), after), 1 + random.nextInt(300));
    }
    return new Selection(filters, null, 100_000)
        .withCount(
            new Selection.Count(
                Stream.of(2, 3, 4).filter(_ -> random.nextInt(3) == 0).toList(),
                0,
                random.nextInt(5) == 0
                    ? List.of(
                        new Aggregation.Output(Aggregation.Function.MIN, 1 + random.nextInt(4)))
                    : List.of()));
  }

  private void createSource() throws SQLException {
    try (Connection connection = SqliteFixture.openWriter(directory)) {
      connection.setAutoCommit(false);
      String columns = "title TEXT, date TEXT, kind TEXT, author TEXT)";
      Jdbc.executeSql(connection, "CREATE TABLE letter (id INTEGER PRIMARY KEY, " + columns);
      Jdbc.executeSql(connection, "CREATE TABLE copy (id INTEGER, " + columns);
      Jdbc.executeSql(connection, "CREATE TABLE grouped (id INTEGER PRIMARY KEY, " + columns);
      Jdbc.executeSql(
          connection, "CREATE TABLE mention (letter_id INTEGER, person TEXT, role TEXT)");
      Jdbc.executeSql(connection, "CREATE INDEX mention_letter ON mention (letter_id)");
      Jdbc.executeSql(connection, "CREATE INDEX mention_person ON mention (person)");
      Jdbc.executeSql(
          connection, "CREATE TABLE person (code TEXT PRIMARY KEY, name TEXT, sex TEXT)");
      insertRows(
          connection,
          "letter VALUES (?, ?, ?, ?, ?)",
          LETTER_COUNT,
          index ->
              Arrays.asList(
                  index,
                  omitSome(createText(index)),
                  omitSome("0%d.01.170%d".formatted(random.nextInt(3), random.nextInt(10))),
                  omitSome("k" + random.nextInt(2)),
                  choosePerson()));
      insertRows(
          connection,
          "mention VALUES (?, ?, ?)",
          2 * LETTER_COUNT,
          _ ->
              Arrays.asList(
                  omitSome(random.nextInt(LETTER_COUNT + 50)),
                  choosePerson(),
                  omitSome(random.nextBoolean() ? "sender" : "recipient")));
      insertRows(
          connection,
          "person VALUES (?, ?, ?)",
          PERSON_COUNT,
          index ->
              Arrays.asList(
                  "p" + index,
                  omitSome(createText(index % 3)),
                  omitSome(random.nextBoolean() ? "an" : "f")));
      Jdbc.executeSql(connection, "INSERT INTO grouped SELECT * FROM letter");
      Jdbc.executeSql(
          connection,
          "INSERT INTO copy SELECT * FROM letter UNION ALL SELECT * FROM letter WHERE id % 7 = 0");
      Jdbc.executeSql(connection, "CREATE TABLE filler (id INTEGER PRIMARY KEY)");
      insertRows(connection, "filler VALUES (?)", (int) RowArrays.MIN_ROW_COUNT, List::of);
      connection.commit();
    }
  }

  private static void insertRows(
      Connection connection, String target, int rowCount, IntFunction<List<?>> rows)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement("INSERT INTO " + target)) {
      for (int index = 0; index < rowCount; index++) {
        List<?> cells = rows.apply(index);
        for (int column = 0; column < cells.size(); column++) {
          statement.setObject(column + 1, cells.get(column));
        }
        statement.executeUpdate();
      }
    }
  }

  private String createText(int number) {
    return String.join(" ", chooseItem(WORDS), chooseItem(WORDS), chooseItem(WORDS), "" + number);
  }

  /** Some references have no row. */
  private Object choosePerson() {
    return omitSome("p" + random.nextInt(PERSON_COUNT + 20));
  }

  private Object omitSome(Object value) {
    return random.nextInt(12) == 0 ? null : value;
  }

  private int findTable(String name) {
    return layout.tables().stream().map(table -> table.name()).toList().indexOf(name);
  }

  private static Constraint.Member requireValue(int variable, Object value) {
    return new Constraint.Member(new Term.Variable(variable), Domain.ofPoints(List.of(value)));
  }

  private static Term formatText(int first, int second) {
    return new Term.Call(
        new ValueFunction.FormatText(List.of("", "; ", "")),
        List.of(new Term.Variable(first), new Term.Variable(second)));
  }

  private <T> T chooseItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
