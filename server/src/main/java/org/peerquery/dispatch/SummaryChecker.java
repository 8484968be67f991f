package org.peerquery.dispatch;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.UnreachedReason;

/**
 * Asks live members which summary describes their database now.
 *
 * <p>One <i>sweep</i> checks all peers that recent queries needed, and serves every query that
 * began before it. Relays and peers act on a check only after they have received it, and a summary
 * never becomes current again after a commit. A summary that such a sweep names therefore lacks no
 * commit that precedes the query, whatever the other machines' clocks show.
 */
final class SummaryChecker {
  /** Under load, the queries of one interval share a sweep. */
  private static final long MIN_INTERVAL_MILLIS = 8;

  private static final long MAX_INTERVAL_MILLIS = 16;

  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long SWEEP_TIMEOUT_MILLIS = 5_000;
  private static final long HEDGE_DELAY_MILLIS = 400;

  /**
   * A peer's reply to the sweep that began at {@code sweepNanos}.
   *
   * @param summaryId 0 if the peer has no summary, or did not reply in time
   */
  record Observation(long sweepNanos, long summaryId, @Nullable UnreachedReason failure) {}

  /** Waits for the observations of several peers. */
  interface Waiter {
    /** Reads the observations that have arrived, and returns whether it needs no further ones. */
    boolean readObservations();
  }

  /** The checks of one peer. */
  static final class Entry {
    private final Target check;
    private volatile @Nullable Observation observation;

    /** The start of a recent query that needed this peer. */
    private volatile long neededNanos = System.nanoTime();

    private @Nullable Sweep lastSweep;

    /** Whether a waiter needs the next sweep. */
    private boolean isRequested;

    private boolean isRemoved;

    private Entry(String peer) {
      check = Target.ofCheck(peer);
    }

    /** Returns null unless the peer has answered a sweep since {@code startNanos}. Thread-safe. */
    @Nullable Observation findObservation(long startNanos) {
      Observation last = observation;
      return last != null && last.sweepNanos - startNanos > 0 ? last : null;
    }
  }

  private final EventLoop eventLoop;
  private final TargetRouter router;
  private final FlushScheduler scheduler;
  private final Runnable sweepTask = this::startSweep;

  /** Only the event loop removes entries. */
  private final Map<String, Entry> entries = new ConcurrentHashMap<>();

  private List<Waiter> waiters = new ArrayList<>();
  private boolean isNotificationQueued;
  private boolean isSweepRequested;

  /** The queries since the last sweep. */
  private int queryCount;

  SummaryChecker(EventLoop eventLoop, TargetRouter router) {
    this.eventLoop = eventLoop;
    this.router = router;
    this.scheduler =
        new FlushScheduler(
            eventLoop, new BatchInterval(MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS, 0));
  }

  /** Starts a sweep soon, for a query that has begun. Thread-safe. */
  void requestSweep() {
    if (!entries.isEmpty() && !eventLoop.isShuttingDown()) {
      eventLoop.execute(
          () -> {
            queryCount++;
            scheduler.getInterval().recordQueries(1, System.nanoTime());
            scheduler.requestFlush(sweepTask);
          });
    }
  }

  /**
   * Keeps {@code peer} in the sweeps, for a query that began at {@code startNanos}. Thread-safe.
   */
  Entry getEntry(String peer, long startNanos) {
    Entry entry = entries.get(peer);
    if (entry == null) {
      return entries.computeIfAbsent(peer, Entry::new);
    }
    // A write for each query would move the entry between the cores' caches.
    if (startNanos - entry.neededNanos > IDLE_NANOS / 2) {
      entry.neededNanos = startNanos;
    }
    return entry;
  }

  /**
   * Returns {@code entry} or its successor, which gets an observation since {@code startNanos}. On
   * the event loop.
   */
  Entry requestObservation(Entry entry, long startNanos) {
    Entry current = entry.isRemoved ? getEntry(entry.check.peer(), startNanos) : entry;
    if (current.lastSweep == null || current.lastSweep.startNanos - startNanos <= 0) {
      current.isRequested = true;
      if (!isSweepRequested) {
        isSweepRequested = true;
        scheduler.requestFlush(sweepTask);
      }
    }
    return current;
  }

  /** Calls {@code waiter} now, and after each reply until it is done. On the event loop. */
  void addWaiter(Waiter waiter) {
    if (!waiter.readObservations()) {
      waiters.add(waiter);
    }
  }

  private void notifyWaiters() {
    isNotificationQueued = false;
    List<Waiter> notified = waiters;
    waiters = new ArrayList<>(notified.size());
    notified.forEach(this::addWaiter);
  }

  private void startSweep() {
    long nowNanos = System.nanoTime();
    List<Entry> checked = new ArrayList<>(entries.size());
    for (Iterator<Entry> iterator = entries.values().iterator(); iterator.hasNext(); ) {
      Entry entry = iterator.next();
      if (entry.isRequested || nowNanos - entry.neededNanos <= IDLE_NANOS) {
        checked.add(entry);
      } else {
        entry.isRemoved = true;
        iterator.remove();
      }
    }
    isSweepRequested = false;
    if (!checked.isEmpty()) {
      new Sweep(nowNanos, checked).sendChecks();
    }
    queryCount = 0;
  }

  private final class Sweep implements ResultListener {
    private final long startNanos;
    private final List<Entry> checked;
    private final Deadline deadline = Deadline.afterMillis(SWEEP_TIMEOUT_MILLIS);
    private int pendingCount;

    Sweep(long startNanos, List<Entry> checked) {
      this.startNanos = startNanos;
      this.checked = checked;
      this.pendingCount = checked.size();
    }

    void sendChecks() {
      List<Target> targets = new ArrayList<>(checked.size());
      for (Entry entry : checked) {
        entry.lastSweep = this;
        entry.isRequested = false;
        targets.add(entry.check);
      }
      Future<?> timer =
          eventLoop.schedule(this::expireChecks, SWEEP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      RequestHeader header = RequestHeader.createCheckHeader(deadline, queryCount);
      deadline.addCancelListener(router.sendTargets(header, targets, HEDGE_DELAY_MILLIS, this));
      deadline.addCancelListener(() -> timer.cancel(false));
    }

    @Override
    public void handleResult(int targetIndex, byte[] encodedResult) {
      SubqueryResult result = Results.decodeOrFail(encodedResult);
      recordObservation(
          checked.get(targetIndex),
          new Observation(startNanos, result.stateId(), result.failure()));
      if (--pendingCount == 0) {
        deadline.cancel();
      }
    }

    /** A query with time left then sends its subquery, and waits for that. */
    private void expireChecks() {
      deadline.cancel();
      checked.forEach(entry -> recordObservation(entry, new Observation(startNanos, 0, null)));
    }

    private void recordObservation(Entry entry, Observation observation) {
      Observation last = entry.observation;
      if (last != null && last.sweepNanos - startNanos >= 0) {
        return;
      }
      entry.observation = observation;
      if (!isNotificationQueued && !waiters.isEmpty() && !eventLoop.isShuttingDown()) {
        isNotificationQueued = true;
        eventLoop.execute(SummaryChecker.this::notifyWaiters);
      }
    }
  }
}
