package org.peerquery.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Term;
import org.peerquery.logic.WordPattern;
import org.peerquery.model.Records;
import org.peerquery.model.SortKey;
import org.peerquery.model.ValueFunction;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.scheduler.EvaluatorCounters;

/** Works on snapshots that exceed the heap, each in a process of its own. */
final class SmallHeapTest {
  enum Scenario {
    LONG_ROW_IN_EACH_TABLE,
    COUNT_OF_LONG_ROWS,
    PAGE_OF_LONG_ROWS,
    MANY_OPEN_SNAPSHOTS
  }

  @ParameterizedTest
  @EnumSource
  void heapSuffices(Scenario scenario, @TempDir Path directory) throws Exception {
    Path log = directory.resolve("output.log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx96m",
                "-Xmn4m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                SmallHeapTest.class.getName(),
                scenario.name(),
                directory.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor(5, TimeUnit.MINUTES)).isTrue();
      assertThat(process.exitValue()).as(Files.readString(log)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[1]);
    try (SnapshotStore store =
        new SnapshotStore(directory.resolve("store"), new EvaluatorCounters())) {
      switch (Scenario.valueOf(arguments[0])) {
        case LONG_ROW_IN_EACH_TABLE -> publishManyTables(directory, store);
        case COUNT_OF_LONG_ROWS -> countRows(publishVolumes(directory, store, 260, 250_000, "i"));
        case PAGE_OF_LONG_ROWS -> readPage(publishVolumes(directory, store, 34, 1_700_000, "0"));
        case MANY_OPEN_SNAPSHOTS -> openSnapshots(directory, store);
      }
    }
  }

  private static void publishManyTables(Path directory, SnapshotStore store) throws Exception {
    String sql =
        IntStream.range(0, 40)
            .mapToObj(
                index ->
                    "CREATE TABLE volume%d (body TEXT); INSERT INTO volume%1$d VALUES (printf('%%.*c', 2500000, 'x'));"
                        .formatted(index))
            .collect(Collectors.joining());
    assertThat(publishSnapshot(directory, store, sql).getRowCount()).isEqualTo(40);
  }

  /**
   * The last 2,000 rows match. {@code year} computes that of long row i, and the others have 260 to
   * 299.
   */
  private static Snapshot publishVolumes(
      Path directory, SnapshotStore store, int longCount, int length, String year)
      throws Exception {
    return publishSnapshot(
        directory,
        store,
        """
        CREATE TABLE volume (id INTEGER PRIMARY KEY, year INTEGER, body TEXT);
        WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < %d)
        INSERT INTO volume SELECT -i, CASE WHEN i < %d THEN %4$s ELSE 299 - i %% 40 END,
          CASE WHEN i < %2$d THEN 'Weimar – ' || printf('%%.*c', %d, 'x') WHEN i < 2000 THEN 'Weimar' END
        FROM n
        """
            .formatted(RowArrays.MIN_ROW_COUNT, longCount, length, year));
  }

  private static void countRows(Snapshot snapshot) {
    Selection.Count count = new Selection.Count(List.of(1), 0, List.of());
    assertThat(
            selectVolumes(snapshot, new Selection(listFilters(), null, 1_000).withCount(count))
                .rows())
        .hasSize(300);
  }

  private static void readPage(Snapshot snapshot) {
    Selection.Page page = new Selection.Page(List.of(new SortKey(1, false)), null);
    assertThat(
            selectVolumes(snapshot, new Selection(listFilters(), page, 1)).rows().getFirst().get(1))
        .isEqualTo(0L);
  }

  private static List<Selection.Filter> listFilters() {
    return List.of(
        new Selection.Filter(2, Domain.ofPattern(WordPattern.parsePattern("weimar", false))));
  }

  /** Returns the result of the second run, which has the row arrays. */
  private static SubqueryResult selectVolumes(Snapshot snapshot, Selection selection) {
    Term recordId =
        new Term.Call(
            new ValueFunction.ParseText(List.of("", Records.SEPARATOR, ""), 0),
            List.of(
                new Term.Call(
                    new ValueFunction.FormatText(List.of("bonn/", "")),
                    List.of(new Term.Variable(2)))));
    Goal goal =
        Subqueries.createGoal(
            List.of(Subqueries.createAtom(0, Subqueries.UNUSED, 0, 1, 2)),
            List.of(),
            List.of(recordId, new Term.Variable(0), new Term.Variable(1)));
    Subqueries.runTask(snapshot, Subqueries.createTask(snapshot.getLayout(), selection, goal));
    RowArrays.awaitBuilds();
    SubqueryResult result =
        Subqueries.runTask(snapshot, Subqueries.createTask(snapshot.getLayout(), selection, goal));
    assertThat(result.failure()).isNull();
    return result;
  }

  /** Opens one file as often as a mirror would for many owners. */
  private static void openSnapshots(Path directory, SnapshotStore store) throws Exception {
    Snapshot first =
        publishSnapshot(
            directory,
            store,
            """
            CREATE TABLE item (id INTEGER PRIMARY KEY, name TEXT);
            WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 100000)
            INSERT INTO item SELECT i, 'a' || i || ' b' || i || ' c' || i FROM n
            """);
    var expected = first.getSummary().toProto();
    List<Snapshot> copies = new ArrayList<>();
    for (long bytes = 0; bytes < 200 << 20; bytes += expected.getSerializedSize()) {
      copies.add(new Snapshot(first.getFile(), first.getId(), new EvaluatorCounters()));
    }
    assertThat(copies).allMatch(copy -> copy.getSummary().toProto().equals(expected));
  }

  private static Snapshot publishSnapshot(Path directory, SnapshotStore store, String sql)
      throws Exception {
    Catalog catalog = SqliteFixture.createCatalog(directory, sql, "tables: all");
    return store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
  }
}
