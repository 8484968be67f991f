package org.peerquery.rewrite.factor;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/** Gives equal values one dense id, so that a memo can be a primitive array. Thread-safe. */
final class Numbering<T> {
  private final Map<T, Integer> ids = new ConcurrentHashMap<>();
  private final UnaryOperator<T> copier;
  private volatile Object[] values = {};

  /** {@code copier} runs once for each new value, and returns the equal one that is kept. */
  Numbering(UnaryOperator<T> copier) {
    this.copier = copier;
  }

  int internValue(T value) {
    Integer known = ids.get(value);
    return known != null ? known : addValue(value);
  }

  private synchronized int addValue(T value) {
    int id = ids.getOrDefault(value, ids.size());
    if (id == ids.size()) {
      T copy = copier.apply(value);
      Object[] grown = id < values.length ? values : Arrays.copyOf(values, 2 * id + 16);
      grown[id] = copy;
      values = grown;
      ids.put(copy, id);
    }
    return id;
  }

  @SuppressWarnings("unchecked") // Only addValue stores values.
  T getValue(int id) {
    return (T) values[id];
  }
}
