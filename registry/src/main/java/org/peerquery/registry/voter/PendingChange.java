package org.peerquery.registry.voter;

import java.util.concurrent.CompletableFuture;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.ChangeReply;
import org.peerquery.registry.protocol.ChangeRequest;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.transport.Member;
import org.peerquery.transport.Message;

/** A request that waits for the leader's serial validation. */
record PendingChange(Message message, ChangeRequest request, CompletableFuture<ChangeReply> reply) {
  ChangeCommand getCommand() {
    return request.command();
  }

  String getSender() {
    return message.sender();
  }

  boolean isFromMemberOf(RegistryState state) {
    Member member = state.findMember(message.sender());
    return member != null && member.fingerprint().equals(message.senderFingerprint());
  }
}
