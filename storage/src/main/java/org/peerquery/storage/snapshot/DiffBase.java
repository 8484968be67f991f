package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.util.function.Predicate;
import org.peerquery.proto.SnapshotProto;

/** The row hashes of a snapshot, which suffice to compute a diff from it. */
abstract class DiffBase {
  abstract SnapshotProto.SnapshotMetadata getMetadata();

  /**
   * Adds the hashes of the table at {@code tableIndex} that pass {@code filter} to {@code hashes}.
   */
  abstract void loadRowHashes(int tableIndex, Predicate<RowHash> filter, RowHashSet hashes)
      throws IOException;
}
