package org.peerquery.check;

/**
 * One request and its response.
 *
 * @param recorder names the process whose monotonic clock gave the times, in microseconds since the
 *     epoch
 * @param endMicros {@link #NEVER} if the recorder died first; the status is then 0
 */
record Operation(
    String recorder,
    long id,
    long startMicros,
    long endMicros,
    Request request,
    Response response) {
  static final long NEVER = Long.MAX_VALUE;

  boolean hasSucceeded() {
    return response.status() == 200;
  }

  /**
   * Returns whether this ended before {@code other} began, even if two recorders' clocks differ by
   * {@code skewMicros}.
   */
  boolean endsBefore(Operation other, long skewMicros) {
    return endMicros < other.startMicros - (recorder.equals(other.recorder) ? 0 : skewMicros);
  }

  String formatId() {
    return recorder + "#" + id;
  }
}
