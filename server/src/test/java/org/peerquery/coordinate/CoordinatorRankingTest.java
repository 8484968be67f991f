package org.peerquery.coordinate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;
import org.peerquery.transport.StaticAddressBook;

class CoordinatorRankingTest {
  private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);

  private long nowNanos;
  private final CoordinatorRanking ranking = new CoordinatorRanking("bonn", () -> nowNanos);

  @ParameterizedTest
  @CsvSource({"2, 32", "8, 8", "16, 4", "80, 2"})
  void spillsSoonerAmongManyCoordinators(int coordinatorCount, int expectedThreshold) {
    List<String> ranked = ranking.updateMembers(createAddressBook(coordinatorCount));
    ranking.addActiveCount(ranked.getFirst(), expectedThreshold - 1);
    assertThat(listChoices()).containsExactly(ranked.getFirst());
    ranking.addActiveCount(ranked.getFirst(), 1);
    assertThat(listChoices()).containsExactly(ranked.get(1));
  }

  @Test
  void prefersANearCoordinatorWhileOneIsEligible() {
    List<String> ranked = ranking.updateMembers(createAddressBook(3));
    ranking.recordRoundTrip(ranked.get(0), 40 * MILLISECOND);
    ranking.recordRoundTrip(ranked.get(1), 5 * MILLISECOND);
    ranking.recordRoundTrip(ranked.get(2), MILLISECOND);
    assertThat(listChoices()).containsExactly(ranked.get(1));
    assertThat(ranking.chooseCoordinator("", ranked.getFirst()::equals))
        .isEqualTo(ranked.getFirst());
  }

  @Test
  void avoidsASlowLinkAfterItsHandshakeAndReturnsLater() {
    List<String> ranked = ranking.updateMembers(createAddressBook(3));
    for (int count = 0; count < 3; count++) {
      ranking.recordDelay(ranked.getFirst(), 0, 300 * MILLISECOND);
      assertThat(listChoices()).containsExactly(ranked.getFirst());
    }
    ranking.recordDelay(ranked.getFirst(), 0, 300 * MILLISECOND);
    assertThat(listChoices()).containsExactly(ranked.get(1));
    nowNanos += TimeUnit.MINUTES.toNanos(2);
    assertThat(listChoices()).containsExactly(ranked.getFirst());
  }

  @Test
  void triesOnlyTwoCoordinatorsOfAnOverloadedNetwork() {
    List<String> ranked = ranking.updateMembers(createAddressBook(7));
    for (int count = 0; count < 50; count++) {
      String choice = ranking.chooseCoordinator("", _ -> true);
      assertThat(choice).isIn(ranked.subList(0, 2));
      ranking.recordDelay(choice, 400 * MILLISECOND, 0);
    }
  }

  @Test
  void busyAskerStaysAtOneOfTwoEquallyOverloadedCoordinators() {
    List<String> ranked = ranking.updateMembers(createAddressBook(2));
    Random random = new Random(1);
    int awayCount = 0;
    for (int count = 0; count < 1_000; count++) {
      nowNanos += 50 * MILLISECOND;
      ranking.recordQuery();
      String choice = ranking.chooseCoordinator("SELECT " + count, _ -> true);
      awayCount += choice.equals(ranked.getFirst()) ? 0 : 1;
      ranking.recordDelay(
          choice, random.nextInt(380, 420) * MILLISECOND, random.nextInt(300) * MILLISECOND);
    }
    assertThat(awayCount).isLessThan(10);
  }

  @Test
  void leavesACoordinatorThatQueuesOrMissesDeadlines() {
    List<String> ranked = ranking.updateMembers(createAddressBook(3));
    ranking.recordDelay(ranked.get(0), 400 * MILLISECOND, 0);
    assertThat(listChoices()).containsExactly(ranked.get(1));
    ranking.recordDelay(ranked.get(2), 0, 0);
    IntStream.range(0, 3).forEach(_ -> ranking.recordMissedDeadline(ranked.get(1)));
    assertThat(listChoices()).containsExactly(ranked.get(2));
  }

  /** 800 askers share 400 queries a second by Zipf's law, and each has 100 SQL texts. */
  @Test
  void balancesSkewedAskers() {
    StaticAddressBook addressBook = createAddressBook(7);
    double harmonicSum = IntStream.rangeClosed(1, 800).mapToDouble(rank -> 1.0 / rank).sum();
    Map<String, Double> ratesByCoordinator = new HashMap<>();
    for (int rank = 1; rank <= 800; rank++) {
      double rate = 400 / harmonicSum / rank;
      CoordinatorRanking asker = new CoordinatorRanking("asker" + rank, () -> nowNanos);
      asker.updateMembers(addressBook);
      for (int count = 0; count < 60 * rate; count++) {
        nowNanos += (long) (1_000 * MILLISECOND / rate);
        asker.recordQuery();
      }
      for (int text = 0; text < 100; text++) {
        ratesByCoordinator.merge(
            asker.chooseCoordinator(rank + " " + text, _ -> true), rate / 100, Double::sum);
      }
    }
    assertThat(Collections.max(ratesByCoordinator.values())).isLessThan(1.2 * 400 / 7);
  }

  private Set<String> listChoices() {
    return IntStream.range(0, 20)
        .mapToObj(text -> ranking.chooseCoordinator("SELECT " + text, _ -> true))
        .collect(Collectors.toSet());
  }

  private static StaticAddressBook createAddressBook(int coordinatorCount) {
    StaticAddressBook addressBook = new StaticAddressBook();
    for (int index = 0; index < coordinatorCount; index++) {
      addressBook.putMember(
          new Member("coordinator" + index, "localhost", 7401, Set.of(Role.COORDINATOR), ""));
    }
    return addressBook;
  }
}
