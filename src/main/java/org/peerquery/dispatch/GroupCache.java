package org.peerquery.dispatch;

import java.lang.ref.WeakReference;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.PeerSubquery;

/**
 * The groups of recently dispatched plans, in a direct-mapped table by the identity of their lists
 * of subqueries. A repeated plan thus touches none of its subqueries. Entries are immutable, and a
 * race between threads only loses one.
 */
final class GroupCache {
  private static final int SLOT_COUNT = 2_048;

  private record Entry(
      WeakReference<List<PeerSubquery>> subqueries, RelayGroups routes, List<TargetGroup> groups) {}

  private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];

  List<TargetGroup> getGroups(
      List<PeerSubquery> subqueries, RelayGroups routes, Supplier<List<TargetGroup>> groupFactory) {
    int slot = System.identityHashCode(subqueries) & (SLOT_COUNT - 1);
    Entry entry = entries[slot];
    if (entry == null || !entry.subqueries.refersTo(subqueries) || !entry.routes.equals(routes)) {
      entry = new Entry(new WeakReference<>(subqueries), routes, groupFactory.get());
      entries[slot] = entry;
    }
    return entry.groups;
  }
}
