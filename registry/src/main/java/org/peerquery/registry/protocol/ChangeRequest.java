package org.peerquery.registry.protocol;

import static org.peerquery.wire.Messages.parseMessage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.RemovalMode;
import org.peerquery.registry.state.ManifestDelta;
import org.peerquery.transport.Address;
import org.peerquery.transport.Member;
import org.peerquery.transport.Offer;
import org.peerquery.wire.LayoutCodec;
import org.peerquery.wire.Messages;

/**
 * A command with the random id that all its retries share.
 *
 * @param hasPendingAttempt whether an earlier attempt had no known outcome, and may still arrive
 * @param fencingToken from the leader, or {@link #NO_TOKEN} to ask for one
 * @param seen the newest state that the sender has seen
 */
public record ChangeRequest(
    long requestId,
    boolean hasPendingAttempt,
    ChangeCommand command,
    long fencingToken,
    VersionStamp seen) {
  public static final long NO_TOKEN = 0;

  /** The limit on an encoded request, which bounds a log entry. */
  public static final int MAX_BYTES = 2 << 20;

  public ChangeRequest(long requestId, boolean hasPendingAttempt, ChangeCommand command) {
    this(requestId, hasPendingAttempt, command, NO_TOKEN, VersionStamp.NONE);
  }

  public static ChangeRequest decodeRequest(byte[] payload) {
    checkSize(payload);
    RegistryProto.ChangeRequest request =
        parseMessage(RegistryProto.ChangeRequest.parser(), payload);
    return new ChangeRequest(
        request.getRequestId(),
        request.getHasPendingAttempt(),
        decodeCommand(request),
        request.getFencingToken(),
        VersionStamp.fromProto(request.getSeen()));
  }

  public ChangeRequest replaceToken(long token) {
    return new ChangeRequest(requestId, hasPendingAttempt, command, token, seen);
  }

  public byte[] encodeRequest() {
    byte[] payload =
        encodeCommand()
            .setFencingToken(fencingToken)
            .setSeen(seen.toProto())
            .setRequestId(requestId)
            .setHasPendingAttempt(hasPendingAttempt)
            .build()
            .toByteArray();
    checkSize(payload);
    return payload;
  }

  private static void checkSize(byte[] payload) {
    if (payload.length > MAX_BYTES) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "the change takes "
              + payload.length
              + " bytes, and the limit is "
              + MAX_BYTES
              + "; split it into smaller changes");
    }
  }

  private RegistryProto.ChangeRequest.Builder encodeCommand() {
    RegistryProto.ChangeRequest.Builder request = RegistryProto.ChangeRequest.newBuilder();
    switch (command) {
      case ChangeCommand.PutMappings put -> {
        var encoded =
            request
                .getPutMappingsBuilder()
                .setReportsWarnings(put.reportsWarnings())
                .addAllDeletedNames(put.deletedNames());
        put.sqlByName()
            .forEach((name, sql) -> encoded.addMappingsBuilder().setName(name).setSql(sql));
        put.ifMatch().ifPresent(encoded::setIfMatch);
      }
      case ChangeCommand.DeleteMapping delete -> {
        var encoded = request.getDeleteMappingBuilder().setName(delete.name());
        delete.ifMatch().ifPresent(encoded::setIfMatch);
      }
      case ChangeCommand.SuspendMapping suspend ->
          request.getSuspendMappingBuilder().setName(suspend.name()).setReason(suspend.reason());
      case ChangeCommand.PublishLayout publish ->
          request.getPublishLayoutBuilder().setLayout(LayoutCodec.encodeLayout(publish.layout()));
      case ChangeCommand.CommitManifest commit ->
          request
              .getCommitManifestBuilder()
              .setBaseVersion(commit.baseVersion())
              .setManifest(ManifestDelta.encodeManifest(commit.draft()))
              .setLayout(LayoutCodec.encodeLayout(commit.layout()));
      case ChangeCommand.AssignMirrors assign ->
          request
              .getAssignMirrorsBuilder()
              .setOwner(assign.owner())
              .setBaseRevision(assign.baseRevision())
              .addAllMirrors(assign.mirrors());
      case ChangeCommand.ReportCopy report ->
          request
              .getReportCopyBuilder()
              .setOwner(report.owner())
              .setSnapshotId(report.snapshotId())
              .setHoldsCopy(report.holdsCopy());
      case ChangeCommand.OfferCapacity offer ->
          request.getOfferCapacityBuilder().setByteCount(offer.byteCount());
      case ChangeCommand.PublishAddress publish -> {
        var encoded = encodeAddress(publish.address());
        if (publish.replaced() != null) {
          encoded.setReplaced(encodeAddress(publish.replaced()));
        }
        request.setPublishAddress(encoded);
      }
      case ChangeCommand.Invite invite ->
          request
              .getInviteBuilder()
              .setPeer(invite.peer())
              .setSecretDigest(invite.secretDigest())
              .setReplacesKey(invite.replacesKey());
      case ChangeCommand.RevokeInvitation revoke ->
          request.getRevokeInvitationBuilder().setId(revoke.id());
      case ChangeCommand.RevokeTokens revoke ->
          request.getRevokeTokensBuilder().setOwner(revoke.owner()).addAllTokenIds(revoke.ids());
      case ChangeCommand.Join join ->
          request
              .getJoinBuilder()
              .setSecret(join.secret())
              .setReleaseNumber(join.releaseNumber())
              .setHost(join.address().host())
              .setPort(join.address().port())
              .addAllGateways(join.address().gateways());
      case ChangeCommand.RemoveMember remove ->
          request
              .getRemoveMemberBuilder()
              .setPeer(remove.peer())
              .setMinVoterCount(remove.minVoterCount())
              .setKeepsMappings(remove.mode() == RemovalMode.KEEP)
              .setRefusesCut(remove.mode() == RemovalMode.DELETE_UNLESS_NEEDED);
      case ChangeCommand.RecordReleases record ->
          request.getRecordReleasesBuilder().putAllNumbersByMember(record.numbersByMember());
      case ChangeCommand.PublishOffer publish -> request.setPublishOffer(publish.offer().toProto());
      case ChangeCommand.ApproveRole approve ->
          request
              .getApproveRoleBuilder()
              .setPeer(approve.peer())
              .setRole(Member.ROLES.encodeConstant(approve.role()));
      case ChangeCommand.SetRole set -> {
        var encoded =
            request
                .getSetRoleBuilder()
                .setPeer(set.peer())
                .setRole(Member.ROLES.encodeConstant(set.role()))
                .setGranted(set.granted());
        set.baseDirectoryVersion().ifPresent(encoded::setBaseDirectoryVersion);
      }
    }
    return request;
  }

  private static RegistryProto.PublishAddress.Builder encodeAddress(Address address) {
    return RegistryProto.PublishAddress.newBuilder()
        .setHost(address.host())
        .setPort(address.port())
        .addAllGateways(address.gateways());
  }

  private static Address decodeAddress(RegistryProto.PublishAddress address) {
    return new Address(address.getHost(), address.getPort(), address.getGatewaysList());
  }

  private static ChangeCommand decodeCommand(RegistryProto.ChangeRequest request) {
    return switch (request.getCommandCase()) {
      case PUT_MAPPINGS -> {
        var put = request.getPutMappings();
        Map<String, String> sqlByName = new HashMap<>();
        put.getMappingsList()
            .forEach(mapping -> sqlByName.put(mapping.getName(), mapping.getSql()));
        yield new ChangeCommand.PutMappings(
            sqlByName,
            put.hasIfMatch() ? OptionalLong.of(put.getIfMatch()) : OptionalLong.empty(),
            put.getReportsWarnings(),
            Set.copyOf(put.getDeletedNamesList()));
      }
      case DELETE_MAPPING -> {
        var delete = request.getDeleteMapping();
        yield new ChangeCommand.DeleteMapping(
            delete.getName(),
            delete.hasIfMatch() ? OptionalLong.of(delete.getIfMatch()) : OptionalLong.empty());
      }
      case SUSPEND_MAPPING ->
          new ChangeCommand.SuspendMapping(
              request.getSuspendMapping().getName(), request.getSuspendMapping().getReason());
      case PUBLISH_LAYOUT ->
          new ChangeCommand.PublishLayout(
              LayoutCodec.decodeLayout(request.getPublishLayout().getLayout()));
      case COMMIT_MANIFEST -> {
        var commit = request.getCommitManifest();
        yield new ChangeCommand.CommitManifest(
            commit.getBaseVersion(),
            ManifestDelta.decodeManifest(commit.getManifest()),
            LayoutCodec.decodeLayout(commit.getLayout()));
      }
      case ASSIGN_MIRRORS -> {
        var assign = request.getAssignMirrors();
        yield new ChangeCommand.AssignMirrors(
            assign.getOwner(), assign.getBaseRevision(), List.copyOf(assign.getMirrorsList()));
      }
      case REPORT_COPY -> {
        var report = request.getReportCopy();
        yield new ChangeCommand.ReportCopy(
            report.getOwner(), report.getSnapshotId(), report.getHoldsCopy());
      }
      case OFFER_CAPACITY ->
          new ChangeCommand.OfferCapacity(request.getOfferCapacity().getByteCount());
      case PUBLISH_ADDRESS -> {
        var publish = request.getPublishAddress();
        yield new ChangeCommand.PublishAddress(
            decodeAddress(publish),
            publish.hasReplaced() ? decodeAddress(publish.getReplaced()) : null);
      }
      case INVITE -> {
        var invite = request.getInvite();
        yield new ChangeCommand.Invite(
            invite.getPeer(), invite.getSecretDigest(), invite.getReplacesKey());
      }
      case REVOKE_INVITATION ->
          new ChangeCommand.RevokeInvitation(request.getRevokeInvitation().getId());
      case REVOKE_TOKENS ->
          new ChangeCommand.RevokeTokens(
              request.getRevokeTokens().getOwner(), request.getRevokeTokens().getTokenIdsList());
      case JOIN -> {
        var join = request.getJoin();
        yield new ChangeCommand.Join(
            join.getSecret(),
            new Address(join.getHost(), join.getPort(), join.getGatewaysList()),
            join.getReleaseNumber());
      }
      case REMOVE_MEMBER -> {
        var remove = request.getRemoveMember();
        yield new ChangeCommand.RemoveMember(
            remove.getPeer(),
            remove.getKeepsMappings()
                ? RemovalMode.KEEP
                : remove.getRefusesCut() ? RemovalMode.DELETE_UNLESS_NEEDED : RemovalMode.DELETE,
            remove.getMinVoterCount());
      }
      case SET_ROLE -> {
        var set = request.getSetRole();
        yield new ChangeCommand.SetRole(
            set.getPeer(),
            Member.ROLES.decodeConstant(set.getRole()),
            set.getGranted(),
            set.hasBaseDirectoryVersion()
                ? OptionalLong.of(set.getBaseDirectoryVersion())
                : OptionalLong.empty());
      }
      case APPROVE_ROLE ->
          new ChangeCommand.ApproveRole(
              request.getApproveRole().getPeer(),
              Member.ROLES.decodeConstant(request.getApproveRole().getRole()));
      case RECORD_RELEASES ->
          new ChangeCommand.RecordReleases(request.getRecordReleases().getNumbersByMemberMap());
      case PUBLISH_OFFER ->
          new ChangeCommand.PublishOffer(Offer.fromProto(request.getPublishOffer()));
      case COMMAND_NOT_SET -> throw Messages.createUnknownError("registry command");
    };
  }
}
