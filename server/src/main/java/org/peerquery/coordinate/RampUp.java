package org.peerquery.coordinate;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which queries a coordinator that has just started leaves to the others. Thread-safe.
 *
 * <p>It declines all of them during its {@link WarmUp}. If the others have served those, it has
 * restarted beside warm coordinators, and goes on declining while its caches fill and the JIT
 * compiles its code. After that it declines for a while only the queries that would wait. See
 * journal/coordinator-choice.md.
 */
final class RampUp {
  static final long STANDBY_NANOS = TimeUnit.SECONDS.toNanos(60);
  static final long LIMITED_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** A query that may not be declined shows for this long that no other coordinator has room. */
  static final long NEEDED_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** So many declined queries that have not come back show that another coordinator is warm. */
  static final int MIN_PASSED_COUNT = 32;

  enum Decision {
    ACCEPT(""),
    DECLINE_COLD("is starting"),
    DECLINE_STANDBY("has just started and is busy filling its caches"),
    DECLINE_BUSY("has just started and is busy");

    /** Askers read the decision from this part of the error message. */
    final String state;

    Decision(String state) {
      this.state = state;
    }

    /** Returns the decision that caused {@code failure}, or else {@link #ACCEPT}. */
    static Decision parseFailure(Throwable failure) {
      String message = String.valueOf(failure.getMessage());
      return Stream.of(DECLINE_COLD, DECLINE_STANDBY, DECLINE_BUSY)
          .filter(decision -> message.contains(decision.state))
          .findFirst()
          .orElse(ACCEPT);
    }

    /** Returns whether it shows a coordinator that is warm, but takes few queries yet. */
    boolean isRampingUp() {
      return this == DECLINE_STANDBY || this == DECLINE_BUSY;
    }
  }

  private final LongSupplier nanoClock;
  private @Nullable Long warmUpEndNanos;
  private long standbyNanos;
  private long neededEndNanos;
  private int passedCount;

  RampUp(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    neededEndNanos = nanoClock.getAsLong();
  }

  /** Only the first call counts. */
  synchronized void recordWarmUpEnd() {
    if (warmUpEndNanos == null) {
      warmUpEndNanos = nanoClock.getAsLong();
      standbyNanos = passedCount >= MIN_PASSED_COUNT ? STANDBY_NANOS : 0;
    }
  }

  synchronized Decision decideQuery(boolean mayDecline, boolean isNearlyIdle) {
    long nowNanos = nanoClock.getAsLong();
    Decision decision = Decision.DECLINE_COLD;
    if (warmUpEndNanos != null) {
      long limitedNanos = nowNanos - warmUpEndNanos - standbyNanos;
      if (limitedNanos >= LIMITED_NANOS || (limitedNanos >= 0 && isNearlyIdle)) {
        return Decision.ACCEPT;
      }
      decision = limitedNanos < 0 ? Decision.DECLINE_STANDBY : Decision.DECLINE_BUSY;
    }
    if (!mayDecline) {
      neededEndNanos = nowNanos + NEEDED_NANOS;
      passedCount = 0;
    }
    if (nowNanos - neededEndNanos < 0) {
      return Decision.ACCEPT;
    }
    passedCount++;
    return decision;
  }
}
