package org.peerquery.transport;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.slf4j.LoggerFactory;

/** The handlers and the connections of the accepting side. Handlers are added from any thread. */
final class Acceptor {
  private static final int MAX_GUEST_COUNT = 2_048;
  private static final int MAX_GUEST_BYTES = 16 << 20;
  private static final long LOG_INTERVAL_MILLIS = 10_000;

  sealed interface Handler {}

  record ForRequests(RequestHandler handler, boolean allowsGuests) implements Handler {}

  record ForMessages(Consumer<Message> handler) implements Handler {}

  record ForStreams(Function<MessageStream, MessageStream.Listener> listenerFactory)
      implements Handler {}

  private final Map<Integer, Handler> handlers = new ConcurrentHashMap<>();
  private final Set<InboundConnection> connections = new HashSet<>();

  /** The connections not known to be from members, oldest first, with the bytes each may buffer. */
  private final Map<InboundConnection, Integer> guests = new LinkedHashMap<>();

  private final AtomicInteger changeCount = new AtomicInteger();
  private int guestBytes;
  private Deadline logDeadline = Deadline.afterMillis(0);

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

  void logUnknownStream(String sender, int typeCode) {
    if (logDeadline.isExpired()) {
      logDeadline = Deadline.afterMillis(LOG_INTERVAL_MILLIS);
      LoggerFactory.getLogger(Acceptor.class)
          .warn(
              "peer {} sent the unknown stream type {}; run the same release on both peers",
              sender,
              typeCode);
    }
  }

  /**
   * Adds a connection as a guest. The oldest guest is evicted, so guests cannot lock members out.
   */
  void addConnection(InboundConnection connection) {
    if (guests.size() >= MAX_GUEST_COUNT) {
      InboundConnection oldest = guests.keySet().iterator().next();
      removeGuest(oldest);
      oldest.closeChannel();
    }
    connections.add(connection);
    guests.put(connection, 0);
  }

  void removeConnection(InboundConnection connection) {
    connections.remove(connection);
    removeGuest(connection);
  }

  void removeGuest(InboundConnection connection) {
    guestBytes -= Objects.requireNonNullElse(guests.remove(connection), 0);
  }

  /** Sets the bytes that a guest buffers, and returns whether all guests are within their bound. */
  boolean reserveGuestBytes(InboundConnection connection, int byteCount) {
    guestBytes += byteCount - Objects.requireNonNullElse(guests.put(connection, byteCount), 0);
    return guestBytes <= MAX_GUEST_BYTES;
  }

  List<InboundConnection> listConnections() {
    return List.copyOf(connections);
  }
}
