package org.peerquery.dispatch;

import org.jspecify.annotations.Nullable;
import org.peerquery.storage.scheduler.SubqueryEvaluator;

/** The snapshots that this process holds, as their owner or as a mirror. Thread-safe. */
public interface SnapshotSource {
  SnapshotSource NONE = (_, _) -> null;

  /** Does not block. */
  @Nullable SubqueryEvaluator findSnapshot(String owner, long snapshotId);
}
