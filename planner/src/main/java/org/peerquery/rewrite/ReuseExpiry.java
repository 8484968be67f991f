package org.peerquery.rewrite;

import com.github.benmanes.caffeine.cache.Expiry;
import java.time.Duration;

/**
 * Drops a cache entry after {@code probation} unless it is used again, and from then on after
 * {@code idleLifetime} without use. Most query shapes never repeat, and would otherwise fill the
 * cache to its limit.
 */
public record ReuseExpiry<K, V>(Duration probation, Duration idleLifetime) implements Expiry<K, V> {
  @Override
  public long expireAfterCreate(K key, V value, long currentTime) {
    return probation.toNanos();
  }

  @Override
  public long expireAfterUpdate(K key, V value, long currentTime, long currentDuration) {
    return currentDuration;
  }

  @Override
  public long expireAfterRead(K key, V value, long currentTime, long currentDuration) {
    return idleLifetime.toNanos();
  }
}
