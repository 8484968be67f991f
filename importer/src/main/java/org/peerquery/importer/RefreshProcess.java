package org.peerquery.importer;

import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.config.PeerConfig;

/**
 * Refreshes a peer's catalog in a child process, so that the peer loads no parser, and no file can
 * exhaust its heap.
 */
public final class RefreshProcess {
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-Xmn32m",
          "-Xmx512m",
          "-XX:+UseSerialGC",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData",
          "--enable-native-access=ALL-UNNAMED");

  /** The peer's settings for native libraries, proxies and trusted certificates. */
  private static final String INHERITED_PROPERTIES =
      "org\\.sqlite\\..*|https?\\.(proxy|nonProxy).*|javax\\.net\\.ssl\\.trustStore.*|java\\.io\\.tmpdir";

  /** Starts each line that is meant for the peer. The JVM prints warnings too. */
  private static final String MESSAGE_PREFIX = "import: ";

  private static final int MAX_LINE_COUNT = 100;

  private RefreshProcess() {}

  /**
   * Returns the import's notes, or throws {@code UNAVAILABLE} with the catalog unchanged. An
   * interrupt ends the process. The child gets the text of {@code config}, since an edited file may
   * name a source whose rows only its edited views hide.
   */
  public static List<String> refreshCatalog(PeerConfig config) {
    try {
      Process process =
          new ProcessBuilder(createCommand(config.file())).redirectErrorStream(true).start();
      try {
        FutureTask<List<String>> output = new FutureTask<>(() -> readLines(process));
        Thread.ofPlatform().name("import-output").daemon().start(output);
        sendConfigText(process, config.fileText());
        int exitStatus = process.waitFor();
        List<String> messages =
            output.get().stream()
                .filter(line -> line.startsWith(MESSAGE_PREFIX))
                .map(line -> line.substring(MESSAGE_PREFIX.length()))
                .toList();
        if (exitStatus == 0) {
          return messages;
        }
        throw createError(
            messages.isEmpty()
                ? "the import exited with status " + exitStatus + ": " + output.get()
                : String.join(" ", messages));
      } finally {
        process.destroy();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw createError("the peer is stopping");
    } catch (IOException | ExecutionException e) {
      throw createError(e.toString());
    }
  }

  private static void sendConfigText(Process process, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    try {
      DataOutputStream input = new DataOutputStream(process.getOutputStream());
      input.writeInt(bytes.length);
      input.write(bytes);
      input.flush();
    } catch (IOException e) {
      // The child has exited, and its status and output show why.
    }
  }

  private static String receiveConfigText() throws IOException {
    DataInputStream input = new DataInputStream(System.in);
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }

  private static PeerQueryException createError(String problem) {
    return new PeerQueryException(ErrorCode.UNAVAILABLE, "`source` cannot be read: " + problem);
  }

  private static List<String> readLines(Process process) throws IOException {
    List<String> lines = new ArrayList<>();
    try (BufferedReader reader = process.inputReader(StandardCharsets.UTF_8)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        if (lines.size() < MAX_LINE_COUNT) {
          lines.add(line);
        }
      }
    }
    return lines;
  }

  /** An installation keeps the parsers in the directory {@code import}, beside the other jars. */
  private static List<String> createCommand(Path configFile) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_OPTIONS);
    System.getProperties().stringPropertyNames().stream()
        .filter(name -> name.matches(INHERITED_PROPERTIES))
        .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
    String classPath = System.getProperty("java.class.path");
    Path firstEntry = Path.of(classPath.split(File.pathSeparator, 2)[0]);
    command.addAll(
        List.of(
            "-cp",
            classPath + File.pathSeparator + firstEntry.resolveSibling("import").resolve("*"),
            RefreshProcess.class.getName(),
            configFile.toAbsolutePath().toString()));
    return command;
  }

  /** The argument is the path of {@code peer.yaml}, and the standard input has its text. */
  static void main(String[] arguments) {
    PrintStream out = new PrintStream(System.out, true, StandardCharsets.UTF_8);
    try {
      PeerConfig config = PeerConfig.parseText(Path.of(arguments[0]), receiveConfigText());
      Thread.ofPlatform().daemon().start(RefreshProcess::exitWithParent);
      CatalogImporter.refreshCatalog(config, _ -> {})
          .ifPresent(report -> report.notes().forEach(note -> printMessage(out, note)));
    } catch (PeerQueryException | IOException e) {
      printMessage(out, e instanceof IOException ? e.toString() : String.valueOf(e.getMessage()));
      System.exit(1);
    }
  }

  private static void printMessage(PrintStream out, String message) {
    out.println(MESSAGE_PREFIX + message.replaceAll("\\p{Cc}", " "));
  }

  /** The parent writes nothing more, so the input ends only when it exits or is killed. */
  private static void exitWithParent() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      // A broken pipe means the same.
    }
    System.exit(1);
  }
}
