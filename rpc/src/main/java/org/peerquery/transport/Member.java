package org.peerquery.transport;

import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/**
 * One entry of the member directory.
 *
 * @param port the port of the peer-to-peer transport
 * @param fingerprint the fingerprint of the only public key that may act as {@code name}
 */
public record Member(String name, String host, int port, Set<Role> roles, String fingerprint) {
  private static final int PORT_COUNT = 65_536;
  private static final Role[] ROLES = Role.values();

  public Member {
    roles = Set.copyOf(roles);
  }

  public static Member readFrom(ByteReader reader) {
    return new Member(
        reader.readString(),
        reader.readString(),
        reader.readIndex(PORT_COUNT),
        Set.copyOf(reader.readList(() -> reader.readEnum(ROLES))),
        reader.readString());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(name);
    writer.writeString(host);
    writer.writeVarint(port);
    writer.writeList(new TreeSet<>(roles), writer::writeEnum);
    writer.writeString(fingerprint);
  }

  /** Returns whether {@code other} has the same address and key, whatever its roles. */
  boolean hasSameEndpoint(@Nullable Member other) {
    return other != null
        && host.equals(other.host)
        && port == other.port
        && fingerprint.equals(other.fingerprint);
  }

  public boolean hasRole(Role role) {
    return roles.contains(role);
  }
}
