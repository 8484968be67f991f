package org.peerquery.storage.snapshot;

/** Receives the progress of an export or of an applied diff, on the thread that does the work. */
public interface SnapshotProgress {
  SnapshotProgress IGNORED = (_, _, _) -> {};

  enum Phase {
    /** Reading the member's database. The total is the previous row count, or 0. */
    EXPORTING,
    /** Writing the rows and their indexes. The counts have no unit. */
    INDEXING
  }

  void reportProgress(Phase phase, long completedCount, long totalCount);
}
