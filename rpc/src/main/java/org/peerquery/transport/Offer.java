package org.peerquery.transport;

import java.util.Set;
import java.util.stream.Collectors;
import org.peerquery.model.Volunteering;
import org.peerquery.proto.TransportProto;

/**
 * What a member's settings say to the other members.
 *
 * @param roles the roles that it volunteers for
 * @param contact how to reach its administrator; empty if it names nobody
 */
public record Offer(Set<Role> roles, String contact) {
  public static final Offer NONE = new Offer(Set.of(), "");

  public Offer {
    roles = Set.copyOf(roles);
  }

  public static Offer fromSettings(Volunteering settings) {
    return new Offer(
        settings.roleNames().stream().map(Role::parseRole).collect(Collectors.toSet()),
        settings.contact());
  }

  public static Offer fromProto(TransportProto.Offer offer) {
    return offer.getSerializedSize() == 0
        ? NONE
        : new Offer(Member.decodeRoles(offer.getRolesList()), offer.getContact());
  }

  public TransportProto.Offer toProto() {
    return TransportProto.Offer.newBuilder()
        .addAllRoles(Member.encodeRoles(roles))
        .setContact(contact)
        .build();
  }
}
