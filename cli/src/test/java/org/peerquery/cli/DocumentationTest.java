package org.peerquery.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.TestPorts;
import picocli.CommandLine;

/**
 * Builds the release archive from a copy of the sources, unpacks it elsewhere, and runs each page's
 * {@code sh} and {@code python} blocks there as one script.
 */
@Tag("exclusive")
class DocumentationTest {
  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^```(sh|python)\n(.*?)^```$");

  /** Disables the optimizing compiler in short-lived JVMs. The README runs with the defaults. */
  private static final String C1_ONLY_EXPORT = "export JAVA_TOOL_OPTIONS=-XX:TieredStopAtLevel=1\n";

  @TempDir static Path directory;
  private static Path installation;

  @BeforeAll
  static void installRelease() throws Exception {
    installation = Files.createDirectory(directory.resolve("unpacked release"));
    runScript(
        Path.of("."),
        C1_ONLY_EXPORT
            + """
        mkdir '%1$s/checkout'
        tar -c --exclude=target .mvn pom.xml bin */pom.xml */src docs examples journal packaging *.md LICENSE NOTICE |
          tar -x -C '%1$s/checkout'
        tar -xzf "$('%1$s/checkout/bin/release')" --strip-components=1 -C '%2$s'
        rm -r '%1$s/checkout'
        """
                .formatted(directory, installation));
  }

  @AfterEach
  void stopDemo() {
    runCommand("cluster", "down", "--state", installation.resolve(".demo/state"));
  }

  @Test
  void readmeGetsToAnAnswer() throws Exception {
    String searchScript =
        """
        bin/peerquery query --url http://127.0.0.1:17402 --token "$(cat archive/state/query.token)" \\
          "SELECT title FROM unit WHERE SEARCH(title, 'gauss')"
        """;
    assertThat(runScript(installation, replacePorts(readScript("README.md") + searchScript)))
        .contains(
            "1811  On music for Egmont      Vienna Music Autographs         vienna",
            "status: complete, version: 1, rows: 8, peers covered: 8, unreached: 0",
            "On an ode",
            "stopped 8 peers")
        .containsPattern("Gauss → Wilhelm Olbers +edition");
  }

  /** The pages share one demo, so those that change its network run last. */
  @Test
  void pagesRunOnTheDemo() throws Exception {
    runScript(installation, C1_ONLY_EXPORT + "bin/peerquery demo");
    assertThat(runDemoPage("docs/querying.md"))
        .contains(
            "\"rows\":[[\"On music for Egmont\"]]",
            "['On student life', 1766] from ['leipzig']",
            "path: weimar_to_bonn < jena_to_weimar",
            "rewritings made: ");
    assertThat(runDemoPage("docs/console.md")).contains("[1811,\"On music for Egmont\"");
    assertThat(runDemoPage("docs/postgres.md"))
        .containsPattern("institution +\\| text")
        .contains("On music for Egmont,1811", "\"status\":\"complete\"");
    assertThat(runDemoPage("docs/mappings.md"))
        .contains("nothing was saved", "mappings: 8, warnings: 0")
        .doesNotContain("the literal 'Weimar Court Papers'");
    assertThat(runDemoPage("docs/operations.md"))
        .contains("peerquery_ready 1", "vienna at http://127.0.0.1:");
    assertThat(runDemoPage("docs/security.md")).contains("reader@example.org is revoked");
    assertThat(runDemoPage("docs/joining.md")).containsPattern("On the observatory +1801 +gotha");
  }

  @ParameterizedTest
  @CsvSource({"none, true", "y, true", "n, false", "'', false"})
  void systemPackagesAreInstalledUnlessTheUserDeclines(String reply, boolean isInstalled)
      throws Exception {
    String script =
        """
        mkdir -p mock-bin
        printf '#!/bin/sh\\necho mock $0 "$@"\\n' | tee mock-bin/sudo > mock-bin/apt-get
        chmod +x mock-bin/*
        export PATH=$PWD/mock-bin:$PATH SHELL=/bin/bash
        command='. bin/install-tools.sh; install_system_packages maven'
        if [ '%1$s' = none ]; then
          bash -c "$command" < /dev/null
        else
          echo '%1$s' | script --quiet --command "$command" /dev/null
        fi
        """
            .formatted(reply);
    String output = runScript(installation, script);
    assertThat(output.contains("[y/N]")).as(output).isEqualTo(!reply.equals("none"));
    assertThat(output.contains("install -y --no-install-recommends maven"))
        .as(output)
        .isEqualTo(isInstalled);
  }

  @Test
  void failedWriteOfTheOutputIsAnError() throws Exception {
    assertThat(
            runScript(installation, "bin/peerquery --version > /dev/full || echo exit status $?"))
        .contains("cannot write to standard output", "exit status 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"LANG=C", "LANG=xx_XX.UTF-8", "LANG=C.UTF-8 LC_TIME=xx_XX", "LC_ALL=xx_XX.UTF-8"})
  void argumentsStayIntactOrAreRefusedInAnyLocale(String variables) throws Exception {
    String script =
        """
        unset "${!LC_@}"
        %1$s bin/peerquery status --token t --url $'Z\\xc3\\xbcrich' || true
        %1$s bin/peerquery status --token t --url $'Z\\xfcrich' || true
        """
            .formatted(variables);
    assertThat(runScript(installation, script))
        .contains("url 'Zürich' must", "argument 5 is not UTF-8 text");
  }

  /** {@code AOTMode=on} makes an unusable cache an error. The JVM caches no class of picocli. */
  @ParameterizedTest
  @CsvSource({"commands, --help", "client, query --help"})
  void firstCommandCreatesTheCacheThatLaterCommandsLoad(String group, String arguments)
      throws Exception {
    String script =
        """
        bin/peerquery %2$s > /dev/null
        until compgen -G 'lib/cache/%1$s-*.aot'; do
          if cat lib/cache/*.failed 2> /dev/null; then exit 1; fi
          sleep 0.1
        done
        PEERQUERY_JAVA_OPTIONS='-XX:AOTMode=on -Xlog:class+load' bin/peerquery %2$s | grep -E 'cli.(Main|query.QueryCommand) '
        """
            .formatted(group, arguments);
    assertThat(runScript(installation, script))
        .contains(
            "QueryCommand source: shared objects file", "cli.Main source: shared objects file");
  }

  @Test
  void linksResolveInTheReleaseArchive() throws IOException {
    MarkdownPage.readPages(installation).forEach(MarkdownPage::assertLinksResolve);
  }

  @Test
  void everyCommandHasHelp() {
    assertHelp(Main.createCommandLine());
  }

  private static void assertHelp(CommandLine command) {
    String name = command.getCommandSpec().qualifiedName();
    CommandResult result =
        runCommand(
            Stream.concat(Arrays.stream(name.split(" ")).skip(1), Stream.of("--help")).toArray());
    assertThat(result.exitStatus()).as(name).isZero();
    assertThat(result.out()).startsWith("Usage: " + name);
    command
        .getCommandSpec()
        .args()
        .forEach(
            argument ->
                assertThat(argument.description()).as("%s: %s", name, argument).isNotEmpty());
    command.getSubcommands().values().forEach(DocumentationTest::assertHelp);
  }

  private static String runDemoPage(String page) throws Exception {
    return runScript(
        installation, C1_ONLY_EXPORT + "source .demo/env\n" + replacePorts(readScript(page)));
  }

  private static String readScript(String page) throws IOException {
    return CODE_BLOCK
        .matcher(Files.readString(Path.of(page)))
        .results()
        .map(
            block ->
                block.group(1).equals("sh")
                    ? block.group(2)
                    : "python3 - <<'PYTHON'\n" + block.group(2) + "PYTHON\n")
        .collect(Collectors.joining());
  }

  /** The fixed ports of a page may be in use on the test machine. */
  private static String replacePorts(String script) {
    int firstPort = TestPorts.allocatePorts(6);
    return Pattern.compile("1740([0-5])")
        .matcher(script)
        .replaceAll(match -> String.valueOf(firstPort + Integer.parseInt(match.group(1))));
  }

  private static String runScript(Path workingDirectory, String script) throws Exception {
    Path output = directory.resolve("output.log");
    Process shell =
        new ProcessBuilder(
                "bash",
                "-e",
                "-o",
                "pipefail",
                "-c",
                "trap 'jobs -p | xargs -r kill; wait' EXIT\n" + script)
            .directory(workingDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(shell.waitFor(10, TimeUnit.MINUTES) && shell.exitValue() == 0)
          .as("%s%nprinted:%n%s", script, Files.readString(output))
          .isTrue();
    } finally {
      shell.descendants().forEach(ProcessHandle::destroyForcibly);
      shell.destroyForcibly();
    }
    return Files.readString(output);
  }
}
