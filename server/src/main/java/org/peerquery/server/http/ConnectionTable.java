package org.peerquery.server.http;

import io.netty.channel.Channel;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Bounds the number of connections. At the limit, a new one replaces the least recently used one
 * without a token, or else that of the client with the most connections. Thread-safe.
 */
final class ConnectionTable {
  /** This fraction of the connections is kept for those that have yet to send their token. */
  private static final int ANONYMOUS_SHARE_DIVISOR = 32;

  private final int maxCount;
  private final Map<Channel, Client> clientsByChannel = new HashMap<>();
  private final Map<Client, SequencedSet<Channel>> channelsByClient = new HashMap<>();

  ConnectionTable(int maxCount) {
    this.maxCount = maxCount;
  }

  synchronized void addConnection(Channel channel) {
    if (clientsByChannel.size() >= maxCount) {
      evictConnection();
    }
    putConnection(channel, Client.ANONYMOUS);
    var _ = channel.closeFuture().addListener(closed -> removeConnection(channel));
  }

  /** Assigns {@code channel} to {@code client}, as its most recently used connection. */
  synchronized void recordRequest(Channel channel, Client client) {
    if (removeConnection(channel)) {
      putConnection(channel, client);
    }
  }

  private void evictConnection() {
    SequencedSet<Channel> candidates = channelsByClient.get(Client.ANONYMOUS);
    if (candidates == null || candidates.size() < maxCount / ANONYMOUS_SHARE_DIVISOR) {
      candidates =
          Collections.max(channelsByClient.values(), Comparator.comparingInt(SequencedSet::size));
    }
    Channel evicted = candidates.getFirst();
    removeConnection(evicted);
    var _ = evicted.close();
  }

  private void putConnection(Channel channel, Client client) {
    clientsByChannel.put(channel, client);
    channelsByClient.computeIfAbsent(client, _ -> new LinkedHashSet<>()).add(channel);
  }

  private synchronized boolean removeConnection(Channel channel) {
    Client client = clientsByChannel.remove(channel);
    if (client == null) {
      return false;
    }
    channelsByClient.computeIfPresent(
        client, (_, channels) -> channels.remove(channel) && channels.isEmpty() ? null : channels);
    return true;
  }
}
