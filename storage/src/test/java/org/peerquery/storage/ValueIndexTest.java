package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.storage.Subqueries.UNUSED;
import static org.peerquery.storage.Subqueries.createAtom;

import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Interval;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.PeriodPattern;
import org.peerquery.logic.RowOrder;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Selection.Filter;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Term;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.PeriodFunction;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.WorkBudget;
import org.peerquery.storage.scheduler.Worker;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotProgress;
import org.peerquery.storage.snapshot.SnapshotStore;

/** Filters and sort keys on converted values. */
class ValueIndexTest {
  private static final int ROW_COUNT = 1200;

  /** The table {@code item} has no key, and 300 equal rows that span two probes. */
  private static final String SQL =
      """
      CREATE TABLE item (num INTEGER, german TEXT, free TEXT, start TEXT, finish TEXT);
      CREATE TABLE property (num INTEGER, code TEXT, value TEXT);
      CREATE INDEX item_num ON item (num); CREATE INDEX property_num ON property (num);
      CREATE INDEX item_start ON item (start); CREATE INDEX item_finish ON item (finish);
      WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < %d),
        d AS (SELECT min(i, 900) AS num, date('1700-01-01', (min(i, 900) * 7919 %% 36000) || ' days') AS day FROM n)
      INSERT INTO item SELECT num, iif(num %% 50 = 1, 'o. D.', strftime('%%d.%%m.%%Y', day)),
        CASE num %% 40 WHEN 0 THEN substr(day, 1, 3) || '0s' WHEN 1 THEN '../' || day WHEN 2 THEN NULL WHEN 3 THEN 'Brief' ELSE day END,
        day, date(day, (num %% 5 * 200) || ' days') FROM d;
      INSERT INTO property SELECT DISTINCT num, 'date', german FROM item;
      INSERT INTO property SELECT DISTINCT num, 'title', german FROM item WHERE num %% 2
      """
          .formatted(ROW_COUNT);

  private static final Atom ITEM = createAtom(0, 0, 1, 2, 3, 4, 5);
  private static final Term GERMAN_DATE = convertGermanDate(1);
  private static final Term ATTRIBUTE_DATE = convertGermanDate(7);

  /** Each outputs a date or period, another text, and the record. */
  private static final List<Goal> GOALS =
      List.of(
          createGoal(GERMAN_DATE),
          createGoal(createCall(PeriodFunction.PERIOD_START, GERMAN_DATE)),
          createGoal(new Term.Variable(2)),
          createGoal(createCall(PeriodFunction.PERIOD, new Term.Variable(3), new Term.Variable(4))),
          createAttributeGoal(ATTRIBUTE_DATE),
          createAttributeGoal(
              createCall(PeriodFunction.PERIOD, ATTRIBUTE_DATE, new Term.Variable(4))));

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final AtomicInteger readRowCount = new AtomicInteger();
  private Catalog catalog;

  @BeforeEach
  void createDatabase() throws Exception {
    catalog = SqliteFixture.createCatalog(directory, SQL, "tables: all");
  }

  @Test
  void randomFiltersAndPagesOfASnapshotEqualThoseOfAllRows() throws Exception {
    try (SnapshotStore store =
        new SnapshotStore(directory.resolve("snapshots"), new EvaluatorCounters())) {
      Snapshot snapshot = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
      Layout layout = snapshot.getLayout();
      int nonEmptyCount = 0;
      for (Goal goal : GOALS) {
        List<Row> allRows =
            Subqueries.runTask(
                    snapshot, Subqueries.createTask(layout, Subqueries.selectAll(), goal))
                .rows();
        for (int iteration = 0; iteration < 40; iteration++) {
          Selection selection = drawSelection(allRows);
          Selection.Page page = selection.page();
          RowOrder order = new RowOrder(page == null ? List.of() : page.order());
          List<Row> expected = new ArrayList<>(allRows);
          expected.removeIf(
              row ->
                  selection.filters().stream()
                          .anyMatch(filter -> !filter.domain().contains(row.get(filter.column())))
                      || (page != null
                          && page.after() != null
                          && order.compare(row, page.after()) <= 0));
          expected.sort(order);

          SubqueryResult result =
              Subqueries.runTask(snapshot, Subqueries.createTask(layout, selection, goal));

          assertThat(result.rows().stream().sorted(order).toList())
              .as("%s %s", goal, selection)
              .isEqualTo(expected.stream().limit(selection.rowLimit()).toList());
          assertThat(result.hasMore()).isEqualTo(expected.size() > selection.rowLimit());
          nonEmptyCount += expected.isEmpty() ? 0 : 1;
        }
      }
      assertThat(nonEmptyCount).isGreaterThan(150);
    }
  }

  @Test
  void liveFileReadsAboutTheRowsOfAPageAndSeesACommit() throws Exception {
    SqliteFixture.assumeWatchable(directory);
    Selection selection =
        new Selection(
            List.of(new Filter(0, createOverlap("1720/1780"))),
            new Selection.Page(List.of(new SortKey(0, true)), null),
            5);
    try (Worker worker = createWorker()) {
      for (Goal goal : List.of(GOALS.get(0), GOALS.get(2), GOALS.get(3), GOALS.get(4))) {
        // A file has no stable state until its last change is some time ago.
        waitUntil(
            "a page reads few rows",
            () -> runTask(worker, goal, selection).size() == 5 && readRowCount.get() < 60);
      }

      SqliteFixture.executeSql(directory, "UPDATE item SET german = '31.12.1780' WHERE num = 1");

      assertThat(runTask(worker, GOALS.getFirst(), selection).getFirst().get(0))
          .isEqualTo("1780-12-31");
    }
  }

  @Test
  void rebuiltIndexesHaveTheRowsOfTheNextSnapshot() throws Exception {
    Selection selection = Subqueries.selectDomain(0, createOverlap("1900/1901"));
    try (SnapshotStore store =
        new SnapshotStore(directory.resolve("snapshots"), new EvaluatorCounters())) {
      Snapshot first = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
      var task = Subqueries.createTask(first.getLayout(), selection, GOALS.getFirst());
      assertThat(Subqueries.runTask(first, task).rows()).isEmpty();
      SqliteFixture.executeSql(directory, "UPDATE item SET german = '31.12.1900' WHERE num = 1");
      Snapshot second = store.exportSnapshot(catalog, first, SnapshotProgress.IGNORED);

      second.rebuildIndexes(first);

      assertThat(Subqueries.runTask(second, task).rows()).hasSize(1);
      assertThat(Subqueries.runTask(first, task).rows()).isEmpty();
    }
  }

  @Test
  void pageStopsASampleThatMeetsNoRowOfItsFilter() throws Exception {
    SqliteFixture.executeSql(
        directory,
        """
        WITH RECURSIVE n (i) AS (VALUES (1001) UNION ALL SELECT i + 1 FROM n WHERE i < 21000)
        INSERT INTO item (num, start) SELECT i, 'z' || i FROM n
        """);
    Goal goal = Subqueries.createGoal(List.of(createAtom(0, 0, UNUSED, UNUSED, 1)), 0, 1);
    Domain late = Domain.ofIntervals(List.of(new Interval("z20000", true, "z21000", true)));
    Selection selection =
        new Selection(
            List.of(new Filter(1, late)),
            new Selection.Page(List.of(new SortKey(0, false)), new Row(new Object[] {3000L, ""})),
            1);
    try (Worker worker = createWorker()) {
      assertThat(runTask(worker, goal, selection)).hasToString("[[20000, z20000]]");
    }
    assertThat(readRowCount.get()).isLessThan(5000);
  }

  private Worker createWorker() {
    return new Worker(
        catalog,
        new EvaluatorCounters(),
        64 << 20,
        CountingSession.wrapSession(Catalog.createSession(catalog.getConfig()), readRowCount));
  }

  private List<Row> runTask(Worker worker, Goal goal, Selection selection) {
    readRowCount.set(0);
    var task = Subqueries.createTask(catalog.getLayout(), selection, goal);
    var completions = worker.runTasks(List.of(task), /* mayWait= */ true, WorkBudget.UNLIMITED);
    worker.endBatch();
    return completions.getFirst().result().rows();
  }

  private Selection drawSelection(List<Row> allRows) {
    List<Filter> filters = new ArrayList<>(List.of(new Filter(0, drawDomain())));
    if (random.nextInt(3) == 0) {
      Interval days = new Interval(null, false, "2" + random.nextInt(10), false);
      filters.add(new Filter(1, Domain.ofIntervals(List.of(days))));
    }
    if (random.nextBoolean()) {
      return new Selection(filters, null, 2 * ROW_COUNT);
    }
    Row after = random.nextBoolean() ? null : allRows.get(random.nextInt(allRows.size()));
    List<SortKey> order = List.of(new SortKey(random.nextInt(2), random.nextBoolean()));
    return new Selection(filters, new Selection.Page(order, after), 1 + random.nextInt(20));
  }

  private Domain drawDomain() {
    LocalDate first = LocalDate.of(1695, 1, 1).plusDays(random.nextInt(38_000));
    LocalDate last = first.plusDays(random.nextInt(random.nextBoolean() ? 700 : 30_000));
    return switch (random.nextInt(6)) {
      case 0 -> createOverlap(first + "/" + last);
      case 1 -> createOverlap(random.nextBoolean() ? "../" + last : first + "/..");
      case 2 -> Domain.ofPattern(new PeriodPattern(new DatePeriod(first, last), true));
      case 3 -> Domain.ofPattern(new LikePattern("%-0" + random.nextInt(10) + "-%", false, false));
      case 4 -> Domain.VALUES;
      default ->
          Domain.ofIntervals(
              List.of(
                  new Interval(
                      first.toString(),
                      random.nextBoolean(),
                      last.toString(),
                      random.nextBoolean())));
    };
  }

  private static Domain createOverlap(String period) {
    return Domain.ofPattern(new PeriodPattern(DatePeriod.parsePeriod(period), false));
  }

  private static Goal createGoal(Term date) {
    return Subqueries.createGoal(List.of(ITEM), List.of(), listOutputs(date));
  }

  private static Goal createAttributeGoal(Term date) {
    return Subqueries.createGoal(
        List.of(ITEM, createAtom(1, 0, 6, 7, UNUSED)),
        List.of(new Constraint.Member(new Term.Variable(6), Domain.ofPoints(List.of("date")))),
        listOutputs(date));
  }

  private static List<Term> listOutputs(Term date) {
    return List.of(
        date, createCall(ValueFunction.OneWay.UPPER, new Term.Variable(1)), new Term.Variable(5));
  }

  private static Term convertGermanDate(int variable) {
    Term[] parts = new Term[3];
    for (int index = 0; index < parts.length; index++) {
      parts[2 - index] =
          createCall(
              new ValueFunction.ParseText(List.of("", ".", ".", ""), index),
              new Term.Variable(variable));
    }
    return createCall(new ValueFunction.FormatText(List.of("", "-", "-", "")), parts);
  }

  private static Term createCall(ValueFunction function, Term... arguments) {
    return new Term.Call(function, List.of(arguments));
  }
}
