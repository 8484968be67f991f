package org.peerquery.coordinate;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;

/**
 * The coordinators in the order in which one asking peer prefers them. Thread-safe.
 *
 * <p>The order is by rendezvous hash, so the asker's plans stay cached at its first choice, and the
 * askers of a failed coordinator spread evenly over the others.
 */
final class CoordinatorRanking {
  private static final int MIN_SPILL_THRESHOLD = 2;
  private static final int MAX_SPILL_THRESHOLD = 8;

  /** Within those bounds, an asker with this many active queries uses every coordinator. */
  private static final int FULL_SPREAD_COUNT = 64;

  private final String asker;
  private final Map<String, Integer> activeCounts = new ConcurrentHashMap<>();
  private volatile List<String> coordinators = List.of();

  CoordinatorRanking(String asker) {
    this.asker = asker;
  }

  List<String> getCoordinators() {
    return coordinators;
  }

  /** Ranks the coordinators that {@code addressBook} lists now, and returns them. */
  synchronized List<String> updateMembers(AddressBook addressBook) {
    coordinators =
        addressBook.listMembers().stream()
            .filter(member -> member.hasRole(Role.COORDINATOR))
            .map(Member::name)
            .sorted(
                Comparator.comparing((String name) -> !name.equals(asker))
                    .thenComparingLong(this::computeScore))
            .toList();
    return coordinators;
  }

  /**
   * Returns the preferred coordinator among those that are {@code eligible}, or null. It skips one
   * at which this asker's active queries have reached the spill threshold. A network has many
   * coordinators when each has few cores, so the threshold falls with their number.
   */
  @Nullable String chooseCoordinator(Predicate<String> eligible) {
    int spillThreshold =
        Math.clamp(
            FULL_SPREAD_COUNT / Math.max(1, coordinators.size()),
            MIN_SPILL_THRESHOLD,
            MAX_SPILL_THRESHOLD);
    String leastLoaded = null;
    int leastCount = Integer.MAX_VALUE;
    for (String name : coordinators) {
      int count = activeCounts.getOrDefault(name, 0);
      if (count < leastCount && eligible.test(name)) {
        if (count < spillThreshold) {
          return name;
        }
        leastLoaded = name;
        leastCount = count;
      }
    }
    return leastLoaded;
  }

  void addActiveCount(String coordinator, int change) {
    activeCounts.merge(
        coordinator, change, (count, added) -> count + added == 0 ? null : count + added);
  }

  private long computeScore(String coordinator) {
    return new SplittableRandom(((long) asker.hashCode() << Integer.SIZE) + coordinator.hashCode())
        .nextLong();
  }
}
