package org.peerquery.mirror;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.peerquery.proto.MirrorProto;
import org.peerquery.registry.Registry;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;
import org.peerquery.transport.Transport;
import org.peerquery.wire.Messages;

/**
 * Learns of an owner's manifest for a mirror that may be partitioned from the voters. Thread-safe.
 */
final class ManifestProbe {
  private static final MirrorProto.ProbeReply NO_REPLY =
      MirrorProto.ProbeReply.getDefaultInstance();

  private final Transport transport;
  private final Registry registry;

  ManifestProbe(Transport transport, Registry registry) {
    this.transport = transport;
    this.registry = registry;
  }

  /**
   * Asks {@code owner}. If that is down or has left, and the voters do not answer either, a random
   * member asks them instead. The reply is empty if nobody has supplied a manifest.
   */
  CompletableFuture<MirrorProto.ProbeReply> probeManifest(String owner) {
    return sendProbe(owner, owner, /* readsRegistry= */ false)
        .thenCompose(
            reply ->
                reply.getManifestRevision() > 0
                    ? CompletableFuture.completedFuture(reply)
                    : registry
                        .readManifests(owner, MirrorProtocol.createRegistryDeadline())
                        .thenApply(_ -> NO_REPLY)
                        .exceptionallyCompose(_ -> probeRandomMember(owner)));
  }

  private CompletableFuture<MirrorProto.ProbeReply> probeRandomMember(String owner) {
    List<String> names =
        registry.getAddressBook().listMembers().stream()
            .filter(member -> !member.roles().contains(Role.VOTER))
            .map(Member::name)
            .filter(name -> !name.equals(owner) && !name.equals(transport.getLocalName()))
            .toList();
    return names.isEmpty()
        ? CompletableFuture.completedFuture(NO_REPLY)
        : sendProbe(
            names.get(ThreadLocalRandom.current().nextInt(names.size())),
            owner,
            /* readsRegistry= */ true);
  }

  private CompletableFuture<MirrorProto.ProbeReply> sendProbe(
      String member, String owner, boolean readsRegistry) {
    byte[] request =
        MirrorProto.ProbeRequest.newBuilder()
            .setOwner(owner)
            .setReadsRegistry(readsRegistry)
            .build()
            .toByteArray();
    return transport
        .sendRequest(member, MirrorProtocol.PROBE, request, MirrorProtocol.createRegistryDeadline())
        .thenApply(bytes -> Messages.parseMessage(MirrorProto.ProbeReply.parser(), bytes))
        .exceptionally(_ -> NO_REPLY);
  }
}
