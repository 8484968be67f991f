package org.peerquery.coordinate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerquery.coordinate.admission.ClientShares.Share;

final class ClientSharesTest {
  private static final long USUAL_NANOS = 10_000_000;
  private static final int CONNECTION_COUNT = 16;

  private final AtomicLong nowNanos = new AtomicLong();
  private final ClientShares shares = new ClientShares(nowNanos::get);

  @Test
  void soleClientHasNoLimit() {
    Share sole = addQueries("bonn", CONNECTION_COUNT);
    recordAnswers(sole, USUAL_NANOS, /* isContended= */ true);
    assertThat(sole.getLimit()).isEqualTo(Integer.MAX_VALUE);
  }

  @Test
  void costlyClientRunsOneQueryOnContendedCoresAndAllOnIdleOnes() {
    Share modest = addQueries("jena", 1);
    recordAnswers(modest, USUAL_NANOS, /* isContended= */ true);
    Share costly = addQueries("bonn", CONNECTION_COUNT);
    for (int index = 0; index < 20; index++) {
      nowNanos.addAndGet(50 * USUAL_NANOS);
      costly.recordAnswer(50 * USUAL_NANOS, /* isContended= */ true, /* hasOverload= */ false);
      modest.recordAnswer(USUAL_NANOS, /* isContended= */ true, /* hasOverload= */ false);
    }
    assertThat(costly.getLimit()).isOne();
    assertThat(modest.getLimit()).isGreaterThanOrEqualTo(ClientShares.MIN_LIMIT);
    recordAnswers(costly, 50 * USUAL_NANOS, /* isContended= */ false);
    assertThat(costly.getLimit()).isGreaterThanOrEqualTo(CONNECTION_COUNT);
  }

  @Test
  void fewSlowQueriesMakeNoBusyClientCostly() {
    recordAnswers(addQueries("jena", 1), USUAL_NANOS, /* isContended= */ true);
    Share share = addQueries("bonn", 1);
    for (int index = 0; index < 10; index++) {
      nowNanos.addAndGet(USUAL_NANOS);
      share.recordAnswer(100 * USUAL_NANOS, /* isContended= */ true, /* hasOverload= */ false);
    }
    assertThat(share.getLimit()).isEqualTo(ClientShares.MIN_LIMIT);
  }

  @Test
  void generalSlowdownMakesNoClientCostly() {
    List<Share> clients =
        IntStream.range(0, 20).mapToObj(index -> addQueries("peer" + index, 1)).toList();
    for (long costNanos : List.of(USUAL_NANOS, 100 * USUAL_NANOS)) {
      for (int index = 0; index < 10 * clients.size(); index++) {
        nowNanos.addAndGet(costNanos);
        Share share = clients.get(index % clients.size());
        share.recordAnswer(costNanos, /* isContended= */ true, /* hasOverload= */ false);
        assertThat(share.getLimit()).isEqualTo(clients.size() - 1);
      }
    }
  }

  @Test
  void crawlerRunsAsManyQueriesAsAllOthersOnContendedCores() {
    addQueries("jena", 1);
    Share crawler = addQueries("bonn", CONNECTION_COUNT);
    recordAnswers(crawler, USUAL_NANOS, /* isContended= */ true);
    assertThat(crawler.getLimit()).isEqualTo(ClientShares.MIN_LIMIT);
    addQueries("gotha", 9);
    assertThat(crawler.getLimit()).isEqualTo(10);
  }

  @Test
  void consecutiveLargeAnswersWithAnOverloadedMemberLimitEvenASoleClient() {
    Share sole = addQueries("bonn", CONNECTION_COUNT);
    for (int index = 0; index < 100; index++) {
      boolean hasOverload = index % ClientShares.MIN_CONSECUTIVE_OVERLOADS != 0;
      sole.recordAnswer(USUAL_NANOS, /* isContended= */ false, hasOverload);
      assertThat(sole.getLimit()).isEqualTo(Integer.MAX_VALUE);
    }
    IntStream.range(0, ClientShares.MIN_CONSECUTIVE_OVERLOADS)
        .forEach(
            _ -> sole.recordAnswer(USUAL_NANOS, /* isContended= */ false, /* hasOverload= */ true));
    assertThat(sole.getLimit()).isOne();
    nowNanos.addAndGet(ClientShares.EXPIRY_NANOS);
    assertThat(sole.getLimit()).isEqualTo(Integer.MAX_VALUE);
  }

  private Share addQueries(String asker, int count) {
    return IntStream.range(0, count).mapToObj(_ -> shares.addQuery(asker, 0)).toList().getLast();
  }

  private static void recordAnswers(Share share, long costNanos, boolean isContended) {
    IntStream.range(0, 200)
        .forEach(_ -> share.recordAnswer(costNanos, isContended, /* hasOverload= */ false));
  }
}
