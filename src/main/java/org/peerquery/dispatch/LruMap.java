package org.peerquery.dispatch;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A map that evicts its least recently used entries beyond a size in bytes. Not thread-safe.
 * Caffeine would add its classes to the start-up cache that relays share with all ordinary peers.
 */
final class LruMap<K, V> {
  private static final int ENTRY_OVERHEAD_BYTES = 112;

  private final LinkedHashMap<K, V> entries = new LinkedHashMap<>(16, 0.75f, true);
  private final long capacityBytes;
  private final ToLongBiFunction<K, V> weigher;
  private long usedBytes;

  LruMap(long capacityBytes, ToLongBiFunction<K, V> weigher) {
    this.capacityBytes = capacityBytes;
    this.weigher = weigher;
  }

  @Nullable V findValue(K key) {
    return entries.get(key);
  }

  void putIfAbsent(K key, V value) {
    if (entries.putIfAbsent(key, value) != null) {
      return;
    }
    usedBytes += ENTRY_OVERHEAD_BYTES + weigher.applyAsLong(key, value);
    while (usedBytes > capacityBytes) {
      Map.Entry<K, V> oldest = entries.pollFirstEntry();
      usedBytes -= ENTRY_OVERHEAD_BYTES + weigher.applyAsLong(oldest.getKey(), oldest.getValue());
    }
  }
}
