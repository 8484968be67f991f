package org.peerquery.storage.connector.sqlite;

import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts how often this process has found another file at a database's path. Thread-safe.
 *
 * <p>A symbolic link or a renamed directory can name another file and then the first again, whose
 * status has not changed. The count is part of each version, so that version does not become
 * current again and confirm what was read from the other file.
 */
final class FileReplacements {
  private static final Map<Path, FileReplacements> BY_PATH = new ConcurrentHashMap<>();

  private @Nullable Object lastFileKey;
  private long count;

  private FileReplacements() {}

  static FileReplacements forPath(Path path) {
    return BY_PATH.computeIfAbsent(path, _ -> new FileReplacements());
  }

  synchronized void recordFile(BasicFileAttributes attributes) {
    if (!Objects.equals(lastFileKey, attributes.fileKey())) {
      lastFileKey = attributes.fileKey();
      count++;
    }
  }

  synchronized long getCount() {
    return count;
  }
}
