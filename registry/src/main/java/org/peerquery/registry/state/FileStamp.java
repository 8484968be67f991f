package org.peerquery.registry.state;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Records beside {@code file} its status change time, which no copy preserves. That shows a restore
 * whose content is a valid earlier state. It does not show the revert of a whole file system, so it
 * may only add checks.
 */
public record FileStamp(Path file) {
  /** Call it after each write of {@code file}. */
  public void saveStamp() throws IOException {
    if (Files.exists(file) && (Files.notExists(resolveStampFile()) || isFileRestored())) {
      DurableFiles.replaceFile(resolveStampFile(), readChangeTime());
    }
  }

  /**
   * Returns whether anything else has replaced or deleted {@code file} since {@link #saveStamp}. It
   * is false without a stamp, as after an upgrade.
   */
  public boolean isFileRestored() throws IOException {
    return Files.exists(resolveStampFile())
        && (Files.notExists(file)
            || !Arrays.equals(Files.readAllBytes(resolveStampFile()), readChangeTime()));
  }

  private byte[] readChangeTime() throws IOException {
    return Files.getAttribute(file, "unix:ctime").toString().getBytes(StandardCharsets.UTF_8);
  }

  private Path resolveStampFile() {
    return file.resolveSibling(file.getFileName() + ".stamp");
  }
}
