package org.peerquery.postgres;

import io.netty.channel.Channel;
import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.peerquery.postgres.protocol.SqlState;
import org.peerquery.postgres.statement.Backend;
import org.peerquery.postgres.statement.Session;
import org.peerquery.postgres.statement.Settings;
import org.peerquery.postgres.statement.StatementTimer;

/** Admits connections and sessions, and finds a session by its cancel key. Thread-safe. */
final class SessionTable {
  static final int MAX_SESSIONS_PER_CLIENT = 64;
  private static final int MAX_SESSIONS = 1024;
  private static final int MAX_STARTING_CONNECTIONS = 256;
  private static final long STARTUP_TIMEOUT_SECONDS = 30;

  record Entry(long cancelKey, long clientId, Session session) {}

  private final Backend backend;
  private final Function<String, OptionalLong> authenticator;
  private final SecureRandom random = new SecureRandom();
  private final SequencedSet<Channel> startingChannels = new LinkedHashSet<>();
  private final Map<Long, Entry> entriesByCancelKey = new ConcurrentHashMap<>();

  SessionTable(Backend backend, Function<String, OptionalLong> authenticator) {
    this.backend = backend;
    this.authenticator = authenticator;
  }

  /** Closes {@code channel} unless it opens a session in time, and before many newer ones. */
  synchronized void addConnection(Channel channel) {
    if (startingChannels.size() == MAX_STARTING_CONNECTIONS) {
      closeIfStarting(startingChannels.getFirst());
    }
    startingChannels.add(channel);
    var timer =
        channel
            .eventLoop()
            .schedule(() -> closeIfStarting(channel), STARTUP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    var _ =
        channel
            .closeFuture()
            .addListener(
                closed -> {
                  timer.cancel(false);
                  closeIfStarting(channel);
                });
  }

  /** Returns the id of the client that holds {@code token}. */
  long authenticateToken(String token) {
    return authenticator
        .apply(token)
        .orElseThrow(
            () ->
                SqlState.INVALID_PASSWORD.createError(
                    "the password is not a token of this peer, or it was revoked"));
  }

  /** Opens a session that lasts until {@code channel} closes. */
  synchronized Entry openSession(
      Channel channel, String token, Map<String, String> parameters, StatementTimer timer) {
    long clientId = authenticateToken(token);
    long ownCount =
        entriesByCancelKey.values().stream().filter(other -> other.clientId() == clientId).count();
    if (ownCount >= MAX_SESSIONS_PER_CLIENT || entriesByCancelKey.size() >= MAX_SESSIONS) {
      throw SqlState.TOO_MANY_CONNECTIONS.createError(
          "a peer accepts %d connections for each token, and %d in all; close one, or retry later"
              .formatted(MAX_SESSIONS_PER_CLIENT, MAX_SESSIONS));
    }
    // The key's upper half is shown as a process id, which is positive.
    long cancelKey = random.nextLong(1L << Integer.SIZE, Long.MAX_VALUE);
    Entry entry =
        new Entry(
            cancelKey,
            clientId,
            new Session(
                backend,
                clientId,
                (int) (cancelKey >> Integer.SIZE),
                new Settings(parameters),
                timer));
    startingChannels.remove(channel);
    entriesByCancelKey.put(entry.cancelKey(), entry);
    var _ =
        channel
            .closeFuture()
            .addListener(
                closed -> {
                  entriesByCancelKey.remove(entry.cancelKey());
                  entry.session().cancelStatement();
                });
    return entry;
  }

  void cancelStatement(long cancelKey) {
    Entry entry = entriesByCancelKey.get(cancelKey);
    if (entry != null) {
      entry.session().cancelStatement();
    }
  }

  private synchronized void closeIfStarting(Channel channel) {
    if (startingChannels.remove(channel)) {
      var _ = channel.close();
    }
  }
}
