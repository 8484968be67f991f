package org.peerquery.registry.voter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.protocol.LogPosition;

class StartRuleTest {
  private static final List<String> VOTERS = List.of("a", "b", "c", "d", "e");

  /** Gives the voters from a on the {@code lastIndexes} in term 1, where 0 is an empty disk. */
  private static StartRule createRule(int voterCount, long markIndex, long... lastIndexes) {
    return createRuleWithLearners(voterCount, 0, markIndex, lastIndexes);
  }

  private static StartRule createRuleWithLearners(
      int voterCount, int learnerCount, long markIndex, long... lastIndexes) {
    List<String> voters = VOTERS.subList(0, voterCount);
    List<String> members = VOTERS.subList(0, voterCount + learnerCount);
    Map<String, ReplicaStatus> statuses = new HashMap<>();
    for (int index = 0; index < lastIndexes.length; index++) {
      LogPosition position = new LogPosition(1, lastIndexes[index]);
      statuses.put(
          members.get(index),
          new ReplicaStatus(
              false,
              false,
              position.index() > 0,
              1,
              position,
              position,
              new Configuration(0, voters),
              members,
              "",
              0,
              false));
    }
    return new StartRule("a", statuses, new LogPosition(1, markIndex));
  }

  @Test
  void witnessedVoterStartsOnlyFromLogThatReachesItsMark() {
    assertThat(createRule(5, 7, 7, 5, 5).chooseWitnessedSource()).isEqualTo("a");
    assertThat(createRule(5, 7, 5, 7, 5).chooseWitnessedSource()).isEqualTo("b");
    assertThatThrownBy(createRule(5, 7, 6, 6, 6, 6, 6)::chooseWitnessedSource)
        .hasMessageContaining("once reached term 1, index 7");
  }

  @Test
  void startWithoutWitnessesOrLeaderNeedsAllVoters() {
    assertThat(createRule(5, 0, 0, 0, 7, 5, 5).chooseComparedSource()).isEqualTo("c");
    for (StartRule rule :
        List.of(
            createRule(5, 0, 5, 7, 5, 5),
            createRule(5, 0, 0, 7, 5, 5),
            createRule(5, 0, 0, 0, 5, 5),
            createRule(5, 0, 5, 5, 5),
            createRule(3, 0, 5, 5))) {
      assertThatThrownBy(rule::chooseComparedSource)
          .hasMessageContaining("to rule out an old disk");
    }
  }

  @Test
  void fourVotersWithoutWitnessesAlsoNeedTheirLearner() {
    assertThatThrownBy(createRuleWithLearners(4, 1, 0, 5, 5, 7, 5)::chooseComparedSource)
        .hasMessageContaining("needs [e] to rule out an old disk");
    assertThat(createRuleWithLearners(4, 1, 0, 5, 5, 7, 5, 9).chooseComparedSource())
        .isEqualTo("e");
    assertThat(createRuleWithLearners(4, 1, 0, 7, 7, 7, 7, 0).chooseComparedSource())
        .isEqualTo("a");
    assertThat(createRuleWithLearners(1, 1, 0, 7).chooseComparedSource()).isEqualTo("a");
  }
}
