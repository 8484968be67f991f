package org.peerquery.coordinate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.coordinate.RampUp.Decision.ACCEPT;
import static org.peerquery.coordinate.RampUp.Decision.DECLINE_BUSY;
import static org.peerquery.coordinate.RampUp.Decision.DECLINE_COLD;
import static org.peerquery.coordinate.RampUp.Decision.DECLINE_STANDBY;

import org.junit.jupiter.api.Test;
import org.peerquery.coordinate.RampUp.Decision;

final class RampUpTest {
  private long nowNanos;
  private final RampUp rampUp = new RampUp(() -> nowNanos);

  @Test
  void restartBesideAWarmCoordinatorDeclinesUntilTheStandbyEnds() {
    passQueries();
    rampUp.recordWarmUpEnd();
    nowNanos += RampUp.STANDBY_NANOS - 1;
    assertThat(offerQuery(/* isNearlyIdle= */ true)).isEqualTo(DECLINE_STANDBY);
    nowNanos++;
    assertThat(offerQuery(/* isNearlyIdle= */ true)).isEqualTo(ACCEPT);
    assertThat(offerQuery(/* isNearlyIdle= */ false)).isEqualTo(DECLINE_BUSY);
    nowNanos += RampUp.LIMITED_NANOS;
    assertThat(offerQuery(/* isNearlyIdle= */ false)).isEqualTo(ACCEPT);
  }

  @Test
  void standbyTakesAllQueriesWhileNoOtherCoordinatorHasRoom() {
    passQueries();
    rampUp.recordWarmUpEnd();
    assertThat(rampUp.decideQuery(/* mayDecline= */ false, false)).isEqualTo(ACCEPT);
    assertThat(offerQuery(/* isNearlyIdle= */ false)).isEqualTo(ACCEPT);
    nowNanos += RampUp.NEEDED_NANOS;
    assertThat(offerQuery(/* isNearlyIdle= */ false)).isEqualTo(DECLINE_STANDBY);
  }

  @Test
  void coordinatorWhoseDeclinedQueriesCameBackHasNoStandby() {
    passQueries();
    assertThat(rampUp.decideQuery(/* mayDecline= */ false, true)).isEqualTo(ACCEPT);
    nowNanos += RampUp.NEEDED_NANOS;
    rampUp.recordWarmUpEnd();
    assertThat(offerQuery(/* isNearlyIdle= */ true)).isEqualTo(ACCEPT);
  }

  @Test
  void askerReadsEachDecisionFromTheErrorMessage() {
    assertThat(Decision.values())
        .allMatch(
            decision ->
                Decision.parseFailure(new IllegalStateException("'jena' " + decision.state))
                    == decision);
  }

  private void passQueries() {
    for (int count = 0; count < RampUp.MIN_PASSED_COUNT; count++) {
      assertThat(offerQuery(/* isNearlyIdle= */ true)).isEqualTo(DECLINE_COLD);
    }
  }

  private Decision offerQuery(boolean isNearlyIdle) {
    return rampUp.decideQuery(/* mayDecline= */ true, isNearlyIdle);
  }
}
