package org.peerquery.transport;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Bounds the large replies that are being received at one time. One query can make every peer of a
 * group send megabytes at once. Those that do not fit wait in their sockets, in order of arrival.
 * Confined to the event loop.
 */
final class ReplyBudget {
  private static final int SMALL_PAYLOAD_BYTES = 64 << 10;

  private final long capacityBytes;
  private final Map<Connection, Integer> admittedLengths = new HashMap<>();
  private final LinkedHashMap<Connection, Integer> waitingLengths = new LinkedHashMap<>();
  private long usedBytes;

  ReplyBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns whether to read the payload now. If not, the connection is resumed later. */
  boolean admitPayload(Connection connection, int length) {
    if (length <= SMALL_PAYLOAD_BYTES || isAdmitted(connection)) {
      return true;
    }
    if (waitingLengths.isEmpty() && tryReserve(connection, length)) {
      return true;
    }
    waitingLengths.put(connection, length);
    connection.setReading(false);
    return false;
  }

  boolean isAdmitted(Connection connection) {
    return !admittedLengths.isEmpty() && admittedLengths.containsKey(connection);
  }

  boolean isWaiting(Connection connection) {
    return waitingLengths.containsKey(connection);
  }

  /** Ends the reservation or the wait of {@code connection}, if it has one. */
  void releasePayload(Connection connection) {
    if (admittedLengths.isEmpty()) {
      return;
    }
    waitingLengths.remove(connection);
    usedBytes -= Objects.requireNonNullElse(admittedLengths.remove(connection), 0);
    for (var first = waitingLengths.firstEntry();
        first != null && tryReserve(first.getKey(), first.getValue());
        first = waitingLengths.firstEntry()) {
      Connection admitted = first.getKey();
      waitingLengths.remove(admitted);
      admitted
          .getChannel()
          .eventLoop()
          .execute(
              () -> {
                admitted.setReading(true);
                admitted.resumeReading();
              });
    }
  }

  private boolean tryReserve(Connection connection, int length) {
    if (usedBytes > 0 && usedBytes + length > capacityBytes) {
      return false;
    }
    usedBytes += length;
    admittedLengths.put(connection, length);
    return true;
  }
}
