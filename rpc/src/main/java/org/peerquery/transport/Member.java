package org.peerquery.transport;

import static org.peerquery.wire.Messages.checkIndex;
import static org.peerquery.wire.Messages.convertAll;

import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.proto.TransportProto;
import org.peerquery.wire.EnumCodec;

/**
 * One entry of the member directory.
 *
 * @param port the port of the peer-to-peer transport
 * @param fingerprint the fingerprint of the only public key that may act as {@code name}
 * @param mirrorCapacityBytes the disk space that it offers for the snapshots of others
 */
public record Member(
    String name,
    String host,
    int port,
    Set<Role> roles,
    String fingerprint,
    long mirrorCapacityBytes) {
  public static final EnumCodec<Role, TransportProto.Role> ROLES =
      new EnumCodec<>(Role.class, TransportProto.Role.class);

  private static final int PORT_COUNT = 65_536;

  public Member {
    roles = Set.copyOf(roles);
  }

  /** Creates a member that offers no capacity. */
  public Member(String name, String host, int port, Set<Role> roles, String fingerprint) {
    this(name, host, port, roles, fingerprint, 0);
  }

  public static Member fromProto(TransportProto.Member member) {
    return new Member(
        member.getName(),
        member.getHost(),
        checkIndex(member.getPort(), PORT_COUNT),
        member.getRolesList().stream()
            .flatMap(role -> Stream.ofNullable(ROLES.findConstant(role)))
            .collect(Collectors.toSet()),
        member.getFingerprint(),
        member.getMirrorCapacityBytes());
  }

  public TransportProto.Member toProto() {
    return TransportProto.Member.newBuilder()
        .setName(name)
        .setHost(host)
        .setPort(port)
        .addAllRoles(convertAll(new TreeSet<>(roles), ROLES::encodeConstant))
        .setFingerprint(fingerprint)
        .setMirrorCapacityBytes(mirrorCapacityBytes)
        .build();
  }

  /** Returns whether {@code other} has the same address and key, whatever its roles. */
  boolean hasSameEndpoint(@Nullable Member other) {
    return other != null
        && host.equals(other.host)
        && port == other.port
        && fingerprint.equals(other.fingerprint);
  }

  public Member replaceMirrorCapacity(long byteCount) {
    return new Member(name, host, port, roles, fingerprint, byteCount);
  }

  public boolean hasRole(Role role) {
    return roles.contains(role);
  }
}
