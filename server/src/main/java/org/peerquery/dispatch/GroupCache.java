package org.peerquery.dispatch;

import java.lang.ref.WeakReference;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.PeerSubquery;

/**
 * The groups of recently dispatched plans, in a direct-mapped table by the identity of their lists
 * of subqueries and by the excluded relays. A repeated plan thus touches none of its subqueries.
 * Entries are immutable, and a race between threads only loses one.
 */
final class GroupCache {
  private static final int SLOT_COUNT = 2_048;

  private record Entry(
      WeakReference<List<PeerSubquery>> subqueries,
      RelayGroups routes,
      BitSet excludedRelays,
      List<TargetGroup> groups) {}

  private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];

  /** The caller must not modify {@code excludedRelays} afterwards. */
  List<TargetGroup> getGroups(
      List<PeerSubquery> subqueries,
      RelayGroups routes,
      BitSet excludedRelays,
      Supplier<List<TargetGroup>> groupFactory) {
    int slot =
        (System.identityHashCode(subqueries) + excludedRelays.hashCode() % (SLOT_COUNT - 1))
            & (SLOT_COUNT - 1);
    Entry entry = entries[slot];
    if (entry == null
        || !entry.subqueries.refersTo(subqueries)
        || !entry.routes.equals(routes)
        || !entry.excludedRelays.equals(excludedRelays)) {
      entry =
          new Entry(new WeakReference<>(subqueries), routes, excludedRelays, groupFactory.get());
      entries[slot] = entry;
    }
    return entry.groups;
  }
}
