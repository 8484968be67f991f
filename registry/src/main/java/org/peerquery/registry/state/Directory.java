package org.peerquery.registry.state;

import static org.peerquery.wire.Messages.convertAll;
import static org.peerquery.wire.Messages.parseMessage;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.peerquery.proto.StateProto;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;

/** All members, sorted by name, as of the last {@code version} that changed one of them. */
public record Directory(long version, List<Member> members) {
  public Directory {
    members = members.stream().sorted(Comparator.comparing(Member::name)).toList();
  }

  public static Directory decodeDirectory(byte[] payload) {
    return fromProto(parseMessage(StateProto.Directory.parser(), payload));
  }

  public static Directory fromProto(StateProto.Directory directory) {
    return new Directory(
        directory.getVersion(), convertAll(directory.getMembersList(), Member::fromProto));
  }

  public StateProto.Directory toProto() {
    return StateProto.Directory.newBuilder()
        .setVersion(version)
        .addAllMembers(convertAll(members, Member::toProto))
        .build();
  }

  public List<Member> listVoters() {
    return listHolders(Role.VOTER);
  }

  public List<Member> listHolders(Role role) {
    return members.stream().filter(member -> member.hasRole(role)).toList();
  }

  public boolean hasVoter(String name) {
    return members.stream()
        .anyMatch(member -> member.hasRole(Role.VOTER) && member.name().equals(name));
  }

  /**
   * Lists the other members in a stable pseudo-random order, which differs for each {@code
   * chooser}.
   */
  public List<Member> rankMembers(String chooser) {
    Map<UUID, Member> membersByRank = new TreeMap<>();
    for (Member member : members) {
      if (!member.name().equals(chooser)) {
        membersByRank.put(
            UUID.nameUUIDFromBytes(
                (chooser + " " + member.name()).getBytes(StandardCharsets.UTF_8)),
            member);
      }
    }
    return List.copyOf(membersByRank.values());
  }
}
