package org.peerquery.registry.voter;

import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.RaftMessage;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;

/**
 * Detects a follower that lacks entries which the leader counts as acknowledged, as after a copy of
 * its state has served in its place. MicroRaft never sends those again, so the follower would
 * reject the same append forever. Confined to the Raft thread.
 */
final class RejectionTimer {
  private static final long TIMEOUT_MILLIS = 3_000;

  private long rejectedIndex;
  private @Nullable Deadline deadline;

  /** Returns whether {@code sent} repeats a rejection beyond the timeout. */
  boolean recordMessage(RaftMessage sent) {
    if (sent instanceof AppendEntriesSuccessResponse) {
      deadline = null;
    } else if (sent instanceof AppendEntriesFailureResponse failure) {
      if (deadline != null && failure.getExpectedNextIndex() == rejectedIndex) {
        return deadline.isExpired();
      }
      rejectedIndex = failure.getExpectedNextIndex();
      deadline = Deadline.afterMillis(TIMEOUT_MILLIS);
    }
    return false;
  }
}
