package org.peerquery.coordinate;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Releases;
import org.peerquery.transport.Role;

/**
 * Chooses the coordinator for each query of one asking peer. Thread-safe.
 *
 * <p>It leaves out those that are much farther or slower than the best. The others are in the order
 * of a rendezvous hash, so the asker's plans stay cached at its first choice, and the askers of a
 * failed coordinator spread evenly. A busy asker divides its SQL texts among its first few choices.
 * A refusal does not change the order: in an overload all coordinators refuse, and askers that
 * moved would have their plans searched twice. See journal/coordinator-choice.md.
 */
final class CoordinatorRanking {
  private static final int MIN_SPILL_THRESHOLD = 2;

  /** An asker with this many active queries uses every coordinator. */
  private static final int FULL_SPREAD_COUNT = 64;

  /** An asker uses one more coordinator for each such rate of its queries. */
  private static final double RATE_STEP = 2;

  /**
   * Two coordinators are balanced without splitting any but the busiest askers, and each would
   * search a split asker's plans again.
   */
  private static final double PAIR_RATE_STEP = 64;

  private static final double RATE_WINDOW_SECONDS = 10;

  /** A cost is as good as the lowest up to half as much again, plus this. */
  private static final double COST_TOLERANCE_MILLIS = 10;

  // Healthy coordinators differ by this much, which is not worth a cold plan cache.
  private static final double IGNORED_TRANSIT_MILLIS = 50;
  private static final double IGNORED_WAIT_MILLIS = 150;

  /** Bounds a sample, so that it takes three late replies to move an asker, and not one pause. */
  private static final double MAX_TRANSIT_MILLIS = 150;

  /** With a longer wait the cores are saturated, which delays the transit too. */
  private static final double MAX_IDLE_WAIT_MILLIS = 25;

  private static final double DELAY_WEIGHT = 0.2;

  /** An avoided coordinator gets no query that would measure it, so its delay must fade. */
  private static final double DELAY_FADE_SECONDS = 90;

  /** What this asker knows about one coordinator. */
  private static final class Candidate {
    int activeCount;

    /** 0 until a probe succeeds. One that fails is repeated soon. */
    double roundTripMillis;

    boolean isMeasured;

    /** The coordinator's own mean, as of its latest reply. */
    double waitMillis;

    double transitMillis;
    long updateNanos;

    double getDelayMillis(long nowNanos) {
      double decay = computeDecay(nowNanos - updateNanos, DELAY_FADE_SECONDS);
      return Math.max(0, decay * waitMillis - IGNORED_WAIT_MILLIS)
          + Math.max(0, decay * transitMillis - IGNORED_TRANSIT_MILLIS);
    }

    void addTransit(double sampleMillis, long nowNanos) {
      double decay = computeDecay(nowNanos - updateNanos, DELAY_FADE_SECONDS);
      waitMillis *= decay;
      transitMillis *= decay;
      transitMillis +=
          DELAY_WEIGHT * (Math.clamp(sampleMillis, 0, MAX_TRANSIT_MILLIS) - transitMillis);
      updateNanos = nowNanos;
      isMeasured = true;
    }
  }

  private final String asker;
  private final LongSupplier nanoClock;
  private final Map<String, Candidate> candidates = new HashMap<>();
  private volatile List<String> coordinators = List.of();
  private double queriesPerSecond;
  private long lastQueryNanos;

  CoordinatorRanking(String asker, LongSupplier nanoClock) {
    this.asker = asker;
    this.nanoClock = nanoClock;
    lastQueryNanos = nanoClock.getAsLong();
  }

  List<String> getCoordinators() {
    return coordinators;
  }

  /** Orders the coordinators that {@code addressBook} lists now, and returns them. */
  synchronized List<String> updateMembers(AddressBook addressBook) {
    coordinators =
        Releases.listActiveHolders(addressBook.listMembers(), Role.COORDINATOR).stream()
            .sorted(
                Comparator.comparing((String name) -> !name.equals(asker))
                    .thenComparingLong(name -> computeScore(asker, name)))
            .toList();
    return coordinators;
  }

  synchronized void recordQuery() {
    long nowNanos = nanoClock.getAsLong();
    queriesPerSecond =
        queriesPerSecond * computeDecay(nowNanos - lastQueryNanos, RATE_WINDOW_SECONDS)
            + 1 / RATE_WINDOW_SECONDS;
    lastQueryNanos = nowNanos;
  }

  synchronized void recordRoundTrip(String coordinator, long nanos) {
    getCandidate(coordinator).roundTripMillis = convertToMillis(nanos);
  }

  /**
   * Records how long a query waited at {@code coordinator}, and how long it was in transit there
   * and back. The first transit is ignored, because it includes the TLS handshake.
   */
  synchronized void recordDelay(String coordinator, long waitNanos, long transitNanos) {
    Candidate candidate = getCandidate(coordinator);
    double waitMillis = convertToMillis(waitNanos);
    candidate.addTransit(
        candidate.isMeasured && waitMillis <= MAX_IDLE_WAIT_MILLIS
            ? convertToMillis(transitNanos) - candidate.roundTripMillis
            : 0,
        nanoClock.getAsLong());
    candidate.waitMillis = waitMillis;
  }

  synchronized void recordMissedDeadline(String coordinator) {
    getCandidate(coordinator).addTransit(MAX_TRANSIT_MILLIS, nanoClock.getAsLong());
  }

  synchronized void addActiveCount(String coordinator, int change) {
    getCandidate(coordinator).activeCount += change;
  }

  /**
   * Returns the coordinator for {@code sql} among those that are {@code eligible}, or null. It
   * skips one at which this asker's active queries have reached the spill threshold. A network has
   * many coordinators when each has few cores, so the threshold falls with their number.
   */
  synchronized @Nullable String chooseCoordinator(String sql, Predicate<String> eligible) {
    List<String> choices = selectCheapest(coordinators.stream().filter(eligible).toList());
    if (choices.isEmpty()) {
      return null;
    }
    double rateStep = coordinators.size() == 2 ? PAIR_RATE_STEP : RATE_STEP;
    int spreadCount = Math.min(choices.size(), 1 + (int) (queriesPerSecond / rateStep));
    choices.subList(0, spreadCount).sort(Comparator.comparingLong(name -> computeScore(sql, name)));
    int spillThreshold = Math.max(MIN_SPILL_THRESHOLD, FULL_SPREAD_COUNT / coordinators.size());
    for (String name : choices) {
      if (getCandidate(name).activeCount < spillThreshold) {
        return name;
      }
    }
    return Collections.min(
        choices, Comparator.comparingInt(name -> getCandidate(name).activeCount));
  }

  /**
   * Once two coordinators are measured, an untried one counts as no faster. Otherwise each asker of
   * an overloaded network would open connections to all of them.
   */
  private List<String> selectCheapest(List<String> names) {
    long nowNanos = nanoClock.getAsLong();
    double minDelayMillis = Double.MAX_VALUE;
    int measuredCount = 0;
    for (String name : names) {
      Candidate candidate = getCandidate(name);
      if (candidate.isMeasured) {
        minDelayMillis = Math.min(minDelayMillis, candidate.getDelayMillis(nowNanos));
        measuredCount++;
      }
    }
    double[] costs = new double[names.size()];
    double minCost = Double.MAX_VALUE;
    for (int index = 0; index < costs.length; index++) {
      Candidate candidate = getCandidate(names.get(index));
      double delayMillis =
          !candidate.isMeasured && measuredCount > 1
              ? minDelayMillis
              : candidate.getDelayMillis(nowNanos);
      costs[index] = candidate.roundTripMillis + delayMillis;
      minCost = Math.min(minCost, costs[index]);
    }
    List<String> cheapest = new ArrayList<>();
    for (int index = 0; index < costs.length; index++) {
      if (costs[index] <= 1.5 * minCost + COST_TOLERANCE_MILLIS) {
        cheapest.add(names.get(index));
      }
    }
    return cheapest;
  }

  private Candidate getCandidate(String name) {
    return candidates.computeIfAbsent(name, _ -> new Candidate());
  }

  private static double convertToMillis(long nanos) {
    return (double) nanos / TimeUnit.MILLISECONDS.toNanos(1);
  }

  private static double computeDecay(long elapsedNanos, double windowSeconds) {
    return Math.exp(-convertToMillis(elapsedNanos) / 1_000 / windowSeconds);
  }

  private static long computeScore(String key, String coordinator) {
    return new SplittableRandom(((long) key.hashCode() << Integer.SIZE) + coordinator.hashCode())
        .nextLong();
  }
}
