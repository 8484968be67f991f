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
 * @param fullName the name of its institution; empty if it gives none
 * @param site the name that it shares with the members that can fail with it; empty if it gives
 *     none
 */
public record Offer(Set<Role> roles, String contact, String fullName, String site) {
  public static final Offer NONE = new Offer(Set.of(), "", "", "");

  public Offer {
    roles = Set.copyOf(roles);
  }

  public static Offer fromSettings(Volunteering settings) {
    return new Offer(
        settings.roleNames().stream().map(Role::parseRole).collect(Collectors.toSet()),
        settings.contact(),
        settings.fullName(),
        settings.site());
  }

  public static Offer fromProto(TransportProto.Offer offer) {
    return offer.getSerializedSize() == 0
        ? NONE
        : new Offer(
            Member.decodeRoles(offer.getRolesList()),
            offer.getContact(),
            offer.getFullName(),
            offer.getSite());
  }

  public TransportProto.Offer toProto() {
    return TransportProto.Offer.newBuilder()
        .addAllRoles(Member.encodeRoles(roles))
        .setContact(contact)
        .setFullName(fullName)
        .setSite(site)
        .build();
  }
}
