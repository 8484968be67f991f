package org.peerquery.storage.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.storage.Subqueries.UNUSED;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.selectAll;
import static org.peerquery.storage.Subqueries.selectValue;
import static org.peerquery.storage.Subqueries.submitTask;
import static org.peerquery.storage.Subqueries.withDeadline;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Subquery;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Term;
import org.peerquery.logic.WordPattern;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;
import org.peerquery.model.UnreachedReason;
import org.peerquery.model.ValueFunction;
import org.peerquery.storage.CountingSession;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.lookup.IndexLayout;
import org.peerquery.storage.operator.CompiledSubquery;
import org.peerquery.storage.operator.SubqueryExecution;
import org.peerquery.storage.operator.TableReader;
import org.peerquery.storage.operator.ValueIndexes;
import org.peerquery.storage.operator.WordDictionaries;
import org.peerquery.storage.scheduler.EvaluatorCounters.Counter;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Completion;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

class DatabaseEvaluatorTest {
  private static final int ENDLESS = 0;
  private static final int LETTER = 1;
  private static final int PERSON = 2;
  private static final int LETTER_COUNT = 30_000;
  private static final Goal BY_PERSON =
      createGoal(List.of(createAtom(LETTER, UNUSED, 0, 1), createAtom(PERSON, 0, 2)), 2, 1);
  private static final Goal NAMES = createGoal(List.of(createAtom(PERSON, UNUSED, 0)), 0);
  private static final Goal NEVER_ENDING = createGoal(List.of(createAtom(ENDLESS, 0)), 0);

  @TempDir Path directory;
  private Catalog catalog;
  private Layout layout;
  private final WordDictionaries dictionaries = new WordDictionaries();
  private DatabaseEvaluator evaluator;

  @BeforeEach
  void createDatabase() throws Exception {
    catalog =
        SqliteFixture.createCatalog(
            directory,
            """
        CREATE TABLE person (id INTEGER PRIMARY KEY, name TEXT);
        CREATE TABLE letter (id INTEGER PRIMARY KEY, sender_id INTEGER, title TEXT, holder TEXT, reply_id INTEGER);
        CREATE TABLE secret (value TEXT);
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) INSERT INTO letter SELECT i, i %% 10000, printf('t%%05d', i), 'h', i + 1 FROM n;
        INSERT INTO person VALUES (1, 'Kant'), (2, 'Mu' || char(776) || 'ller');
        CREATE INDEX person_name ON person (name);
        CREATE INDEX letter_sender ON letter (sender_id);
        CREATE INDEX letter_title ON letter (title);
        CREATE INDEX letter_holder ON letter (holder);
        """
                .formatted(LETTER_COUNT),
            """
        tables: [letter, person]
        views: {endless: "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT i FROM n WHERE i < 0"}
        types: {endless.i: integer}
        """);
    layout = catalog.getLayout();
    evaluator = new DatabaseEvaluator(catalog);
  }

  @AfterEach
  void closeEvaluator() {
    evaluator.close();
  }

  private Task createTask(Selection selection, Goal... goals) {
    return Subqueries.createTask(layout, selection, goals);
  }

  private SubqueryResult runGoals(Selection selection, Goal... goals) {
    return Subqueries.runTask(evaluator, createTask(selection, goals));
  }

  private long getTotal(Counter counter) {
    return evaluator.getCounters().getTotal(counter);
  }

  /** Evaluates without time slices, and returns the result and the rows that SQL returned. */
  private Map.Entry<SubqueryResult, Integer> countFetchedRows(
      long memoryLimit, Selection selection, Goal... goals) {
    AtomicInteger rowCount = new AtomicInteger();
    return Catalog.readDatabase(
        catalog.getConfig(),
        (session, digest) -> {
          Session counting = CountingSession.wrapSession(session, rowCount);
          Schema schema = catalog.resolveSchema(session, digest);
          CompiledSubquery subquery =
              new CompiledSubquery(
                  GoalCodec.decodeMergedSubquery(
                      GoalCodec.encodeSubquery(new Subquery(0, List.of(goals)))),
                  IndexLayout.ofSchema(schema));
          WorkBudget budget =
              new WorkBudget(
                  Deadline.afterMillis(Subqueries.TIMEOUT_MILLIS),
                  WorkBudget.UNLIMITED,
                  WorkBudget.UNLIMITED,
                  session);
          SubqueryExecution execution =
              new SubqueryExecution(
                  subquery,
                  selection,
                  new TableReader(
                      counting,
                      schema,
                      subquery::getUsedColumns,
                      budget,
                      dictionaries,
                      new ValueIndexes(),
                      _ -> {}),
                  budget,
                  memoryLimit);
          try {
            return Map.entry(execution.evaluateSubquery(), rowCount.get());
          } catch (WorkBudget.StoppedException e) {
            return Map.entry(execution.buildTruncatedResult(), rowCount.get());
          }
        });
  }

  /** Each has the rows of {@code BY_PERSON}, and a constraint of its own. */
  private static Goal[] createDistinctGoals(int goalCount) {
    Conjunction part = BY_PERSON.required();
    Goal[] goals = new Goal[goalCount];
    for (int index = 0; index < goalCount; index++) {
      Constraint constraint =
          new Constraint.Member(
              part.outputs().getFirst().term(),
              Domain.ofPoints(List.of("unknown " + index)).complementValues());
      goals[index] =
          new Goal(
              BY_PERSON.variableCount(),
              BY_PERSON.columnCount(),
              new Conjunction(part.atoms(), List.of(constraint), part.outputs()),
              BY_PERSON.groups());
    }
    return goals;
  }

  @Test
  void goalsThatShareAtomsReadEachRowOnceAndSendEachRecordOnce() {
    Selection selection = selectValue(0, "Kant");
    Map.Entry<SubqueryResult, Integer> one = countFetchedRows(1 << 20, selection, BY_PERSON);
    Map.Entry<SubqueryResult, Integer> many =
        countFetchedRows(1 << 20, selection, createDistinctGoals(150));
    assertThat(many.getKey().rows()).isNotEmpty().hasSameElementsAs(one.getKey().rows());
    assertThat(many.getValue()).isEqualTo(one.getValue());
  }

  @Test
  void noSubqueryIsEvaluatedInTheCallersThread() {
    CompletableFuture<Thread> evaluatingThread = new CompletableFuture<>();
    evaluator.submitBatch(
        List.of(createTask(selectValue(0, "Kant"), BY_PERSON)),
        _ -> evaluatingThread.complete(Thread.currentThread()));
    assertThat(evaluatingThread.join()).isNotSameAs(Thread.currentThread());
  }

  @Test
  void subqueryOfManyGoalsCompletesWithRows() {
    assertThat(runGoals(selectValue(0, "Kant"), createDistinctGoals(2_048)).rows()).isNotEmpty();
  }

  @Test
  void refusedThreadFailsOnlyTheTaskThatNeededIt() {
    WorkerQueue queue = createSingleWorkerQueue();
    List<Completion> completions = new CopyOnWriteArrayList<>();
    // No operating system provides a stack of the first size.
    for (long stackBytes : new long[] {1L << 60, 0}) {
      queue.threadBuilder.stackSize(stackBytes);
      queue.submitTask(createTask(selectValue(0, "Kant"), NAMES), completions::addAll);
    }
    waitUntil("both tasks have completed", () -> completions.size() == 2);
    queue.closeQueue();
    assertThat(completions)
        .extracting(completion -> completion.result().failure())
        .containsExactly(UnreachedReason.OVERLOADED, null);
  }

  @Test
  void goalsShareOneEmptyProbeAndABatchSharesOneReply() {

    CompletableFuture<List<Completion>> reply = new CompletableFuture<>();
    Goal otherGoal =
        createGoal(
            List.of(createAtom(LETTER, UNUSED, 0, UNUSED, 1), createAtom(PERSON, 0, 2)), 2, 1);
    evaluator.submitBatch(
        IntStream.range(0, 10)
            .mapToObj(index -> createTask(selectValue(0, "Körner" + index), BY_PERSON, otherGoal))
            .toList(),
        reply::complete);
    assertThat(reply.join())
        .hasSize(10)
        .allMatch(completion -> completion.result().equals(SubqueryResult.EMPTY));
    assertThat(getTotal(Counter.SQL_EXECUTIONS)).isEqualTo(10);
    assertThat(getTotal(Counter.COMPILATIONS)).isEqualTo(2);
  }

  @Test
  void blockJoinsOfSeveralGoalsReadEachKeyOnce() {
    Atom letter = createAtom(LETTER, UNUSED, UNUSED, 0, UNUSED, 1);
    Goal replyTitle = createGoal(List.of(letter, createAtom(LETTER, 1, UNUSED, 2)), 0, 2);
    Goal replyHolder = createGoal(List.of(letter, createAtom(LETTER, 1, UNUSED, UNUSED, 2)), 0, 2);
    Map.Entry<SubqueryResult, Integer> outcome =
        countFetchedRows(Long.MAX_VALUE, selectAll(), replyTitle, replyHolder);
    assertThat(outcome.getKey().rows()).hasSize(2 * (LETTER_COUNT - 1));
    assertThat(outcome.getValue()).as("two scans and one join").isLessThan(7 * LETTER_COUNT / 2);
  }

  @Test
  void filtersReachTheIndexThroughFunctions() {
    Term title = new Term.Variable(0);
    Term label =
        new Term.Call(
            new ValueFunction.FormatText(List.of("<", ", ", ">")),
            List.of(title, new Term.Variable(1)));
    Goal goal =
        createGoal(
            List.of(createAtom(LETTER, UNUSED, UNUSED, 0, 1)),
            List.of(),
            List.of(
                label,
                new Term.Call(
                    new ValueFunction.ParseText(List.of("", "7", ""), 0), List.of(title))));
    for (Selection selection :
        List.of(
            selectValue(0, "<t00007, h>"),
            selectValue(1, "t0000"),
            Subqueries.selectDomain(
                0, Domain.ofPattern(new LikePattern("<t00007,%", false, false))))) {
      Map.Entry<SubqueryResult, Integer> outcome = countFetchedRows(1 << 20, selection, goal);
      assertThat(formatRows(outcome.getKey())).containsExactly("[<t00007, h>, t0000]");
      assertThat(outcome.getValue()).isLessThan(3);
    }
  }

  @Test
  void wordSearchUsesTheIndexesOfAllColumnsOfAText() throws Exception {
    SqliteFixture.assumeWatchable(directory);
    Term text =
        new Term.Call(
            new ValueFunction.FormatText(List.of("", ", ", "")),
            List.of(new Term.Variable(0), new Term.Variable(1)));
    Goal goal =
        createGoal(List.of(createAtom(LETTER, UNUSED, UNUSED, 0, 1)), List.of(), List.of(text));
    Selection selection =
        Subqueries.selectDomain(0, Domain.ofPattern(WordPattern.parsePattern("H T00007", false)));
    // The first search of a file that has settled builds the dictionaries.
    waitUntil(
        "the search reads no other row",
        () -> countFetchedRows(1 << 20, selection, goal).getValue() < 3);
    assertThat(formatRows(countFetchedRows(1 << 20, selection, goal).getKey()))
        .containsExactly("[t00007, h]");
  }

  @Test
  void conditionOnAnotherPeersRecordsReadsNoRow() {
    Term record =
        new Term.Call(
            new ValueFunction.FormatText(List.of("weimar/", "")), List.of(new Term.Variable(0)));
    Term peer =
        new Term.Call(
            ValueFunction.OneWay.SPLIT_PART,
            List.of(record, new Term.Constant("/"), new Term.Constant(1L)));
    Goal goal = createGoal(List.of(createAtom(PERSON, UNUSED, 0)), List.of(), List.of(peer));
    assertThat(countFetchedRows(1 << 20, selectValue(0, "jena"), goal).getValue()).isZero();
    assertThat(formatRows(runGoals(selectValue(0, "weimar"), goal))).containsExactly("[weimar]");
  }

  @Test
  void existenceTestStopsAtTheFirstMatch() {
    Goal goal =
        createGoal(
            List.of(
                createAtom(LETTER, UNUSED, UNUSED, 0, 1),
                createAtom(LETTER, UNUSED, UNUSED, UNUSED, 1)),
            0);
    Map.Entry<SubqueryResult, Integer> outcome =
        countFetchedRows(1 << 20, selectValue(0, "t00007"), goal);
    assertThat(formatRows(outcome.getKey())).containsExactly("[t00007]");
    assertThat(outcome.getValue()).isEqualTo(2);
  }

  @Test
  void unindexedJoinReadsTheTableOnceForEachBlock() {
    Goal goal =
        createGoal(
            List.of(
                createAtom(LETTER, UNUSED, 0, 1), createAtom(LETTER, UNUSED, UNUSED, UNUSED, 2, 0)),
            1,
            2);
    Map.Entry<SubqueryResult, Integer> outcome = countFetchedRows(16 << 20, selectAll(), goal);
    assertThat(outcome.getKey().rows()).hasSize(LETTER_COUNT - 6);
    assertThat(outcome.getValue()).isLessThan(5 * LETTER_COUNT);
  }

  @Test
  void pagesFollowTheIndex() {
    Goal goal = createGoal(List.of(createAtom(LETTER, UNUSED, UNUSED, 0)), 0);
    for (boolean descending : List.of(false, true)) {
      Selection.Page page =
          new Selection.Page(List.of(new SortKey(0, descending)), new Row(new Object[] {"t15000"}));
      Map.Entry<SubqueryResult, Integer> outcome =
          countFetchedRows(1 << 20, new Selection(List.of(), page, 100), goal);
      assertThat(formatRows(outcome.getKey()))
          .hasSize(100)
          .endsWith(descending ? "[t14900]" : "[t15100]");
      assertThat(outcome.getKey().hasMore()).isTrue();
      assertThat(outcome.getValue()).isLessThan(500);
    }
  }

  @Test
  void probeOfAJoinEndsEarlyWithoutRowsOrReturnsAll() {
    Goal replyTitles =
        createGoal(
            List.of(
                createAtom(LETTER, UNUSED, UNUSED, 0, UNUSED, 1), createAtom(LETTER, 1, UNUSED, 2)),
            0,
            2);
    Map.Entry<SubqueryResult, Integer> outcome =
        countFetchedRows(64 << 20, new Selection(List.of(), null, 100, true), replyTitles);
    assertThat(outcome.getKey()).isEqualTo(SubqueryResult.ofFailure(UnreachedReason.ROW_LIMIT));
    assertThat(outcome.getValue()).isLessThan(LETTER_COUNT / 10);
    assertThat(formatRows(runGoals(new Selection(List.of(), null, 6, true), BY_PERSON))).hasSize(6);
  }

  @Test
  void reportsRowAndMemoryLimits() {
    Goal titles = createGoal(List.of(createAtom(LETTER, UNUSED, UNUSED, 0)), 0);
    assertThat(runGoals(new Selection(List.of(), null, LETTER_COUNT), titles).failure()).isNull();
    assertThat(runGoals(new Selection(List.of(), null, LETTER_COUNT - 1), titles).failure())
        .isEqualTo(UnreachedReason.ROW_LIMIT);
    try (DatabaseEvaluator small = new DatabaseEvaluator(catalog, null, 1 << 16)) {
      assertThat(Subqueries.runTask(small, createTask(selectAll(), titles)).failure())
          .isEqualTo(UnreachedReason.ROW_LIMIT);
      assertThat(
              formatRows(
                  Subqueries.runTask(small, createTask(selectValue(0, "Müller"), BY_PERSON))))
          .hasSize(3);
    }
  }

  @Test
  void seesEachCommitInBothJournalModes() throws Exception {
    for (String mode : List.of("DELETE", "WAL")) {
      try (Connection writer = SqliteFixture.openWriter(directory)) {
        Jdbc.executeSql(writer, "PRAGMA journal_mode = " + mode);
        Jdbc.executeSql(writer, "PRAGMA synchronous = OFF");
        for (int index = 0; index < 20; index++) {
          assertThat(runGoals(selectValue(0, mode + index), NAMES)).isEqualTo(SubqueryResult.EMPTY);
          Jdbc.executeSql(writer, "INSERT INTO person (name) VALUES ('" + mode + index + "')");
          assertThat(formatRows(runGoals(selectValue(0, mode + index), NAMES))).hasSize(1);
        }
      }
    }
  }

  @Test
  void noticesReplacedOverwrittenCorruptAndMissingFiles() throws Exception {
    Path file = directory.resolve("catalog.db");
    for (String name : List.of("first", "other")) {
      Files.copy(file, Files.createDirectory(directory.resolve(name)).resolve("catalog.db"));
      SqliteFixture.executeSql(directory.resolve(name), "UPDATE person SET name = '" + name + "'");
    }
    assertThat(formatRows(runGoals(selectAll(), NAMES))).contains("[Kant]");
    Files.move(directory.resolve("first/catalog.db"), file, StandardCopyOption.ATOMIC_MOVE);
    assertThat(formatRows(runGoals(selectAll(), NAMES))).containsExactly("[first]");
    byte[] content = Files.readAllBytes(directory.resolve("other/catalog.db"));
    Files.write(file, content);
    assertThat(formatRows(runGoals(selectAll(), NAMES))).containsExactly("[other]");
    byte[] damaged = content.clone();
    Arrays.fill(damaged, 4096, damaged.length, (byte) 0x55);
    for (byte[] invalid :
        List.of(new byte[0], new byte[8192], damaged, Arrays.copyOf(content, 4096))) {
      Files.write(file, invalid);
      assertThat(runGoals(selectAll(), NAMES).failure()).isEqualTo(UnreachedReason.DATABASE_ERROR);
    }
    Files.delete(file);
    assertThat(runGoals(selectAll(), NAMES).failure()).isEqualTo(UnreachedReason.DATABASE_ERROR);
    assertThat(file).doesNotExist();
    Catalog restarted = Catalog.openForServing(catalog.getConfig(), null);
    assertThat(restarted.findLayout()).isNull();
    Files.write(file, content);
    assertThat(formatRows(runGoals(selectAll(), NAMES))).containsExactly("[other]");
    assertThat(restarted.refreshLayout()).isEqualTo(layout);
    assertThat(file).hasBinaryContent(content);
  }

  @Test
  void reportsLockedDatabase() throws Exception {
    assertThat(runGoals(selectAll(), NAMES).failure()).isNull();
    try (Connection writer = SqliteFixture.openWriter(directory)) {
      Jdbc.executeSql(writer, "BEGIN EXCLUSIVE");
      assertThat(runGoals(selectAll(), NAMES).failure()).isEqualTo(UnreachedReason.DATABASE_ERROR);
    }
    assertThat(runGoals(selectAll(), NAMES).failure()).isNull();
  }

  @Test
  void taskThatCannotOutlastALockFailsNoOtherTaskOfItsBatch() throws Exception {
    try (Worker worker = new Worker(catalog, new EvaluatorCounters(), 1 << 20)) {
      assertThat(runDuringLock(worker, 200)).isNotNull();
      assertThat(runNames(worker, 30_000)).isNull();
    }
  }

  @Test
  void earlierLockDoesNotShortenTheWaitForALaterOne() throws Exception {
    try (Worker worker = new Worker(catalog, new EvaluatorCounters(), 1 << 20)) {
      assertThat(runDuringLock(worker, 30_000)).isEqualTo(UnreachedReason.DATABASE_ERROR);
      worker.endBatch();
      Thread.sleep(1100);
      CompletableFuture<UnreachedReason> failure;
      try (Connection writer = SqliteFixture.openWriter(directory)) {
        Jdbc.executeSql(writer, "BEGIN EXCLUSIVE");
        failure = CompletableFuture.supplyAsync(() -> runNames(worker, 30_000));
        Thread.sleep(150);
      }
      assertThat(failure.join()).isNull();
    }
  }

  private UnreachedReason runDuringLock(Worker worker, long timeoutMillis) throws SQLException {
    try (Connection writer = SqliteFixture.openWriter(directory)) {
      Jdbc.executeSql(writer, "BEGIN EXCLUSIVE");
      return runNames(worker, timeoutMillis);
    }
  }

  /** Returns the failure, or null. */
  private UnreachedReason runNames(Worker worker, long timeoutMillis) {
    Task task =
        withDeadline(createTask(selectAll(), NAMES), "asker", Deadline.afterMillis(timeoutMillis));
    return worker
        .runTasks(List.of(task), /* mayWait= */ true, WorkBudget.UNLIMITED)
        .getFirst()
        .result()
        .failure();
  }

  @Test
  void idleEvaluatorPublishesNewLayoutAndRefusesOldPlans() throws Exception {
    assertThat(runGoals(selectAll(), NAMES).failure()).isNull();
    SqliteFixture.executeSql(
        directory,
        "ALTER TABLE secret ADD note TEXT; CREATE INDEX letter_reply ON letter (reply_id)");
    assertThat(runGoals(selectAll(), NAMES).failure()).isNull();
    CompletableFuture<Layout> changed = new CompletableFuture<>();
    catalog.addLayoutListener(changed::complete);
    SqliteFixture.executeSql(directory, "ALTER TABLE person ADD born INTEGER");
    waitUntil("the layout change is reported", changed::isDone);
    assertThat(runGoals(selectAll(), NAMES).failure()).isEqualTo(UnreachedReason.LAYOUT_CHANGED);
    layout = changed.join();
    assertThat(formatRows(runGoals(selectAll(), NAMES))).hasSize(2);
  }

  @Test
  void endlessSqlDelaysNoOtherTaskAndYieldsToAWriter() throws Exception {
    Task endless = createTask(selectAll(), NEVER_ENDING);
    CompletableFuture<SubqueryResult> result = submitTask(evaluator, endless);
    waitUntil("the subquery is demoted twice", () -> getTotal(Counter.DEMOTIONS) == 2);
    assertThat(formatRows(runGoals(selectValue(0, "Kant"), BY_PERSON))).hasSize(3);
    SqliteFixture.executeSql(
        directory, "PRAGMA busy_timeout = 30000; INSERT INTO person VALUES (3, 'Herder')");
    assertThat(result).isNotDone();
    endless.deadline().cancel();
    assertThat(result.join().failure()).isEqualTo(UnreachedReason.TIMEOUT);
    assertThat(
            submitTask(evaluator, withDeadline(endless, "asker", Deadline.afterMillis(50)))
                .join()
                .failure())
        .isEqualTo(UnreachedReason.TIMEOUT);
  }

  private WorkerQueue createSingleWorkerQueue() {
    return new WorkerQueue(
        () -> new Worker(catalog, evaluator.getCounters(), 1 << 20),
        evaluator.getCounters(),
        1,
        WorkBudget.UNLIMITED,
        null);
  }

  @ParameterizedTest
  @CsvSource({"greedy, modest", "peer/1, peer/2", "greedy/%d, modest/1"})
  void askersAndTheirClientsTakeTurnsAndTheGreedyOneIsRefused(String greedy, String modest) {
    WorkerQueue queue = createSingleWorkerQueue();
    Task blocker =
        withDeadline(
            createTask(selectAll(), NEVER_ENDING),
            "blocker",
            Deadline.afterMillis(Subqueries.TIMEOUT_MILLIS));
    queue.submitTask(blocker, _ -> {});
    List<String> served = new CopyOnWriteArrayList<>();
    List<String> refused = new CopyOnWriteArrayList<>();
    Task task = createTask(selectAll(), NAMES);
    for (int index = 0; index <= 300; index++) {
      String asker = index < 300 ? "greedy" : "modest";
      queue.submitTask(
          withDeadline(task, index < 300 ? greedy.formatted(index) : modest, task.deadline()),
          completions ->
              (completions.getFirst().result().failure() == null ? served : refused).add(asker));
    }
    blocker.deadline().cancel();
    waitUntil("all tasks are served or refused", () -> served.size() + refused.size() == 301);
    queue.closeQueue();
    assertThat(served.indexOf("modest")).isEqualTo(1);
    assertThat(refused).isNotEmpty().containsOnly("greedy");
  }

  @Test
  void saturatedQueueRefusesAtOnceUntilItsBacklogEnds() throws Exception {
    WorkerQueue queue = createSingleWorkerQueue();
    Task blocker = createTask(selectAll(), NEVER_ENDING);
    queue.submitTask(blocker, _ -> {});
    CompletableFuture<SubqueryResult> expiring =
        queueLookup(queue, "greedy", WorkerQueue.MIN_STALL_MILLIS);
    CompletableFuture<SubqueryResult> waiting = queueLookup(queue, "greedy", 10_000);
    Thread.sleep(WorkerQueue.MIN_STALL_MILLIS + WorkerQueue.MIN_BACKLOG_MILLIS);

    assertThat(queueLookup(queue, "greedy", 10_000))
        .isCompletedWithValueMatching(result -> result.failure() == UnreachedReason.OVERLOADED);
    assertThat(expiring.join().failure()).isEqualTo(UnreachedReason.TIMEOUT);
    CompletableFuture<SubqueryResult> otherAsker = queueLookup(queue, "modest", 10_000);
    CompletableFuture<SubqueryResult> longTimeout = queueLookup(queue, "greedy", 60_000);
    blocker.deadline().cancel();
    assertThat(List.of(waiting, otherAsker, longTimeout))
        .allMatch(result -> result.join().failure() == null);
    assertThat(queueLookup(queue, "greedy", 10_000).join().failure()).isNull();
    queue.closeQueue();
  }

  private CompletableFuture<SubqueryResult> queueLookup(
      WorkerQueue queue, String asker, long timeoutMillis) {
    CompletableFuture<SubqueryResult> result = new CompletableFuture<>();
    queue.submitTask(
        withDeadline(createTask(selectAll(), NAMES), asker, Deadline.afterMillis(timeoutMillis)),
        completions -> result.complete(completions.getFirst().result()));
    return result;
  }

  @Test
  void closingCompletesRunningTasks() {
    CompletableFuture<SubqueryResult> result =
        submitTask(evaluator, createTask(selectAll(), NEVER_ENDING));
    waitUntil("the subquery is demoted twice", () -> getTotal(Counter.DEMOTIONS) == 2);
    evaluator.close();
    assertThat(result.join().failure()).isNotNull();
    assertThat(runGoals(selectAll(), NAMES).failure()).isEqualTo(UnreachedReason.UNREACHABLE);
  }

  @Test
  void refusesSubqueriesOutsideTheLayout() {
    for (Goal goal :
        List.of(
            createGoal(List.of(createAtom(3, 0)), 0),
            createGoal(List.of(createAtom(PERSON, 0, 1, 2, 3)), 3),
            createGoal(List.of(createAtom(PERSON, 0)), 5))) {
      assertThat(runGoals(selectAll(), goal))
          .isEqualTo(SubqueryResult.ofFailure(UnreachedReason.DATABASE_ERROR));
    }
    assertThat(runGoals(selectValue(9, "Kant"), NAMES).failure())
        .isEqualTo(UnreachedReason.DATABASE_ERROR);
  }

  @Test
  void survivesMutatedSubqueries() {
    Random random = new Random(5);
    Task valid = createTask(selectValue(0, "Kant"), BY_PERSON);
    for (int count = 0; count < 500; count++) {
      byte[] bytes = valid.subquery().getBytes().clone();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(random.nextBoolean() ? 6 : 256);
      assertThat(
              Subqueries.runTask(
                      evaluator,
                      new Task(
                          0,
                          "asker",
                          new EncodedSubquery(bytes),
                          valid.selection(),
                          Deadline.afterMillis(20)))
                  .rows())
          .allMatch(row -> !row.toString().contains("secret"));
    }
    assertThat(formatRows(Subqueries.runTask(evaluator, valid))).hasSize(3);
  }
}
