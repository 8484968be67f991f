package org.peerquery.model;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Waiting work. Asking peers take turns, and so do the {@linkplain Askers clients} of each. Not
 * thread-safe.
 */
public final class FairQueue<T> {
  /** The waiting work of one peer, with the client whose turn it is first. No queue is empty. */
  private static final class PeerQueue<T> {
    final LinkedHashMap<String, ArrayDeque<T>> queuesByClient = new LinkedHashMap<>();
    int size;
  }

  private final LinkedHashMap<String, PeerQueue<T>> queuesByPeer = new LinkedHashMap<>();
  private int size;

  public boolean isEmpty() {
    return size == 0;
  }

  public int getSize() {
    return size;
  }

  /** Returns a view of the peers that have elements, in the order of their turns. */
  public Set<String> getPeers() {
    return Collections.unmodifiableSet(queuesByPeer.keySet());
  }

  public int countClients() {
    return queuesByPeer.values().stream().mapToInt(queue -> queue.queuesByClient.size()).sum();
  }

  public boolean hasClient(String asker) {
    PeerQueue<T> queue = queuesByPeer.get(Askers.getPeer(asker));
    return queue != null && queue.queuesByClient.containsKey(asker);
  }

  /** Returns the clients whose oldest element satisfies {@code predicate}. */
  public Set<String> findClients(Predicate<T> predicate) {
    return streamClients()
        .filter(client -> predicate.test(client.getValue().getFirst()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  public void addElement(String asker, T element) {
    PeerQueue<T> queue =
        queuesByPeer.computeIfAbsent(Askers.getPeer(asker), _ -> new PeerQueue<>());
    queue.queuesByClient.computeIfAbsent(asker, _ -> new ArrayDeque<>()).add(element);
    queue.size++;
    size++;
  }

  /** Removes the next element of the peer whose turn it is. */
  public T removeNext() {
    return removeNext(queuesByPeer.firstEntry().getKey());
  }

  /** Removes the next element of {@code peer}, and ends the turn of it and of that client. */
  public T removeNext(String peer) {
    PeerQueue<T> queue = Objects.requireNonNull(queuesByPeer.get(peer));
    Map.Entry<String, ArrayDeque<T>> client = queue.queuesByClient.firstEntry();
    T element = client.getValue().removeFirst();
    queuesByPeer.putLast(peer, queue);
    queue.queuesByClient.putLast(client.getKey(), client.getValue());
    recordRemovals(client.getKey(), 1);
    return element;
  }

  /**
   * Removes the newest element of the client with the most, of the peer with the most. Among equal
   * peers it takes that of {@code arrivingAsker}, so that a refusal comes on arrival where it can.
   */
  public T removeExcess(String arrivingAsker) {
    PeerQueue<T> arriving = queuesByPeer.get(Askers.getPeer(arrivingAsker));
    PeerQueue<T> longest =
        Collections.max(queuesByPeer.values(), Comparator.comparingInt(queue -> queue.size));
    Map.Entry<String, ArrayDeque<T>> client =
        Collections.max(
            (arriving != null && arriving.size == longest.size ? arriving : longest)
                .queuesByClient.entrySet(),
            Comparator.comparingInt(entry -> entry.getValue().size()));
    T element = client.getValue().removeLast();
    recordRemovals(client.getKey(), 1);
    return element;
  }

  /** Returns whether {@code element} of {@code asker} was waiting. */
  public boolean removeElement(String asker, T element) {
    PeerQueue<T> queue = queuesByPeer.get(Askers.getPeer(asker));
    ArrayDeque<T> elements = queue == null ? null : queue.queuesByClient.get(asker);
    boolean isRemoved = elements != null && elements.remove(element);
    if (isRemoved) {
      recordRemovals(asker, 1);
    }
    return isRemoved;
  }

  public void removeMatches(Predicate<T> predicate) {
    for (Map.Entry<String, ArrayDeque<T>> client : streamClients().toList()) {
      int previousSize = client.getValue().size();
      client.getValue().removeIf(predicate);
      recordRemovals(client.getKey(), previousSize - client.getValue().size());
    }
  }

  private Stream<Map.Entry<String, ArrayDeque<T>>> streamClients() {
    return queuesByPeer.values().stream()
        .flatMap(queue -> queue.queuesByClient.entrySet().stream());
  }

  private void recordRemovals(String asker, int count) {
    String peer = Askers.getPeer(asker);
    PeerQueue<T> queue = Objects.requireNonNull(queuesByPeer.get(peer));
    queue.queuesByClient.computeIfPresent(
        asker, (_, elements) -> elements.isEmpty() ? null : elements);
    queue.size -= count;
    size -= count;
    if (queue.size == 0) {
      queuesByPeer.remove(peer);
    }
  }
}
