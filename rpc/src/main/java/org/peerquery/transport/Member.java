package org.peerquery.transport;

import static org.peerquery.wire.Messages.checkIndex;
import static org.peerquery.wire.Messages.convertAll;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Release;
import org.peerquery.proto.TransportProto;
import org.peerquery.wire.EnumCodec;

/**
 * One entry of the member directory.
 *
 * @param fingerprint the fingerprint of the only public key that may act as {@code name}
 * @param mirrorCapacityBytes the disk space that it offers for the snapshots of others
 * @param approvedRoles the roles that a voter lets the network give it while it offers them
 * @param releaseNumber the {@link Release#NUMBER} that it last reported, or 0
 */
public record Member(
    String name,
    Address address,
    Set<Role> roles,
    String fingerprint,
    long mirrorCapacityBytes,
    Offer offer,
    Set<Role> approvedRoles,
    int releaseNumber) {
  public static final EnumCodec<Role, TransportProto.Role> ROLES =
      new EnumCodec<>(Role.class, TransportProto.Role.class);

  private static final int PORT_COUNT = 65_536;

  public Member {
    name = name.intern();
    roles = Set.copyOf(roles);
    approvedRoles = Set.copyOf(approvedRoles);
  }

  /** Creates a member of this release that offers no capacity and no role. */
  public Member(String name, String host, int port, Set<Role> roles, String fingerprint) {
    this(
        name, new Address(host, port), roles, fingerprint, 0, Offer.NONE, Set.of(), Release.NUMBER);
  }

  public static Member fromProto(TransportProto.Member member) {
    return new Member(
        member.getName(),
        new Address(
            member.getHost(), checkIndex(member.getPort(), PORT_COUNT), member.getGatewaysList()),
        decodeRoles(member.getRolesList()),
        member.getFingerprint(),
        member.getMirrorCapacityBytes(),
        Offer.fromProto(member.getOffer()),
        decodeRoles(member.getApprovedRolesList()),
        member.getReleaseNumber());
  }

  static Set<Role> decodeRoles(List<TransportProto.Role> roles) {
    return roles.stream()
        .flatMap(role -> Stream.ofNullable(ROLES.findConstant(role)))
        .collect(Collectors.toSet());
  }

  static List<TransportProto.Role> encodeRoles(Set<Role> roles) {
    return convertAll(new TreeSet<>(roles), ROLES::encodeConstant);
  }

  public TransportProto.Member toProto() {
    return TransportProto.Member.newBuilder()
        .setName(name)
        .setHost(address.host())
        .setPort(address.port())
        .addAllGateways(address.gateways())
        .addAllRoles(encodeRoles(roles))
        .setFingerprint(fingerprint)
        .setMirrorCapacityBytes(mirrorCapacityBytes)
        .setOffer(offer.toProto())
        .addAllApprovedRoles(encodeRoles(approvedRoles))
        .setReleaseNumber(releaseNumber)
        .build();
  }

  /** Returns whether {@code other} has the same address and key, whatever its roles. */
  boolean hasSameEndpoint(@Nullable Member other) {
    return other != null && address.equals(other.address) && fingerprint.equals(other.fingerprint);
  }

  public Member replaceMirrorCapacity(long byteCount) {
    return new Member(
        name, address, roles, fingerprint, byteCount, offer, approvedRoles, releaseNumber);
  }

  public Member replaceAddress(Address other) {
    return new Member(
        name, other, roles, fingerprint, mirrorCapacityBytes, offer, approvedRoles, releaseNumber);
  }

  Member replaceFingerprint(String other) {
    return new Member(
        name, address, roles, other, mirrorCapacityBytes, offer, approvedRoles, releaseNumber);
  }

  public Member replaceOffer(Offer other) {
    return new Member(
        name,
        address,
        roles,
        fingerprint,
        mirrorCapacityBytes,
        other,
        approvedRoles,
        releaseNumber);
  }

  public Member replaceRoles(Set<Role> granted, Set<Role> approved) {
    return new Member(
        name, address, granted, fingerprint, mirrorCapacityBytes, offer, approved, releaseNumber);
  }

  public Member replaceReleaseNumber(int other) {
    return new Member(
        name, address, roles, fingerprint, mirrorCapacityBytes, offer, approvedRoles, other);
  }

  /** Returns whether the network may give it {@code role} without an administrator's request. */
  public boolean isEligible(Role role) {
    return offer.roles().contains(role) && approvedRoles.contains(role);
  }

  public boolean hasRole(Role role) {
    return roles.contains(role);
  }
}
