package org.peerquery.registry.voter;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.protocol.LogPosition;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.Directory;
import org.peerquery.transport.Member;
import org.peerquery.transport.NettyTransport;

/**
 * Refuses a recovery that would stop a running registry, or discard a later log of a running voter.
 * It changes nothing at any member.
 */
public final class RunningVoterCheck {
  private static final long TIMEOUT_MILLIS = 5_000;

  private final NettyTransport transport;
  private final Directory directory;
  private final LogPosition lastPosition;

  /** Takes the {@code directory} and the {@code lastPosition} of the log to recover from. */
  public RunningVoterCheck(
      NettyTransport transport, Directory directory, LogPosition lastPosition) {
    this.transport = transport;
    this.directory = directory;
    this.lastPosition = lastPosition;
  }

  public void checkVoters() {
    Map<String, Member> voters = fetchVoters();
    Member local = voters.remove(transport.getLocalName());
    if (local != null) {
      transport.getAddressProber().probeAddress(local).join().checkNotDuplicate();
    }
    Map<String, ReplicaStatus> statuses =
        Tasks.collectReplies(
            voters.keySet(),
            name ->
                transport
                    .sendRequest(
                        Objects.requireNonNull(voters.get(name)),
                        Protocol.REPLICA_STATUS,
                        Protocol.encodeEmptyRequest(),
                        Deadline.afterMillis(TIMEOUT_MILLIS))
                    .thenApply(ReplicaStatus::decodeStatus));
    statuses.values().removeIf(status -> status.lastPosition().equals(LogPosition.NONE));
    statuses.forEach(
        (voter, status) -> {
          if (status.configuration().isMajorityIn(statuses.keySet())) {
            throw createError("a majority of the voters is running: " + statuses.keySet());
          }
          if (status.lastPosition().compareTo(lastPosition) > 0) {
            throw createError(
                "the log of the running voter '%s' reached %s, and this one only %s"
                    .formatted(voter, status.lastPosition(), lastPosition));
          }
        });
  }

  /** Returns the voters that the log or a running member names, each at its newest address. */
  private Map<String, Member> fetchVoters() {
    List<Directory> directories = new ArrayList<>(List.of(directory));
    directories.addAll(
        Tasks.collectReplies(
                directory.rankMembers(transport.getLocalName()).stream().map(Member::name).toList(),
                name ->
                    transport
                        .sendRequest(
                            name,
                            Protocol.VOTERS,
                            Protocol.encodeEmptyRequest(),
                            Deadline.afterMillis(TIMEOUT_MILLIS))
                        .thenApply(Directory::decodeDirectory))
            .values());
    directories.sort(Comparator.comparingLong(Directory::version));
    Map<String, Member> voters = new TreeMap<>();
    directories.forEach(
        known -> known.listVoters().forEach(voter -> voters.put(voter.name(), voter)));
    return voters;
  }

  private static PeerQueryException createError(String cause) {
    return new PeerQueryException(
        ErrorCode.FORBIDDEN,
        cause
            + ". The log is unchanged. If the registry does not resume, stop all voters, compare their logs, and run the command at the one with the highest term and index");
  }
}
