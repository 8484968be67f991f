package org.peerquery.coordinate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;
import org.peerquery.transport.StaticAddressBook;

final class StandInsTest {
  @ParameterizedTest
  @CsvSource({"1, 10, 0", "3, 10, 1", "5, 10, 2", "3, 100, 1", "5, 100, 2", "7, 100, 3"})
  void lossOfEveryStandInLeavesAMajorityOfVoters(
      int voterCount, int memberCount, int expectedVoterCount) {
    StaticAddressBook addressBook = new StaticAddressBook();
    for (int index = 0; index < memberCount; index++) {
      boolean isVoter = index < voterCount;
      addressBook.putMember(
          new Member(
              (isVoter ? "voter" : "peer") + index,
              "127.0.0.1",
              1,
              isVoter ? Set.of(Role.VOTER) : Set.of(),
              "key"));
    }
    List<String> lostNames = new ArrayList<>();
    for (String name = StandIns.chooseStandIn(addressBook, _ -> true);
        name != null;
        name = StandIns.chooseStandIn(addressBook, other -> !lostNames.contains(other))) {
      lostNames.add(name);
    }
    assertThat(lostNames).filteredOn(name -> name.startsWith("voter")).hasSize(expectedVoterCount);
    assertThat(lostNames.subList(0, expectedVoterCount)).allMatch(name -> name.startsWith("voter"));
  }
}
