package org.peerquery.publish;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.snapshot.SnapshotProgress;

/**
 * What the administrator sees of the {@link Publisher}.
 *
 * @param progress null unless a publish is running
 * @param nextPublishAt null if none is scheduled
 * @param problem why the last publish failed or the refresh is suspended
 */
public record PublishStatus(
    @Nullable Progress progress, @Nullable Instant nextPublishAt, @Nullable String problem) {
  /** The counts are those of {@link SnapshotProgress}. */
  public record Progress(SnapshotProgress.Phase phase, long completedCount, long totalCount) {}
}
