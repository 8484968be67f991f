package org.peerquery.check;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Json;
import org.peerquery.model.PeerQueryException;

/**
 * Appends one recorder's operations to a file of JSON lines. Each is written before it starts and
 * again when it has ended, so a recorder that is killed leaves its open requests behind.
 * Thread-safe.
 */
final class History implements AutoCloseable {
  /** The suffix carries the format version. */
  private static final String FILE_SUFFIX = ".v2.jsonl";

  private final String recorder = UUID.randomUUID().toString().substring(0, 8);
  private final long originMicros =
      ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1000;
  private final AtomicLong lastId = new AtomicLong();
  private final FileOutputStream output;

  History(Path directory) throws IOException {
    output =
        new FileOutputStream(
            Files.createDirectories(directory).resolve(recorder + FILE_SUFFIX).toFile());
  }

  /** Reads the operations of all recorders, in the order of their start. */
  static List<Operation> readOperations(Path directory) throws IOException {
    Map<String, Operation> operations = new HashMap<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(FILE_SUFFIX)).toList()) {
        List<String> lines = Files.readAllLines(file);
        for (int index = 0; index < lines.size(); index++) {
          try {
            Operation operation = Json.MAPPER.readValue(lines.get(index), Operation.class);
            operations.put(operation.formatId(), operation);
          } catch (JsonProcessingException exception) {
            // A killed recorder can leave its last line incomplete.
            if (index < lines.size() - 1) {
              throw new PeerQueryException(
                  ErrorCode.INVALID_CONFIGURATION,
                  file
                      + ", line "
                      + (index + 1)
                      + " is not an operation: "
                      + exception.getOriginalMessage(),
                  exception);
            }
          }
        }
      }
    }
    return operations.values().stream()
        .sorted(Comparator.comparingLong(Operation::startMicros))
        .toList();
  }

  /** Returns a text that no other call returns, in any recorder. */
  String createUniqueText() {
    return recorder + "_" + lastId.incrementAndGet();
  }

  /** Runs {@code action} and records its response, or its exception as status 0. */
  Response recordOperation(Request request, Callable<Response> action) {
    long id = lastId.incrementAndGet();
    appendLine(
        new Operation(
            recorder, id, readClockMicros(), Operation.NEVER, request, new Response(0, "")));
    long startMicros = readClockMicros();
    Response response;
    try {
      response = action.call();
    } catch (Exception exception) {
      response = new Response(0, exception.toString());
    }
    appendLine(new Operation(recorder, id, startMicros, readClockMicros(), request, response));
    return response;
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  private long readClockMicros() {
    return originMicros + System.nanoTime() / 1000;
  }

  private void appendLine(Operation operation) {
    try {
      byte[] line =
          (Json.MAPPER.writeValueAsString(operation) + "\n").getBytes(StandardCharsets.UTF_8);
      synchronized (output) {
        output.write(line);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
