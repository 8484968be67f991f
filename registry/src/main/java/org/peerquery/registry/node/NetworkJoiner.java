package org.peerquery.registry.node;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.ChangeReply;
import org.peerquery.registry.protocol.Invitation;
import org.peerquery.registry.state.Directory;
import org.peerquery.security.Identity;
import org.peerquery.transport.EventLoops;
import org.peerquery.transport.Member;
import org.peerquery.transport.NettyTransport;

/** Joins a network with an invitation, before the peer's first start. */
public final class NetworkJoiner {
  private static final long TIMEOUT_MILLIS = 30_000;

  private NetworkJoiner() {}

  /**
   * Blocks until the join is saved and {@code stateDirectory} holds the member directory. Repeating
   * the call with the same {@code identity} is harmless.
   *
   * @param host with {@code port}, the address at which other members reach this peer's transport
   * @return the version of the join
   */
  public static long joinNetwork(
      String invitationText, Identity identity, String host, int port, Path stateDirectory)
      throws IOException {
    Invitation invitation = Invitation.parseInvitation(invitationText);
    MemberDirectory voters =
        new MemberDirectory(stateDirectory, new Directory(0, invitation.voters()));
    checkSameNetwork(invitationText, stateDirectory);
    EventLoopGroup eventLoops = EventLoops.createGroup(1);
    try (NettyTransport transport = new NettyTransport(identity, voters, eventLoops)) {
      ChangeReply.Saved saved =
          new ChangeSender(transport, voters, _ -> CompletableFuture.completedFuture(true))
              .sendChange(
                  new ChangeCommand.Join(invitation.secret(), host, port),
                  Deadline.afterMillis(TIMEOUT_MILLIS));
      MemberDirectory.saveDirectory(stateDirectory, Objects.requireNonNull(saved.directory()));
      return saved.change().version();
    } finally {
      var _ = eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  /**
   * Joins with the key in {@code keyFile}, or replaces that key if the invitation requires it. The
   * new key is durable before the voters pin it, so repeating an interrupted call completes it.
   */
  public static long joinWithKeyFile(
      String invitationText, Path keyFile, String host, int port, Path stateDirectory)
      throws IOException {
    Identity identity = Identity.loadFile(keyFile);
    Path newKeyFile = keyFile.resolveSibling(keyFile.getFileName() + ".new");
    try {
      return joinNetwork(invitationText, identity, host, port, stateDirectory);
    } catch (PeerQueryException e) {
      boolean mayBeReplaced = e.getCode() == ErrorCode.FORBIDDEN && Files.exists(newKeyFile);
      if (e.getCode() != ErrorCode.PRECONDITION_FAILED && !mayBeReplaced) {
        throw e;
      }
    }
    Identity newIdentity = Identity.loadOrGenerate(newKeyFile, identity.getName());
    long version = joinNetwork(invitationText, newIdentity, host, port, stateDirectory);
    newIdentity.saveFile(keyFile);
    Files.delete(newKeyFile);
    return version;
  }

  /**
   * Refuses a {@code stateDirectory} whose member directory knows none of the invitation's voters.
   */
  public static void checkSameNetwork(String invitationText, Path stateDirectory)
      throws IOException {
    Invitation invitation = Invitation.parseInvitation(invitationText);
    Set<String> knownKeys;
    try {
      knownKeys =
          MemberDirectory.loadDirectory(stateDirectory).listMembers().stream()
              .map(Member::fingerprint)
              .collect(Collectors.toSet());
    } catch (PeerQueryException missingOrDamagedFile) {
      return;
    }
    if (invitation.voters().stream().noneMatch(voter -> knownKeys.contains(voter.fingerprint()))) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          stateDirectory + " belongs to another network; join with a new state directory");
    }
  }
}
