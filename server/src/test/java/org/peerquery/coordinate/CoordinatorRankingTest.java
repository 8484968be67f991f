package org.peerquery.coordinate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;
import org.peerquery.transport.StaticAddressBook;

class CoordinatorRankingTest {
  @ParameterizedTest
  @CsvSource({"2, 8", "8, 8", "16, 4", "80, 2"})
  void spillsSoonerAmongManyCoordinators(int coordinatorCount, int expectedThreshold) {
    StaticAddressBook addressBook = new StaticAddressBook();
    for (int index = 0; index < coordinatorCount; index++) {
      addressBook.putMember(
          new Member("coordinator" + index, "localhost", 7401, Set.of(Role.COORDINATOR), ""));
    }
    CoordinatorRanking ranking = new CoordinatorRanking("bonn");
    List<String> ranked = ranking.updateMembers(addressBook);
    ranking.addActiveCount(ranked.getFirst(), expectedThreshold - 1);
    assertThat(ranking.chooseCoordinator(_ -> true)).isEqualTo(ranked.getFirst());
    ranking.addActiveCount(ranked.getFirst(), 1);
    assertThat(ranking.chooseCoordinator(_ -> true)).isEqualTo(ranked.get(1));
  }
}
