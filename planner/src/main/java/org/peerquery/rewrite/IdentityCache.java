package org.peerquery.rewrite;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.function.Supplier;

/**
 * Keeps a value that was derived from some immutable objects, such as cached plans, for as long as
 * the first of them is reachable. Each first object has one value, which must refer to none of the
 * objects. Thread-safe.
 */
public final class IdentityCache<V> {
  private record Entry<V>(List<WeakReference<Object>> inputs, V value) {
    boolean hasInputs(List<Object> others) {
      boolean isSame = inputs.size() == others.size();
      for (int index = 0; isSame && index < others.size(); index++) {
        isSame = inputs.get(index).refersTo(others.get(index));
      }
      return isSame;
    }
  }

  private final Cache<Object, Entry<V>> entries =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

  /** Calls {@code computation} unless the last call with this first input had the same others. */
  public V getValue(List<Object> inputs, Supplier<V> computation) {
    Entry<V> entry = entries.getIfPresent(inputs.getFirst());
    if (entry == null || !entry.hasInputs(inputs)) {
      entry = new Entry<>(inputs.stream().map(WeakReference::new).toList(), computation.get());
      entries.put(inputs.getFirst(), entry);
    }
    return entry.value();
  }
}
