package org.peerquery.registry.voter;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.protocol.ChangeReply;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.DurableFiles;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.transport.Transport;
import org.peerquery.wire.Messages;

/**
 * Asks the voters for their free space before a change enters the log. An entry that no majority
 * can store would have an unknown outcome, and would stop the voters that fail to append it.
 */
public final class DiskSpaceCheck {
  private static final long TIMEOUT_MILLIS = 2_000;

  private final Transport transport;
  private final LongSupplier localSpareByteCount;

  DiskSpaceCheck(Transport transport, LongSupplier localSpareByteCount) {
    this.transport = transport;
    this.localSpareByteCount = localSpareByteCount;
  }

  /**
   * Returns the reply to a change if full disks keep {@code draft} from being saved, or else null.
   * A leader whose own disk is full hands over, if a majority has space.
   */
  @Nullable ChangeReply findRefusal(Leadership leadership, RegistryState draft) {
    long neededByteCount = 2 * draft.getTotalByteCount();
    Configuration configuration = leadership.getConfiguration();
    Map<String, Boolean> hasSpaceByVoter = askVoters(configuration, neededByteCount);
    List<String> votersWithSpace = selectVoters(hasSpaceByVoter, true);
    List<String> fullVoters = selectVoters(hasSpaceByVoter, false);
    if (!fullVoters.isEmpty() && !configuration.isMajorityIn(votersWithSpace)) {
      return new ChangeReply.Refused(
          ErrorCode.UNAVAILABLE,
          "the disk of each voter in "
              + fullVoters
              + " is full; the change was not saved, and needs "
              + (neededByteCount + LogStore.RESERVE_BYTES)
              + " free bytes at a running majority of "
              + configuration.voters());
    }
    if (fullVoters.contains(transport.getLocalName())) {
      leadership.transferTo(votersWithSpace.getFirst());
      return new ChangeReply.Retry(
          null, false, "the disk of voter '" + transport.getLocalName() + "' is full");
    }
    return null;
  }

  /** Encodes the reply to {@link Protocol#DISK_SPACE}. */
  public static byte[] encodeDiskSpace(Path stateDirectory) {
    return RegistryProto.DiskSpace.newBuilder()
        .setSpareByteCount(
            LogStore.readSpareByteCount(DurableFiles.resolveRegistryDirectory(stateDirectory)))
        .build()
        .toByteArray();
  }

  /**
   * Returns why {@code peer} could not store the log of {@code draft}, or null. A member that does
   * not answer passes.
   */
  @Nullable String findCandidateProblem(String peer, RegistryState draft) {
    long neededByteCount = 2 * draft.getTotalByteCount();
    RegistryProto.DiskSpace space =
        Tasks.awaitResultOrNull(
            transport
                .sendRequest(
                    peer,
                    Protocol.DISK_SPACE,
                    Protocol.encodeEmptyRequest(),
                    Deadline.afterMillis(TIMEOUT_MILLIS))
                .thenApply(
                    reply -> Messages.parseMessage(RegistryProto.DiskSpace.parser(), reply)));
    return space == null || space.getSpareByteCount() >= neededByteCount
        ? null
        : "the disk of peer '%s' is full; a voter needs %s free bytes"
            .formatted(peer, neededByteCount + LogStore.RESERVE_BYTES);
  }

  /** Returns as soon as a majority has space, so that a silent voter delays no change. */
  private Map<String, Boolean> askVoters(Configuration configuration, long neededByteCount) {
    Map<String, Boolean> hasSpaceByVoter = new TreeMap<>();
    hasSpaceByVoter.put(
        transport.getLocalName(), localSpareByteCount.getAsLong() >= neededByteCount);
    Map<String, CompletableFuture<ReplicaStatus>> requests = new HashMap<>();
    configuration.voters().stream()
        .filter(voter -> !voter.equals(transport.getLocalName()))
        .forEach(voter -> requests.put(voter, ReplicaStatus.fetchStatus(transport, voter)));
    while (!requests.isEmpty()
        && !configuration.isMajorityIn(selectVoters(hasSpaceByVoter, true))) {
      Tasks.awaitResult(
          CompletableFuture.anyOf(requests.values().toArray(CompletableFuture<?>[]::new))
              .exceptionally(failure -> failure));
      for (String voter : List.copyOf(requests.keySet())) {
        CompletableFuture<ReplicaStatus> request = Objects.requireNonNull(requests.get(voter));
        if (request.isDone()) {
          requests.keySet().remove(voter);
          ReplicaStatus status = Tasks.awaitResultOrNull(request);
          // A voter that has space but still recovers counts as silent.
          if (status != null && (status.running() || status.spareByteCount() < neededByteCount)) {
            hasSpaceByVoter.put(voter, status.spareByteCount() >= neededByteCount);
          }
        }
      }
    }
    return hasSpaceByVoter;
  }

  private static List<String> selectVoters(Map<String, Boolean> hasSpaceByVoter, boolean hasSpace) {
    return hasSpaceByVoter.entrySet().stream()
        .filter(entry -> entry.getValue() == hasSpace)
        .map(Map.Entry::getKey)
        .toList();
  }
}
