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
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.DurableFiles;
import org.peerquery.registry.state.RecordFile;
import org.peerquery.transport.Member;
import org.peerquery.transport.Message;
import org.peerquery.wire.Messages;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revoked personal tokens that this member holds for others, in one file each. Their owner adds
 * to them, and each {@link RevocationCopier} reads them. Thread-safe.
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
            mergeIds(revocationDirectory.resolve(request.sender()), decodeIds(request.payload()))
                .toByteArray());
  }

  /**
   * Answers {@link Protocol#REVOCATION_PAGE} with the ids of those {@code owners} that have any.
   */
  CompletableFuture<byte[]> handlePageRequest(Message request, List<Member> owners) {
    String lastOwner =
        Messages.parseMessage(RegistryProto.RevocationPage.parser(), request.payload())
            .getLastOwner();
    return Tasks.submitTask(storeThread, () -> readPage(owners, lastOwner).toByteArray());
  }

  /** Completes with whether the ids that {@code page} has for {@code owners} are on disk. */
  CompletableFuture<Boolean> addPage(RegistryProto.RevocationPage page, List<Member> owners) {
    return Tasks.submitTask(
        storeThread,
        () -> {
          boolean isStored = true;
          for (Member owner : owners) {
            RegistryProto.TokenRevocations copied =
                page.getRevocationsByOwnerMap().get(owner.name());
            if (copied != null) {
              isStored &=
                  mergeIds(revocationDirectory.resolve(owner.name()), copied.getTokenIdsList())
                      .getIsStored();
            }
          }
          return isStored;
        });
  }

  @Override
  public void close() {
    storeThread.close();
  }

  private RegistryProto.RevocationPage readPage(List<Member> owners, String lastOwner) {
    var page = RegistryProto.RevocationPage.newBuilder();
    long byteCount = 0;
    for (String owner : owners.stream().map(Member::name).sorted().toList()) {
      Set<Long> ids =
          owner.compareTo(lastOwner) > 0 ? readIds(revocationDirectory.resolve(owner)) : Set.of();
      if (!ids.isEmpty()) {
        page.putRevocationsByOwner(
            owner, RegistryProto.TokenRevocations.newBuilder().addAllTokenIds(ids).build());
        byteCount += (long) ids.size() * Long.BYTES;
      }
      if (byteCount >= Protocol.PAGE_BYTES) {
        return page.setLastOwner(owner).build();
      }
    }
    return page.build();
  }

  private static Set<Long> readIds(Path file) {
    Set<Long> ids = new LinkedHashSet<>();
    try {
      RecordFile.readRecords(file).forEach(record -> ids.addAll(decodeIds(record)));
    } catch (IOException e) {
      throw new PeerQueryException(ErrorCode.UNAVAILABLE, "cannot read " + file + ": " + e, e);
    }
    return ids;
  }

  /** Returns the reply. A full disk still answers with the stored ids. */
  private static RegistryProto.TokenRevocations mergeIds(Path file, List<Long> sentIds) {
    Set<Long> ids = readIds(file);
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
    return reply.build();
  }

  private static List<Long> decodeIds(byte[] payload) {
    return Messages.parseMessage(RegistryProto.TokenRevocations.parser(), payload)
        .getTokenIdsList();
  }
}
