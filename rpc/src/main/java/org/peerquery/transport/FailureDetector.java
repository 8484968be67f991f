package org.peerquery.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds connections whose other end owes a reply and does not even answer a ping.
 *
 * <p>The event loop answers pings, so a peer with slow work is never silent. Silence is counted in
 * checks, not in elapsed time, and the sockets are read between two checks. A pause of this process
 * therefore counts as one check, and accuses nobody. Nothing runs while no reply is owed.
 * journal/failure-detection.md has the reasons for the limits.
 */
final class FailureDetector {
  private static final long CHECK_INTERVAL_MILLIS = 50;
  private static final long PING_AFTER_MILLIS = 100;
  private static final long SILENCE_LIMIT_MILLIS =
      Long.getLong("peerquery.silenceLimitMillis", 450);

  /** Every query waits this long each time that a flapping peer stops. */
  private static final long FLAPPING_LIMIT_MILLIS = SILENCE_LIMIT_MILLIS / 2;

  /** Added for a new connection, because the other JVM may still be loading classes. */
  private static final long COLD_ALLOWANCE_MILLIS = 1_050;

  private static final long COLD_PERIOD_MILLIS = 2_000;

  /** A connection to a gateway, a tunnel through it and a handshake take about this many. */
  private static final int TUNNEL_ROUND_TRIP_COUNT = 12;

  /**
   * Later, TCP retransmits too rarely to notice a healed partition, and a new attempt takes over.
   */
  private static final long RECOVERY_PERIOD_MILLIS = 1_000;

  /**
   * A connection whose pings the other host acknowledges is kept this long. Its process is paused
   * or overloaded, and the handshakes of all its callers would delay its recovery. A connection to
   * a voter is not: a stalled proxy acknowledges too, and without the voters every change and query
   * of this member fails.
   */
  private static final long BUSY_RECOVERY_PERIOD_MILLIS = 10_000;

  /** Outages of two coordinators within this time count as an overload. */
  private static final long JOINT_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long MAX_LOAD_ALLOWANCE_MILLIS = 3_000;
  private static final long LOAD_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final TransportContext context;
  private List<Watch> activeWatches = new ArrayList<>();
  private boolean isCheckScheduled;
  private final LoadAllowance sharedAllowance = new LoadAllowance();

  /** The watch whose pong was late most recently. */
  private @Nullable Watch lastLateWatch;

  /** The coordinator whose outage has ended most recently. */
  private @Nullable OutageHistory lastSilentCoordinator;

  private long coordinatorRecoveryNanos;

  FailureDetector(TransportContext context) {
    this.context = context;
  }

  Watch createWatch(OutboundConnection connection, OutageHistory outages) {
    return new Watch(connection, outages);
  }

  /**
   * A late pong raises the limit of its own connection. Late pongs on two connections show that
   * this machine or its link is overloaded, and raise all limits. An outage shows neither, and
   * waiting longer for a flapping peer would delay every query. The exception is an outage of two
   * coordinators: failing over between them would only discard their work.
   */
  private void recordPingDelay(Watch watch, long delayMillis) {
    if (delayMillis > 0
        && watch.silentMillis < OutageHistory.MIN_OUTAGE_MILLIS
        && !watch.isFlapping()) {
      watch.allowance.raiseTo(Math.min(4 * delayMillis, MAX_LOAD_ALLOWANCE_MILLIS));
      if (lastLateWatch != null && lastLateWatch != watch) {
        sharedAllowance.raiseTo(
            Math.min(watch.allowance.getMillis(), lastLateWatch.allowance.getMillis()));
      }
      lastLateWatch = watch;
    } else if (delayMillis > 0 && watch.connection.isToCoordinator()) {
      long nowNanos = System.nanoTime();
      if (lastSilentCoordinator != null
          && lastSilentCoordinator != watch.outages
          && nowNanos - coordinatorRecoveryNanos < JOINT_OUTAGE_NANOS) {
        sharedAllowance.raiseTo(MAX_LOAD_ALLOWANCE_MILLIS);
      }
      lastSilentCoordinator = watch.outages;
      coordinatorRecoveryNanos = nowNanos;
    }
  }

  private void addWatch(Watch watch) {
    activeWatches.add(watch);
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      var _ = context.scheduleTask(this::checkWatches, CHECK_INTERVAL_MILLIS);
    }
  }

  private void checkWatches() {
    List<Watch> watches = activeWatches;
    activeWatches = new ArrayList<>(watches.size());
    isCheckScheduled = false;
    for (Watch watch : watches) {
      watch.isActive = watch.checkSilence();
      if (watch.isActive) {
        addWatch(watch);
      }
    }
  }

  /** An addition to the silence limit that halves every {@link #LOAD_HALF_LIFE_NANOS}. */
  private static final class LoadAllowance {
    private long millis;
    private long raisedNanos = System.nanoTime();

    void raiseTo(long newMillis) {
      if (newMillis > getMillis()) {
        millis = newMillis;
        raisedNanos = System.nanoTime();
      }
    }

    long getMillis() {
      return millis
          >> Math.min((System.nanoTime() - raisedNanos) / LOAD_HALF_LIFE_NANOS, Long.SIZE - 1);
    }
  }

  /** The silence of one connection. */
  final class Watch {
    private final OutboundConnection connection;
    private final OutageHistory outages;
    private final LoadAllowance allowance = new LoadAllowance();
    private long startNanos = System.nanoTime();
    private long silentMillis;
    private long roundTripMillis;
    private @Nullable Long gatewayRoundTripMillis;
    private boolean isCold = true;
    private boolean isEstablished;
    private boolean isActive;
    private boolean hasActivity;
    private boolean isSuspected;
    private long suspectedMillis;

    private Watch(OutboundConnection connection, OutageHistory outages) {
      this.connection = connection;
      this.outages = outages;
    }

    /** Watches until bytes have arrived and no reply is owed, even if the caller gives up first. */
    void startWatching() {
      if (!isActive) {
        isActive = true;
        hasActivity = false;
        silentMillis = 0;
        isCold &= !isEstablished || getAgeMillis() < COLD_PERIOD_MILLIS;
        addWatch(this);
      }
    }

    void recordActivity() {
      hasActivity = true;
      outages.endSilence();
      if (isSuspected) {
        isSuspected = false;
        connection.handleRecovery();
      }
    }

    /**
     * Records the round trip of the TCP handshake, which the other kernel answers without delay.
     */
    void recordRoundTrip(long millis) {
      roundTripMillis = millis;
    }

    /**
     * Records that the gateway of the previous, silent connection answers. The member itself is
     * then probably paused, so callers wait only briefly for this attempt through another gateway.
     */
    void recordGatewayReply(long gatewayRoundTripMillis) {
      this.gatewayRoundTripMillis = gatewayRoundTripMillis;
    }

    void recordEstablishment() {
      isEstablished = true;
      startNanos = System.nanoTime();
    }

    /** Returns the time since the connection was established, or else since it was attempted. */
    long getAgeMillis() {
      return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    /** A coordinator that keeps falling silent is overloaded, and a shorter limit adds to that. */
    private boolean isFlapping() {
      return outages.isFlapping() && !connection.isToCoordinator();
    }

    /** Returns whether to keep watching. */
    private boolean checkSilence() {
      if (connection.isClosed()) {
        return false;
      }
      if (hasActivity || context.replyBudget().isWaiting(connection)) {
        if (!isCold) {
          recordPingDelay(this, silentMillis - PING_AFTER_MILLIS - roundTripMillis);
        }
        hasActivity = false;
        silentMillis = 0;
        isCold &= getAgeMillis() < COLD_PERIOD_MILLIS;
        return connection.isAwaitingData();
      }
      silentMillis += CHECK_INTERVAL_MILLIS;
      if (silentMillis == PING_AFTER_MILLIS) {
        connection.sendPing();
      }
      if (isEstablished && silentMillis >= FLAPPING_LIMIT_MILLIS) {
        outages.beginSilence(silentMillis);
      }
      if (isSuspected) {
        // A handshake has its own timeout.
        suspectedMillis += CHECK_INTERVAL_MILLIS;
        if (isEstablished && suspectedMillis % RECOVERY_PERIOD_MILLIS == 0) {
          if (suspectedMillis < BUSY_RECOVERY_PERIOD_MILLIS
              && !connection.isToVoter()
              && connection.reachesHost()) {
            connection.sendPing();
          } else {
            connection.closeConnection(MessageStream.CloseReason.SILENT, describeSilence());
          }
        }
        return true;
      }
      long limitMillis =
          (isFlapping() ? FLAPPING_LIMIT_MILLIS : SILENCE_LIMIT_MILLIS)
              + Math.max(allowance.getMillis(), sharedAllowance.getMillis())
              + (isCold && !(isEstablished && outages.hasRecentOutage())
                  ? COLD_ALLOWANCE_MILLIS + 3 * roundTripMillis
                  : roundTripMillis);
      if (silentMillis >= limitMillis
          || (!isEstablished
              && gatewayRoundTripMillis != null
              && silentMillis - sharedAllowance.getMillis()
                  >= FLAPPING_LIMIT_MILLIS + TUNNEL_ROUND_TRIP_COUNT * gatewayRoundTripMillis)) {
        isSuspected = true;
        suspectedMillis = 0;
        connection.handleSilence(describeSilence());
      }
      return true;
    }

    private String describeSilence() {
      String description = "it was silent for " + silentMillis + " ms";
      return isEstablished || gatewayRoundTripMillis == null
          ? description
          : description
              + ", behind a gateway with a round trip of "
              + gatewayRoundTripMillis
              + " ms";
    }
  }
}
