package org.peerquery.storage.connector.sqlite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;

/**
 * The identity, size and change time of a file. Unlike the modification time, no program can set
 * the change time.
 *
 * @param path where SQLite finds the file, after it has resolved a symbolic link
 */
record FileStatus(Path path, Object fileKey, long size, Instant changeTime) {
  /** File times come from a clock that advances once for each timer tick, of at most 10 ms. */
  private static final Duration TICK_MARGIN = Duration.ofMillis(20);

  private static final Duration WHOLE_SECOND_MARGIN = Duration.ofMillis(1100);

  static FileStatus readStatus(Path path) throws IOException {
    Map<String, Object> attributes =
        Files.readAttributes(
            path, "unix:isSymbolicLink,fileKey,size,ctime", LinkOption.NOFOLLOW_LINKS);
    if (Boolean.TRUE.equals(attributes.get("isSymbolicLink"))) {
      return readStatus(path.toRealPath());
    }
    return new FileStatus(
        path,
        Objects.requireNonNull(attributes.get("fileKey")),
        (Long) Objects.requireNonNull(attributes.get("size")),
        ((FileTime) Objects.requireNonNull(attributes.get("ctime"))).toInstant());
  }

  /** Returns whether every write from {@code time} on gives the file another status. */
  boolean isStableAt(Instant time) {
    return Duration.between(changeTime, time)
            .abs()
            .compareTo(changeTime.getNano() == 0 ? WHOLE_SECOND_MARGIN : TICK_MARGIN)
        > 0;
  }

  /** Returns the path of the {@code -wal}, {@code -shm} or {@code -journal} file. */
  Path resolveCompanion(String suffix) {
    return Path.of(path + suffix);
  }
}
