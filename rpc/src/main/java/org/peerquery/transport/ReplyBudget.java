package org.peerquery.transport;

import java.util.LinkedHashMap;
import java.util.Map;
import org.peerquery.model.Deadline;

/**
 * Bounds the large replies that are being received at one time. One query can make every peer of a
 * group send megabytes at once. Those that do not fit wait in their sockets, in order of arrival. A
 * reply that arrives slowly then moves to a second budget, so that they do not wait for its link.
 * Confined to the event loop.
 */
final class ReplyBudget {
  private static final int SMALL_PAYLOAD_BYTES = 64 << 10;

  /** A reply that is incomplete after this time is slow. */
  private static final long SLOW_REPLY_MILLIS = 100;

  private static final class Reservation {
    final int length;
    final Deadline slowThreshold = Deadline.afterMillis(SLOW_REPLY_MILLIS);
    boolean isSlow;

    Reservation(int length) {
      this.length = length;
    }
  }

  private final long capacityBytes;
  private final long slowCapacityBytes;
  private final Map<Connection, Reservation> reservations = new LinkedHashMap<>();
  private final LinkedHashMap<Connection, Integer> waitingLengths = new LinkedHashMap<>();
  private long usedBytes;
  private long slowBytes;
  private boolean isCheckScheduled;

  ReplyBudget(long capacityBytes, long slowCapacityBytes) {
    this.capacityBytes = capacityBytes;
    this.slowCapacityBytes = slowCapacityBytes;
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
    scheduleCheck(connection.context);
    return false;
  }

  boolean isAdmitted(Connection connection) {
    return !reservations.isEmpty() && reservations.containsKey(connection);
  }

  boolean isWaiting(Connection connection) {
    return waitingLengths.containsKey(connection);
  }

  /** Ends the reservation or the wait of {@code connection}, if it has one. */
  void releasePayload(Connection connection) {
    if (reservations.isEmpty()) {
      return;
    }
    waitingLengths.remove(connection);
    Reservation released = reservations.remove(connection);
    if (released != null && released.isSlow) {
      slowBytes -= released.length;
    } else if (released != null) {
      usedBytes -= released.length;
    }
    admitWaitingPayloads();
  }

  private void scheduleCheck(TransportContext context) {
    if (!isCheckScheduled && !waitingLengths.isEmpty()) {
      isCheckScheduled = true;
      var _ =
          context.scheduleTask(
              () -> {
                isCheckScheduled = false;
                moveSlowReservations();
                admitWaitingPayloads();
                scheduleCheck(context);
              },
              SLOW_REPLY_MILLIS / 2);
    }
  }

  private void moveSlowReservations() {
    for (Reservation reservation : reservations.values()) {
      if (!reservation.isSlow
          && reservation.slowThreshold.isExpired()
          && slowBytes + reservation.length <= slowCapacityBytes) {
        reservation.isSlow = true;
        slowBytes += reservation.length;
        usedBytes -= reservation.length;
      }
    }
  }

  private void admitWaitingPayloads() {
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
    reservations.put(connection, new Reservation(length));
    return true;
  }
}
