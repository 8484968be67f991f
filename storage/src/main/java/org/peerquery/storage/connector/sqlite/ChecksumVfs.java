package org.peerquery.storage.connector.sqlite;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.peerquery.storage.connector.sqlite.PageChecksums.PAGE_BYTES;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import org.sqlite.SQLiteConnection;
import org.sqlite.core.Codes;
import org.sqlite.core.NativeDB;
import org.sqlite.jdbc4.JDBC4Connection;

/**
 * An SQLite VFS that wraps the default one, and reads the pages of a database from a {@link
 * PageSource}, which verifies them. The offsets are those of https://sqlite.org/c3ref/vfs.html and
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
  private static final int METHODS_CLOSE_OFFSET = 8;
  private static final int METHODS_READ_OFFSET = 16;
  private static final int METHODS_WRITE_OFFSET = 24;
  private static final int METHODS_BYTES = 104;

  // The state that follows the default VFS's sqlite3_file: a copy of the methods, and their
  // address.
  private static final int STATE_WRAPPED_OFFSET = METHODS_BYTES;
  private static final int STATE_BYTES = STATE_WRAPPED_OFFSET + Long.BYTES;

  /** Opens a connection on the URI that it gets. */
  public interface Opener<T> {
    T openConnection(String uri) throws SQLException;
  }

  /** {@code page} is the buffer of a read. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record OpenFile(PageSource pages, byte[] page) {}

  /** By the address of their sqlite3_file. */
  private static final Map<Long, OpenFile> OPEN_FILES = new ConcurrentHashMap<>();

  /** Set while {@link #openForWriting} runs. */
  private static final ScopedValue<OverlayWriter> OPENING_WRITER = ScopedValue.newInstance();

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
  private static volatile long writeUpcall;
  private static volatile long closeUpcall;

  private ChecksumVfs() {}

  /** Returns the URI that opens the immutable {@code file}, which must be a {@link PageFile}. */
  public static String formatUri(Path file) throws SQLException {
    return formatWritableUri(file) + "&immutable=1";
  }

  /** Opens {@code file} for {@code writer}, which must stay open as long as the connection. */
  public static <T> T openForWriting(Path file, OverlayWriter writer, Opener<T> opener)
      throws SQLException {
    String uri = formatWritableUri(file);
    return ScopedValue.where(OPENING_WRITER, writer).call(() -> opener.openConnection(uri));
  }

  private static String formatWritableUri(Path file) throws SQLException {
    if (defaultVfs == 0) {
      registerVfs();
    }
    return "file:" + file.toUri().getRawPath() + "?vfs=" + NAME;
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
      FunctionDescriptor transfer =
          FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG);
      readUpcall = createUpcall("readVerified", transfer);
      writeUpcall = createUpcall("writePage", transfer);
      closeUpcall = createUpcall("closeFile", FunctionDescriptor.of(JAVA_INT, JAVA_LONG));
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
      PageSource pages =
          OPENING_WRITER.isBound() ? OPENING_WRITER.get() : PageFile.openFile(readPath(path));
      OPEN_FILES.put(file, new OpenFile(pages, new byte[PAGE_BYTES]));
      long methods = readLong(file);
      long state = file + getFileStructBytes(wrapped);
      MemorySegment.copy(MEMORY, methods, MEMORY, state, METHODS_BYTES);
      MEMORY.set(JAVA_INT, state, METHODS_VERSION);
      MEMORY.set(JAVA_LONG, state + METHODS_CLOSE_OFFSET, closeUpcall);
      MEMORY.set(JAVA_LONG, state + METHODS_READ_OFFSET, readUpcall);
      MEMORY.set(JAVA_LONG, state + METHODS_WRITE_OFFSET, writeUpcall);
      MEMORY.set(JAVA_LONG, state + STATE_WRAPPED_OFFSET, methods);
      MEMORY.set(JAVA_LONG, file, state);
      return Codes.SQLITE_OK;
    } catch (IOException e) {
      // SQLite closes the wrapped file.
      return Codes.SQLITE_CANTOPEN;
    } catch (Throwable e) {
      return SQLITE_IOERR_NOMEM;
    }
  }

  /** Implements {@code xRead}. SQLite reads one page, or a part of one. */
  @SuppressWarnings("UnusedMethod") // Called by SQLite.
  private static int readVerified(long file, long buffer, int length, long offset) {
    try {
      OpenFile open = Objects.requireNonNull(OPEN_FILES.get(file));
      int pageOffset = (int) (offset % PAGE_BYTES);
      if (pageOffset + length > PAGE_BYTES) {
        return SQLITE_IOERR_DATA;
      }
      open.pages.readPage(Math.toIntExact(offset / PAGE_BYTES), open.page);
      MemorySegment.copy(open.page, pageOffset, MEMORY, JAVA_BYTE, buffer, length);
      return Codes.SQLITE_OK;
    } catch (IOException e) {
      // SQLite would take a short read for zeros, so no other status is passed on.
      return SQLITE_IOERR_DATA;
    } catch (Throwable e) {
      return SQLITE_IOERR_NOMEM;
    }
  }

  /** Implements {@code xWrite}. SQLite writes whole pages. */
  @SuppressWarnings("UnusedMethod") // Called by SQLite.
  private static int writePage(long file, long buffer, int length, long offset) {
    try {
      if (length != PAGE_BYTES
          || offset % PAGE_BYTES != 0
          || !(Objects.requireNonNull(OPEN_FILES.get(file)).pages
              instanceof OverlayWriter writer)) {
        return SQLITE_IOERR_DATA;
      }
      writer.addPage(Math.toIntExact(offset / PAGE_BYTES));
      return callMethod(
          getWrappedMethods(file) + METHODS_WRITE_OFFSET, file, buffer, length, offset, 0);
    } catch (Throwable e) {
      return SQLITE_IOERR_NOMEM;
    }
  }

  /** Implements {@code xClose}. */
  @SuppressWarnings("UnusedMethod") // Called by SQLite.
  private static int closeFile(long file) {
    try {
      OpenFile open = OPEN_FILES.remove(file);
      int status = callMethod(getWrappedMethods(file) + METHODS_CLOSE_OFFSET, file, 0, 0, 0, 0);
      if (open != null && open.pages instanceof PageFile pages) {
        pages.close();
      }
      return status;
    } catch (Throwable e) {
      return SQLITE_IOERR_NOMEM;
    }
  }

  /** Takes the bytes as they are, whatever the encoding of the locale. */
  private static Path readPath(long address) {
    StringBuilder uri = new StringBuilder("file://");
    for (long next = address; MEMORY.get(JAVA_BYTE, next) != 0; next++) {
      byte each = MEMORY.get(JAVA_BYTE, next);
      if (each == '/') {
        uri.append('/');
      } else {
        uri.append('%').append(HexFormat.of().toHexDigits(each));
      }
    }
    return Path.of(URI.create(uri.toString()));
  }

  private static long getWrappedMethods(long file) {
    return readLong(readLong(file) + STATE_WRAPPED_OFFSET);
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
