package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A {@link RunningNode} in a child process, which a test can pause and kill. */
final class NodeProcess implements AutoCloseable {
  private final Process process;

  /** Starts {@code name} after the shell command {@code setup}, which may set resource limits. */
  NodeProcess(RegistryNetwork network, String name, String setup, String... jvmOptions)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "sh",
                "-c",
                setup + "; exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED"));
    command.addAll(List.of(jvmOptions));
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            RunningNode.class.getName(),
            network.resolveKeyFile(name).toString(),
            network.resolveState(name).toString()));
    process =
        new ProcessBuilder(command)
            .redirectError(network.resolveState(name).resolve("stderr.log").toFile())
            .start();
  }

  void sendSignal(String signal) throws IOException, InterruptedException {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                .start()
                .waitFor())
        .isZero();
  }

  void requestVersion() throws IOException {
    process.getOutputStream().write('\n');
    process.getOutputStream().flush();
  }

  long readVersion() throws IOException {
    return Long.parseLong(process.inputReader().readLine());
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
