package org.peerquery.cluster;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.server.PeerMain;
import org.peerquery.server.StateDirectory;

/**
 * Starts, finds and stops the processes of a cluster, which outlive the command that starts them.
 */
public final class PeerProcesses {
  static final long POLL_MILLIS = 20;

  private PeerProcesses() {}

  /**
   * Starts the process so that closing the terminal does not end it. A session of its own would do
   * that too, but Linux can schedule each session as a group, which gives a busy coordinator the
   * share of an idle peer.
   */
  static ProcessHandle startDetached(ProcessBuilder builder, Path logFile) throws IOException {
    builder.command().addFirst("nohup");
    return builder
        .directory(Objects.requireNonNull(logFile.getParent()).toFile())
        .redirectInput(new File("/dev/null"))
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
        .start()
        .toHandle();
  }

  /** Selects {@code SCHED_BATCH}, which keeps a woken thread from preempting, where possible. */
  static void useBatchScheduling(ProcessBuilder builder) {
    if (BatchScheduling.IS_AVAILABLE) {
      builder.command().addAll(0, BatchScheduling.PREFIX);
    }
  }

  private static final class BatchScheduling {
    static final List<String> PREFIX = List.of("chrt", "--batch", "0");
    static final boolean IS_AVAILABLE = tryPrefix();

    private static boolean tryPrefix() {
      ProcessBuilder builder = new ProcessBuilder("true");
      builder.command().addAll(0, PREFIX);
      try {
        return builder.start().onExit().join().exitValue() == 0;
      } catch (IOException missingProgram) {
        return false;
      }
    }
  }

  /**
   * Checks the command line too, because the recorded pid may have been reused by another program.
   */
  public static Optional<ProcessHandle> findProcess(ClusterFile.Peer peer) {
    return Optional.ofNullable(peer.pid())
        .flatMap(ProcessHandle::of)
        .filter(process -> peer.stateDir().equals(findStateArgument(process)));
  }

  /**
   * Returns {@code peers} with the processes that run in their state directories under {@code
   * directory}. The recorded pids do not suffice: a killed command records none, and a copied
   * cluster.json has those of the original.
   */
  static List<ClusterFile.Peer> locateProcesses(
      ClusterDirectory directory, List<ClusterFile.Peer> peers) {
    Map<Object, ClusterFile.Peer> peersByFileKey = new HashMap<>();
    Map<String, ClusterFile.Peer> located = new LinkedHashMap<>();
    for (ClusterFile.Peer peer : peers) {
      Path state = directory.getPeerState(peer.name()).path();
      findFileKey(state).ifPresent(key -> peersByFileKey.put(key, peer));
      // The recorded pid still finds a process whose state directory was deleted.
      located.put(peer.name(), peer.withProcess(peer.pid(), state));
    }
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      ClusterFile.Peer peer =
          findFileKey(Path.of("/proc/" + process.pid() + "/cwd"))
              .map(peersByFileKey::get)
              .orElse(null);
      String argument = peer == null ? null : findStateArgument(process);
      if (peer != null && argument != null && Path.of(argument).endsWith(peer.name())) {
        located.put(peer.name(), peer.withProcess(process.pid(), Path.of(argument)));
      }
    }
    return List.copyOf(located.values());
  }

  /** Returns whether a peer on this host runs with the key in {@code identityFile}. */
  static boolean isKeyInUse(Path identityFile) {
    return ProcessHandle.allProcesses()
        .map(PeerProcesses::findStateArgument)
        .filter(Objects::nonNull)
        .anyMatch(
            state ->
                hasSameContent(identityFile, new StateDirectory(Path.of(state)).getIdentityFile()));
  }

  private static boolean hasSameContent(Path first, Path second) {
    try {
      return Files.mismatch(first, second) == -1;
    } catch (IOException missingOrForbidden) {
      return false;
    }
  }

  private static @Nullable String findStateArgument(ProcessHandle process) {
    return Stream.of(process.info().arguments().orElse(new String[0]))
        .dropWhile(argument -> !argument.equals(PeerMain.class.getName()))
        .skip(1)
        .findFirst()
        .orElse(null);
  }

  private static Optional<Object> findFileKey(Path path) {
    try {
      return Optional.ofNullable(Files.readAttributes(path, BasicFileAttributes.class).fileKey());
    } catch (IOException missingOrForbidden) {
      return Optional.empty();
    }
  }

  /** A zombie has ended. It stays listed for good in a container whose init process reaps none. */
  static boolean hasEnded(ProcessHandle process) {
    try {
      String status =
          Files.readString(
              Path.of("/proc/" + process.pid() + "/status"), StandardCharsets.ISO_8859_1);
      return !process.isAlive()
          || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    } catch (IOException exception) {
      return !process.isAlive();
    }
  }

  /** Sends {@code signal}, such as {@code STOP}, which {@link ProcessHandle} cannot. */
  public static void sendSignal(ProcessHandle process, String signal) throws IOException {
    Process kill =
        new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    if (kill.onExit().join().exitValue() != 0) {
      throw new IOException("cannot send SIG" + signal + " to process " + process.pid());
    }
  }

  /** Sends SIGTERM, and SIGKILL to those that remain after {@code graceMillis}. */
  public static void stopAll(List<ProcessHandle> processes, long graceMillis)
      throws InterruptedException {
    processes.forEach(ProcessHandle::destroy);
    List<ProcessHandle> survivors = awaitExit(processes, graceMillis);
    survivors.forEach(ProcessHandle::destroyForcibly);
    survivors = awaitExit(survivors, graceMillis);
    if (!survivors.isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE, "the processes " + survivors + " did not end after SIGKILL");
    }
  }

  private static List<ProcessHandle> awaitExit(List<ProcessHandle> processes, long timeoutMillis)
      throws InterruptedException {
    Deadline deadline = Deadline.afterMillis(timeoutMillis);
    List<ProcessHandle> running = new ArrayList<>(processes);
    while (true) {
      running.removeIf(PeerProcesses::hasEnded);
      if (running.isEmpty() || deadline.isExpired()) {
        return running;
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Returns the last lines of {@code logFile}. */
  static String readLogTail(Path logFile) throws IOException {
    try (InputStream input = Files.newInputStream(logFile)) {
      input.skipNBytes(Math.max(0, Files.size(logFile) - 4000));
      List<String> lines =
          new String(input.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
      return String.join("\n", lines.subList(Math.max(0, lines.size() - 15), lines.size()));
    }
  }
}
