package org.peerquery.coordinate;

import static org.peerquery.wire.Messages.parseMessage;

import com.google.protobuf.ByteString;
import org.peerquery.coordinate.coverage.CoverageForm;
import org.peerquery.proto.ServiceProto;
import org.peerquery.transport.Message;
import org.peerquery.transport.MessageType;
import org.peerquery.wire.EnumCodec;
import org.peerquery.wire.Messages;

/**
 * The message from an asking peer to a coordinator.
 *
 * @param mayDecline whether the asker has another coordinator to try if this one is busy or
 *     starting
 * @param namesId the id of the name table that the asker holds
 */
record ForwardedQuery(QueryCall call, boolean mayDecline, ByteString namesId) {
  static final MessageType TYPE = new MessageType(48, "forward_query", true);
  private static final EnumCodec<QueryRequest.Kind, ServiceProto.ForwardedQuery.Kind> KINDS =
      new EnumCodec<>(QueryRequest.Kind.class, ServiceProto.ForwardedQuery.Kind.class);

  /** The asker is the authenticated sender, so no peer can spend another's share of admission. */
  static ForwardedQuery decodeMessage(Message message) {
    var query = parseMessage(ServiceProto.ForwardedQuery.parser(), message.payload());
    QueryRequest request =
        new QueryRequest(
            KINDS.decodeConstant(query.getKind()),
            message.sender(),
            query.getClientId(),
            query.getBody().toByteArray(),
            System.nanoTime(),
            /* acceptsGzip= */ false);
    return new ForwardedQuery(
        new QueryCall(query.getQueryId(), request, QueryBody.parseBody(request.body())),
        query.getMayDecline(),
        query.getNamesId());
  }

  /** Omits the name table if the asker holds it. */
  byte[] encodeReply(ServiceProto.QueryReply reply) {
    return reply.hasCoverage() && reply.getCoverage().getNamesId().equals(namesId)
        ? reply.toBuilder()
            .setCoverage(reply.getCoverage().toBuilder().clearNames())
            .build()
            .toByteArray()
        : reply.toByteArray();
  }

  byte[] encodePayload() {
    // Only the asker acts on the form, and a coordinator of release 0 refuses this one.
    byte[] body =
        call.body().coverageForm() == CoverageForm.REFERENCE
            ? QueryBody.removeCoverageField(call.request().body())
            : call.request().body();
    return ServiceProto.ForwardedQuery.newBuilder()
        .setQueryId(call.id())
        .setKind(KINDS.encodeConstant(call.request().kind()))
        .setBody(Messages.wrapBytes(body))
        .setClientId(call.request().clientId())
        .setNamesId(namesId)
        .setMayDecline(mayDecline)
        .build()
        .toByteArray();
  }
}
