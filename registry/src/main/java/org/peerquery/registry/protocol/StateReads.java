package org.peerquery.registry.protocol;

import static org.peerquery.wire.Messages.checkUnsigned;
import static org.peerquery.wire.Messages.convertAll;
import static org.peerquery.wire.Messages.parseMessage;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Manifests;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Versions;
import org.peerquery.proto.RegistryProto;
import org.peerquery.proto.StateProto;
import org.peerquery.registry.NetworkListing;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.Delta;
import org.peerquery.registry.state.ManifestDelta;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.state.Revision;
import org.peerquery.registry.state.StateCodec;
import org.peerquery.transport.Member;
import org.peerquery.wire.EnumCodec;

/** The reads that a voter answers from its applied state: request, answer and reply of each. */
public final class StateReads {
  private static final EnumCodec<Change.Kind, StateProto.KeyKind> KINDS =
      new EnumCodec<>(Change.Kind.class, StateProto.KeyKind.class);

  private StateReads() {}

  /**
   * A part of the delta from some version. While {@code oldestVersion} stays the same, the delta
   * only grows at its end, so an offset into it remains valid. Each page has all changed manifests.
   */
  public record DeltaPage(Delta delta, boolean isLast, OptionalLong baseHash, long manifestHash) {}

  public static byte[] encodeDeltaRequest(Versions base, int offset) {
    return RegistryProto.DeltaRequest.newBuilder()
        .setBaseVersion(base.version())
        .setBaseDataVersion(base.dataVersion())
        .setOffset(offset)
        .build()
        .toByteArray();
  }

  public static byte[] answerDelta(RegistryState state, byte[] payload) {
    var request = parseMessage(RegistryProto.DeltaRequest.parser(), payload);
    long baseVersion = request.getBaseVersion();
    OptionalLong baseHash = state.findVersionHash(baseVersion);
    // A base that the receiver cannot verify is replaced by the whole state.
    Delta delta =
        baseHash.isEmpty() && baseVersion < state.getVersion()
            ? state.createWholeDelta()
            : state.createDelta(new Versions(baseVersion, request.getBaseDataVersion()));
    List<Revision> revisions = delta.revisions();
    List<Revision> remaining =
        revisions.subList(
            Math.min(checkUnsigned(request.getOffset()), revisions.size()), revisions.size());
    List<Revision> page = takePage(remaining);
    var reply = RegistryProto.DeltaPage.newBuilder();
    baseHash.ifPresent(reply::setBaseHash);
    return reply
        .setDelta(StateCodec.encodeDelta(delta.replaceRevisions(page)))
        .setManifestHash(state.getManifestHash())
        .setIsLast(page.size() == remaining.size())
        .build()
        .toByteArray();
  }

  public static DeltaPage decodeDeltaPage(byte[] reply) {
    var page = parseMessage(RegistryProto.DeltaPage.parser(), reply);
    return new DeltaPage(
        StateCodec.decodeDelta(page.getDelta()),
        page.getIsLast(),
        page.hasBaseHash() ? OptionalLong.of(page.getBaseHash()) : OptionalLong.empty(),
        page.getManifestHash());
  }

  /** Encodes a read of the manifests that name {@code member}, or of all if that is null. */
  public static byte[] encodeManifestsRequest(long minDataVersion, @Nullable String member) {
    var request = RegistryProto.ManifestsRequest.newBuilder().setMinDataVersion(minDataVersion);
    Optional.ofNullable(member).ifPresent(request::setMember);
    return request.build().toByteArray();
  }

  public static byte[] answerManifests(RegistryState state, byte[] payload) {
    var request = parseMessage(RegistryProto.ManifestsRequest.parser(), payload);
    Manifests manifests = state.getManifests();
    if (manifests.dataVersion() < request.getMinDataVersion()) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "data version "
              + request.getMinDataVersion()
              + " has not reached this replica, which is at "
              + manifests.dataVersion());
    }
    return new ManifestDelta(
            0,
            manifests.dataVersion(),
            manifests.byMember().values().stream()
                .filter(
                    manifest ->
                        !request.hasMember() || manifest.involvesMember(request.getMember()))
                .toList())
        .toProto()
        .toByteArray();
  }

  public static Manifests decodeManifests(byte[] reply) {
    return ManifestDelta.fromProto(parseMessage(StateProto.ManifestDelta.parser(), reply))
        .applyTo(Manifests.EMPTY);
  }

  public static byte[] encodeHistoryRequest(Change.Key key, long version, int maxRevisionCount) {
    return RegistryProto.HistoryRequest.newBuilder()
        .setKind(KINDS.encodeConstant(key.kind()))
        .setName(key.name())
        .setVersion(version)
        .setMaxRevisionCount(maxRevisionCount)
        .build()
        .toByteArray();
  }

  /** Answers with the newest revisions of a key that fit one page, oldest first. */
  public static byte[] answerHistory(RegistryState state, byte[] payload) {
    var request = parseMessage(RegistryProto.HistoryRequest.parser(), payload);
    Change.Key key = new Change.Key(KINDS.decodeConstant(request.getKind()), request.getName());
    List<Revision> newestFirst = state.listHistory(key, request.getVersion()).reversed();
    List<Revision> page =
        takePage(newestFirst.stream().limit(checkUnsigned(request.getMaxRevisionCount())).toList());
    return encodeHistory(page.reversed());
  }

  public static byte[] encodeInvitationsRequest(long version) {
    return RegistryProto.InvitationsRequest.newBuilder().setVersion(version).build().toByteArray();
  }

  /** Answers with the open invitations that {@code member} may revoke, as a history. */
  public static byte[] answerInvitations(RegistryState state, String member, byte[] request) {
    long version = parseMessage(RegistryProto.InvitationsRequest.parser(), request).getVersion();
    Member reader = state.findMember(member);
    return encodeHistory(
        state.listRevisionsInForce(version).stream()
            .filter(
                revision ->
                    revision.change() instanceof Change.InvitationChange
                        && reader != null
                        && Invitation.canRevoke(reader, revision))
            .toList());
  }

  private static byte[] encodeHistory(List<Revision> revisions) {
    return RegistryProto.History.newBuilder()
        .addAllRevisions(convertAll(revisions, StateCodec::encodeRevision))
        .build()
        .toByteArray();
  }

  public static List<Revision> decodeHistory(byte[] reply) {
    return convertAll(
        parseMessage(RegistryProto.History.parser(), reply).getRevisionsList(),
        StateCodec::decodeRevision);
  }

  public static byte[] encodeListingRequest(long version) {
    return RegistryProto.ListingRequest.newBuilder().setVersion(version).build().toByteArray();
  }

  public static byte[] answerListing(RegistryState state, byte[] request) {
    long version = parseMessage(RegistryProto.ListingRequest.parser(), request).getVersion();
    NetworkListing listing = state.listNetwork(version);
    return RegistryProto.Listing.newBuilder()
        .setVersion(version)
        .addAllPeers(listing.peers())
        .addAllMappings(convertAll(listing.mappings(), StateReads::encodeLink))
        .addAllDepartedPeers(listing.departedPeers())
        .addAllSuspendedMappings(convertAll(listing.suspendedMappings(), StateReads::encodeLink))
        .addAllDeletedMappings(convertAll(listing.deletedMappings(), StateReads::encodeLink))
        .addAllMembersWithoutLayout(listing.membersWithoutLayout())
        .build()
        .toByteArray();
  }

  public static NetworkListing decodeListing(byte[] reply) {
    var listing = parseMessage(RegistryProto.Listing.parser(), reply);
    return new NetworkListing(
        listing.getVersion(),
        listing.getPeersList(),
        convertAll(listing.getMappingsList(), StateReads::decodeLink),
        listing.getDepartedPeersList(),
        convertAll(listing.getSuspendedMappingsList(), StateReads::decodeLink),
        convertAll(listing.getDeletedMappingsList(), StateReads::decodeLink),
        listing.getMembersWithoutLayoutList());
  }

  private static RegistryProto.Listing.MappingLink encodeLink(NetworkListing.MappingLink link) {
    return RegistryProto.Listing.MappingLink.newBuilder()
        .setName(link.name())
        .setSource(link.source())
        .setTarget(link.target())
        .build();
  }

  private static NetworkListing.MappingLink decodeLink(RegistryProto.Listing.MappingLink link) {
    return new NetworkListing.MappingLink(link.getName(), link.getSource(), link.getTarget());
  }

  private static List<Revision> takePage(List<Revision> revisions) {
    int count = 0;
    for (long byteCount = 0; count < revisions.size() && byteCount < Protocol.PAGE_BYTES; count++) {
      byteCount += revisions.get(count).estimateByteCount();
    }
    return revisions.subList(0, count);
  }
}
