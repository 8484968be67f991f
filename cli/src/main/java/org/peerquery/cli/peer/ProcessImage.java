package org.peerquery.cli.peer;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.List;

/**
 * Calls {@code execve}. A peer's JVM options depend on its roles, which only Java code can read.
 * Replacing this JVM, unlike starting a child, keeps the pid that a service manager signals.
 */
final class ProcessImage {
  private ProcessImage() {}

  /** Replaces this process. It returns, with the error to throw, only if that fails. */
  static IOException replaceWith(ProcessBuilder builder) {
    Linker linker = Linker.nativeLinker();
    MethodHandle execve =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("execve"),
            FunctionDescriptor.of(
                ValueLayout.JAVA_INT,
                ValueLayout.ADDRESS,
                ValueLayout.ADDRESS,
                ValueLayout.ADDRESS));
    String executable = builder.command().getFirst();
    List<String> environment =
        builder.environment().entrySet().stream()
            .map(entry -> entry.getKey() + "=" + entry.getValue())
            .toList();
    try (Arena arena = Arena.ofConfined()) {
      int result =
          (int)
              execve.invokeExact(
                  arena.allocateFrom(executable),
                  allocateArray(arena, builder.command()),
                  allocateArray(arena, environment));
      return new IOException("execve of " + executable + " returned " + result);
    } catch (Throwable failure) {
      return new IOException("cannot call execve for " + executable, failure);
    }
  }

  private static MemorySegment allocateArray(Arena arena, List<String> strings) {
    MemorySegment array = arena.allocate(ValueLayout.ADDRESS, strings.size() + 1L);
    for (int index = 0; index < strings.size(); index++) {
      array.setAtIndex(ValueLayout.ADDRESS, index, arena.allocateFrom(strings.get(index)));
    }
    return array;
  }
}
