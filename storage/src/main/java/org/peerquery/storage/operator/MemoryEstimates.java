package org.peerquery.storage.operator;

import org.peerquery.model.Row;

/** Approximates heap use, to bound buffers by size and not by row count. */
public final class MemoryEstimates {
  private static final int ENTRY_BYTES = 72;
  private static final int REFERENCE_BYTES = 4;
  private static final int VALUE_BYTES = 24;
  private static final int STRING_BYTES = 40;

  /** The error for such a text is less than its overhead. */
  private static final int MAX_UNSCANNED_LENGTH = 32;

  private MemoryEstimates() {}

  public static long estimateValueBytes(Object value) {
    return value instanceof String text ? STRING_BYTES + estimateTextBytes(text) : VALUE_BYTES;
  }

  /** One character beyond Latin-1 makes a string take two bytes for each character. */
  public static long estimateTextBytes(String text) {
    int length = text.length();
    if (length > MAX_UNSCANNED_LENGTH) {
      for (int index = 0; index < length; index++) {
        if (text.charAt(index) > 0xFF) {
          return 2L * length;
        }
      }
    }
    return length;
  }

  /** Estimates a row in a hash set. */
  public static long estimateBytes(Row row) {
    long bytes = ENTRY_BYTES + (long) REFERENCE_BYTES * row.size();
    for (int index = 0; index < row.size(); index++) {
      Object cell = row.get(index);
      if (cell != null) {
        bytes += estimateValueBytes(cell);
      }
    }
    return bytes;
  }
}
