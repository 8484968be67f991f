package org.peerquery.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.peerquery.model.DaemonThreads;
import org.peerquery.postgres.catalog.SystemCatalog;
import org.slf4j.LoggerFactory;

final class ProcessSupervisorTest {
  private static final Path MEMORY_MAP_FILE = Path.of("/proc/self/maps");

  private Process process;

  /** Runs the scenario that its argument names, and then exits with 0. */
  static final class Child {
    public static void main(String[] arguments) throws Exception {
      ProcessSupervisor.installHandlers();
      Runnable failing =
          () -> {
            throw new OutOfMemoryError("unable to create native thread");
          };
      switch (arguments[0]) {
        case "essential" -> Thread.ofPlatform().daemon().name("changes").start(failing).join();
        case "replaceable" -> {
          DaemonThreads.createReplaceableBuilder().start(failing).join();
          Thread.startVirtualThread(failing).join();
        }
        case "virtual" -> {
          long startedCount = ManagementFactory.getThreadMXBean().getTotalStartedThreadCount();
          try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < 1_000; index++) {
              executor.execute(() -> LockSupport.parkNanos(1_000_000));
            }
          }
          assertThat(ManagementFactory.getThreadMXBean().getTotalStartedThreadCount())
              .isEqualTo(startedCount);
        }
        case "libraries" -> {
          new SystemCatalog("weimar").close();
          assertThat(Files.readString(MEMORY_MAP_FILE))
              .contains("libmanagement.so", "libsqlitejdbc.so");
        }
        default -> {
          for (int index = 0; index < 4 * AsyncLogStream.MAX_QUEUED_WRITES; index++) {
            LoggerFactory.getLogger(Child.class).warn("x".repeat(1_000));
          }
        }
      }
    }
  }

  @AfterEach
  void stopProcess() {
    process.destroyForcibly();
  }

  @Test
  void deadThreadEndsTheProcessAndNamesTheCause() throws Exception {
    assertThat(runScenario("essential")).isEqualTo(ProcessSupervisor.FATAL_EXIT_STATUS);
    assertThat(process.errorReader().readAllLines().getLast()).contains("changes", "native thread");
  }

  @Test
  void deadReplaceableThreadIsOnlyLogged() throws Exception {
    assertThat(runScenario("replaceable")).isZero();
    assertThat(process.errorReader().readAllAsString()).contains("native thread");
  }

  @Test
  void fullPipeBlocksNeitherTheLoggerNorTheExit() throws Exception {
    assertThat(runScenario("logging")).isZero();
  }

  @Test
  void virtualThreadsNeedNoNewPlatformThread() throws Exception {
    assertThat(runScenario("virtual")).isZero();
  }

  @Test
  void nativeLibrariesAreLoadedBeforeTheFirstQuery() throws Exception {
    assumeTrue(Files.exists(MEMORY_MAP_FILE));
    assertThat(runScenario("libraries")).isZero();
  }

  private int runScenario(String scenario) throws Exception {
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Child.class.getName(),
                scenario)
            .start();
    assertThat(process.waitFor(60, TimeUnit.SECONDS)).as("the process has exited").isTrue();
    return process.exitValue();
  }
}
