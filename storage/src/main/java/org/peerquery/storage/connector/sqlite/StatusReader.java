package org.peerquery.storage.connector.sqlite;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@link FileStatus} of one path for every summary check. While the bytes of {@code
 * lstat} are unchanged it returns the previous instance, at a fraction of the JDK's cost. Used by
 * one thread at a time.
 */
final class StatusReader {
  /** The size of {@code struct stat} on amd64. On aarch64 it is smaller. */
  private static final int STAT_WORD_COUNT = 18;

  private final Path path;
  private final @Nullable NativeStat stat;

  /** Read after the last change of {@code stat}. */
  private @Nullable FileStatus known;

  private static final class NativeStat {
    final MemorySegment function;
    final MemorySegment name;
    final MemorySegment buffer;
    final ByteBuffer bytes;
    final ByteBuffer knownBytes = ByteBuffer.allocateDirect(STAT_WORD_COUNT * Long.BYTES);

    NativeStat(MemorySegment function, Path path) throws IOException {
      Arena arena = Arena.ofAuto();
      this.function = function;
      name = CLibrary.encodePath(path, arena);
      buffer = arena.allocate(JAVA_LONG, STAT_WORD_COUNT);
      bytes = buffer.asByteBuffer();
    }

    /** Returns false if {@code lstat} fails. */
    boolean readBytes() {
      try {
        return CLibrary.callFunction(function, name.address(), buffer.address(), 0) == 0;
      } finally {
        Reference.reachabilityFence(this);
      }
    }
  }

  StatusReader(Path path) throws IOException {
    this.path = path;
    MemorySegment function = FileLocks.isSupported() ? CLibrary.LSTAT : null;
    stat = function == null ? null : new NativeStat(function, path);
  }

  /** Returns null if the file is missing or its status cannot be read. */
  @Nullable FileStatus findStatus() throws IOException {
    FileStatus previous = known;
    known = null;
    if (stat != null) {
      if (!stat.readBytes()) {
        return null;
      }
      if (previous != null && stat.bytes.equals(stat.knownBytes)) {
        known = previous;
        return previous;
      }
      stat.knownBytes.put(0, stat.bytes, 0, stat.bytes.capacity());
    }
    try {
      FileStatus read = FileStatus.readStatus(path);
      // A new access time changes the bytes. Callers compare the same instance much faster.
      FileStatus status = previous != null && previous.equals(read) ? previous : read;
      // The bytes of a symbolic link do not show a change of its target.
      known = status.path().equals(path) ? status : null;
      return status;
    } catch (NoSuchFileException missing) {
      return null;
    }
  }
}
