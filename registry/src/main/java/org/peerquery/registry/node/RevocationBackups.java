package org.peerquery.registry.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.stream.Collectors;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.RegistryProto.TokenRevocations;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.Directory;
import org.peerquery.registry.state.DurableFiles;
import org.peerquery.registry.state.RecordFile;
import org.peerquery.registry.state.RevokedTokens;
import org.peerquery.registry.witness.MarkRegister;
import org.peerquery.transport.Member;
import org.peerquery.transport.Message;
import org.peerquery.transport.Transport;
import org.peerquery.wire.Messages;

/**
 * The ids of other members' revoked tokens that this member holds outside the log, in one file for
 * each owner. They cover what the log can lack: the revocations of a release that saved none there,
 * and those of one of at most two voters, whose restore reverts the log too. Thread-safe.
 */
public final class RevocationBackups implements AutoCloseable {
  private static final int MAX_ORDINARY_HOLDER_COUNT = 32;
  private static final long REQUEST_TIMEOUT_MILLIS = 2_000;
  private static final long REGISTRY_TIMEOUT_MILLIS = 10_000;
  private static final int MAX_QUEUED_REQUEST_COUNT = 1_024;

  private final Transport transport;
  private final MemberDirectory members;
  private final RegistryNode registry;
  private final Path backupDirectory;
  private final ExecutorService fileThread =
      Tasks.createPool("registry-revocations", 1, MAX_QUEUED_REQUEST_COUNT);
  private volatile Runnable fileListener = () -> {};

  public RevocationBackups(Transport transport, MemberDirectory members, RegistryNode registry) {
    this.transport = transport;
    this.members = members;
    this.registry = registry;
    backupDirectory =
        DurableFiles.resolveRegistryDirectory(members.getStateDirectory()).resolve("revocations");
    transport.registerRequestHandler(Protocol.REVOCATIONS, this::handleRequest);
  }

  /** Runs {@code listener} whenever {@link #reconcileFiles} is due. It must not block. */
  public void setListener(Runnable listener) {
    fileListener = listener;
    // A recovery, which can lose ids, changes the entry of each member.
    registry.addOwnVersionListener(listener);
    members.addChangeListener(
        () -> {
          if (members.listVoterNames().size() <= Configuration.MAX_LOST_DISK_COUNT) {
            listener.run();
          }
        });
  }

  /** Saves the ids that the log lacks, and backs up those of one or two voters. It blocks. */
  public void reconcileFiles() {
    Directory directory = members.getDirectory();
    String localName = transport.getLocalName();
    PeerQueryException failure = null;
    for (Member owner : directory.members()) {
      boolean needsBackup =
          needsBackup(directory, owner.name())
              && listHolders(directory, owner.name()).contains(localName);
      try {
        if (needsBackup || Files.exists(backupDirectory.resolve(owner.name()))) {
          reconcileFile(owner.name(), needsBackup);
        }
      } catch (PeerQueryException e) {
        if (e.getCode() != ErrorCode.TOO_LARGE) {
          throw e;
        }
        // One owner's ids must not keep those of the others from the log.
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  /**
   * Returns the ids that other members hold for this one. It blocks, and fails unless a majority of
   * the current voters and one other member have answered. After {@code peer resume}, the voters
   * suffice.
   *
   * @param isRestored whether the token file is a copy. If the log can be too, all holders must
   *     answer, since {@link #storeOwnIds} waits for only one.
   */
  public Set<Long> fetchOwnIds(boolean isRestored) {
    Tasks.awaitResult(members.refreshMembers());
    Directory directory = members.getDirectory();
    Set<String> holders = listHolders(directory, transport.getLocalName());
    byte[] request = TokenRevocations.newBuilder().setReadsOnlyBackup(true).build().toByteArray();
    Map<String, byte[]> replies =
        Tasks.collectReplies(
            holders,
            holder ->
                transport.sendRequest(
                    holder,
                    Protocol.REVOCATIONS,
                    request,
                    Deadline.afterMillis(REQUEST_TIMEOUT_MILLIS)));
    Set<String> readers = new HashSet<>(replies.keySet());
    readers.add(transport.getLocalName());
    int requiredCount =
        isRestored && needsBackup(directory, transport.getLocalName())
            ? holders.size()
            : Math.min(1, holders.size());
    if ((replies.size() < requiredCount && !registry.hasResumed())
        || !getVoters(directory).isMajorityIn(readers)) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "of the members %s, only %s have reported their backups of the revoked tokens; start the others%s"
              .formatted(
                  holders,
                  replies.keySet(),
                  directory.hasVoter(transport.getLocalName()) ? MarkRegister.RESUME_ADVICE : ""));
    }
    return replies.values().stream()
        .flatMap(reply -> decodeMessage(reply).getTokenIdsList().stream())
        .collect(Collectors.toSet());
  }

  /**
   * Completes once another member has stored {@code ids}, or at once if a restore of this member
   * cannot revert the log.
   */
  public CompletableFuture<Boolean> storeOwnIds(List<Long> ids) {
    Directory directory = members.getDirectory();
    Set<String> holders = listHolders(directory, transport.getLocalName());
    if (holders.isEmpty() || !needsBackup(directory, transport.getLocalName())) {
      return CompletableFuture.completedFuture(true);
    }
    byte[] request =
        TokenRevocations.newBuilder()
            .setReadsOnlyBackup(true)
            .addAllTokenIds(ids)
            .build()
            .toByteArray();
    Deadline deadline = Deadline.afterMillis(REGISTRY_TIMEOUT_MILLIS);
    CompletableFuture<Boolean> backup = new CompletableFuture<>();
    var _ =
        CompletableFuture.allOf(
                holders.stream()
                    .map(
                        holder ->
                            transport
                                .sendRequest(holder, Protocol.REVOCATIONS, request, deadline)
                                .thenAccept(_ -> backup.complete(true)))
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete(
                (_, _) ->
                    backup.completeExceptionally(
                        new PeerQueryException(
                            ErrorCode.UNAVAILABLE,
                            "with one or two voters, another member must store them too, and none of "
                                + holders
                                + " has")));
    return backup;
  }

  @Override
  public void close() {
    fileThread.close();
  }

  private void reconcileFile(String owner, boolean needsBackup) {
    Deadline deadline = Deadline.afterMillis(REGISTRY_TIMEOUT_MILLIS);
    Set<Long> savedIds = Tasks.awaitResult(registry.readRevokedTokens(owner, deadline));
    Set<Long> unsavedIds = Tasks.awaitResult(mergeIds(owner, needsBackup ? savedIds : Set.of()));
    unsavedIds.removeAll(savedIds);
    if (!unsavedIds.isEmpty()) {
      Tasks.awaitResult(registry.revokeTokens(owner, List.copyOf(unsavedIds), deadline));
    }
  }

  /** An owner that does not use the log sends its ids, and needs the saved ones in the reply. */
  private CompletableFuture<byte[]> handleRequest(Message message) {
    if (message.payload().length > RevokedTokens.MAX_ID_COUNT * Long.BYTES) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE, "a member can store " + RevokedTokens.MAX_ID_COUNT + " revocations");
    }
    TokenRevocations request = decodeMessage(message.payload());
    return mergeIds(message.sender(), request.getTokenIdsList())
        .thenCombine(
            request.getReadsOnlyBackup()
                ? CompletableFuture.completedFuture(Set.<Long>of())
                : registry.readRevokedTokens(message.sender(), message.deadline()),
            (ids, savedIds) -> {
              if (!savedIds.containsAll(request.getTokenIdsList())) {
                fileListener.run();
              }
              ids.addAll(savedIds);
              request.getTokenIdsList().forEach(ids::remove);
              return TokenRevocations.newBuilder()
                  .addAllTokenIds(ids)
                  .setIsStored(true)
                  .build()
                  .toByteArray();
            });
  }

  /** Completes with all ids of {@code owner} once the newest of them are on disk. */
  private CompletableFuture<Set<Long>> mergeIds(String owner, Collection<Long> addedIds) {
    Path file = backupDirectory.resolve(owner);
    return Tasks.submitTask(
        fileThread,
        () -> {
          Set<Long> ids = new LinkedHashSet<>();
          try {
            RecordFile.readRecords(file)
                .forEach(record -> ids.addAll(decodeMessage(record).getTokenIdsList()));
            if (ids.addAll(addedIds)) {
              var stored = TokenRevocations.newBuilder();
              ids.stream()
                  .skip(Math.max(0, ids.size() - RevokedTokens.MAX_ID_COUNT))
                  .forEach(stored::addTokenIds);
              DurableFiles.replaceFile(
                  file, RecordFile.encodeFile(List.of(stored.build().toByteArray())));
            }
          } catch (IOException e) {
            throw new PeerQueryException(
                ErrorCode.UNAVAILABLE, "cannot update " + file + ": " + e, e);
          }
          return ids;
        });
  }

  private static boolean needsBackup(Directory directory, String owner) {
    return directory.hasVoter(owner) && getVoters(directory).canBeRolledBack();
  }

  /** Lists the other voters, and with at most two voters also ordinary members. */
  private static Set<String> listHolders(Directory directory, String owner) {
    Configuration voters = getVoters(directory);
    Set<String> holders = new HashSet<>(voters.voters());
    if (voters.canBeRolledBack()) {
      directory.rankMembers(owner).stream()
          .limit(MAX_ORDINARY_HOLDER_COUNT)
          .forEach(member -> holders.add(member.name()));
    }
    holders.remove(owner);
    return holders;
  }

  private static Configuration getVoters(Directory directory) {
    return new Configuration(0, directory.listVoters().stream().map(Member::name).toList());
  }

  private static TokenRevocations decodeMessage(byte[] payload) {
    return Messages.parseMessage(TokenRevocations.parser(), payload);
  }
}
