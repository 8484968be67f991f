package org.peerquery.storage.connector.sqlite;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.Set;

/**
 * Tests and takes SQLite's locks on a database file, through {@code fcntl} of 64-bit Linux. Used by
 * one thread at a time.
 *
 * <p>The JDK can test a lock only by taking it, which can fail a writer. Its locks also belong to
 * the process, so SQLite's would release them. These belong to the descriptor.
 */
final class FileLocks implements Closeable {
  private static final MemoryLayout FLOCK =
      MemoryLayout.structLayout(
          JAVA_SHORT.withName("l_type"),
          JAVA_SHORT.withName("l_whence"),
          MemoryLayout.paddingLayout(4),
          JAVA_LONG.withName("l_start"),
          JAVA_LONG.withName("l_len"),
          JAVA_INT.withName("l_pid"),
          MemoryLayout.paddingLayout(4));
  private static final long TYPE_OFFSET = findOffset("l_type");
  private static final long WHENCE_OFFSET = findOffset("l_whence");
  private static final long PID_OFFSET = findOffset("l_pid");
  private static final long START_OFFSET = findOffset("l_start");
  private static final long LENGTH_OFFSET = findOffset("l_len");

  private static final long O_RDONLY_CLOEXEC = 0x80000;
  private static final long F_OFD_GETLK = 36;
  private static final long F_OFD_SETLK = 37;
  private static final short F_RDLCK = 0;
  private static final short F_WRLCK = 1;
  private static final short F_UNLCK = 2;

  // The bytes that SQLite locks.
  private static final long PENDING_BYTE = 1L << 30;
  private static final long SHARED_FIRST = PENDING_BYTE + 2;
  private static final long SHARED_SIZE = 510;

  private final MemorySegment lock = Arena.ofAuto().allocate(FLOCK);
  private final int descriptor;

  FileLocks(Path path) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = CLibrary.encodePath(path, arena);
      descriptor = CLibrary.callFunction(CLibrary.OPEN, name.address(), O_RDONLY_CLOEXEC, 0);
    }
    if (descriptor < 0) {
      throw new IOException("open failed for " + path);
    }
  }

  static boolean isSupported() {
    return "Linux".equals(System.getProperty("os.name"))
        && Set.of("amd64", "aarch64").contains(System.getProperty("os.arch"));
  }

  /** Returns whether a writer holds the PENDING or the EXCLUSIVE lock. */
  boolean excludesReaders() throws IOException {
    // One call covers both ranges, but also the RESERVED byte between them, which admits readers.
    return hasConflict(F_RDLCK, PENDING_BYTE, SHARED_FIRST + SHARED_SIZE - PENDING_BYTE)
        && (hasConflict(F_RDLCK, PENDING_BYTE, 1)
            || hasConflict(F_RDLCK, SHARED_FIRST, SHARED_SIZE));
  }

  /** Returns whether a connection holds any lock. In WAL mode each open connection does. */
  boolean hasLockHolder() throws IOException {
    return hasConflict(F_WRLCK, SHARED_FIRST, SHARED_SIZE);
  }

  boolean tryLockShared() {
    return callFcntl(F_OFD_SETLK, F_RDLCK, SHARED_FIRST, SHARED_SIZE);
  }

  void unlockShared() {
    callFcntl(F_OFD_SETLK, F_UNLCK, SHARED_FIRST, SHARED_SIZE);
  }

  /** Also drops the locks of all SQLite connections that this process has to the file. */
  @Override
  public void close() {
    CLibrary.callFunction(CLibrary.CLOSE, descriptor, 0, 0);
  }

  private boolean hasConflict(short type, long start, long length) throws IOException {
    if (!callFcntl(F_OFD_GETLK, type, start, length)) {
      throw new IOException("F_OFD_GETLK failed");
    }
    return lock.get(JAVA_SHORT, TYPE_OFFSET) != F_UNLCK;
  }

  private boolean callFcntl(long command, short type, long start, long length) {
    lock.set(JAVA_INT, PID_OFFSET, 0);
    lock.set(JAVA_SHORT, WHENCE_OFFSET, (short) 0);
    lock.set(JAVA_SHORT, TYPE_OFFSET, type);
    lock.set(JAVA_LONG, START_OFFSET, start);
    lock.set(JAVA_LONG, LENGTH_OFFSET, length);
    try {
      return CLibrary.callFunction(CLibrary.FCNTL, descriptor, command, lock.address()) == 0;
    } finally {
      Reference.reachabilityFence(lock);
    }
  }

  private static long findOffset(String field) {
    return FLOCK.byteOffset(MemoryLayout.PathElement.groupElement(field));
  }
}
