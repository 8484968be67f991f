package org.peerquery.registry.witness;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The groups that must each store a voter's mark. There are several while it changes its witnesses.
 *
 * @param incarnation that of the voter's Raft endpoint; a new one owes nothing to earlier groups
 * @param epoch grows with each change within an incarnation
 */
record WitnessPolicy(long incarnation, long epoch, Set<WitnessGroup> groups) {
  private static final Comparator<WitnessPolicy> ORDER =
      Comparator.comparingLong(WitnessPolicy::incarnation).thenComparingLong(WitnessPolicy::epoch);

  WitnessPolicy {
    groups = Set.copyOf(groups);
  }

  static WitnessPolicy createInitial(long incarnation) {
    return new WitnessPolicy(incarnation, 0, Set.of(WitnessGroup.NONE));
  }

  /** Returns the later policy. Two runs can reach one epoch differently; then all groups count. */
  WitnessPolicy mergePolicy(WitnessPolicy other) {
    int order = ORDER.compare(this, other);
    if (order != 0) {
      return order > 0 ? this : other;
    }
    Set<WitnessGroup> union = new HashSet<>(groups);
    union.addAll(other.groups);
    return new WitnessPolicy(incarnation, epoch, union);
  }

  Set<String> listReserves() {
    return groups.stream().flatMap(group -> group.reserves().stream()).collect(Collectors.toSet());
  }

  /** Lists the witnesses and the voters, which get each mark. */
  Set<String> listHolders() {
    return groups.stream().flatMap(WitnessGroup::streamHolders).collect(Collectors.toSet());
  }
}
