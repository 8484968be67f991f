package org.peerquery.registry.protocol;

import static org.peerquery.wire.Messages.convertAll;
import static org.peerquery.wire.Messages.parseMessage;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.state.RecordFile;
import org.peerquery.registry.state.Revision;
import org.peerquery.registry.upgrade.Version1Files;
import org.peerquery.security.Secrets;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;

/**
 * All that a process needs to join as {@code peer}. The voters' fingerprints in it authenticate the
 * network to the joining peer, and {@code secret} authenticates the joining peer to the network.
 *
 * @param members the voters, and the gateways through which they can be reached
 */
public record Invitation(String peer, String secret, List<Member> members) {
  public static final Duration LIFETIME = Duration.ofDays(7);

  private static final String PREFIX = "pq_";
  private static final int ID_BYTES = 8;

  public Invitation {
    members = List.copyOf(members);
  }

  public static String computeDigest(String secret) {
    return Secrets.computeDigest(secret.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the name of an invitation in listings, which is safe in a URL and as an argument. */
  public static String computeId(String secretDigest) {
    byte[] digest = Base64.getUrlDecoder().decode(computeDigest(secretDigest));
    return HexFormat.of().formatHex(digest, 0, ID_BYTES);
  }

  public static boolean canRevoke(Member member, Revision invitation) {
    return member.hasRole(Role.VOTER) || member.name().equals(invitation.author());
  }

  /** Parses {@code text}, ignoring the white space and the BOM that mail and editors add. */
  public static Invitation parseInvitation(String text) {
    String compact = text.replaceAll("[\\s\\h\\uFEFF]", "");
    try {
      if (!compact.startsWith(PREFIX)) {
        throw new IllegalArgumentException("it does not start with " + PREFIX);
      }
      RecordFile file =
          RecordFile.decodeFile(
              Base64.getUrlDecoder().decode(compact.substring(PREFIX.length())), "the invitation");
      if (file.records().size() != 1) {
        throw new IllegalArgumentException("it is incomplete or altered");
      }
      RegistryProto.Invitation invitation =
          parseMessage(
              RegistryProto.Invitation.parser(), Version1Files.upgradeInvitation(file).getFirst());
      return new Invitation(
          invitation.getPeer(),
          invitation.getSecret(),
          convertAll(invitation.getVotersList(), Member::fromProto));
    } catch (IllegalArgumentException e) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "the invitation is invalid ("
              + e.getMessage()
              + "); copy the whole output of 'peerquery peer invite'",
          e);
    }
  }

  public String formatInvitation() {
    byte[] payload =
        RegistryProto.Invitation.newBuilder()
            .setPeer(peer)
            .setSecret(secret)
            .addAllVoters(convertAll(members, Member::toProto))
            .build()
            .toByteArray();
    return PREFIX
        + Base64.getUrlEncoder()
            .withoutPadding()
            .encodeToString(RecordFile.encodeFile(List.of(payload)));
  }

  @Override
  public String toString() {
    return "Invitation[peer=" + peer + "]";
  }
}
