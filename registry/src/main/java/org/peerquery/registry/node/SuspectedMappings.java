package org.peerquery.registry.node;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.NameCheck;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.MappingProblem;
import org.peerquery.registry.NetworkListing;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.transport.Message;
import org.peerquery.transport.Role;
import org.peerquery.transport.Transport;
import org.peerquery.wire.Messages;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the owners of the mappings that a refusal suspects, and keeps what this member was told. A
 * refusal makes no version, so the notices are not in the log and a restart loses them.
 * Thread-safe.
 */
final class SuspectedMappings {
  private static final Logger LOGGER = LoggerFactory.getLogger(SuspectedMappings.class);
  private static final Duration NOTICE_LIFETIME = Duration.ofDays(7);

  private final Transport transport;
  private final MemberDirectory directory;
  private final Map<String, Notice> noticesByMapping = new ConcurrentHashMap<>();

  private record Notice(String detail, Deadline expiry) {}

  SuspectedMappings(Transport transport, MemberDirectory directory) {
    this.transport = transport;
    this.directory = directory;
  }

  /** Skips the mappings of {@code author}, who receives the refusal itself. */
  void sendNotices(
      NetworkListing network,
      String author,
      List<String> suspects,
      String refusal,
      Deadline deadline) {
    for (NetworkListing.MappingLink link : network.mappings()) {
      if (suspects.contains(link.name())
          && !link.target().equals(author)
          && network.peers().contains(link.target())) {
        var notice =
            RegistryProto.MappingProblems.Problem.newBuilder()
                .setMapping(link.name())
                .setDetail("a change by '" + author + "' was refused: " + refusal)
                .build();
        var _ =
            transport.sendRequest(link.target(), Protocol.SUSPECT, notice.toByteArray(), deadline);
      }
    }
  }

  CompletableFuture<byte[]> handleNotice(Message request) {
    if (!directory.hasRole(request.sender(), Role.VOTER)) {
      throw new PeerQueryException(
          ErrorCode.FORBIDDEN, "peer '" + request.sender() + "' is not a voter");
    }
    var notice =
        Messages.parseMessage(RegistryProto.MappingProblems.Problem.parser(), request.payload());
    NameCheck.checkName("mapping", notice.getMapping());
    noticesByMapping.put(
        notice.getMapping(),
        new Notice(notice.getDetail(), Deadline.afterMillis(NOTICE_LIFETIME.toMillis())));
    LOGGER.warn(
        "a refused change suspects mapping '{}'; see 'peerquery status'", notice.getMapping());
    return CompletableFuture.completedFuture(new byte[0]);
  }

  /** Drops the notices of the mappings that the saved {@code command} changed. */
  void dropNotices(ChangeCommand command) {
    if (command instanceof ChangeCommand.PutMappings put) {
      put.sqlByName().keySet().forEach(noticesByMapping::remove);
      put.deletedNames().forEach(noticesByMapping::remove);
    } else if (command instanceof ChangeCommand.DeleteMapping delete) {
      noticesByMapping.remove(delete.name());
    }
  }

  List<MappingProblem> listProblems() {
    noticesByMapping.values().removeIf(notice -> notice.expiry().isExpired());
    return new TreeMap<>(noticesByMapping)
        .entrySet().stream()
            .map(
                entry ->
                    new MappingProblem(
                        entry.getKey(), MappingProblem.State.SUSPECTED, entry.getValue().detail()))
            .toList();
  }
}
