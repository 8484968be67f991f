package org.peerquery.storage.scheduler;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The waiting work of some clients, which take turns. Not thread-safe. */
final class ClientQueue<T> {
  private final LinkedHashMap<String, ArrayDeque<T>> queuesByClient = new LinkedHashMap<>();

  int getSize() {
    return queuesByClient.values().stream().mapToInt(ArrayDeque::size).sum();
  }

  boolean isEmpty() {
    return queuesByClient.isEmpty();
  }

  int countClients() {
    return queuesByClient.size();
  }

  boolean hasClient(String client) {
    return queuesByClient.containsKey(client);
  }

  /** Returns whether the oldest element of some client satisfies {@code predicate}. */
  boolean testOldest(Predicate<T> predicate) {
    return queuesByClient.values().stream().map(ArrayDeque::getFirst).anyMatch(predicate);
  }

  /** Returns the clients whose oldest element satisfies {@code predicate}. */
  Set<String> findClients(Predicate<T> predicate) {
    return queuesByClient.entrySet().stream()
        .filter(entry -> predicate.test(entry.getValue().getFirst()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  void addElement(String client, T element) {
    queuesByClient.computeIfAbsent(client, _ -> new ArrayDeque<>()).add(element);
  }

  /** Removes the oldest element of the client whose turn it is. */
  T removeNext() {
    Map.Entry<String, ArrayDeque<T>> first = queuesByClient.pollFirstEntry();
    T element = first.getValue().remove();
    if (!first.getValue().isEmpty()) {
      queuesByClient.put(first.getKey(), first.getValue());
    }
    return element;
  }

  /** Removes the newest element of the client that has the most. */
  T removeExcess() {
    T element =
        Collections.max(queuesByClient.values(), Comparator.comparingInt(ArrayDeque::size))
            .removeLast();
    queuesByClient.values().removeIf(ArrayDeque::isEmpty);
    return element;
  }

  void removeMatches(Predicate<T> predicate) {
    queuesByClient.values().forEach(queue -> queue.removeIf(predicate));
    queuesByClient.values().removeIf(ArrayDeque::isEmpty);
  }
}
