package org.peerquery.cli.peer;

import java.io.Console;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

final class ProgressOption {
  @Option(
      names = "--progress",
      negatable = true,
      description = "Draw a progress bar (default: on a terminal).")
  private @Nullable Boolean progress;

  @SuppressWarnings("SystemConsoleNull") // JDK 25 again returns null without a terminal.
  boolean drawsProgress() {
    Console console = System.console();
    return progress != null ? progress : console != null && console.isTerminal();
  }
}
