package org.peerquery.storage.connector.sqlite;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Set;

/**
 * Inspects one file through the C library of 64-bit Linux, with one system call a method and no
 * allocation. The JDK can test a lock only by taking it. Used by one thread at a time.
 */
final class NativeFile {
  /** Linking takes tens of milliseconds, so it waits for the first call. */
  private static final class Library {
    /**
     * All five functions take their arguments in integer registers and ignore surplus ones, so they
     * share one generated stub.
     */
    static final MethodHandle STUB =
        Linker.nativeLinker()
            .downcallHandle(
                FunctionDescriptor.of(
                    JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

    static final MemorySegment OPEN = findFunction("open");
    static final MemorySegment CLOSE = findFunction("close");
    static final MemorySegment STATX = findFunction("statx");
    static final MemorySegment PREAD = findFunction("pread");
    static final MemorySegment FCNTL = findFunction("fcntl");

    private static MemorySegment findFunction(String name) {
      return Linker.nativeLinker().defaultLookup().findOrThrow(name);
    }
  }

  /** The inode, device, size, mtime and ctime in {@code struct statx}. */
  private static final int[] STATUS_FIELD_OFFSETS = {32, 136, 40, 112, 120, 96, 104};

  static final int STATUS_WORD_COUNT = STATUS_FIELD_OFFSETS.length;
  static final int STATUS_WORD_COUNT_WITHOUT_CTIME = STATUS_WORD_COUNT - 2;

  private static final long AT_FDCWD = -100;
  private static final long STATX_BASIC_STATS = 0x7FF;
  private static final long O_RDONLY_CLOEXEC = 0x80000;
  private static final long F_OFD_GETLK = 36;
  private static final short F_RDLCK = 0;
  private static final short F_UNLCK = 2;

  // The buffer holds a struct statx, a struct flock, the file's first bytes and the path.
  private static final int LOCK_OFFSET = 256;
  private static final int LOCK_START_OFFSET = LOCK_OFFSET + 8;
  private static final int LOCK_LENGTH_OFFSET = LOCK_OFFSET + 16;
  private static final int LOCK_PID_OFFSET = LOCK_OFFSET + 24;
  private static final int CONTENT_OFFSET = LOCK_OFFSET + 32;
  static final int CONTENT_WORD_COUNT = 6;
  private static final int PATH_OFFSET = CONTENT_OFFSET + CONTENT_WORD_COUNT * Long.BYTES;

  private final Path path;
  private final ByteBuffer buffer;
  private final long address;
  private int descriptor = -1;

  /** The status just before {@code descriptor} was opened. */
  private long[] openedStatus = new long[STATUS_WORD_COUNT];

  NativeFile(Path path) {
    this.path = path;
    byte[] pathBytes =
        path.toAbsolutePath()
            .toString()
            .getBytes(Charset.forName(System.getProperty("sun.jnu.encoding", "UTF-8")));
    this.buffer =
        ByteBuffer.allocateDirect(PATH_OFFSET + pathBytes.length + 1)
            .order(ByteOrder.nativeOrder())
            .put(PATH_OFFSET, pathBytes);
    this.address = MemorySegment.ofBuffer(buffer).address();
  }

  /** Returns whether this platform has the constants and structures of this class. */
  static boolean isSupported() {
    return "Linux".equals(System.getProperty("os.name"))
        && Set.of("amd64", "aarch64").contains(System.getProperty("os.arch"))
        && Linker.nativeLinker().defaultLookup().find("statx").isPresent();
  }

  /** Returns whether the open file has the inode and device of {@code status}. */
  boolean isOpenFor(long[] status) {
    return descriptor >= 0 && status[0] == openedStatus[0] && status[1] == openedStatus[1];
  }

  /**
   * Opens the file that the path names now, in place of any open one.
   *
   * @param status the latest result of {@link #readStatus}
   */
  void openDescriptor(long[] status) throws IOException {
    closeDescriptor();
    openedStatus = status.clone();
    descriptor = callFunction(Library.OPEN, address + PATH_OFFSET, O_RDONLY_CLOEXEC, 0, 0, 0);
    checkCall(descriptor >= 0, "open");
  }

  /** Drops all of this process's POSIX locks on the open file. */
  void closeDescriptor() throws IOException {
    int closing = descriptor;
    descriptor = -1;
    checkCall(closing < 0 || callFunction(Library.CLOSE, closing, 0, 0, 0, 0) == 0, "close");
  }

  /**
   * Stores the identity, size and times of the file that the path names now in the first {@link
   * #STATUS_WORD_COUNT} of {@code words}.
   */
  void readStatus(long[] words) throws IOException {
    checkCall(
        callFunction(Library.STATX, AT_FDCWD, address + PATH_OFFSET, 0, STATX_BASIC_STATS, address)
            == 0,
        "statx");
    for (int index = 0; index < STATUS_WORD_COUNT; index++) {
      words[index] = buffer.getLong(STATUS_FIELD_OFFSETS[index]);
    }
  }

  /**
   * Stores the open file's first {@link #CONTENT_WORD_COUNT} little-endian words in {@code words},
   * from {@code startIndex}.
   */
  void readContent(long[] words, int startIndex) throws IOException {
    int byteCount = CONTENT_WORD_COUNT * Long.BYTES;
    checkCall(
        callFunction(Library.PREAD, descriptor, address + CONTENT_OFFSET, byteCount, 0, 0)
            == byteCount,
        "pread");
    for (int index = 0; index < CONTENT_WORD_COUNT; index++) {
      words[startIndex + index] = buffer.getLong(CONTENT_OFFSET + index * Long.BYTES);
    }
  }

  /**
   * Returns whether any process, this one included, holds a write lock on one of the open file's
   * {@code length} bytes from {@code start}. A lock of {@code ignoredByte} alone does not count.
   */
  boolean isWriteLocked(long start, long length, long ignoredByte) throws IOException {
    buffer.putShort(LOCK_OFFSET, F_RDLCK);
    buffer.putLong(LOCK_START_OFFSET, start);
    buffer.putLong(LOCK_LENGTH_OFFSET, length);
    buffer.putInt(LOCK_PID_OFFSET, 0);
    checkCall(
        callFunction(Library.FCNTL, descriptor, F_OFD_GETLK, address + LOCK_OFFSET, 0, 0) == 0,
        "fcntl");
    return buffer.getShort(LOCK_OFFSET) != F_UNLCK
        && (buffer.getLong(LOCK_START_OFFSET) != ignoredByte
            || buffer.getLong(LOCK_LENGTH_OFFSET) != 1);
  }

  private void checkCall(boolean succeeded, String functionName) throws IOException {
    if (!succeeded) {
      throw new IOException(functionName + " failed for " + path);
    }
  }

  private static int callFunction(
      MemorySegment function, long first, long second, long third, long fourth, long fifth) {
    try {
      return (int) Library.STUB.invokeExact(function, first, second, third, fourth, fifth);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("a downcall threw a checked exception", e);
    }
  }
}
