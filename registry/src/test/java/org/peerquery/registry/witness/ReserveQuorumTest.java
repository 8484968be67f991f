package org.peerquery.registry.witness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Enumerates all pairs of quorums. Those depend only on how many witnesses, voters and reserves
 * they have, so two share the fewest members if they take each list from opposite ends.
 */
class ReserveQuorumTest {
  private record Counts(int witnessCount, int voterCount, int reserveCount) {}

  @ParameterizedTest
  @CsvSource({
    "2, 1", "2, 2", "3, 3", "4, 0", "4, 1", "4, 2", "4, 11", "4, 12", "4, 23", "2, 12", "5, 22",
    "6, 4", "8, 23"
  })
  void eachQuorumIntersectsEachWrite(int otherVoterCount, int reserveCount) {
    WitnessGroup group =
        new WitnessGroup(
            createNames("w", 9), createNames("v", otherVoterCount), createNames("r", reserveCount));
    Predicate<Collection<String>> isWrite =
        names ->
            group.hasWitnessQuorum(names)
                || group.hasFallbackQuorum(names)
                || group.hasReserveQuorum(names);
    // The owner has one of the two old disks, and a holder may have the other. Three voters never
    // promised that for a write that all of them store.
    assertThat(countMinOverlap(group, isWrite, names -> group.hasReadQuorum(names, names)))
        .isGreaterThanOrEqualTo(otherVoterCount == 2 ? 1 : 2);
    assertThat(
            countMinOverlap(
                group, group::hasReserveQuorum, names -> group.hasReadQuorum(names, names)))
        .isGreaterThanOrEqualTo(2);
    // A process that was reverted with its memory must neither confirm nor change its witnesses.
    assertThat(countMinOverlap(group, isWrite, group::intersectsEachWrite)).isPositive();
    assertThat(countMinOverlap(group, isWrite, group::hasReserveQuorum)).isPositive();
    assertThat(listQuorums(group, group::hasReserveQuorum).isEmpty()).isEqualTo(reserveCount == 0);
  }

  @Test
  @ExpectedToFail("with 12 reserves, a read needs a seventh witness or half of the reserves")
  void threeVotersWithSixWitnessesResumeInANetworkOf26Members() {
    WitnessGroup group =
        new WitnessGroup(createNames("w", 9), createNames("v", 4), createNames("r", 12));
    List<String> otherVoters = createNames("v", 2);
    List<String> runningMembers =
        Stream.concat(createNames("w", 6).stream(), otherVoters.stream()).toList();
    assertThat(group.hasReadQuorum(runningMembers, otherVoters)).isTrue();
  }

  private static int countMinOverlap(
      WitnessGroup group,
      Predicate<Collection<String>> isFirst,
      Predicate<Collection<String>> isSecond) {
    List<Counts> seconds = listQuorums(group, isSecond);
    int minOverlap = Integer.MAX_VALUE;
    for (Counts first : listQuorums(group, isFirst)) {
      for (Counts second : seconds) {
        minOverlap =
            Math.min(
                minOverlap,
                Math.max(0, first.witnessCount + second.witnessCount - group.witnesses().size())
                    + Math.max(0, first.voterCount + second.voterCount - group.voters().size())
                    + Math.max(
                        0, first.reserveCount + second.reserveCount - group.reserves().size()));
      }
    }
    return minOverlap;
  }

  private static List<Counts> listQuorums(
      WitnessGroup group, Predicate<Collection<String>> isQuorum) {
    List<Counts> quorums = new ArrayList<>();
    for (int witnessCount = 0; witnessCount <= group.witnesses().size(); witnessCount++) {
      for (int voterCount = 0; voterCount <= group.voters().size(); voterCount++) {
        for (int reserveCount = 0; reserveCount <= group.reserves().size(); reserveCount++) {
          if (isQuorum.test(
              Stream.of(
                      group.witnesses().subList(0, witnessCount),
                      group.voters().subList(0, voterCount),
                      group.reserves().subList(0, reserveCount))
                  .flatMap(List::stream)
                  .toList())) {
            quorums.add(new Counts(witnessCount, voterCount, reserveCount));
          }
        }
      }
    }
    return quorums;
  }

  private static List<String> createNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }
}
