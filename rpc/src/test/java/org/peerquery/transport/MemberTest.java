package org.peerquery.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.peerquery.proto.TransportProto;
import org.peerquery.wire.Messages;

final class MemberTest {
  @Test
  void ignoresRolesAndFieldsOfANewerRelease() {
    Member member = new Member("bonn", "bonn.example", 7401, Set.of(Role.RELAY), "fingerprint");
    ByteString field999 = ByteString.fromHex("b83e01");
    ByteString payload =
        member.toProto().toBuilder().addRolesValue(999).build().toByteString().concat(field999);
    assertThat(Member.fromProto(Messages.parseMessage(TransportProto.Member.parser(), payload)))
        .isEqualTo(member);
  }
}
