package org.peerquery.registry.state;

import static org.peerquery.wire.Messages.convertAll;
import static org.peerquery.wire.Messages.parseMessage;

import java.util.Comparator;
import java.util.List;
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
    return members.stream().filter(member -> member.hasRole(Role.VOTER)).toList();
  }
}
