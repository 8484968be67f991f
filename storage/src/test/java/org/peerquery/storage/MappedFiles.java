package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Damages files that this process has mapped. */
public final class MappedFiles {
  private MappedFiles() {}

  /** Zeroes the second page of {@code file}. */
  public static void zeroPage(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(4096), 4096);
    }
  }

  /** Lists the lines of the mappings of deleted files whose path has {@code pathPart}. */
  public static List<String> listDeletedMappings(String pathPart) throws IOException {
    return Files.readAllLines(Path.of("/proc/self/maps")).stream()
        .filter(line -> line.contains(pathPart) && line.endsWith("(deleted)"))
        .toList();
  }

  /** Skips the test without the privilege to open a deleted file by its mapping. */
  public static void zeroPages(List<String> mappings) throws IOException {
    assertThat(mappings).isNotEmpty();
    for (String line : mappings) {
      try {
        zeroPage(Path.of("/proc/self/map_files", line.split(" ", 2)[0].replaceAll("\\b0+", "")));
      } catch (FileSystemException e) {
        abort("cannot open a mapped file: " + e);
      }
    }
  }
}
