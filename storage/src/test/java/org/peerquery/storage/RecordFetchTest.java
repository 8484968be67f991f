package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.Output;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Subquery;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Subsumption;
import org.peerquery.logic.Term;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotProgress;
import org.peerquery.storage.snapshot.SnapshotStore;

/** A record fetch has the rows of the same goals as an ordinary subquery. */
class RecordFetchTest {
  private static final int SMALL_TABLE_COUNT = 3;
  private static final int LARGE_TABLE = 3;

  /** With the record column. */
  private static final int COLUMN_COUNT = 4;

  private static final String SQL =
      """
      CREATE TEMP TABLE n AS
        WITH RECURSIVE s (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM s WHERE i < 9000) SELECT i FROM s;
      CREATE TABLE t0 (a INTEGER PRIMARY KEY, b INTEGER, c INTEGER);
      CREATE TABLE t1 (a INTEGER, b INTEGER, c INTEGER);
      CREATE TABLE t2 (a INTEGER, b INTEGER, c INTEGER);
      CREATE TABLE t3 (a INTEGER PRIMARY KEY, b INTEGER, c INTEGER);
      CREATE INDEX t0b ON t0 (b); CREATE INDEX t1a ON t1 (a); CREATE INDEX t1b ON t1 (b);
      CREATE INDEX t2c ON t2 (c);
      INSERT INTO t0 SELECT i, NULLIF(i % 7, 3), i * i % 5 FROM n WHERE i <= 9;
      INSERT INTO t1 SELECT i % 6, i % 4, NULLIF(i % 3, 0) FROM n WHERE i <= 15;
      INSERT INTO t2 SELECT i * 3 % 8, NULLIF(i % 5, 1), i % 9 FROM n WHERE i <= 10;
      INSERT INTO t3 SELECT i, 1, i FROM n;
      """;

  /** The atoms of a goal, of which that at {@code rowIndex} gives its result rows. */
  private record JoinPath(List<Atom> atoms, List<Constraint> constraints, int rowIndex) {}

  private final Random random = new Random(1);
  private SnapshotStore store;
  private Snapshot snapshot;
  private DatabaseEvaluator live;
  private Layout liveLayout;
  private Path liveDirectory;

  @BeforeEach
  void publishSnapshot(@TempDir Path directory) throws Exception {
    Catalog catalog = SqliteFixture.createCatalog(directory, SQL, "tables: all");
    liveDirectory = directory;
    liveLayout = catalog.getLayout();
    live = new DatabaseEvaluator(catalog);
    store = new SnapshotStore(directory.resolve("snapshots"), new EvaluatorCounters());
    snapshot = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
    snapshot.runWarmUp();
  }

  @AfterEach
  void closeEvaluators() {
    live.close();
    store.close();
  }

  @Test
  void randomFetchesHaveTheRowsOfTheirGoals() {
    int nonEmptyCount = 0;
    for (int iteration = 0; iteration < 400; iteration++) {
      JoinPath locator = createAnchor(random.nextInt(SMALL_TABLE_COUNT));
      for (int count = random.nextInt(3); count > 0; count--) {
        locator = extendPath(locator);
      }
      int filtered = locator.atoms.getLast().getVariable(random.nextInt(COLUMN_COUNT - 1));
      List<JoinPath> paths =
          new ArrayList<>(List.of(new JoinPath(locator.atoms, locator.constraints, 0)));
      for (int count = random.nextInt(5); count > 0; count--) {
        paths.add(extendPath(paths.get(random.nextInt(paths.size()))));
      }
      List<Goal> goals = paths.stream().map(path -> createGoal(path, filtered)).toList();
      Selection selection = createSelection(random.nextLong(6), 10_000);
      List<Row> expected =
          reduceRows(
              Subqueries.runTask(
                  live, Subqueries.createTask(liveLayout, selection, goals.toArray(Goal[]::new))));

      assertThat(reduceRows(Subqueries.runTask(live, createFetch(liveLayout, goals, selection))))
          .as("%s", goals)
          .containsExactlyInAnyOrderElementsOf(expected);
      assertThat(reduceRows(submitInline(goals, selection, new ArrayList<>())))
          .as("%s", goals)
          .containsExactlyInAnyOrderElementsOf(expected);
      nonEmptyCount += expected.size() > 1 ? 1 : 0;
    }
    assertThat(nonEmptyCount).isGreaterThan(100);
  }

  @Test
  void smallFetchRunsInTheCallingThread() {
    List<Goal> goals = List.of(createGoal(createAnchor(LARGE_TABLE), 0));

    // A pause of this thread ends one attempt, and disables the next for a moment.
    waitUntil(
        "a fetch runs inline",
        () -> {
          List<Thread> threads = new ArrayList<>();
          assertThat(submitInline(goals, createSelection(7, 10), threads).rows()).hasSize(1);
          return threads.contains(Thread.currentThread());
        });
  }

  @Test
  void liveFetchRunsInTheCallingThreadUnlessTheFileIsLockedOrChanged() throws Exception {
    SqliteFixture.assumeWatchable(liveDirectory);
    List<Goal> goals = List.of(createGoal(createAnchor(LARGE_TABLE), 0));
    Supplier<Task> task = () -> createFetch(liveLayout, goals, createSelection(9_001, 10));
    waitUntil(
        "a fetch runs inline",
        () -> {
          List<Thread> threads = new ArrayList<>();
          assertThat(submitInline(live, task.get(), threads).join().rows()).isEmpty();
          return threads.contains(Thread.currentThread());
        });

    try (Connection writer = SqliteFixture.openWriter(liveDirectory)) {
      Jdbc.executeSql(writer, "INSERT INTO t3 VALUES (9001, 1, 1)");
      List<Thread> threads = new ArrayList<>();
      assertThat(submitInline(live, task.get(), threads).join().rows()).hasSize(1);

      Jdbc.executeSql(writer, "BEGIN EXCLUSIVE");
      CompletableFuture<SubqueryResult> blocked = submitInline(live, task.get(), threads);
      Jdbc.executeSql(writer, "ROLLBACK");
      blocked.join();
      assertThat(threads).hasSize(2).last().isNotEqualTo(Thread.currentThread());
    }
  }

  @Test
  void largeFetchLeavesTheCallingThread() {
    List<Goal> goals = List.of(createGoal(createAnchor(LARGE_TABLE), 1));
    List<Thread> threads = new ArrayList<>();

    assertThat(submitInline(goals, createSelection(1, 9_000), threads).rows()).hasSize(9_000);
    assertThat(threads).hasSize(1).doesNotContain(Thread.currentThread());
    assertThat(submitInline(goals, createSelection(1, 8_999), threads))
        .isEqualTo(SubqueryResult.ofFailure(UnreachedReason.ROW_LIMIT));
  }

  @Test
  void locatorWithManyRowsFindsItsFewAnchors() {
    List<Atom> atoms =
        List.of(Subqueries.createAtom(0, 0, 1, 2, 3), Subqueries.createAtom(LARGE_TABLE, 0, 4));
    List<Goal> goals = List.of(createGoal(new JoinPath(atoms, List.of(), 0), 4));

    assertThat(submitInline(goals, createSelection(1, 10), new ArrayList<>()).rows()).hasSize(9);
  }

  @Test
  void lookupInACaseInsensitiveIndexJoinsOnlyEqualText(@TempDir Path directory) throws Exception {
    String sql =
        """
        CREATE TABLE t0 (a INTEGER PRIMARY KEY, b TEXT, c INTEGER); INSERT INTO t0 VALUES (1, 'Box', 0);
        CREATE TABLE t1 (a TEXT COLLATE NOCASE, b INTEGER, c INTEGER); CREATE INDEX t1a ON t1 (a);
        INSERT INTO t1 VALUES ('BOX', 7, 0), ('Box', 8, 0), ('Box ', 9, 0)
        """;
    Catalog catalog = SqliteFixture.createCatalog(directory, sql, "tables: all");
    Layout layout = catalog.getLayout();
    JoinPath anchor = createAnchor(0);
    List<Atom> atoms = List.of(anchor.atoms.getFirst(), Subqueries.createAtom(1, 1, 5, 6, 7));
    Goal joined = createGoal(new JoinPath(atoms, List.of(), 1), 0);
    Selection selection = createSelection(1, 10);

    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      for (Task task :
          List.of(
              Subqueries.createTask(layout, selection, joined),
              createFetch(layout, List.of(createGoal(anchor, 0), joined), selection))) {
        assertThat(Subqueries.runTask(evaluator, task).rows())
            .filteredOn(row -> Long.valueOf(1).equals(row.get(1)))
            .extracting(row -> row.get(3))
            .containsExactly(8L);
      }
    }
  }

  /** Adds the thread that delivers the result to {@code threads}. */
  private SubqueryResult submitInline(List<Goal> goals, Selection selection, List<Thread> threads) {
    return submitInline(snapshot, createFetch(snapshot.getLayout(), goals, selection), threads)
        .join();
  }

  private static CompletableFuture<SubqueryResult> submitInline(
      SubqueryEvaluator evaluator, Task task, List<Thread> threads) {
    CompletableFuture<SubqueryResult> result = new CompletableFuture<>();
    evaluator.submitInlineBatch(
        List.of(task),
        completions -> {
          threads.add(Thread.currentThread());
          result.complete(completions.getFirst().result());
        });
    return result;
  }

  private static Task createFetch(Layout layout, List<Goal> goals, Selection selection) {
    return new Task(
        0,
        "asker",
        GoalCodec.encodeFetch(new Subquery(layout.computeFingerprint(), goals), layout, 1),
        selection,
        Deadline.afterMillis(Subqueries.TIMEOUT_MILLIS));
  }

  private static Selection createSelection(long value, int rowLimit) {
    return new Selection(
        List.of(new Selection.Filter(0, Domain.ofPoints(List.of(value)))), null, rowLimit, true);
  }

  /** An ordinary subquery omits subsumed rows, and has a value in the locator's column. */
  private static List<Row> reduceRows(SubqueryResult result) {
    assertThat(result.failure()).isNull();
    return Subsumption.removeSubsumed(
        result.rows().stream().map(row -> row.clearPrefix(1)).distinct().toList());
  }

  private static JoinPath createAnchor(int tableIndex) {
    return new JoinPath(List.of(Subqueries.createAtom(tableIndex, 0, 1, 2, 3)), List.of(), 0);
  }

  /** Mostly joins the path's own atom, but also an earlier one, which no fetch does. */
  private JoinPath extendPath(JoinPath path) {
    int firstVariable = COLUMN_COUNT * path.atoms.size();
    int[] variables = IntStream.range(firstVariable, firstVariable + COLUMN_COUNT).toArray();
    List<Constraint> constraints = new ArrayList<>(path.constraints);
    if (random.nextInt(3) == 0) {
      constraints.add(
          new Constraint.Member(
              new Term.Variable(variables[2]), Domain.ofPoints(List.of(1L, random.nextLong(5)))));
    }
    int joinableCount = constraints.size() > path.constraints.size() ? 2 : 3;
    for (int count = random.nextInt(5) == 0 ? 2 : 1; count > 0; count--) {
      Atom parent =
          path.atoms.get(
              random.nextInt(8) == 0 ? random.nextInt(path.atoms.size()) : path.rowIndex);
      variables[random.nextInt(joinableCount)] = parent.getVariable(random.nextInt(3));
    }
    List<Atom> atoms = new ArrayList<>(path.atoms);
    atoms.add(Subqueries.createAtom(random.nextInt(SMALL_TABLE_COUNT), variables));
    return new JoinPath(atoms, constraints, path.atoms.size());
  }

  private static Goal createGoal(JoinPath path, int filteredVariable) {
    Atom atom = path.atoms.get(path.rowIndex);
    List<Output> outputs = new ArrayList<>();
    outputs.add(new Output(0, new Term.Variable(filteredVariable), List.of()));
    outputs.add(new Output(1, new Term.Constant((long) atom.getTableIndex()), List.of()));
    for (int column = 0; column < COLUMN_COUNT; column++) {
      outputs.add(
          new Output(outputs.size(), new Term.Variable(atom.getVariable(column)), List.of()));
    }
    return new Goal(
        COLUMN_COUNT * path.atoms.size(),
        outputs.size(),
        new Conjunction(path.atoms, path.constraints, outputs),
        List.of());
  }
}
