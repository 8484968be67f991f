package org.peerquery.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** Reads the resource use of processes on this machine. */
final class Processes {
  private Processes() {}

  /** Returns user plus system time, or 0 if the process has ended. */
  static double readCpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
  }

  /** Returns the proportional set size, or 0 if the system does not report it. */
  static double readPssMib(ProcessHandle process) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/" + process.pid() + "/smaps_rollup"))) {
      return lines
              .filter(line -> line.startsWith("Pss:"))
              .mapToLong(line -> Long.parseLong(line.split("\\s+", -1)[1]))
              .sum()
          / 1024.0;
    } catch (IOException | UncheckedIOException _) {
      return 0;
    }
  }
}
