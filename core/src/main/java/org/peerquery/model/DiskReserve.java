package org.peerquery.model;

import java.nio.file.Path;

/** The disk space that copies and caches leave free for a peer's log, exports and other state. */
public final class DiskReserve {
  public static final long RESERVE_BYTES = 128 << 20;

  private DiskReserve() {}

  /**
   * Returns the usable space of the file system of {@code path} minus {@link #RESERVE_BYTES}, which
   * can be negative. {@code path} must exist.
   */
  public static long countAvailableBytes(Path path) {
    return path.toFile().getUsableSpace() - RESERVE_BYTES;
  }
}
