package org.peerquery.storage.connector.sqlite;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.storage.SqliteFixture;

class FileStatusTest {
  @Test
  void statusWithCoarseTimesIsStableOnlyAfterTheirResolution() {
    Instant time = Instant.ofEpochSecond(1000, 5);
    FileStatus status = new FileStatus(Path.of("catalog.db"), 1, 1, time, FileTime.from(time));
    assertThat(status.isStableAt(time.plusMillis(10), /* hasExactTimes= */ false)).isFalse();
    assertThat(status.isStableAt(time.plusMillis(30), /* hasExactTimes= */ false)).isTrue();
    FileStatus wholeSeconds =
        new FileStatus(status.path(), 1, 1, Instant.ofEpochSecond(1000), status.modifiedTime());
    assertThat(wholeSeconds.isStableAt(time.plusMillis(900), /* hasExactTimes= */ true)).isFalse();
    assertThat(FileStatus.hasExactTimes("ext4", "6.12.9-amd64")).isFalse();
    assertThat(FileStatus.hasExactTimes("zfs", "6.13.0")).isFalse();
    assertThat(FileStatus.hasExactTimes("ext4", "7.0")).isTrue();
  }

  @Test
  void noVersionOutlastsAnOverwriteOfTheSameSize(@TempDir Path directory) throws Exception {
    SqliteFixture.assumeWatchable(directory);
    Path file = Files.write(directory.resolve("catalog.db"), new byte[100]);
    SqliteFileWatch watch = SqliteFileWatch.forPath(file);
    for (int count = 0; count < 50; ) {
      SqliteFileWatch.Version version = watch.readVersion();
      if (version != null) {
        Files.write(file, new byte[100]);
        assertThat(watch.checkVersion(version)).isEqualTo(SqliteFileWatch.Status.CHANGED);
        count++;
      }
    }
  }
}
