package org.peerquery.transport;

import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The handlers and the connections of the accepting side. Handlers are added from any thread. */
final class Acceptor {
  private static final int MAX_NON_MEMBER_COUNT = 2_048;
  private static final int MAX_NON_MEMBER_BYTES = 16 << 20;

  sealed interface Handler {}

  record ForRequests(RequestHandler handler, boolean allowsNonMembers) implements Handler {}

  record ForMessages(Consumer<Message> handler) implements Handler {}

  /** {@code listenerFactory} takes the sender's name and the stream. */
  record ForStreams(BiFunction<String, MessageStream, MessageStream.Listener> listenerFactory)
      implements Handler {}

  private final Map<Integer, Handler> handlers = new ConcurrentHashMap<>();
  private final Set<InboundConnection> connections = new HashSet<>();

  /** The connections not known to be from members, oldest first, with the bytes each may buffer. */
  private final Map<InboundConnection, Integer> nonMembers = new LinkedHashMap<>();

  private final AtomicInteger changeCount = new AtomicInteger();
  private int nonMemberBytes;

  /** Makes each connection check its sender before its next frame. Any thread may call it. */
  void recordMemberChange() {
    changeCount.incrementAndGet();
  }

  int getChangeCount() {
    return changeCount.get();
  }

  void addHandler(MessageType type, Handler handler) {
    if (handlers.putIfAbsent(type.code(), handler) != null) {
      throw new IllegalStateException(
          "code " + type.code() + " of " + type.name() + " already has a handler");
    }
  }

  @Nullable Handler findHandler(int typeCode) {
    return handlers.get(typeCode);
  }

  /**
   * Adds a connection as a non-member. The oldest non-member is evicted, so non-members cannot lock
   * members out.
   */
  void addConnection(InboundConnection connection) {
    if (nonMembers.size() >= MAX_NON_MEMBER_COUNT) {
      InboundConnection oldest = nonMembers.keySet().iterator().next();
      removeNonMember(oldest);
      oldest.closeChannel();
    }
    connections.add(connection);
    nonMembers.put(connection, 0);
  }

  void removeConnection(InboundConnection connection) {
    connections.remove(connection);
    removeNonMember(connection);
  }

  void removeNonMember(InboundConnection connection) {
    nonMemberBytes -= Objects.requireNonNullElse(nonMembers.remove(connection), 0);
  }

  /**
   * Sets the bytes that a non-member buffers, and returns whether it may. Past the bound on all
   * non-members, the largest upload is closed, so stalled uploads cannot block a small join
   * request.
   */
  boolean reserveNonMemberBytes(InboundConnection connection, int byteCount) {
    nonMemberBytes +=
        byteCount - Objects.requireNonNullElse(nonMembers.put(connection, byteCount), 0);
    while (nonMemberBytes > MAX_NON_MEMBER_BYTES) {
      InboundConnection largest =
          Collections.max(nonMembers.entrySet(), Map.Entry.comparingByValue()).getKey();
      removeNonMember(largest);
      largest.closeChannel();
    }
    return nonMembers.containsKey(connection);
  }

  List<InboundConnection> listConnections() {
    return List.copyOf(connections);
  }
}
