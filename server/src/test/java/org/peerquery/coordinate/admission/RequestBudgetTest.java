package org.peerquery.coordinate.admission;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.peerquery.coordinate.QueryRouter;
import org.peerquery.model.ErrorCode;

final class RequestBudgetTest {
  @Test
  void oversizedRequestRunsAloneBesideSmallOnes() {
    RequestBudget budget = new RequestBudget(100_000);
    CompletableFuture<Boolean> first = new CompletableFuture<>();
    CompletableFuture<Boolean> others = new CompletableFuture<>();
    budget.reserveBytes(200_000, first);
    budget.reserveBytes(RequestBudget.MAX_SMALL_BYTES, others);
    assertThatThrownBy(() -> budget.reserveBytes(50_000, others))
        .extracting(QueryRouter::getErrorCode)
        .isEqualTo(ErrorCode.OVERLOADED);
    first.cancel(false);
    budget.reserveBytes(50_000, others);
    budget.reserveBytes(50_000, others);
  }
}
