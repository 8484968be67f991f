package org.peerquery.registry.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Versions;
import org.peerquery.proto.WitnessProto;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.Directory;
import org.peerquery.registry.voter.InitialLog;
import org.peerquery.registry.witness.Fence;
import org.peerquery.registry.witness.MarkStore;
import org.peerquery.security.Identity;
import org.peerquery.transport.Egress;
import org.peerquery.transport.Member;
import org.peerquery.transport.Transport;
import org.peerquery.wire.Messages;

/**
 * Restarts a network whose voters cannot form a majority again, from the log of one stopped voter.
 * Changes that never reached that log are lost.
 */
public final class NetworkRecovery {
  private static final long REQUEST_TIMEOUT_MILLIS = 5_000;
  private static final long RETRY_MILLIS = 500;

  private NetworkRecovery() {}

  /**
   * Fences the former voters, and only then replaces the log, so that two groups of voters never
   * run at once. Repeating a failed call is harmless.
   *
   * @param requiresFence whether to fail if the fence is not in force by {@code deadline}
   * @return the version from which the network continues
   */
  public static long recoverNetwork(
      Identity voter, Egress egress, Path stateDirectory, boolean requiresFence, Deadline deadline)
      throws IOException {
    InitialLog log =
        InitialLog.createForSoleVoter(
            stateDirectory,
            voter.getName(),
            readSeenVersions(voter, egress, stateDirectory, requiresFence));
    Directory directory = log.getState().getDirectory();
    Fence fence = new Fence(InitialLog.listVoters(stateDirectory));
    fence.addReply(voter.getName(), MarkStore.encodeFenceReply(stateDirectory));
    TemporaryTransport.runAction(
        voter,
        new MemberDirectory(stateDirectory, directory),
        egress,
        transport -> {
          informMembers(transport, directory, fence);
          while (requiresFence && !fence.listAwaitedMembers().isEmpty()) {
            if (deadline.isExpired()) {
              throw createFenceError(fence.listAwaitedMembers());
            }
            Tasks.sleepMillis(RETRY_MILLIS);
            informMembers(transport, directory, fence);
          }
          return true;
        });
    InitialLog.backUpLog(stateDirectory);
    log.writeLog(stateDirectory);
    MemberDirectory.saveDirectory(stateDirectory, directory);
    return log.getState().getVersion();
  }

  /** Returns the highest versions that the running members have seen. */
  private static Versions readSeenVersions(
      Identity voter, Egress egress, Path stateDirectory, boolean requiresFence)
      throws IOException {
    Directory directory = InitialLog.readDirectory(stateDirectory);
    List<String> members =
        directory.rankMembers(voter.getName()).stream().map(Member::name).toList();
    byte[] request =
        WitnessProto.MarkRequest.newBuilder()
            .setDirectoryVersion(directory.version())
            .build()
            .toByteArray();
    Map<String, WitnessProto.MarkReply> replies =
        TemporaryTransport.runAction(
            voter,
            new MemberDirectory(stateDirectory, directory),
            egress,
            transport ->
                Tasks.collectReplies(
                    members,
                    member ->
                        transport
                            .sendRequest(
                                member,
                                Protocol.MARK,
                                request,
                                Deadline.afterMillis(REQUEST_TIMEOUT_MILLIS))
                            .thenApply(
                                reply ->
                                    Messages.parseMessage(
                                        WitnessProto.MarkReply.parser(), reply))));
    replies.forEach(
        (member, reply) -> {
          if (requiresFence && reply.getIsFenced()) {
            throw new PeerQueryException(
                ErrorCode.FORBIDDEN,
                "peer '%s' has a later directory, in which '%s' is no voter, and would refuse this recovery. The log is unchanged. Run the command at a current voter. If none has a log, add --without-fence, and then copy registry/members to each stopped member"
                    .formatted(member, voter.getName()));
          }
        });
    return replies.values().stream()
        .map(reply -> new Versions(reply.getSeenVersion(), reply.getSeenDataVersion()))
        .max(Versions::compareTo)
        .orElse(new Versions(0, 0));
  }

  private static void informMembers(Transport transport, Directory directory, Fence fence) {
    byte[] request = directory.toProto().toByteArray();
    List<String> members =
        directory.members().stream()
            .map(Member::name)
            .filter(member -> !fence.isInformed(member))
            .toList();
    Deadline deadline = Deadline.afterMillis(REQUEST_TIMEOUT_MILLIS);
    Tasks.collectReplies(
            members, member -> transport.sendRequest(member, Protocol.FENCE, request, deadline))
        .forEach(fence::addReply);
  }

  private static PeerQueryException createFenceError(Set<String> awaitedMembers) {
    return new PeerQueryException(
        ErrorCode.UNAVAILABLE,
        "the former voters could still form a majority, because too few of "
            + awaitedMembers
            + " answered. The log is unchanged. Start those members and repeat the command here; if they are gone for good, add --without-fence");
  }
}
