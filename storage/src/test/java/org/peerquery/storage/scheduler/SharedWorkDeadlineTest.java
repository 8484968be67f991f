package org.peerquery.storage.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.peerquery.model.Deadline;

class SharedWorkDeadlineTest {
  @Test
  void cancelledTaskStopsOnlyAfterItsSharedWork() {
    Deadline deadline = Deadline.afterMillis(600_000);
    WorkBudget budget = new WorkBudget(deadline, WorkBudget.UNLIMITED, WorkBudget.UNLIMITED, null);
    budget.setSharedWorkDeadline(Deadline.afterMillis(600_000));
    deadline.cancel();
    assertThat(budget.pollFromEngine()).isFalse();
    budget.setSharedWorkDeadline(null);
    assertThat(budget.pollFromEngine()).isTrue();
  }
}
