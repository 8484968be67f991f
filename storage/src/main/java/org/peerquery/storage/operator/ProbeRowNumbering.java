package org.peerquery.storage.operator;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.lookup.ByteMap;
import org.peerquery.storage.scheduler.WorkBudget;

/**
 * Numbers the equal rows without a key that the probes of one read return, one probe after another.
 *
 * <p>Rows that are equal after conversion can differ in the stored spelling of the probed column. A
 * probe returns all rows of a spelling or none, and a later probe can return them again.
 */
final class ProbeRowNumbering {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private final int probeCount;
  private int probeIndex = -1;

  /**
   * The tag of a digest is its row count. That of a digest and a spelling is the index of the first
   * probe that returned them. Null until a row needs it.
   */
  private @Nullable ByteMap tags;

  ProbeRowNumbering(int probeCount) {
    this.probeCount = probeCount;
  }

  void beginProbe() {
    probeIndex++;
  }

  /** A row that an earlier probe has returned gets 1, and so adds no record. */
  int assignOrdinal(byte[] digest, @Nullable Object probedCell, WorkBudget budget) {
    if (tags == null) {
      tags = new ByteMap();
    }
    if (tags.getByteCount() > MAX_BYTES) {
      throw budget.stopAtRowLimit();
    }
    if (probeCount > 1 && isRepeated(tags, digest, probedCell)) {
      return 1;
    }
    ByteMap.Value count = tags.findValue(digest);
    int ordinal = count == null ? 1 : count.tag() + 1;
    tags.putValue(digest, ordinal, ByteString.EMPTY);
    return ordinal;
  }

  private boolean isRepeated(ByteMap probeIndexes, byte[] digest, @Nullable Object probedCell) {
    String spelling = (probedCell instanceof String ? "'" : "") + probedCell;
    byte[] key =
        ByteString.copyFrom(digest).concat(ByteString.copyFromUtf8(spelling)).toByteArray();
    ByteMap.Value firstProbe = probeIndexes.findValue(key);
    if (firstProbe == null) {
      probeIndexes.putValue(key, probeIndex, ByteString.EMPTY);
    }
    return firstProbe != null && firstProbe.tag() != probeIndex;
  }
}
