package org.peerquery.registry.protocol;

import static org.peerquery.wire.Messages.parseMessage;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.SavedChange;
import org.peerquery.registry.state.Directory;
import org.peerquery.transport.ErrorCodec;
import org.peerquery.transport.Member;
import org.peerquery.wire.Messages;

/** A voter's answer to a {@link ChangeRequest}. */
public sealed interface ChangeReply {
  /**
   * A majority of the voters has applied the change.
   *
   * @param directory the members, for a sender that has just joined
   */
  record Saved(SavedChange change, @Nullable Directory directory) implements ChangeReply {}

  /** The change was not saved, and a retry would not help. */
  record Refused(ErrorCode code, String message) implements ChangeReply {}

  /**
   * The sender should repeat the request, at {@code leader} if that is known.
   *
   * @param fencingToken the token that the request asked for, or {@link ChangeRequest#NO_TOKEN}
   */
  record Retry(@Nullable Member leader, boolean mayBeSaved, String reason, long fencingToken)
      implements ChangeReply {
    public Retry(@Nullable Member leader, boolean mayBeSaved, String reason) {
      this(leader, mayBeSaved, reason, ChangeRequest.NO_TOKEN);
    }
  }

  static ChangeReply decodeReply(byte[] payload) {
    return fromProto(parseMessage(RegistryProto.ChangeReply.parser(), payload));
  }

  static ChangeReply fromProto(RegistryProto.ChangeReply reply) {
    return switch (reply.getOutcomeCase()) {
      case SAVED -> {
        var saved = reply.getSaved();
        yield new Saved(
            new SavedChange(
                saved.getVersion(), saved.getDataVersion(), List.copyOf(saved.getWarningsList())),
            saved.hasDirectory() ? Directory.fromProto(saved.getDirectory()) : null);
      }
      case REFUSED ->
          new Refused(ErrorCodec.decodeCode(reply.getRefused()), reply.getRefused().getMessage());
      case RETRY -> {
        var retry = reply.getRetry();
        yield new Retry(
            retry.hasLeader() ? Member.fromProto(retry.getLeader()) : null,
            retry.getMayBeSaved(),
            retry.getReason(),
            retry.getFencingToken());
      }
      case OUTCOME_NOT_SET -> throw Messages.createUnknownError("outcome of a change");
    };
  }

  default byte[] encodeReply() {
    return toProto().toByteArray();
  }

  default RegistryProto.ChangeReply toProto() {
    RegistryProto.ChangeReply.Builder reply = RegistryProto.ChangeReply.newBuilder();
    switch (this) {
      case Saved saved -> {
        var encoded =
            reply
                .getSavedBuilder()
                .setVersion(saved.change().version())
                .setDataVersion(saved.change().dataVersion())
                .addAllWarnings(saved.change().warnings());
        Optional.ofNullable(saved.directory())
            .map(Directory::toProto)
            .ifPresent(encoded::setDirectory);
      }
      case Refused refused ->
          reply.setRefused(ErrorCodec.encodeError(refused.code(), refused.message()));
      case Retry retry -> {
        var encoded =
            reply
                .getRetryBuilder()
                .setMayBeSaved(retry.mayBeSaved())
                .setReason(retry.reason())
                .setFencingToken(retry.fencingToken());
        Optional.ofNullable(retry.leader()).map(Member::toProto).ifPresent(encoded::setLeader);
      }
    }
    return reply.build();
  }
}
