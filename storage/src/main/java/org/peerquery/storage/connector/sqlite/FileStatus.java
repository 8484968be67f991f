package org.peerquery.storage.connector.sqlite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The identity, size and change time of a file. Unlike the modification time, no program can set
 * the change time.
 *
 * @param path where SQLite finds the file, after it has resolved a symbolic link
 */
record FileStatus(Path path, Object fileKey, long size, Instant changeTime, FileTime modifiedTime) {
  /** File times come from a clock that advances once for each timer tick, of at most 10 ms. */
  private static final Duration TICK_MARGIN = Duration.ofMillis(20);

  private static final Duration WHOLE_SECOND_MARGIN = Duration.ofMillis(1100);

  private static final Set<String> MULTIGRAIN_FILE_SYSTEMS =
      Set.of("ext4", "xfs", "btrfs", "tmpfs");
  private static final Pattern KERNEL_VERSION = Pattern.compile("(\\d{1,3})\\.(\\d{1,3})");

  static FileStatus readStatus(Path path) throws IOException {
    Map<String, Object> attributes =
        Files.readAttributes(
            path,
            "unix:isSymbolicLink,fileKey,size,ctime,lastModifiedTime",
            LinkOption.NOFOLLOW_LINKS);
    if (Boolean.TRUE.equals(attributes.get("isSymbolicLink"))) {
      return readStatus(path.toRealPath());
    }
    return new FileStatus(
        path,
        Objects.requireNonNull(attributes.get("fileKey")),
        (Long) Objects.requireNonNull(attributes.get("size")),
        ((FileTime) Objects.requireNonNull(attributes.get("ctime"))).toInstant(),
        (FileTime) Objects.requireNonNull(attributes.get("lastModifiedTime")));
  }

  /**
   * Returns whether the first write after a status was read always gets a later time, as the
   * multigrain timestamps of Linux 6.13 and later ensure.
   */
  static boolean hasExactTimes(String fileSystem, String kernelVersion) {
    Matcher version = KERNEL_VERSION.matcher(kernelVersion);
    return MULTIGRAIN_FILE_SYSTEMS.contains(fileSystem)
        && version.lookingAt()
        && 1000 * Integer.parseInt(version.group(1)) + Integer.parseInt(version.group(2)) >= 6013;
  }

  /** Returns whether every write from {@code time} on gives the file another status. */
  boolean isStableAt(Instant time, boolean hasExactTimes) {
    Duration age = Duration.between(changeTime, time).abs();
    return changeTime.truncatedTo(ChronoUnit.SECONDS).equals(changeTime)
        ? age.compareTo(WHOLE_SECOND_MARGIN) > 0
        : hasExactTimes || age.compareTo(TICK_MARGIN) > 0;
  }

  /** Returns the path of the {@code -wal}, {@code -shm} or {@code -journal} file. */
  Path resolveCompanion(String suffix) {
    return Path.of(path + suffix);
  }
}
