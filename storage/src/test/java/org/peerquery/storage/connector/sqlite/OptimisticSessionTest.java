package org.peerquery.storage.connector.sqlite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.formatRows;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Completion;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;
import org.peerquery.storage.scheduler.Worker;

class OptimisticSessionTest {
  private static final String PERSONS =
      """
      CREATE TABLE person (id INTEGER PRIMARY KEY, name TEXT, note TEXT);
      WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 500) INSERT INTO person SELECT i, 'old', hex(zeroblob(500)) FROM n;
      """;

  private final EvaluatorCounters counters = new EvaluatorCounters();
  @TempDir Path directory;
  private Path file;
  private Catalog catalog;
  private OptimisticSession session;
  private SqliteFileWatch watch;
  private Worker worker;

  private void adoptDatabase(String sql) throws Exception {
    catalog = SqliteFixture.createCatalog(directory, sql, "tables: all");
    file = directory.resolve("catalog.db");
    watch = SqliteFileWatch.forPath(file);
    session = new OptimisticSession(file);
    worker = new Worker(catalog, counters, 64 << 20, session);
    SqliteFixture.assumeWatchable(directory);
    waitUntil(
        "the session reads without locks",
        () -> {
          boolean hasBegun = worker.tryBeginBatch();
          worker.endBatch();
          return hasBegun && session.hasStableStateId();
        });
  }

  @AfterEach
  void closeSession() throws Exception {
    worker.close();
  }

  private SubqueryResult runTask(Task task) {
    List<Completion> completions =
        worker.runTasks(List.of(task), /* mayWait= */ false, TimeUnit.MINUTES.toNanos(1));
    worker.endBatch();
    return completions == null ? null : completions.getFirst().result();
  }

  private SubqueryResult findPerson() {
    return runTask(
        Subqueries.createTask(
            catalog.getLayout(),
            Subqueries.selectValue(0, 1L),
            createGoal(List.of(createAtom(0, 0, 1)), 0, 1)));
  }

  private void readPerson() {
    assertThat(formatRows(findPerson())).containsExactly("[1, old]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE", "WAL"})
  void nextReadMissesNoCommit(String journalMode) throws Exception {
    adoptDatabase(PERSONS);
    readPerson();
    try (Connection writer = SqliteFixture.openWriter(directory)) {
      Jdbc.executeSql(writer, "PRAGMA journal_mode = " + journalMode);
      Jdbc.executeSql(writer, "UPDATE person SET name = 'new' WHERE id = 1");
      assertThat(formatRows(findPerson())).containsExactly("[1, new]");
    }
  }

  /**
   * The file is sparse, and the interruption ends a wrongly started copy before its first write.
   */
  @Test
  void fileLargerThanTheFreeSpaceIsNotCopied() throws Exception {
    adoptDatabase(PERSONS);
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      content.setLength(content.length() + directory.toFile().getTotalSpace());
    }
    AtomicBoolean isInterrupted = new AtomicBoolean();
    session.preferLocks();
    session.beginSnapshot(isInterrupted::get);
    isInterrupted.set(true);
    Path copyFile = Files.createFile(directory.resolve("copy.tmp"));
    assertThatThrownBy(() -> session.detachSnapshot(copyFile))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("free bytes");
    assertThat(watch.hasLockingSession()).isTrue();
  }

  @Test
  void readInWalModeSeesACommitAndNoUncommittedRow() throws Exception {
    SqliteFixture.executeSql(directory, "PRAGMA journal_mode = WAL");
    adoptDatabase(PERSONS);
    readPerson();
    try (Connection writer = SqliteFixture.openWriter(directory)) {
      Jdbc.executeSql(writer, "BEGIN");
      Jdbc.executeSql(writer, "UPDATE person SET name = 'new' WHERE id = 1");
      readPerson();
      Jdbc.executeSql(writer, "COMMIT");
      assertThat(formatRows(findPerson())).containsExactly("[1, new]");
    }
  }

  @Test
  void discardsAReadOfUncommittedPages() throws Exception {
    adoptDatabase(PERSONS);
    assertThat(worker.tryBeginBatch()).isTrue();
    try (Connection writer = SqliteFixture.openWriter(directory)) {
      // The small cache makes the writer spill pages into the file before it commits.
      Jdbc.executeSql(writer, "PRAGMA cache_size = 10");
      Jdbc.executeSql(writer, "BEGIN");
      Jdbc.executeSql(writer, "UPDATE person SET name = 'new'");
      assertThat(findPerson()).isNull();
      Jdbc.executeSql(writer, "ROLLBACK");
    }
    assertThat(formatRows(findPerson())).containsExactly("[1, old]");
  }

  @Test
  void reportsALockAndReleasesNoneOfTheProcess() throws Exception {
    adoptDatabase(PERSONS);
    readPerson();
    try (Connection writer = SqliteFixture.openWriter(directory)) {
      Jdbc.executeSql(writer, "BEGIN EXCLUSIVE");
      assertThat(findPerson().failure()).isEqualTo(UnreachedReason.DATABASE_ERROR);
      assertThat(watch.checkVersion(watch.readVersion())).isEqualTo(SqliteFileWatch.Status.UNKNOWN);
    }
  }

  @Test
  void reportsCorruptionThatKeepsTheHeaderSizeAndModificationTime() throws Exception {
    adoptDatabase(PERSONS);
    readPerson();
    FileTime time = Files.getLastModifiedTime(file);
    byte[] corrupted = new byte[(int) Files.size(file)];
    System.arraycopy(Files.readAllBytes(file), 0, corrupted, 0, 100);
    Files.setLastModifiedTime(Files.write(file, corrupted), time);
    assertThat(findPerson().failure()).isEqualTo(UnreachedReason.DATABASE_ERROR);
  }
}
