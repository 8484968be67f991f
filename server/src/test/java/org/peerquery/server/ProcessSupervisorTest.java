package org.peerquery.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.peerquery.model.DaemonThreads;
import org.slf4j.LoggerFactory;

final class ProcessSupervisorTest {
  private Process process;

  /** Runs the scenario that its argument names, and then exits with 0. */
  static final class Child {
    public static void main(String[] arguments) throws InterruptedException {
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
