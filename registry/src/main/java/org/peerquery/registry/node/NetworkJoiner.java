package org.peerquery.registry.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Release;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.ChangeReply;
import org.peerquery.registry.protocol.Invitation;
import org.peerquery.registry.state.Directory;
import org.peerquery.registry.voter.ReceiptSaltFile;
import org.peerquery.security.Identity;
import org.peerquery.transport.Address;
import org.peerquery.transport.Egress;
import org.peerquery.transport.HttpProxy;
import org.peerquery.transport.Member;

/** Joins a network with an invitation, before the peer's first start. */
public final class NetworkJoiner {
  private static final long TIMEOUT_MILLIS = 30_000;

  private NetworkJoiner() {}

  /**
   * Blocks until the join is saved and {@code stateDirectory} holds the member directory. Repeating
   * the call with the same {@code identity} is harmless.
   *
   * @param address where other members reach this peer's transport
   * @return the version of the join
   */
  public static long joinNetwork(
      String invitationText,
      Identity identity,
      Address address,
      @Nullable HttpProxy proxy,
      Path stateDirectory)
      throws IOException {
    Invitation invitation = Invitation.parseInvitation(invitationText);
    MemberDirectory contacts =
        new MemberDirectory(stateDirectory, new Directory(0, invitation.members()));
    checkSameNetwork(invitationText, stateDirectory);
    List<String> gateways =
        address.gateways().stream().filter(name -> contacts.findMember(name) != null).toList();
    if (address.usesGateways() && gateways.isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "the invitation has no address of %s; add one of %s to --gateway, or ask for an invitation from 'peerquery peer invite %s --gateway %s'"
              .formatted(
                  address,
                  String.join(", ", invitation.members().stream().map(Member::name).toList()),
                  invitation.peer(),
                  String.join(",", address.gateways())));
    }
    boolean isFirstJoin = !MemberDirectory.isStoredIn(stateDirectory);
    if (isFirstJoin) {
      SeenVersions.deleteFile(stateDirectory);
    }
    try (SeenVersions seenVersions = new SeenVersions(contacts)) {
      ChangeReply.Saved saved =
          TemporaryTransport.runAction(
              identity,
              contacts,
              new Egress(gateways, proxy),
              transport ->
                  new ChangeSender(
                          transport,
                          contacts,
                          seenVersions,
                          _ -> CompletableFuture.completedFuture(true))
                      .sendChange(
                          new ChangeCommand.Join(invitation.secret(), address, Release.NUMBER),
                          Deadline.afterMillis(TIMEOUT_MILLIS)));
      if (isFirstJoin) {
        new ReceiptSaltFile(stateDirectory).createSalt();
      }
      MemberDirectory.saveDirectory(stateDirectory, Objects.requireNonNull(saved.directory()));
      return saved.change().version();
    }
  }

  /**
   * Joins with the key in {@code keyFile}, or replaces that key if the invitation requires it. The
   * new key is durable before the voters pin it, so repeating an interrupted call completes it.
   */
  public static long joinWithKeyFile(
      String invitationText,
      Path keyFile,
      Address address,
      @Nullable HttpProxy proxy,
      Path stateDirectory)
      throws IOException {
    Identity identity = Identity.loadFile(keyFile);
    Path newKeyFile = keyFile.resolveSibling(keyFile.getFileName() + ".new");
    try {
      return joinNetwork(invitationText, identity, address, proxy, stateDirectory);
    } catch (PeerQueryException e) {
      boolean mayBeReplaced = e.getCode() == ErrorCode.FORBIDDEN && Files.exists(newKeyFile);
      if (e.getCode() != ErrorCode.PRECONDITION_FAILED && !mayBeReplaced) {
        throw e;
      }
    }
    Identity newIdentity = Identity.loadOrGenerate(newKeyFile, identity.getName());
    long version = joinNetwork(invitationText, newIdentity, address, proxy, stateDirectory);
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
    if (invitation.members().stream()
        .noneMatch(member -> knownKeys.contains(member.fingerprint()))) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          stateDirectory + " belongs to another network; join with a new state directory");
    }
  }
}
