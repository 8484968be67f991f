package org.peerquery.registry.state;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Records in {@code directory} those attributes of {@code file} that no copy preserves. That shows
 * a restore whose content is a valid earlier state. It does not show the revert of a whole file
 * system, so it may only add checks.
 *
 * <p>The inodes and creation times of the file and of the directory stay the same after {@code
 * chmod}, {@code chown} or a hard link. The directory's show the restore of hard links. A file
 * system without creation times has only the file's status change time, which those change too.
 */
public record FileStamp(Path file, Path directory) {
  /** Writes a durable file. */
  @FunctionalInterface
  public interface ContentWriter {
    void writeContent(Path target) throws IOException;
  }

  /** Creates a stamp that is stored beside {@code file}. */
  public FileStamp(Path file) {
    this(file, Objects.requireNonNull(file.toAbsolutePath().getParent()));
  }

  /** Replaces {@code file} atomically, so that after a crash it does not count as restored. */
  public void replaceFile(ContentWriter writer) throws IOException {
    Path newFile = file.resolveSibling(file.getFileName() + ".new");
    try {
      writer.writeContent(newFile);
      writeStamp(
          Files.exists(file) && !isFileRestored() ? List.of(file, newFile) : List.of(newFile));
      DurableFiles.moveFile(newFile, file);
    } finally {
      Files.deleteIfExists(newFile);
    }
    saveStamp();
  }

  /** Records that {@code file} is current. */
  public void saveStamp() throws IOException {
    if (Files.exists(file) && (!isSaved() || isFileRestored())) {
      writeStamp(List.of(file));
    }
  }

  /**
   * Returns whether anything else has replaced or deleted {@code file} since it was stamped. It is
   * false without a stamp, as after an upgrade.
   */
  public boolean isFileRestored() throws IOException {
    if (!isSaved()) {
      return false;
    }
    if (Files.notExists(file)) {
      return true;
    }
    List<String> lines = Files.readAllLines(resolveStampFile(), StandardCharsets.ISO_8859_1);
    return !lines.contains(readChangeTime(file))
        && !(hasCreationTimes() && lines.contains(readIdentity(file)));
  }

  /** Returns whether {@code directory} has this stamp. */
  public boolean isSaved() {
    return Files.exists(resolveStampFile());
  }

  private void writeStamp(List<Path> currentFiles) throws IOException {
    Files.createDirectories(directory);
    List<String> lines = new ArrayList<>();
    for (Path current : currentFiles) {
      lines.add(readChangeTime(current));
      lines.add(readIdentity(current));
    }
    DurableFiles.replaceFile(
        resolveStampFile(), String.join("\n", lines).getBytes(StandardCharsets.ISO_8859_1));
  }

  /** Without creation times, the JDK reports the modification time or the epoch instead. */
  private boolean hasCreationTimes() throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(directory, BasicFileAttributes.class);
    return attributes.creationTime().toMillis() != 0
        && !attributes.creationTime().equals(attributes.lastModifiedTime());
  }

  /** The modification time shows a copy that overwrites {@code path} in place. */
  private String readIdentity(Path path) throws IOException {
    return readCreation(directory)
        + " "
        + readCreation(path)
        + " "
        + Files.getLastModifiedTime(path);
  }

  private static String readCreation(Path path) throws IOException {
    return Files.getAttribute(path, "unix:ino") + " " + Files.getAttribute(path, "creationTime");
  }

  private static String readChangeTime(Path path) throws IOException {
    return Files.getAttribute(path, "unix:ctime").toString();
  }

  private Path resolveStampFile() {
    return directory.resolve(file.getFileName() + ".stamp");
  }
}
