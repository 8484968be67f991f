package org.peerquery.storage.scheduler;

import static org.peerquery.storage.Subqueries.UNUSED;
import static org.peerquery.storage.Subqueries.createAtom;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.Interval;
import org.peerquery.logic.Output;
import org.peerquery.logic.Subquery;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Term;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.scheduler.EvaluatorCounters.Counter;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

/**
 * Measures the evaluator alone on the by-person subquery. The arguments are a mode, a directory and
 * a number:
 *
 * <ul>
 *   <li>{@code create}: builds a catalog of that many megabytes
 *   <li>{@code lookup}: times that many lookups of different persons, each with 10 letters
 *   <li>{@code load}: for that many seconds, sends a peer's share of the main benchmark and prints
 *       its CPU time
 * </ul>
 */
final class EvaluatorBenchmark {
  private static final int PERSONS_PER_MEGABYTE = 370;
  private static final int BATCH_SIZE = 16;
  private static final long BATCH_INTERVAL_NANOS = 40_000_000;

  private final Random random = new Random(1);
  private final Layout layout;
  private final DatabaseEvaluator evaluator;
  private final int personCount;

  private EvaluatorBenchmark(Path directory) throws IOException {
    Catalog catalog = Catalog.openCatalog(PeerConfig.loadFile(directory.resolve("peer.yaml")));
    layout = catalog.getLayout();
    evaluator = new DatabaseEvaluator(catalog);
    personCount = Integer.parseInt(Files.readString(directory.resolve("person_count")));
    evaluator.runWarmUp();
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[1]);
    int count = Integer.parseInt(arguments[2]);
    switch (arguments[0]) {
      case "create" -> createCatalog(directory, count * PERSONS_PER_MEGABYTE);
      case "lookup" -> new EvaluatorBenchmark(directory).timeLookups(count);
      case "load" -> new EvaluatorBenchmark(directory).measureLoad(count);
      default -> throw new IllegalArgumentException("unknown mode " + arguments[0]);
    }
  }

  /** The letters of one person are spread over the whole table. */
  private static void createCatalog(Path directory, int personCount) throws Exception {
    SqliteFixture.createCatalog(
        directory,
        """
        PRAGMA journal_mode = OFF;
        CREATE TABLE letter (id INTEGER PRIMARY KEY, sender_id INTEGER, place_id INTEGER, title TEXT, written DATE, summary TEXT);
        CREATE TABLE person (id INTEGER PRIMARY KEY, name TEXT);
        CREATE TABLE place (id INTEGER PRIMARY KEY, name TEXT);
        CREATE TEMP VIEW series AS WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n) SELECT i FROM n;
        INSERT INTO person SELECT i, iif(i %% 4 = 0, 'Müller', 'Herder') || ', Johann ' || (2 * i) FROM series LIMIT %1$d;
        INSERT INTO place SELECT i, 'Place ' || i FROM series LIMIT 500;
        INSERT INTO letter SELECT i, i %% %1$d, i %% 601, 'Letter ' || i, date('1750-01-01', (i %% 30000) || ' days'), hex(zeroblob(100)) FROM series LIMIT 10 * %1$d;
        CREATE INDEX person_name ON person (name);
        CREATE INDEX letter_sender ON letter (sender_id);
        """
            .formatted(personCount),
        "tables: all");
    Files.writeString(directory.resolve("person_count"), String.valueOf(personCount));
  }

  private void timeLookups(int count) {
    EncodedSubquery subquery = createSubquery(0);
    for (int index = 0; index < 5000; index++) {
      Subqueries.runTask(evaluator, createTask(subquery, 0, true));
    }
    for (boolean present : List.of(false, true)) {
      long[] nanos = new long[count];
      for (int index = 0; index < count; index++) {
        Task task = createTask(subquery, random.nextInt(personCount), present);
        long startNanos = System.nanoTime();
        SubqueryResult result = Subqueries.runTask(evaluator, task);
        nanos[index] = System.nanoTime() - startNanos;
        if (result.failure() != null || result.rows().size() != (present ? 10 : 0)) {
          throw new AssertionError(result);
        }
      }
      Arrays.sort(nanos);
      System.out.printf(
          "%s: median %d us, p99 %d us%n",
          present ? "10 rows" : "no row", nanos[count / 2] / 1000, nanos[count * 99 / 100] / 1000);
    }
  }

  /**
   * 5% of the subqueries match and 10% have new bytes. The first half of the time is not measured.
   */
  private void measureLoad(int seconds) {
    List<EncodedSubquery> known = IntStream.range(0, 8).mapToObj(this::createSubquery).toList();
    int batchCount = (int) (TimeUnit.SECONDS.toNanos(seconds) / BATCH_INTERVAL_NANOS);
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long workerId =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().equals("subquery"))
            .findFirst()
            .orElseThrow()
            .threadId();
    long cpuNanos = 0;
    for (int batch = 0; batch < batchCount; batch++) {
      List<Task> tasks = new ArrayList<>();
      for (int index = 0; index < BATCH_SIZE; index++) {
        EncodedSubquery subquery =
            random.nextInt(10) == 0
                ? createSubquery(random.nextInt())
                : known.get(random.nextInt(known.size()));
        tasks.add(
            createTask(
                new EncodedSubquery(subquery.getBytes().clone()),
                random.nextInt(personCount),
                random.nextInt(20) == 0));
      }
      LockSupport.parkNanos(BATCH_INTERVAL_NANOS);
      cpuNanos = batch == batchCount / 2 ? -threads.getThreadCpuTime(workerId) : cpuNanos;
      CompletableFuture<Object> reply = new CompletableFuture<>();
      cpuNanos -= threads.getCurrentThreadCpuTime();
      evaluator.submitBatch(tasks, reply::complete);
      reply.join();
      cpuNanos += threads.getCurrentThreadCpuTime();
    }
    cpuNanos += threads.getThreadCpuTime(workerId);
    System.out.printf(
        Locale.ROOT,
        "%.1f us CPU and %.2f SQL executions a subquery%n",
        cpuNanos / 1000.0 / BATCH_SIZE / (batchCount - batchCount / 2),
        evaluator.getCounters().getTotal(Counter.SQL_EXECUTIONS)
            / (double) evaluator.getCounters().getTotal(Counter.SUBQUERIES));
  }

  private Task createTask(EncodedSubquery subquery, int person, boolean present) {
    String name =
        (person % 4 == 0 ? "Müller" : "Herder") + ", Johann " + (2 * person + (present ? 0 : 1));
    return new Task(
        0, "asker", subquery, Subqueries.selectValue(0, name), Deadline.afterMillis(5000));
  }

  /**
   * Two goals over the same tables, as two paths to a peer give. {@code variant} only changes the
   * bytes.
   */
  private EncodedSubquery createSubquery(int variant) {
    List<Atom> atoms = List.of(createAtom(0, UNUSED, 0, 1, 2, 3), createAtom(1, 0, 4));
    List<Output> outputs =
        List.of(
            new Output(0, new Term.Variable(4), List.of()),
            new Output(1, new Term.Variable(2), List.of()),
            new Output(2, new Term.Variable(3), List.of()));
    Constraint joined = new Constraint.Member(new Term.Variable(0), Domain.NOT_NULL);
    Constraint dated =
        new Constraint.Member(
            new Term.Variable(3),
            Domain.ofIntervals(
                List.of(
                    new Interval(
                        LocalDate.of(1000, 1, 1).plusDays(variant & 0xFFFF), true, null, false))));
    List<List<Conjunction>> groups =
        List.of(
            List.of(
                new Conjunction(
                    List.of(createAtom(2, 1, 5)),
                    List.of(new Constraint.Member(new Term.Variable(1), Domain.NOT_NULL)),
                    List.of(new Output(3, new Term.Variable(5), List.of())))));
    return GoalCodec.encodeSubquery(
        new Subquery(
            layout.computeFingerprint(),
            List.of(
                new Goal(6, 4, new Conjunction(atoms, List.of(joined), outputs), groups),
                new Goal(6, 4, new Conjunction(atoms, List.of(joined, dated), outputs), groups))));
  }
}
