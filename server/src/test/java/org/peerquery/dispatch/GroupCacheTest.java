package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.PeerSubquery;

class GroupCacheTest {
  private final GroupCache cache = new GroupCache();
  private final List<PeerSubquery> subqueries = List.of();

  @Test
  void keepsTheGroupsOfEachSetOfExcludedRelays() {
    List<TargetGroup> withAllRelays = getGroups(0);
    for (long excludedMask : new long[] {1, 2, 3, 1 << 27}) {
      List<TargetGroup> groups = getGroups(excludedMask);
      assertThat(groups).isNotSameAs(withAllRelays);
      assertThat(getGroups(0)).isSameAs(withAllRelays);
      assertThat(getGroups(excludedMask)).isSameAs(groups);
    }
  }

  private List<TargetGroup> getGroups(long excludedMask) {
    return cache.getGroups(
        subqueries,
        RelayGroups.NONE,
        BitSet.valueOf(new long[] {excludedMask}),
        () -> List.of(new TargetGroup(new int[0])));
  }
}
