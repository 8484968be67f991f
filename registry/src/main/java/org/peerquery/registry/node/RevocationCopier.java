package org.peerquery.registry.node;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.peerquery.model.Deadline;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.transport.Transport;
import org.peerquery.wire.Messages;

/**
 * Copies the {@link RevocationStore} of the current and the previous voters to this voter, at its
 * start and after each change of the voters. A revocation thus outlasts the voters that stored it,
 * also while its owner is down. Thread-safe.
 */
final class RevocationCopier {
  private static final long TIMEOUT_MILLIS = 5_000;
  private static final long RETRY_MILLIS = 5_000;

  private final Transport transport;
  private final MemberDirectory directory;
  private final RevocationStore store;

  // Guarded by this.
  private final Set<String> pendingSources;
  private List<String> lastVoters;
  private Deadline nextRetry = Deadline.afterMillis(0);

  RevocationCopier(Transport transport, MemberDirectory directory, RevocationStore store) {
    this.transport = transport;
    this.directory = directory;
    this.store = store;
    lastVoters = directory.listVoterNames();
    pendingSources = new HashSet<>(lastVoters);
  }

  /** Starts the copies that are due, and repeats those that have failed. It does not block. */
  void startCopies() {
    for (String source : takePendingSources()) {
      var _ =
          copyPages(source, "")
              .whenComplete(
                  (isCopied, failure) -> {
                    if (failure != null || !isCopied) {
                      addPendingSource(source);
                    }
                  });
    }
  }

  private synchronized List<String> takePendingSources() {
    List<String> voters = directory.listVoterNames();
    String localName = transport.getLocalName();
    if (!voters.equals(lastVoters)) {
      pendingSources.addAll(lastVoters);
      pendingSources.addAll(voters);
      lastVoters = voters;
    } else if (!nextRetry.isExpired()) {
      return List.of();
    }
    nextRetry = Deadline.afterMillis(RETRY_MILLIS);
    List<String> sources =
        pendingSources.stream()
            .filter(name -> !name.equals(localName) && directory.findSavedMember(name) != null)
            .toList();
    pendingSources.clear();
    return voters.contains(localName) ? sources : List.of();
  }

  private synchronized void addPendingSource(String source) {
    pendingSources.add(source);
  }

  /** Completes with whether the ids of all owners after {@code lastOwner} are on disk. */
  private CompletableFuture<Boolean> copyPages(String source, String lastOwner) {
    return transport
        .sendRequest(
            source,
            Protocol.REVOCATION_PAGE,
            RegistryProto.RevocationPage.newBuilder().setLastOwner(lastOwner).build().toByteArray(),
            Deadline.afterMillis(TIMEOUT_MILLIS))
        .thenApply(reply -> Messages.parseMessage(RegistryProto.RevocationPage.parser(), reply))
        .thenCompose(
            page ->
                store
                    .addPage(page, directory.listMembers())
                    .thenCompose(
                        isStored ->
                            isStored && page.getLastOwner().compareTo(lastOwner) > 0
                                ? copyPages(source, page.getLastOwner())
                                : CompletableFuture.completedFuture(isStored)));
  }
}
