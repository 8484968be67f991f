package org.peerquery.dispatch;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Gives a relay that was down or slow a growing share of the queries. A new JVM without connections
 * would otherwise get its whole load at once, and delay every query. Not thread-safe.
 */
final class SlowStart {
  static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final Map<String, Long> lastDownNanos = new HashMap<>();

  /**
   * Returns the indexes of the recovering relays that one dispatch should avoid. There are none
   * unless half of the relays remain, since those must carry the load.
   *
   * @param draw uniformly distributed from 0 to 1
   */
  BitSet selectAvoidedRelays(List<String> relays, BitSet downRelays, long nowNanos, double draw) {
    BitSet avoided = new BitSet();
    for (int relay = 0; relay < relays.size(); relay++) {
      Long downNanos = lastDownNanos.get(relays.get(relay));
      if (downRelays.get(relay)) {
        lastDownNanos.put(relays.get(relay), nowNanos);
      } else if (downNanos != null) {
        avoided.set(relay, draw > Math.pow((double) (nowNanos - downNanos) / DURATION_NANOS, 2));
      }
    }
    return 2 * (avoided.cardinality() + downRelays.cardinality()) <= relays.size()
        ? avoided
        : new BitSet();
  }
}
