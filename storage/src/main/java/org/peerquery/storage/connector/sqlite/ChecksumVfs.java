package org.peerquery.storage.connector.sqlite;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.peerquery.storage.connector.sqlite.PageChecksums.PAGE_BYTES;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Properties;
import org.sqlite.SQLiteConnection;
import org.sqlite.core.Codes;
import org.sqlite.core.NativeDB;
import org.sqlite.jdbc4.JDBC4Connection;

/**
 * An SQLite VFS that wraps the default one, and fails each read of a page that differs from its
 * {@link PageChecksums checksum}. The offsets are those of https://sqlite.org/c3ref/vfs.html and
 * https://sqlite.org/c3ref/io_methods.html with 64-bit pointers.
 *
 * <p>The driver's library does not export {@code sqlite3_vfs_register}, so this links itself into
 * the list behind the default VFS, whose address is the first field of a connection.
 */
public final class ChecksumVfs {
  private static final String NAME = "peerquery-checksum";
  private static final String DEFAULT_NAME = "unix";
  private static final int SQLITE_OPEN_MAIN_DB = 0x100;
  private static final int SQLITE_IOERR_NOMEM = Codes.SQLITE_IOERR | (12 << 8);
  private static final int SQLITE_IOERR_DATA = Codes.SQLITE_IOERR | (32 << 8);

  // The fields of sqlite3_vfs, version 3.
  private static final int VFS_VERSION = 3;
  private static final int VFS_FILE_SIZE_OFFSET = 4;
  private static final int VFS_NEXT_OFFSET = 16;
  private static final int VFS_NAME_OFFSET = 24;
  private static final int VFS_OPEN_OFFSET = 40;
  private static final int VFS_BYTES = 168;

  // The fields of sqlite3_io_methods, version 1, which has no memory mapping to bypass xRead.
  private static final int METHODS_VERSION = 1;
  private static final int METHODS_READ_OFFSET = 16;
  private static final int METHODS_FILE_SIZE_OFFSET = 48;
  private static final int METHODS_BYTES = 104;

  // The state that follows the default VFS's sqlite3_file. It begins with a copy of the methods.
  private static final int STATE_READ_OFFSET = METHODS_BYTES;
  private static final int STATE_BYTE_COUNT_OFFSET = STATE_READ_OFFSET + Long.BYTES;
  private static final int STATE_CHECKSUM_OFFSET = STATE_BYTE_COUNT_OFFSET + Long.BYTES;
  private static final int STATE_PAGE_OFFSET = STATE_CHECKSUM_OFFSET + Long.BYTES;
  private static final int STATE_BYTES = STATE_PAGE_OFFSET + PAGE_BYTES;

  /** Indexed by absolute address. */
  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  /** The methods ignore surplus arguments, so they share one generated stub. */
  private static final MethodHandle DOWNCALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

  /** The address of the default VFS, or 0 until this one is registered. */
  private static volatile long defaultVfs;

  private static volatile long readUpcall;

  private ChecksumVfs() {}

  /** Returns the URI that opens the immutable {@code file}, which must have a trailer. */
  public static String formatUri(Path file) throws SQLException {
    if (defaultVfs == 0) {
      registerVfs();
    }
    return "file:" + file.toUri().getRawPath() + "?immutable=1&vfs=" + NAME;
  }

  private static synchronized void registerVfs() throws SQLException {
    if (defaultVfs != 0) {
      return;
    }
    try (SQLiteConnection connection =
        new JDBC4Connection("jdbc:sqlite::memory:", ":memory:", new Properties())) {
      Field pointer = NativeDB.class.getDeclaredField("pointer");
      pointer.setAccessible(true);
      long wrapped = readLong(pointer.getLong(connection.getDatabase()));
      if (MEMORY.get(JAVA_INT, wrapped) != VFS_VERSION
          || !MEMORY.getString(readLong(wrapped + VFS_NAME_OFFSET)).equals(DEFAULT_NAME)) {
        throw new SQLException(
            "expected the SQLite VFS '" + DEFAULT_NAME + "' of version " + VFS_VERSION);
      }
      readUpcall =
          createUpcall(
              "readVerified",
              FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG));
      MemorySegment vfs =
          Arena.global()
              .allocate(VFS_BYTES, Long.BYTES)
              .copyFrom(MEMORY.asSlice(wrapped, VFS_BYTES));
      vfs.set(JAVA_INT, VFS_FILE_SIZE_OFFSET, getFileStructBytes(wrapped) + STATE_BYTES);
      vfs.set(JAVA_LONG, VFS_NAME_OFFSET, Arena.global().allocateFrom(NAME).address());
      vfs.set(
          JAVA_LONG,
          VFS_OPEN_OFFSET,
          createUpcall(
              "openFile",
              FunctionDescriptor.of(
                  JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG)));
      // Other threads can traverse the list meanwhile.
      VarHandle.releaseFence();
      MEMORY.set(JAVA_LONG, wrapped + VFS_NEXT_OFFSET, vfs.address());
      defaultVfs = wrapped;
    } catch (ReflectiveOperationException e) {
      throw new SQLException("cannot register the SQLite VFS '" + NAME + "': " + e, e);
    }
  }

  private static long createUpcall(String methodName, FunctionDescriptor descriptor)
      throws ReflectiveOperationException {
    MethodHandle method =
        MethodHandles.lookup().findStatic(ChecksumVfs.class, methodName, descriptor.toMethodType());
    return Linker.nativeLinker().upcallStub(method, descriptor, Arena.global()).address();
  }

  /** Implements {@code xOpen}. An exception that left an upcall would end the process. */
  @SuppressWarnings("UnusedMethod") // Called by SQLite.
  private static int openFile(long unusedVfs, long path, long file, int flags, long resultFlags) {
    try {
      long wrapped = defaultVfs;
      int status = callMethod(wrapped + VFS_OPEN_OFFSET, wrapped, path, file, flags, resultFlags);
      if (status != Codes.SQLITE_OK || (flags & SQLITE_OPEN_MAIN_DB) == 0) {
        return status;
      }
      long methods = readLong(file);
      long state = file + getFileStructBytes(wrapped);
      MemorySegment.copy(MEMORY, methods, MEMORY, state, METHODS_BYTES);
      MEMORY.set(JAVA_INT, state, METHODS_VERSION);
      MEMORY.set(JAVA_LONG, state + METHODS_READ_OFFSET, readUpcall);
      MEMORY.set(JAVA_LONG, state + STATE_READ_OFFSET, readLong(methods + METHODS_READ_OFFSET));
      MEMORY.set(JAVA_LONG, file, state);
      return callMethod(
          methods + METHODS_FILE_SIZE_OFFSET, file, state + STATE_BYTE_COUNT_OFFSET, 0, 0, 0);
    } catch (Throwable e) {
      return SQLITE_IOERR_NOMEM;
    }
  }

  /** Implements {@code xRead}. SQLite reads one page, or a part of one. */
  @SuppressWarnings("UnusedMethod") // Called by SQLite.
  private static int readVerified(long file, long buffer, int length, long offset) {
    try {
      long state = readLong(file);
      long pageCount = PageChecksums.countPages(readLong(state + STATE_BYTE_COUNT_OFFSET));
      long pageIndex = offset / PAGE_BYTES;
      if (pageIndex >= pageCount || offset % PAGE_BYTES + length > PAGE_BYTES) {
        return SQLITE_IOERR_DATA;
      }
      long read = state + STATE_READ_OFFSET;
      long page = state + STATE_PAGE_OFFSET;
      long checksum = state + STATE_CHECKSUM_OFFSET;
      long checksumOffset = PageChecksums.locateChecksum(pageIndex, pageCount);
      // SQLite would take a short read for zeros, so no status is passed on.
      if (callMethod(read, file, page, PAGE_BYTES, pageIndex * PAGE_BYTES, 0) != Codes.SQLITE_OK
          || callMethod(read, file, checksum, Integer.BYTES, checksumOffset, 0) != Codes.SQLITE_OK
          || PageChecksums.computeChecksum(MEMORY.asSlice(page, PAGE_BYTES).asByteBuffer())
              != MEMORY.asSlice(checksum, Integer.BYTES).asByteBuffer().getInt()) {
        return SQLITE_IOERR_DATA;
      }
      MemorySegment.copy(MEMORY, page + offset % PAGE_BYTES, MEMORY, buffer, length);
      return Codes.SQLITE_OK;
    } catch (Throwable e) {
      return SQLITE_IOERR_NOMEM;
    }
  }

  /** Calls the function whose pointer is stored at the address {@code field}. */
  private static int callMethod(
      long field, long first, long second, long third, long fourth, long fifth) throws Throwable {
    return (int)
        DOWNCALL.invokeExact(
            MemorySegment.ofAddress(readLong(field)), first, second, third, fourth, fifth);
  }

  private static int getFileStructBytes(long vfs) {
    return MEMORY.get(JAVA_INT, vfs + VFS_FILE_SIZE_OFFSET);
  }

  private static long readLong(long address) {
    return MEMORY.get(JAVA_LONG, address);
  }
}
