package org.peerquery.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cli.CommandResult;

/** Runs {@code bench-engine} on a small network of the irregular generator. */
class EngineBenchmarkTest {
  @TempDir Path directory;

  @Test
  void comparesAnswersAcrossEditsAndDetectsADifference() throws IOException, InterruptedException {
    Path network = directory.resolve("network");
    Path digests = directory.resolve("digests.jsonl");
    Process generator =
        new ProcessBuilder(
                "python3",
                "-B",
                "bench/irregular/generate.py",
                network.toString(),
                "--peers=12",
                "--records=20",
                "--queries=6")
            .redirectErrorStream(true)
            .start();
    String output = new String(generator.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(generator.waitFor()).as(output).isZero();

    CommandResult recorded =
        CommandResult.runCommand("bench-engine", network, "--count=6", "--record", digests);
    assertThat(recorded.exitStatus()).as("%s", recorded).isZero();
    assertThat(recorded.out()).containsPattern("rewritings=[1-9]");

    List<String> lines = new ArrayList<>(Files.readAllLines(digests));
    lines.set(4, lines.get(4).replace("\"rows\":\"", "\"rows\":\"other"));
    Files.write(digests, lines);
    CommandResult compared =
        CommandResult.runCommand(
            "bench-engine",
            network,
            "--count=3",
            "--rounds=2",
            "--edits",
            network.resolve(EditLine.FILE_NAME),
            "--compare",
            digests);
    assertThat(compared.exitStatus()).isOne();
    assertThat(compared.out()).contains("line 5 differs in rows", "compared=6 different=1");
  }
}
