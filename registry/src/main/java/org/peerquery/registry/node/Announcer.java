package org.peerquery.registry.node;

import static org.peerquery.wire.Messages.convertAll;
import static org.peerquery.wire.Messages.parseMessage;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.transport.Address;
import org.peerquery.transport.Member;
import org.peerquery.transport.Message;
import org.peerquery.transport.Role;
import org.peerquery.transport.Transport;

/**
 * Tells other members what they cannot learn from the voters in their directory: that this member
 * has moved while no majority can save its address, or that it is the only voter, as after {@code
 * peer recover}. The latter reaches the members that were down when the former voters were fenced.
 * Thread-safe.
 */
final class Announcer implements AutoCloseable {
  private static final long INTERVAL_MILLIS = 3_000;

  private final Transport transport;
  private final ScheduledExecutorService timer;
  private final MemberDirectory directory;
  private final DirectoryFollower follower;
  private final AtomicBoolean hasStarted = new AtomicBoolean();
  private final Set<String> uninformedMembers = ConcurrentHashMap.newKeySet();
  private volatile long savedVersion = Long.MAX_VALUE;
  private volatile boolean closed;

  Announcer(
      Transport transport,
      ScheduledExecutorService timer,
      MemberDirectory directory,
      DirectoryFollower follower) {
    this.transport = transport;
    this.timer = timer;
    this.directory = directory;
    this.follower = follower;
  }

  /**
   * Starts to announce this process's address, if that is necessary. Only the first call counts. It
   * stops if the directory lists another address than {@code replaced}, since a process with the
   * same key may run there.
   */
  void startAnnouncing(Address address, @Nullable Address replaced) {
    if (hasStarted.compareAndSet(false, true)) {
      follower.storeLocalAddress(address);
      if (directory.listVoterNames().equals(List.of(transport.getLocalName()))) {
        directory.listMembers().forEach(member -> uninformedMembers.add(member.name()));
      }
      sendRound(address, replaced);
    }
  }

  /** Records that {@code version} has this process's address, so a later one is not overridden. */
  void recordSavedAddress(long version) {
    savedVersion = version;
  }

  /** Replies with the addresses that others have announced, since two moved members share none. */
  CompletableFuture<byte[]> handleAnnouncement(Message message) {
    var announcement = parseMessage(RegistryProto.Announcement.parser(), message.payload());
    Member saved = directory.findSavedMember(message.sender());
    boolean isOutdated =
        saved != null
            && announcement.hasReplaced()
            && announcement.getDirectoryVersion() < directory.getVersion()
            && !Member.fromProto(announcement.getReplaced()).address().equals(saved.address());
    if (!isOutdated) {
      directory.overrideAddress(
          message.sender(),
          new Address(
              announcement.getHost(), announcement.getPort(), announcement.getGatewaysList()),
          true);
    }
    CompletableFuture<?> fetch =
        directory.hasRole(message.sender(), Role.VOTER)
            ? follower.fetchVersion(message.sender(), announcement.getDirectoryVersion())
            : CompletableFuture.completedFuture(true);
    return fetch.handle(
        (_, _) ->
            RegistryProto.AnnouncementReply.newBuilder()
                .addAllMovedMembers(convertAll(directory.listMovedMembers(), Member::toProto))
                .setDirectoryVersion(directory.getVersion())
                .build()
                .toByteArray());
  }

  @Override
  public void close() {
    closed = true;
  }

  private void sendRound(Address address, @Nullable Address replaced) {
    long version = directory.getVersion();
    Member saved = directory.findSavedMember(transport.getLocalName());
    if (saved == null || closed) {
      return;
    }
    if (!saved.address().equals(address)) {
      if (version > savedVersion || (replaced != null && !saved.address().equals(replaced))) {
        hasStarted.set(false);
        return;
      }
      (saved.hasRole(Role.VOTER) ? directory.listMembers() : directory.getDirectory().listVoters())
          .forEach(member -> uninformedMembers.add(member.name()));
    }
    uninformedMembers.removeIf(member -> directory.findMember(member) == null);
    if (!uninformedMembers.isEmpty()) {
      var announcement = createAnnouncement(address, saved, version);
      uninformedMembers.forEach(member -> sendAnnouncement(member, announcement));
      Tasks.scheduleUnlessDone(
          new CompletableFuture<>(), timer, INTERVAL_MILLIS, () -> sendRound(address, replaced));
    }
  }

  /** {@code saved} is the sender's entry in {@code version} of the directory. */
  static RegistryProto.Announcement createAnnouncement(
      Address address, Member saved, long version) {
    return RegistryProto.Announcement.newBuilder()
        .setHost(address.host())
        .setPort(address.port())
        .addAllGateways(address.gateways())
        .setReplaced(saved.toProto())
        .setDirectoryVersion(version)
        .build();
  }

  private void sendAnnouncement(String member, RegistryProto.Announcement announcement) {
    var _ =
        transport
            .sendRequest(
                member,
                Protocol.ANNOUNCE,
                announcement.toByteArray(),
                Deadline.afterMillis(INTERVAL_MILLIS))
            .thenAccept(
                payload -> {
                  var reply = parseMessage(RegistryProto.AnnouncementReply.parser(), payload);
                  for (Member moved : convertAll(reply.getMovedMembersList(), Member::fromProto)) {
                    if (directory.hasRole(moved.name(), Role.VOTER)
                        && !moved.name().equals(transport.getLocalName())) {
                      directory.overrideAddress(moved.name(), moved.address(), false);
                    }
                  }
                  if (reply.getDirectoryVersion() >= announcement.getDirectoryVersion()
                      || !directory.hasRole(transport.getLocalName(), Role.VOTER)) {
                    uninformedMembers.remove(member);
                  }
                });
  }
}
