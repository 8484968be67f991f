package org.peerquery.registry.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** Writes files so that a crash or a full disk leaves the old content or the new one. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Returns the directory in {@code stateDirectory} that holds the registry's files. */
  public static Path resolveRegistryDirectory(Path stateDirectory) {
    return stateDirectory.resolve("registry");
  }

  /** Returns the file in {@code stateDirectory} that holds the member directory. */
  public static Path resolveMemberFile(Path stateDirectory) {
    return resolveRegistryDirectory(stateDirectory).resolve("members");
  }

  /** Replaces {@code file} atomically. The new content is durable on return. */
  public static void replaceFile(Path file, byte[] content) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(directory);
      syncDirectory(Objects.requireNonNull(directory.getParent()));
    }
    Path temporaryFile = directory.resolve(file.getFileName() + ".tmp");
    try {
      try (FileChannel channel =
          FileChannel.open(
              temporaryFile,
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE,
              StandardOpenOption.TRUNCATE_EXISTING)) {
        writeFully(channel, content);
        channel.force(true);
      }
      moveFile(temporaryFile, file);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** Renames {@code source} within its directory. The new name is durable on return. */
  static void moveFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(Objects.requireNonNull(target.toAbsolutePath().getParent()));
  }

  /** Writes in slices, since the JDK keeps a native buffer as large as the largest write. */
  public static void writeFully(FileChannel channel, byte[] content) throws IOException {
    for (int offset = 0; offset < content.length; ) {
      offset +=
          channel.write(
              ByteBuffer.wrap(content, offset, Math.min(1 << 18, content.length - offset)));
    }
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
