package org.peerquery.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** Runs a JVM that exits once it has accepted its options. */
final class TrialJvm {
  private static final long TIMEOUT_SECONDS = 20;

  private TrialJvm() {}

  /**
   * Throws if the JVM fails. One that waits, as for a debugger, has accepted {@code options}.
   *
   * @param workingDirectory gets the output, and the files that the options name by a relative path
   */
  static void checkStart(ProcessBuilder builder, List<String> options, Path workingDirectory)
      throws IOException, InterruptedException {
    Path logFile =
        Files.createTempFile(Files.createDirectories(workingDirectory), "output", ".log");
    Process process =
        builder
            .directory(workingDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      if (process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS) && process.exitValue() != 0) {
        throw new PeerQueryException(
            ErrorCode.INVALID_CONFIGURATION,
            "a JVM with the --jvm-option values "
                + options
                + " has exited:\n"
                + PeerProcesses.readLogTail(logFile));
      }
    } finally {
      process.destroyForcibly();
      Files.delete(logFile);
    }
  }
}
