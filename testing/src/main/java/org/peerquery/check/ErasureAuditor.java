package org.peerquery.check;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.model.Deadline;

/** Searches the files of this host's mirrors for the shelfmarks of withdrawn letters. */
final class ErasureAuditor {
  private static final long ERASURE_TIMEOUT_MILLIS = 60_000;
  private static final long POLL_MILLIS = 500;

  private ErasureAuditor() {}

  static void auditMirrors(RecordingClient client, List<Operation> operations) {
    List<String> shelfmarks = listWithdrawnShelfmarks(operations);
    if (shelfmarks.isEmpty()) {
      return;
    }
    Deadline deadline = Deadline.afterMillis(ERASURE_TIMEOUT_MILLIS);
    for (ClusterFile.Peer peer : client.listLocalPeers()) {
      client.history.recordOperation(
          new Request.AwaitErasure(peer.name()),
          () -> {
            while (true) {
              List<String> remnants = findRemnants(Path.of(peer.stateDir(), "mirrors"), shelfmarks);
              if (remnants.isEmpty()) {
                return Response.SUCCESS;
              }
              if (deadline.isExpired()) {
                return new Response(0, remnants.toString());
              }
              Thread.sleep(POLL_MILLIS);
            }
          });
    }
  }

  private static List<String> listWithdrawnShelfmarks(List<Operation> operations) {
    List<Operation> publishes =
        operations.stream()
            .filter(operation -> operation.request() instanceof Request.Publish)
            .filter(Operation::hasSucceeded)
            .toList();
    return operations.stream()
        .filter(
            operation ->
                operation.request() instanceof Request.Delete(Letter letter)
                    && operation.hasSucceeded()
                    && letter.shelfmark().endsWith(PublishProber.SHELFMARK_SUFFIX)
                    && publishes.stream()
                        .anyMatch(
                            publish ->
                                publish.request().equals(new Request.Publish(letter.peer()))
                                    && operation.endsBefore(publish, 0)))
        .map(operation -> ((Request.Delete) operation.request()).letter().shelfmark())
        .toList();
  }

  private static List<String> findRemnants(Path directory, List<String> shelfmarks)
      throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    List<String> remnants = new ArrayList<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String bytes = Files.readString(file, StandardCharsets.ISO_8859_1);
        shelfmarks.stream()
            .filter(bytes::contains)
            .forEach(shelfmark -> remnants.add(shelfmark + " in " + file));
      }
    } catch (NoSuchFileException | UncheckedIOException exception) {
      remnants.add("a file was deleted during the search: " + exception);
    }
    return remnants;
  }
}
