package org.peerquery.storage.connector.sqlite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.sqlite.SqliteFileWatch.Version;

/** Watches a file in WAL mode through a symbolic link. */
class WalVersionTest {
  private static final String UPDATE = "UPDATE counter SET value = value + 1";

  @TempDir Path directory;
  private Path log;
  private Connection writer;
  private SqliteFileWatch watch;

  @BeforeEach
  void createDatabase() throws Exception {
    SqliteFixture.executeSql(directory, "CREATE TABLE counter AS SELECT 0 AS value");
    log = directory.resolve("catalog.db-wal");
    openWriter();
    watch =
        SqliteFileWatch.forPath(
            Files.createSymbolicLink(directory.resolve("link.db"), Path.of("catalog.db")));
    SqliteFixture.assumeWatchable(directory);
  }

  @AfterEach
  void closeDatabase() throws Exception {
    writer.close();
  }

  private void openWriter() throws Exception {
    writer = SqliteFixture.openWriter(directory);
    Jdbc.executeSql(writer, "PRAGMA synchronous = OFF");
    Jdbc.executeSql(writer, "PRAGMA journal_mode = WAL");
    Jdbc.executeSql(writer, "SELECT * FROM counter");
  }

  private boolean isCurrent(Version version) {
    return watch.checkVersion(version) == SqliteFileWatch.Status.CURRENT;
  }

  private Version readCurrentVersion() throws Exception {
    Version version = watch.readVersion();
    while (version == null) {
      Thread.sleep(5);
      version = watch.readVersion();
    }
    assertThat(isCurrent(version)).isTrue();
    return version;
  }

  @Test
  void versionOutlastsReadersAndUncommittedWrites() throws Exception {
    Jdbc.executeSql(writer, UPDATE);
    Version version = readCurrentVersion();
    SqliteFixture.executeSql(directory, "SELECT * FROM counter");
    Jdbc.executeSql(writer, "BEGIN");
    Jdbc.executeSql(writer, UPDATE);
    assertThat(isCurrent(version)).isTrue();
  }

  /** A directory is readable and fails to open, like any file at the limit of descriptors. */
  @Test
  void indexThatCannotBeOpenedIsAnIoError() throws Exception {
    Jdbc.executeSql(writer, UPDATE);
    Path index = directory.resolve("catalog.db-shm");
    Files.delete(index);
    Files.createDirectory(index);
    assertThatThrownBy(watch::readVersion).isInstanceOf(IOException.class);
  }

  /** After a checkpoint the log is overwritten from its start, so its size stays too. */
  @Test
  void noVersionOutlastsACommitThatKeepsTheLogsTime() throws Exception {
    List<String> checkpointModes = List.of("PASSIVE", "RESTART", "TRUNCATE");
    Random random = new Random(1);
    List<Version> versions = new ArrayList<>();
    for (int commit = 0; commit < 200; commit++) {
      if (random.nextInt(4) == 0) {
        Jdbc.executeSql(
            writer, "PRAGMA wal_checkpoint(" + checkpointModes.get(random.nextInt(3)) + ")");
      }
      FileTime time = Files.getLastModifiedTime(log);
      versions.add(readCurrentVersion());
      Jdbc.executeSql(writer, UPDATE);
      Files.setLastModifiedTime(log, time);
      assertThat(versions).noneMatch(this::isCurrent);
    }
  }

  @Test
  void checkpointDuringACheckHidesNoCommit() throws Exception {
    Jdbc.executeSql(writer, "PRAGMA wal_checkpoint(TRUNCATE)");
    Version version = readCurrentVersion();
    Jdbc.executeSql(writer, "CREATE TABLE added AS SELECT zeroblob(100000)");
    FileStatus beforeCheckpoint = watch.readDatabaseStatus();
    Jdbc.executeSql(writer, "PRAGMA wal_checkpoint(TRUNCATE)");
    SqliteFileWatch.Observation previous =
        new SqliteFileWatch.Observation(beforeCheckpoint, version, true, false, false, true);
    assertThat(watch.readObservation(previous, Instant.now(), beforeCheckpoint).version()).isNull();
  }

  @Test
  void noticesFramesThatTheIndexLacks() throws Exception {
    Version version = readCurrentVersion();
    Files.write(log, new byte[32], StandardOpenOption.APPEND);
    assertThat(isCurrent(version)).isFalse();
  }

  @Test
  void followsTheNewIndexAfterTheLastConnectionClosed() throws Exception {
    Jdbc.executeSql(writer, UPDATE);
    Version first = readCurrentVersion();
    writer.close();
    assertThat(isCurrent(first)).isFalse();
    openWriter();
    Jdbc.executeSql(writer, UPDATE);
    Jdbc.executeSql(writer, "PRAGMA wal_checkpoint(RESTART)");
    Version second = readCurrentVersion();
    FileTime time = Files.getLastModifiedTime(log);
    Jdbc.executeSql(writer, UPDATE);
    Files.setLastModifiedTime(log, time);
    assertThat(List.of(first, second)).noneMatch(this::isCurrent);
  }
}
