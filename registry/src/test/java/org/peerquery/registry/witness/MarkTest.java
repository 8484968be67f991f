package org.peerquery.registry.witness;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.Deadline;
import org.peerquery.model.Versions;
import org.peerquery.proto.WitnessProto;
import org.peerquery.registry.protocol.LogPosition;
import org.peerquery.registry.state.Directory;
import org.peerquery.security.Identity;
import org.peerquery.transport.Message;
import org.peerquery.wire.Messages;

class MarkTest {
  private final MarkSigner signer = new MarkSigner(Identity.generateIdentity("a"));

  private static Mark createMark(int term, long index) {
    return new Mark(term, new LogPosition(1, index), WitnessPolicy.createInitial(0));
  }

  private Mark storeMark(Path directory, String fingerprint, Mark mark) {
    try (MarkStore store =
        new MarkStore(directory, () -> new Directory(0, List.of()), () -> new Versions(0, 0))) {
      byte[] request =
          WitnessProto.MarkRequest.newBuilder()
              .setMark(signer.signMark(mark))
              .build()
              .toByteArray();
      byte[] reply =
          store
              .handleRequest(new Message("a", fingerprint, request, Deadline.afterMillis(0)))
              .join();
      return signer.verifyMark(
          Messages.parseMessage(WitnessProto.MarkReply.parser(), reply).getMark());
    }
  }

  @Test
  void storedMarkSurvivesRestartAndNeverMovesBackUnderOneKey(@TempDir Path directory) {
    assertThat(storeMark(directory, "key", createMark(2, 7))).isEqualTo(createMark(2, 7));
    assertThat(storeMark(directory, "key", createMark(3, 6))).isEqualTo(createMark(2, 7));
    assertThat(storeMark(directory, "key", createMark(1, 8))).isEqualTo(createMark(2, 7));
    assertThat(storeMark(directory, "new key", createMark(1, 1))).isEqualTo(createMark(1, 1));
  }

  @Test
  void alteredMarkCountsAsMissing() {
    var altered =
        signer.signMark(createMark(2, 7)).toBuilder().setMark(createMark(2, 8).encodeMark());
    assertThat(signer.verifyMark(altered.build())).isEqualTo(Mark.NONE);
  }

  @Test
  void policiesOfOneEpochMergeTheirGroups() {
    WitnessGroup group = new WitnessGroup(List.of("b"), List.of(), List.of());
    Mark joint =
        Mark.NONE
            .advanceEpoch(1, Set.of(group))
            .mergeMark(Mark.NONE.advanceEpoch(1, Set.of(WitnessGroup.NONE)));
    assertThat(joint.policy().groups()).containsOnly(group, WitnessGroup.NONE);
    assertThat(joint.advanceEpoch(1, Set.of(group)).covers(joint)).isTrue();
  }

  @Test
  void everyReadQuorumOfVotersSharesOneWithEveryWriteQuorum() {
    List<String> witnesses = IntStream.range(0, 9).mapToObj(index -> "w" + index).toList();
    for (int otherVoterCount = 2; otherVoterCount < 9; otherVoterCount++) {
      List<String> voters =
          IntStream.range(0, otherVoterCount).mapToObj(index -> "v" + index).toList();
      WitnessGroup group = new WitnessGroup(witnesses, voters, List.of());
      for (int writeCount = 0; writeCount <= otherVoterCount; writeCount++) {
        List<String> unwritten = new ArrayList<>(voters.subList(writeCount, otherVoterCount));
        assertThat(group.hasVoterQuorum(voters.subList(0, writeCount)))
            .isNotEqualTo(group.hasReadQuorum(witnesses, unwritten));
      }
      assertThat(group.hasReadQuorum(witnesses.subList(0, 5), voters)).isFalse();
    }
  }

  @Test
  void everyReadIncludesTwoHoldersOfWriteWithoutWitnessQuorum() {
    List<String> voters = List.of("b", "c", "d", "e");
    List<String> witnesses = List.of("b", "c", "w1", "w2", "w3", "w4", "w5", "w6", "w7");
    WitnessGroup group = new WitnessGroup(witnesses, voters, List.of());
    List<String> members = group.streamHolders().distinct().toList();
    IntFunction<List<String>> selectMembers =
        mask ->
            IntStream.range(0, members.size())
                .filter(index -> (mask & (1 << index)) != 0)
                .mapToObj(members::get)
                .toList();
    int[] reads =
        IntStream.range(0, 1 << members.size())
            .filter(
                mask -> group.hasReadQuorum(selectMembers.apply(mask), selectMembers.apply(mask)))
            .toArray();
    assertThat(
            IntStream.range(0, 1 << members.size())
                .filter(mask -> group.hasFallbackQuorum(selectMembers.apply(mask)))
                .flatMap(write -> IntStream.of(reads).map(read -> Integer.bitCount(read & write)))
                .min())
        .hasValue(2);
    assertThat(group.hasFallbackQuorum(voters)).isTrue();
    assertThat(group.hasFallbackQuorum(List.of("b", "d", "e", "w1", "w2", "w3", "w4"))).isTrue();
  }
}
