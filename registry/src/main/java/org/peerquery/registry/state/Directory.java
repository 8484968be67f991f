package org.peerquery.registry.state;

import java.util.Comparator;
import java.util.List;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/** All members, sorted by name, as of the last {@code version} that changed one of them. */
public record Directory(long version, List<Member> members) {
  public Directory {
    members = members.stream().sorted(Comparator.comparing(Member::name)).toList();
  }

  public static Directory readFrom(ByteReader reader) {
    return new Directory(reader.readVarint(), reader.readList(() -> Member.readFrom(reader)));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarint(version);
    writer.writeList(members, member -> member.writeTo(writer));
  }

  public List<Member> listVoters() {
    return members.stream().filter(member -> member.hasRole(Role.VOTER)).toList();
  }
}
