package org.peerquery.registry.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.DurableFiles;
import org.peerquery.registry.state.RecordFile;
import org.peerquery.transport.Message;
import org.peerquery.wire.Messages;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revoked personal tokens that this member holds for others, in one file each. Only their owner
 * reads or adds to them. Thread-safe.
 */
final class RevocationStore implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RevocationStore.class);
  private static final int MAX_QUEUED_REQUEST_COUNT = 1_024;

  private final Path revocationDirectory;
  private final ExecutorService storeThread =
      Tasks.createPool("registry-revocations", 1, MAX_QUEUED_REQUEST_COUNT);

  RevocationStore(Path stateDirectory) {
    revocationDirectory =
        DurableFiles.resolveRegistryDirectory(stateDirectory).resolve("revocations");
  }

  CompletableFuture<byte[]> handleRequest(Message request) {
    if (request.payload().length > (RevocationExchange.MAX_ID_COUNT + 1) * Long.BYTES) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "a member can store " + RevocationExchange.MAX_ID_COUNT + " revocations");
    }
    return Tasks.submitTask(
        storeThread,
        () ->
            mergeIds(revocationDirectory.resolve(request.sender()), decodeIds(request.payload())));
  }

  @Override
  public void close() {
    storeThread.close();
  }

  /** Returns the encoded reply. A full disk still answers with the stored ids. */
  private static byte[] mergeIds(Path file, List<Long> sentIds) {
    Set<Long> ids = new LinkedHashSet<>();
    try {
      RecordFile.readRecords(file).forEach(record -> ids.addAll(decodeIds(record)));
    } catch (IOException e) {
      throw new PeerQueryException(ErrorCode.UNAVAILABLE, "cannot read " + file + ": " + e, e);
    }
    Set<Long> knownIds = new HashSet<>(sentIds);
    var reply =
        RegistryProto.TokenRevocations.newBuilder()
            .addAllTokenIds(ids.stream().filter(id -> !knownIds.contains(id)).toList());
    try {
      if (ids.addAll(sentIds)) {
        var stored =
            RegistryProto.TokenRevocations.newBuilder()
                .addAllTokenIds(RevocationExchange.listNewestIds(ids));
        DurableFiles.replaceFile(
            file, RecordFile.encodeFile(List.of(stored.build().toByteArray())));
      }
      reply.setIsStored(true);
    } catch (IOException e) {
      LOGGER.warn("cannot write {}: {}", file, e.toString());
    }
    return reply.build().toByteArray();
  }

  private static List<Long> decodeIds(byte[] payload) {
    return Messages.parseMessage(RegistryProto.TokenRevocations.parser(), payload)
        .getTokenIdsList();
  }
}
