package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerquery.transport.Member;

class MemberRotationTest {
  private final MemberRotation rotation = new MemberRotation();

  @Test
  void selectsANewCandidateFirstAndThenEachInTurn() {
    assertThat(selectNames(3, "bonn", "ulm")).containsExactly("bonn", "ulm", "bonn");
    assertThat(selectNames(4, "bonn", "jena", "ulm"))
        .containsExactly("jena", "ulm", "bonn", "jena");
  }

  private List<String> selectNames(int count, String... names) {
    List<Member> candidates =
        Stream.of(names).map(name -> new Member(name, "127.0.0.1", 1, Set.of(), "")).toList();
    return Stream.generate(() -> rotation.selectMember(candidates).name()).limit(count).toList();
  }
}
