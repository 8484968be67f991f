package org.peerquery.storage.scheduler;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.peerquery.model.Askers;

/**
 * Waiting work. Asking peers take turns, and so do the {@linkplain Askers clients} of each. Not
 * thread-safe.
 */
final class AskerQueue<T> {
  private final LinkedHashMap<String, ClientQueue<T>> queuesByPeer = new LinkedHashMap<>();

  boolean isEmpty() {
    return queuesByPeer.isEmpty();
  }

  int countPeers() {
    return queuesByPeer.size();
  }

  int countClients() {
    return queuesByPeer.values().stream().mapToInt(ClientQueue::countClients).sum();
  }

  boolean hasClient(String asker) {
    ClientQueue<T> queue = queuesByPeer.get(Askers.getPeer(asker));
    return queue != null && queue.hasClient(asker);
  }

  /** Returns whether the oldest element of some client satisfies {@code predicate}. */
  boolean testOldest(Predicate<T> predicate) {
    return queuesByPeer.values().stream().anyMatch(queue -> queue.testOldest(predicate));
  }

  /** Returns the clients whose oldest element satisfies {@code predicate}. */
  Set<String> findClients(Predicate<T> predicate) {
    return queuesByPeer.values().stream()
        .flatMap(queue -> queue.findClients(predicate).stream())
        .collect(Collectors.toSet());
  }

  void addElement(String asker, T element) {
    queuesByPeer
        .computeIfAbsent(Askers.getPeer(asker), _ -> new ClientQueue<>())
        .addElement(asker, element);
  }

  /** Removes the next element of the peer whose turn it is. */
  T removeNext() {
    Map.Entry<String, ClientQueue<T>> first = queuesByPeer.pollFirstEntry();
    T element = first.getValue().removeNext();
    if (!first.getValue().isEmpty()) {
      queuesByPeer.put(first.getKey(), first.getValue());
    }
    return element;
  }

  /** Removes an element of the peer that has the most. */
  T removeExcess() {
    T element =
        Collections.max(queuesByPeer.values(), Comparator.comparingInt(ClientQueue::getSize))
            .removeExcess();
    queuesByPeer.values().removeIf(ClientQueue::isEmpty);
    return element;
  }

  void removeMatches(Predicate<T> predicate) {
    queuesByPeer.values().forEach(queue -> queue.removeMatches(predicate));
    queuesByPeer.values().removeIf(ClientQueue::isEmpty);
  }
}
