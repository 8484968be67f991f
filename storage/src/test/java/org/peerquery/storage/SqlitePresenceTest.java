package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.runTask;
import static org.peerquery.storage.Subqueries.selectAll;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

/** A peer that reads a file in WAL mode leaves the member's own programs as they would be alone. */
class SqlitePresenceTest {
  @TempDir Path directory;
  private Path file;
  private Path log;
  private Catalog catalog;
  private DatabaseEvaluator evaluator;

  /** Prints the rows that the peer.yaml {@code arguments[0]} publishes. */
  public static void main(String[] arguments) {
    System.out.println(
        SqliteFixture.scanRows(Catalog.openCatalog(PeerConfig.loadFile(Path.of(arguments[0]))), 0));
  }

  private static String formatDefinition(String title) {
    return "PRAGMA journal_mode = WAL; CREATE TABLE letter (title TEXT); INSERT INTO letter VALUES ('%s')"
        .formatted(title);
  }

  @BeforeEach
  void startEvaluator() throws Exception {
    SqliteFixture.assumeWatchable(directory);
    catalog = SqliteFixture.createCatalog(directory, formatDefinition("old"), "tables: all");
    file = directory.resolve("catalog.db");
    log = directory.resolve("catalog.db-wal");
    evaluator = new DatabaseEvaluator(catalog);
    assertThat(readTitles()).containsExactly("[old]");
  }

  @AfterEach
  void closeEvaluator() {
    evaluator.close();
  }

  private List<String> readTitles() {
    return formatRows(
        runTask(
            evaluator,
            createTask(
                catalog.getLayout(), selectAll(), createGoal(List.of(createAtom(0, 0)), 0))));
  }

  private List<String> readBackup() throws IOException {
    Path backup = Files.createTempDirectory(directory, "backup");
    Files.copy(file, backup.resolve("catalog.db"));
    return SqliteFixture.scanRows(SqliteFixture.openCatalog(backup, "tables: all"), 0);
  }

  @Test
  void writerDeletesItsLogAndABackupHasItsCommit() throws Exception {
    assertThat(log).doesNotExist();
    try (Connection writer = SqliteFixture.openWriter(directory)) {
      Jdbc.executeSql(writer, "UPDATE letter SET title = 'edited'");
      assertThat(readTitles()).containsExactly("[edited]");
    }
    assertThat(log).doesNotExist();
    assertThat(readBackup()).containsExactly("[edited]");
    SqliteFixture.executeSql(
        directory, "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = DELETE");
    assertThat(readTitles()).containsExactly("[edited]");
  }

  @Test
  void logThatAReadKeptIsAppliedWhenThatEnds() throws Exception {
    Catalog.readDatabase(
        catalog.getConfig(),
        (_, _) -> {
          SqliteFixture.executeSql(directory, "UPDATE letter SET title = 'edited'");
          assertThat(log).exists();
          return true;
        });
    assertThat(log).doesNotExist();
    assertThat(readBackup()).containsExactly("[edited]");
  }

  /** The session that kept the log has closed before the last other one releases its lock. */
  @Test
  void logThatOverlappingReadsKeptIsApplied() throws Exception {
    evaluator.close();
    Session first = Catalog.createSession(catalog.getConfig());
    first.preferLocks();
    first.beginSnapshot(() -> false);
    SqliteFixture.executeSql(directory, "UPDATE letter SET title = 'edited'");
    try (Session second = Catalog.createSession(catalog.getConfig())) {
      second.preferLocks();
      second.beginSnapshot(() -> false);
      first.close();
      assertThat(log).exists();
    }
    assertThat(log).doesNotExist();
    assertThat(readBackup()).containsExactly("[edited]");
  }

  @Test
  void closedEvaluatorLeavesNoLog() throws Exception {
    for (int round = 0; round < Integer.getInteger("closeCount", 20); round++) {
      try (Connection writer = SqliteFixture.openWriter(directory)) {
        Jdbc.executeSql(writer, "UPDATE letter SET title = 'edit " + round + "'");
        Task task =
            createTask(catalog.getLayout(), selectAll(), createGoal(List.of(createAtom(0, 0)), 0));
        readTitles();
        Thread reader = Thread.ofPlatform().start(() -> readUntilFailure(task));
        LockSupport.parkNanos(round % 20 * 100_000L);
        writer.close();
        evaluator.close();
        assertThat(directory).isDirectoryNotContaining("glob:**.db-*");
        reader.join();
      }
      evaluator = new DatabaseEvaluator(catalog, null, 1 << 20);
    }
  }

  private void readUntilFailure(Task task) {
    DatabaseEvaluator current = evaluator;
    while (runTask(current, task).failure() == null) {
      Thread.onSpinWait();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementWithEqualSizeAndTimeIsRead(boolean keepsInode) throws Exception {
    SqliteFixture.executeSql(directory, "UPDATE letter SET title = 'odd'");
    assertThat(readTitles()).containsExactly("[odd]");
    Path export = Files.createDirectory(directory.resolve("export"));
    SqliteFixture.executeSql(export, formatDefinition("new"));
    FileTime time = Files.getLastModifiedTime(file);
    if (keepsInode) {
      Files.write(file, Files.readAllBytes(export.resolve("catalog.db")));
    } else {
      Files.move(export.resolve("catalog.db"), file, StandardCopyOption.ATOMIC_MOVE);
    }
    Files.setLastModifiedTime(file, time);
    assertThat(readTitles()).containsExactly("[new]");
    SqliteFixture.executeSql(directory, "INSERT INTO letter VALUES ('next')");
    assertThat(readBackup()).containsExactly("[new]", "[next]");
  }

  @Test
  void anotherUserReadsAndCreatesNoFile() throws Exception {
    assumeTrue(System.getProperty("user.name").equals("root"), "only root can change its user");
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
    assertThat(readAsNobody()).endsWith("[[old]]");
    assertThat(directory).isDirectoryNotContaining("glob:**.db-*");
    try (Connection writer = SqliteFixture.openWriter(directory)) {
      Jdbc.executeSql(writer, "UPDATE letter SET title = 'edited'");
      assertThat(readAsNobody()).endsWith("[[edited]]");
    }
    assertThat(directory).isDirectoryNotContaining("glob:**.db-*");
  }

  /** The capability lets the process read a class path under root's home, and write nothing. */
  private String readAsNobody() throws Exception {
    Process process =
        new ProcessBuilder(
                "setpriv",
                "--reuid=nobody",
                "--regid=65534",
                "--clear-groups",
                "--inh-caps=+dac_read_search",
                "--ambient-caps=+dac_read_search",
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                SqlitePresenceTest.class.getName(),
                directory.resolve("peer.yaml").toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    process.waitFor();
    return output.strip();
  }

  /** Runs {@code sql} and closes its writer during a locked read, and then runs {@code action}. */
  private void closeWriterDuringRead(String sql, Executable action) throws Throwable {
    evaluator.close();
    try (Session session = Catalog.createSession(catalog.getConfig())) {
      try (Connection writer = SqliteFixture.openWriter(directory);
          Statement statement = writer.createStatement()) {
        statement.executeUpdate("CREATE TABLE note (body TEXT)");
        session.preferLocks();
        session.beginSnapshot(() -> false);
        statement.executeUpdate(sql);
      }
      action.execute();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"PRAGMA wal_checkpoint; %s", "%s; PRAGMA wal_checkpoint"})
  void logIsAppliedAfterACheckpointDuringTheRead(String sql) throws Throwable {
    closeWriterDuringRead(sql.formatted("UPDATE letter SET title = 'edited'"), () -> {});
    assertThat(log).doesNotExist();
    assertThat(readBackup()).containsExactly("[edited]");
  }

  @Test
  void logIsNotAppliedToAFileThatWasOverwrittenDuringTheRead() throws Throwable {
    Path export = Files.createDirectory(directory.resolve("export"));
    SqliteFixture.executeSql(export, formatDefinition("new"));
    byte[] replacement = Files.readAllBytes(export.resolve("catalog.db"));
    closeWriterDuringRead(
        "UPDATE letter SET title = 'edited'",
        () -> Files.setLastModifiedTime(Files.write(file, replacement), FileTime.fromMillis(0)));
    assertThat(file).hasBinaryContent(replacement);
  }

  @Test
  @ExpectedToFail("SQLite applies no log while another reader holds a lock")
  void copyDuringALockedReadHasTheLastCommit() throws Throwable {
    closeWriterDuringRead(
        "UPDATE letter SET title = 'edited'",
        () -> assertThat(readBackup()).containsExactly("[edited]"));
  }
}
