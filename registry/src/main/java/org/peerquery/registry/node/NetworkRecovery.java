package org.peerquery.registry.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Versions;
import org.peerquery.proto.WitnessProto;
import org.peerquery.registry.protocol.LogPosition;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.Directory;
import org.peerquery.registry.voter.InitialLog;
import org.peerquery.registry.voter.RunningVoterCheck;
import org.peerquery.registry.witness.Fence;
import org.peerquery.registry.witness.MarkStore;
import org.peerquery.security.Identity;
import org.peerquery.transport.Egress;
import org.peerquery.transport.Member;
import org.peerquery.transport.MessageType;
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
   * run at once. A member cannot undo its part of a fence, so none is sent before enough members
   * answer.
   *
   * @param requiresFence whether to fail if the fence is not in force
   * @param timeoutMillis how long to wait for enough members, and then again for their fence
   * @return the version from which the network continues
   */
  public static long recoverNetwork(
      Identity voter, Egress egress, Path stateDirectory, boolean requiresFence, long timeoutMillis)
      throws IOException {
    InitialLog log =
        InitialLog.createForSoleVoter(
            stateDirectory,
            voter.getName(),
            awaitMembers(voter, egress, stateDirectory, requiresFence, timeoutMillis));
    Directory directory = log.getState().getDirectory();
    Fence fence = new Fence(InitialLog.listVoters(stateDirectory));
    fence.addReply(voter.getName(), MarkStore.encodeFenceReply(stateDirectory));
    Deadline deadline = Deadline.afterMillis(timeoutMillis);
    TemporaryTransport.runAction(
        voter,
        new MemberDirectory(stateDirectory, directory),
        egress,
        transport -> {
          informMembers(transport, directory, fence);
          while (requiresFence && !fence.listAwaitedMembers().isEmpty()) {
            if (deadline.isExpired()) {
              throw createFenceError(
                  fence,
                  "The log is unchanged, but other members have stored the recovery and refuse the former voters, so it must be completed");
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

  /**
   * Waits until the running members suffice for a fence, without changing any of them.
   *
   * @return the highest versions that they have seen
   */
  private static Versions awaitMembers(
      Identity voter, Egress egress, Path stateDirectory, boolean requiresFence, long timeoutMillis)
      throws IOException {
    Directory directory = InitialLog.readDirectory(stateDirectory);
    LogPosition lastPosition = InitialLog.readLastPosition(stateDirectory);
    byte[] localMarks = MarkStore.encodeFenceReply(stateDirectory);
    List<String> formerVoters = directory.listVoters().stream().map(Member::name).toList();
    List<String> members =
        directory.rankMembers(voter.getName()).stream().map(Member::name).toList();
    Deadline deadline = Deadline.afterMillis(timeoutMillis);
    return TemporaryTransport.runAction(
        voter,
        new MemberDirectory(stateDirectory, directory),
        egress,
        transport -> {
          // A member that no longer knows this voter is the most specific cause of a refusal.
          readMarkReplies(transport, directory, members, requiresFence);
          Map<String, byte[]> marksByMember = new HashMap<>();
          while (true) {
            new RunningVoterCheck(transport, directory, lastPosition).checkVoters();
            if (requiresFence) {
              marksByMember.putAll(
                  Tasks.collectReplies(
                      members.stream().filter(name -> !marksByMember.containsKey(name)).toList(),
                      member -> fetchMarks(transport, member)));
            }
            Map<String, WitnessProto.MarkReply> replies =
                readMarkReplies(transport, directory, members, requiresFence);
            marksByMember.keySet().retainAll(replies.keySet());
            Fence fence = new Fence(formerVoters);
            fence.addReply(voter.getName(), localMarks);
            marksByMember.forEach(fence::addReply);
            if (!requiresFence || fence.listAwaitedMembers().isEmpty()) {
              return replies.values().stream()
                  .map(reply -> new Versions(reply.getSeenVersion(), reply.getSeenDataVersion()))
                  .max(Versions::compareTo)
                  .orElse(new Versions(0, 0));
            }
            if (deadline.isExpired()) {
              throw createFenceError(fence, "The log and the other members are unchanged");
            }
            Tasks.sleepMillis(RETRY_MILLIS);
          }
        });
  }

  /**
   * Returns the reply of {@code member} to a fence with its own directory, which changes nothing.
   * No other request returns the marks of all voters.
   */
  private static CompletableFuture<byte[]> fetchMarks(Transport transport, String member) {
    return sendRequest(transport, member, Protocol.DIRECTORY, Protocol.encodeEmptyRequest())
        .thenCompose(directory -> sendRequest(transport, member, Protocol.FENCE, directory));
  }

  private static CompletableFuture<byte[]> sendRequest(
      Transport transport, String member, MessageType type, byte[] payload) {
    return transport.sendRequest(
        member, type, payload, Deadline.afterMillis(REQUEST_TIMEOUT_MILLIS));
  }

  private static Map<String, WitnessProto.MarkReply> readMarkReplies(
      Transport transport, Directory directory, List<String> members, boolean requiresFence) {
    byte[] request =
        WitnessProto.MarkRequest.newBuilder()
            .setDirectoryVersion(directory.version())
            .build()
            .toByteArray();
    Map<String, WitnessProto.MarkReply> replies =
        Tasks.collectReplies(
            members,
            member ->
                sendRequest(transport, member, Protocol.MARK, request)
                    .thenApply(
                        reply -> Messages.parseMessage(WitnessProto.MarkReply.parser(), reply)));
    replies.forEach(
        (member, reply) -> {
          if (requiresFence && reply.getIsFenced()) {
            throw new PeerQueryException(
                ErrorCode.FORBIDDEN,
                "peer '%s' has a later directory, in which '%s' is no voter, and would refuse this recovery. The log is unchanged. Run the command at a current voter. If none has a log, add --without-fence, and then copy registry/members to each stopped member"
                    .formatted(member, transport.getLocalName()));
          }
        });
    return replies;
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

  private static PeerQueryException createFenceError(Fence fence, String outcome) {
    return new PeerQueryException(
        ErrorCode.UNAVAILABLE,
        "the former voters could still form a majority, because too few of %s answered. %s. Start those members, but no voter, and repeat the command here; if they are gone for good, add --without-fence. If a voter has run meanwhile, first compare the logs again"
            .formatted(fence.listMembersToStart(), outcome));
  }
}
