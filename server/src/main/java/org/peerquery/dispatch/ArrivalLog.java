package org.peerquery.dispatch;

/**
 * Converts a time on a caller's clock to one on this process's clock that is certainly no earlier.
 *
 * <p>A message that was stamped after an event also arrived after it. The conversion uses only this
 * order, so it holds whatever the rates of the two clocks are, and if one of them stops.
 */
final class ArrivalLog {
  private static final int CAPACITY = 64;

  private final long[] timestamps = new long[CAPACITY];
  private final long[] arrivalNanos = new long[CAPACITY];
  private int newestIndex;
  private int count;

  void recordArrival(long timestamp, long localNanos) {
    newestIndex = (newestIndex + 1) % CAPACITY;
    timestamps[newestIndex] = timestamp;
    arrivalNanos[newestIndex] = localNanos;
    count = Math.min(count + 1, CAPACITY);
  }

  /**
   * Returns the arrival of the oldest known message that was stamped after an event, which happened
   * {@code ageNanos} before the newest message was stamped.
   */
  long findFirstArrivalAfter(long ageNanos) {
    int index = newestIndex;
    for (int remaining = count - 1; remaining > 0; remaining--) {
      int previous = (index + CAPACITY - 1) % CAPACITY;
      if (timestamps[newestIndex] - timestamps[previous] >= ageNanos) {
        break;
      }
      index = previous;
    }
    return arrivalNanos[index];
  }
}
