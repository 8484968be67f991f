package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.peerquery.reference.NetworkDirectory;

/** Runs the programs in examples/loader. */
final class ExampleNetworks {
  private ExampleNetworks() {}

  static NetworkDirectory buildNetwork(
      String mainClass, Path csvDirectory, Path network, String... options)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                "examples/loader/" + mainClass + ".java",
                csvDirectory.toString(),
                network.toString()));
    command.addAll(List.of(options));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return NetworkDirectory.scanDirectory(network);
  }
}
