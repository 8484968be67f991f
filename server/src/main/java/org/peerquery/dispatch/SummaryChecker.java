package org.peerquery.dispatch;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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

  private static final long MAX_INTERVAL_MILLIS = 24;

  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long SWEEP_TIMEOUT_MILLIS = 5_000;
  private static final long HEDGE_DELAY_MILLIS = 400;

  /**
   * A peer's reply to the sweep that began at {@code sweepNanos}.
   *
   * @param summaryId 0 if the peer has no summary, or did not reply in time
   */
  record Observation(long sweepNanos, long summaryId, @Nullable UnreachedReason failure) {}

  private record Waiter(long startNanos, Consumer<Observation> listener) {}

  private static final class Entry {
    final Target check;
    final List<Waiter> waiters = new ArrayList<>();
    volatile @Nullable Observation observation;

    /** The start of the last query that needed this peer. */
    volatile long neededNanos = System.nanoTime();

    @Nullable Sweep lastSweep;

    Entry(String peer) {
      check = Target.ofCheck(peer);
    }

    @Nullable Observation findObservation(long startNanos) {
      Observation last = observation;
      return last != null && last.sweepNanos - startNanos > 0 ? last : null;
    }
  }

  private final EventLoop eventLoop;
  private final TargetRouter router;
  private final FlushScheduler scheduler;
  private final Runnable sweepTask = this::startSweep;

  /** Only the event loop adds and removes entries. */
  private final Map<String, Entry> entries = new ConcurrentHashMap<>();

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
   * Returns null unless {@code peer} has answered a sweep since {@code startNanos}. Thread-safe.
   */
  @Nullable Observation findObservation(String peer, long startNanos) {
    Entry entry = entries.get(peer);
    if (entry == null) {
      return null;
    }
    entry.neededNanos = startNanos;
    return entry.findObservation(startNanos);
  }

  /** Passes {@code listener} such an observation, at once if there is one. On the event loop. */
  void awaitObservation(String peer, long startNanos, Consumer<Observation> listener) {
    Entry entry = entries.computeIfAbsent(peer, Entry::new);
    Observation observation = entry.findObservation(startNanos);
    if (observation != null) {
      listener.accept(observation);
      return;
    }
    entry.waiters.add(new Waiter(startNanos, listener));
    if (entry.lastSweep == null || entry.lastSweep.startNanos - startNanos <= 0) {
      scheduler.requestFlush(sweepTask);
    }
  }

  private void startSweep() {
    long nowNanos = System.nanoTime();
    entries
        .values()
        .removeIf(entry -> entry.waiters.isEmpty() && nowNanos - entry.neededNanos > IDLE_NANOS);
    if (!entries.isEmpty()) {
      new Sweep(nowNanos).sendChecks();
    }
    queryCount = 0;
  }

  private final class Sweep implements ResultListener {
    private final long startNanos;
    private final List<Entry> checked = List.copyOf(entries.values());
    private final Deadline deadline = Deadline.afterMillis(SWEEP_TIMEOUT_MILLIS);
    private int pendingCount = checked.size();

    Sweep(long startNanos) {
      this.startNanos = startNanos;
    }

    void sendChecks() {
      List<Target> targets = new ArrayList<>(checked.size());
      for (Entry entry : checked) {
        entry.lastSweep = this;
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
      // A listener can add waiters, at the end.
      for (int index = entry.waiters.size() - 1; index >= 0; index--) {
        if (startNanos - entry.waiters.get(index).startNanos > 0) {
          entry.waiters.remove(index).listener.accept(observation);
        }
      }
    }
  }
}
