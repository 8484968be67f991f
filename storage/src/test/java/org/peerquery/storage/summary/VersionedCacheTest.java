package org.peerquery.storage.summary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.findSummary;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.selectValue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Output;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Term;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.model.ValueFunction;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.EvaluatorCounters.Counter;

class VersionedCacheTest {
  private static final Goal NAMES = createGoal(List.of(createAtom(0, 0)), 0);

  @TempDir Path directory;
  private Path file;
  private Path summaryFile;
  private Layout layout;
  private DatabaseEvaluator evaluator;

  @BeforeEach
  void buildFilter() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            """
        CREATE TABLE person (name TEXT COLLATE NOCASE, alias TEXT);
        CREATE INDEX person_name ON person (name);
        INSERT INTO person VALUES ('Kant', 'Sage'), ('KANT', NULL), ('Mu' || char(776) || 'ller, J.', NULL);
        """,
            "tables: all");
    file = directory.resolve("catalog.db");
    layout = catalog.getLayout();
    summaryFile = directory.resolve("summary.cache");
    evaluator = new DatabaseEvaluator(catalog, summaryFile, new EvaluatorCounters());
    SqliteFixture.assumeWatchable(directory);
    evaluator.runWarmUp();
    waitForFilter("Herder");
  }

  @AfterEach
  void closeEvaluator() {
    evaluator.close();
  }

  private SubqueryResult runGoals(Selection selection, Goal... goals) {
    return Subqueries.runTask(evaluator, Subqueries.createTask(layout, selection, goals));
  }

  private SubqueryResult findName(String name) {
    return runGoals(selectValue(0, name), NAMES);
  }

  private void waitForFilter(String absentName) {
    long filteredCount = evaluator.getCounters().getTotal(Counter.CACHED_SUBQUERIES);
    waitUntil(
        "the filter answers for the absent name",
        () ->
            IntStream.range(0, 20).allMatch(_ -> findName(absentName).equals(SubqueryResult.EMPTY))
                && evaluator.getCounters().getTotal(Counter.CACHED_SUBQUERIES) > filteredCount);
  }

  @Test
  void answersAbsentValuesWithoutSqlAndFindsPresentOnes() {
    long executionCount = evaluator.getCounters().getTotal(Counter.SQL_EXECUTIONS);
    assertThat(
            runGoals(
                Subqueries.selectDomain(
                    0, Domain.ofPattern(new LikePattern("Herder, %", false, false))),
                NAMES))
        .isEqualTo(SubqueryResult.EMPTY);
    assertThat(evaluator.getCounters().getTotal(Counter.SQL_EXECUTIONS)).isEqualTo(executionCount);
    for (String name : List.of("Kant", "KANT", "Müller, J.")) {
      assertThat(formatRows(findName(name))).containsExactly("[" + name + "]");
    }
    assertThat(
            formatRows(
                runGoals(
                    selectValue(0, "Sage"), NAMES, createGoal(List.of(createAtom(0, 0, 1)), 1))))
        .containsExactly("[Sage]");
    Term marked =
        new Term.Call(
            new ValueFunction.FormatText(List.of("", "!")), List.of(new Term.Variable(0)));
    assertThat(
            formatRows(
                runGoals(
                    selectValue(0, "Kant!"),
                    NAMES,
                    createGoal(List.of(createAtom(0, 0)), List.of(), List.of(marked)))))
        .containsExactly("[Kant!]");
    Conjunction optionalAlias =
        new Conjunction(
            List.of(createAtom(0, 0, 1)),
            List.of(),
            List.of(new Output(0, new Term.Variable(1), List.of())));
    Goal optional =
        new Goal(
            16,
            1,
            new Conjunction(List.of(createAtom(0, 0)), List.of(), List.of()),
            List.of(List.of(optionalAlias)));
    assertThat(formatRows(runGoals(selectValue(0, "Sage"), NAMES, optional)))
        .containsExactly("[Sage]");
  }

  private void restartEvaluator(String peerYaml) throws Exception {
    evaluator.close();
    Catalog catalog = SqliteFixture.openCatalog(directory, peerYaml);
    layout = catalog.getLayout();
    evaluator = new DatabaseEvaluator(catalog, summaryFile, new EvaluatorCounters());
    evaluator.runWarmUp();
    waitUntil("the file has a stable version", () -> findSummary(evaluator) != null);
  }

  @Test
  void firstScanBuildsTheFiltersOfIndexesAndLetsTheFirstCommitBeCompared() throws Exception {
    SqliteFixture.executeSql(directory, "CREATE INDEX person_alias ON person (alias)");
    restartEvaluator("tables: all");
    evaluator.startFirstScan();
    waitUntil(
        "the scan has ended", () -> evaluator.getCounters().getTotal(Counter.CHANGE_SCANS) > 0);
    DataSummary first = findSummary(evaluator);
    assertThat(first.hasFilter(0, 1)).isTrue();

    SqliteFixture.executeSql(directory, "INSERT INTO person (name) VALUES ('Herder')");
    CompletableFuture<StateChange> change = new CompletableFuture<>();
    evaluator.awaitChange(change::complete);

    assertThat(change.join().connectsSummaries(first.getId(), findSummary(evaluator).getId()))
        .isTrue();
    assertThat(change.join().changesByTable().get(0).insertedRows())
        .hasToString("[[Herder, null]]");
    assertThat(findSummary(evaluator).hasFilter(0, 1)).isTrue();
    assertThat(formatRows(findName("Herder"))).containsExactly("[Herder]");
  }

  @Test
  void filtersSurviveARestart() throws Exception {
    waitForSavedFilter();
    restartEvaluator("tables: all");
    long cachedCount = evaluator.getCounters().getTotal(Counter.CACHED_SUBQUERIES);
    assertThat(findName("Herder")).isEqualTo(SubqueryResult.EMPTY);
    assertThat(formatRows(findName("Kant"))).containsExactly("[Kant]");
    assertThat(evaluator.getCounters().getTotal(Counter.CACHED_SUBQUERIES))
        .isEqualTo(cachedCount + 1);
    assertThat(evaluator.getCounters().getTotal(Counter.FILTER_BUILDS)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE", "WAL"})
  void savedFiltersDoNotHideALaterCommit(String journalMode) throws Exception {
    try (Connection writer = SqliteFixture.openWriter(directory)) {
      Jdbc.executeSql(writer, "PRAGMA journal_mode = " + journalMode);
      Jdbc.executeSql(writer, "INSERT INTO person (name) VALUES ('Fichte')");
      restartEvaluator("tables: all");
      waitForSavedFilter();
      Jdbc.executeSql(writer, "INSERT INTO person (name) VALUES ('Herder')");
      restartEvaluator("tables: all");
      assertThat(formatRows(findName("Herder"))).containsExactly("[Herder]");
    }
  }

  @Test
  void savedFiltersDoNotHideAValueThatWasConfiguredAsNull() throws Exception {
    restartEvaluator("tables: all\nnull_values: {person.name: [Kant]}");
    waitForSavedFilter();
    assertThat(findName("Kant")).isEqualTo(SubqueryResult.EMPTY);
    restartEvaluator("tables: all\nnull_values: {person.name: [unknown]}");
    assertThat(formatRows(findName("Kant"))).containsExactly("[Kant]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedSummaryFileIsIgnored(boolean keepsLength) throws Exception {
    waitForSavedFilter();
    byte[] content = Files.readAllBytes(summaryFile);
    int filterByteCount = (int) findSummary(evaluator).getByteCount();
    byte[] truncated = Arrays.copyOf(content, content.length - filterByteCount);
    Files.write(summaryFile, keepsLength ? Arrays.copyOf(truncated, content.length) : truncated);
    restartEvaluator("tables: all");
    assertThat(formatRows(findName("Kant"))).containsExactly("[Kant]");
  }

  private void waitForSavedFilter() {
    waitForFilter("Herder");
    waitUntil(
        "the filter is saved", () -> evaluator.getCounters().getTotal(Counter.FILTER_BUILDS) > 0);
  }

  @Test
  void invertsFiltersThroughReversibleFunctions() {
    Goal parenthesized = createReformattingGoal(List.of("", " (", ")"), 0, 1);
    Goal swapped = createReformattingGoal(List.of("", " ", ""), 1, 0);
    long executionCount = evaluator.getCounters().getTotal(Counter.SQL_EXECUTIONS);
    assertThat(
            List.of(
                runGoals(selectValue(0, "Müller (K.)"), parenthesized, NAMES),
                runGoals(selectPattern("Herder (%"), parenthesized),
                runGoals(selectValue(0, "K. Müller"), swapped)))
        .containsOnly(SubqueryResult.EMPTY);
    assertThat(evaluator.getCounters().getTotal(Counter.SQL_EXECUTIONS)).isEqualTo(executionCount);
    assertThat(formatRows(runGoals(selectValue(0, "J. Müller"), NAMES, parenthesized, swapped)))
        .containsExactly("[J. Müller]");
    String name = "Müller (J.)";
    for (int length = 0; length <= name.length(); length++) {
      assertThat(
              formatRows(runGoals(selectPattern(name.substring(0, length) + "%"), parenthesized)))
          .containsExactly("[" + name + "]");
    }
  }

  private static Selection selectPattern(String pattern) {
    return Subqueries.selectDomain(0, Domain.ofPattern(new LikePattern(pattern, false, false)));
  }

  private static Goal createReformattingGoal(List<String> segments, int... partIndexes) {
    List<Term> parts =
        Arrays.stream(partIndexes)
            .<Term>mapToObj(
                index ->
                    new Term.Call(
                        new ValueFunction.ParseText(List.of("", ", ", ""), index),
                        List.of(new Term.Variable(0))))
            .toList();
    return createGoal(
        List.of(createAtom(0, 0)),
        List.of(),
        List.of(new Term.Call(new ValueFunction.FormatText(segments), parts)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE", "PERSIST", "OFF", "WAL"})
  void seesACommitThatKeepsTheFilesSizeAndTime(String journalMode) throws Exception {
    FileTime time = Files.getLastModifiedTime(file);
    try (Connection writer = SqliteFixture.openWriter(directory)) {
      Jdbc.executeSql(writer, "PRAGMA journal_mode = " + journalMode);
      Jdbc.executeSql(writer, "UPDATE person SET name = 'Herder' WHERE alias = 'Sage'");
      Files.setLastModifiedTime(file, time);
      assertThat(formatRows(findName("Herder"))).containsExactly("[Herder]");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"rename", "overwrite", "delete", "alter"})
  void noticesAnotherFileOrLayout(String change) throws Exception {
    Path other = Files.createDirectory(directory.resolve("other"));
    byte[] header =
        Arrays.copyOf(Files.readAllBytes(Files.copy(file, other.resolve("catalog.db"))), 100);
    SqliteFixture.executeSql(other, "UPDATE person SET name = 'Herder' WHERE alias = 'Sage'");
    byte[] content = Files.readAllBytes(other.resolve("catalog.db"));
    System.arraycopy(header, 0, content, 0, header.length);
    switch (change) {
      case "rename" ->
          Files.move(
              Files.setLastModifiedTime(
                  Files.write(other.resolve("catalog.db"), content),
                  Files.getLastModifiedTime(file)),
              file,
              StandardCopyOption.ATOMIC_MOVE);
      case "overwrite" -> Files.write(file, content);
      case "delete" -> Files.delete(file);
      default -> SqliteFixture.executeSql(directory, "ALTER TABLE person ADD born INTEGER");
    }
    SubqueryResult expected =
        switch (change) {
          case "delete" -> SubqueryResult.ofFailure(UnreachedReason.DATABASE_ERROR);
          case "alter" -> SubqueryResult.ofFailure(UnreachedReason.LAYOUT_CHANGED);
          default -> new SubqueryResult(List.of(new Row(new Object[] {"Herder"})), false, null);
        };
    assertThat(findName("Herder")).isEqualTo(expected);
  }

  @Test
  void reportsAnExclusiveLockAndKeepsTheCacheOfTheUnchangedFile() throws Exception {
    long executionCount = evaluator.getCounters().getTotal(Counter.SQL_EXECUTIONS);
    try (Connection writer = SqliteFixture.openWriter(directory)) {
      Jdbc.executeSql(writer, "BEGIN EXCLUSIVE");
      for (String name : List.of("Herder", "Kant")) {
        assertThat(findName(name).failure()).isEqualTo(UnreachedReason.DATABASE_ERROR);
      }
      Jdbc.executeSql(writer, "ROLLBACK");
      Jdbc.executeSql(writer, "BEGIN IMMEDIATE");
      assertThat(findName("Herder")).isEqualTo(SubqueryResult.EMPTY);
      assertThat(evaluator.getCounters().getTotal(Counter.SQL_EXECUTIONS))
          .isEqualTo(executionCount);
      assertThat(formatRows(findName("Kant"))).containsExactly("[Kant]");
    }
  }

  @Test
  void summaryDoesNotReturnWithItsFileAfterAnotherFileWasRead(@TempDir Path otherDirectory)
      throws Exception {
    assertThat(findSummary(evaluator)).isNotNull();
    // Moving the directory changes none of the file's times.
    Path original = Files.move(directory, otherDirectory.resolve("original"));
    Files.createDirectory(directory);
    Files.copy(original.resolve("catalog.db"), file);
    SqliteFixture.executeSql(directory, "DELETE FROM person");
    assertThat(runGoals(Subqueries.selectAll(), NAMES)).isEqualTo(SubqueryResult.EMPTY);
    Files.move(directory, otherDirectory.resolve("replacement"));
    Files.move(original, directory);
    assertThat(findSummary(evaluator)).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE", "WAL"})
  void seesEveryCommitWhileFiltersAreUpdated(String journalMode) throws Exception {
    try (Connection writer = SqliteFixture.openWriter(directory)) {
      Jdbc.executeSql(writer, "PRAGMA journal_mode = " + journalMode);
      Jdbc.executeSql(writer, "PRAGMA synchronous = OFF");
      Deadline deadline = Deadline.afterMillis(Subqueries.TIMEOUT_MILLIS);
      for (int index = 0; index < 150; index++) {
        assertThat(deadline.isExpired()).isFalse();
        String name = "name" + index;
        if (index % 50 == 49) {
          waitForFilter(name + "?");
        }
        assertThat(findName(name)).isEqualTo(SubqueryResult.EMPTY);
        Jdbc.executeSql(writer, "INSERT INTO person (name) VALUES ('" + name + "')");
        assertThat(formatRows(findName(name))).hasSize(1);
      }
    }
  }
}
