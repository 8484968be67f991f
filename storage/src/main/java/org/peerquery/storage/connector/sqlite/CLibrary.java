package org.peerquery.storage.connector.sqlite;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.nio.MappedByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Functions of the C library of 64-bit Linux. Initializing this takes tens of milliseconds. */
public final class CLibrary {
  /** The functions ignore surplus arguments, so they share one generated stub. */
  private static final MethodHandle STUB =
      Linker.nativeLinker()
          .downcallHandle(FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG));

  static final MemorySegment OPEN = Linker.nativeLinker().defaultLookup().findOrThrow("open");
  static final MemorySegment CLOSE = Linker.nativeLinker().defaultLookup().findOrThrow("close");
  static final MemorySegment FCNTL = Linker.nativeLinker().defaultLookup().findOrThrow("fcntl");

  /** Null before glibc 2.33. */
  static final @Nullable MemorySegment LSTAT =
      Linker.nativeLinker().defaultLookup().find("lstat").orElse(null);

  private static final MemorySegment MADVISE =
      Linker.nativeLinker().defaultLookup().findOrThrow("madvise");

  private static final int MADV_RANDOM = 1;

  private CLibrary() {}

  /** Makes a page fault in {@code mapping} read one page, and not the megabytes around it. */
  public static void disableReadahead(MappedByteBuffer mapping) {
    MemorySegment segment = MemorySegment.ofBuffer(mapping);
    try {
      var _ = callFunction(MADVISE, segment.address(), segment.byteSize(), MADV_RANDOM);
    } finally {
      Reference.reachabilityFence(mapping);
    }
  }

  static MemorySegment encodePath(Path path, Arena arena) throws IOException {
    try {
      return arena.allocateFrom(
          path.toString(), Charset.forName(System.getProperty("sun.jnu.encoding", "UTF-8")));
    } catch (IllegalArgumentException e) {
      throw new IOException("the locale's encoding cannot be used for the path " + path, e);
    }
  }

  /** The caller keeps the memory alive whose address it passes. */
  static int callFunction(MemorySegment function, long first, long second, long third) {
    try {
      return (int) STUB.invokeExact(function, first, second, third);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("a downcall threw a checked exception", e);
    }
  }
}
