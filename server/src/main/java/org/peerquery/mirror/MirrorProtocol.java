package org.peerquery.mirror;

import java.time.Duration;
import org.peerquery.model.Deadline;
import org.peerquery.transport.MessageType;

/**
 * The message types between the owner of a snapshot and its mirrors. mirror.proto has their
 * payloads.
 */
final class MirrorProtocol {
  static final MessageType STAGE = new MessageType(60, "mirror_stage", true);
  static final MessageType PROBE = new MessageType(61, "mirror_probe", true);
  static final MessageType TRANSFER = new MessageType(62, "mirror_transfer", true);
  static final MessageType CHUNK = new MessageType(63, "mirror_chunk", true);

  /**
   * A query's message on the same connection waits for the chunks ahead of it, so they are small.
   */
  static final int CHUNK_BYTES = 64 << 10;

  private static final long MIN_WORK_MILLIS = 30_000;
  private static final long MIN_UPDATE_MILLIS = 5_000;
  private static final long MIN_BYTES_PER_MILLISECOND = 2_000;

  private MirrorProtocol() {}

  /**
   * Returns the deadline for exporting, or for fetching and indexing, a snapshot of {@code
   * byteCount}.
   */
  static Deadline createWorkDeadline(long byteCount) {
    return Deadline.afterMillis(MIN_WORK_MILLIS + byteCount / MIN_BYTES_PER_MILLISECOND);
  }

  /**
   * Returns until when an update of a snapshot waits for its mirrors. It may withdraw rows, so a
   * mirror gets only the time for the transfer, and twice the owner's {@code buildDuration}.
   */
  static Deadline createUpdateDeadline(
      long snapshotBytes, long transferBytes, Duration buildDuration) {
    return Deadline.afterMillis(
        MIN_UPDATE_MILLIS
            + Math.min(
                snapshotBytes / MIN_BYTES_PER_MILLISECOND,
                transferBytes / MIN_BYTES_PER_MILLISECOND + 2 * buildDuration.toMillis()));
  }

  static Deadline createRegistryDeadline() {
    return Deadline.afterMillis(15_000);
  }
}
