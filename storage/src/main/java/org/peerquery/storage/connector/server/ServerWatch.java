package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.StateWatch;
import org.slf4j.LoggerFactory;

/**
 * Reads a server's {@link ChangeToken} on demand, on a thread and a connection of its own, so that
 * no lock or slow subquery delays it. Thread-safe.
 *
 * <p>One read answers all checks that arrived before it began, and reads are at least {@link
 * #MIN_READ_INTERVAL_NANOS} apart. That bounds the statements whatever the number of queries.
 */
public final class ServerWatch implements StateWatch, AutoCloseable {
  private static final long MIN_READ_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1) / 30;

  /** The subqueries then run instead, where the circuit breaker sees a stalled server. */
  private static final long CHECK_TIMEOUT_MILLIS = 250;

  /** A server without a token can get one, as a replica does when it is promoted. */
  private static final long NO_TOKEN_RETRY_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** The reads that one request spends on finding a moment without a commit in progress. */
  private static final int MAX_SETTLING_READS = 4;

  /** The state that the server has had since {@code startNanos} or earlier. */
  record ServerVersion(long stateId, String token, long startNanos) implements Version {
    @Override
    public @Nullable String findPersistentKey() {
      return null;
    }
  }

  private record Check(Version version, CompletableFuture<Status> status) {}

  private final ServerConnector connector;
  private final Queue<Check> checks = new ConcurrentLinkedQueue<>();
  private final Thread thread;
  private volatile @Nullable ServerVersion current;
  private volatile boolean isRefreshRequested;
  private volatile boolean closed;

  // Confined to the thread.
  private @Nullable Connection connection;
  private @Nullable String previousToken;
  private long refreshNanos = System.nanoTime();

  public ServerWatch(PeerConfig config) {
    connector = new ServerConnector(config);
    thread = Thread.ofPlatform().name("subquery-token").daemon().unstarted(this::runReads);
    thread.start();
  }

  @Override
  public void checkVersion(Version version, Consumer<Status> listener) {
    if (!version.equals(current)) {
      listener.accept(Status.CHANGED);
      return;
    }
    CompletableFuture<Status> status = new CompletableFuture<>();
    var _ =
        status
            .completeOnTimeout(Status.UNKNOWN, CHECK_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .thenAccept(listener);
    checks.add(new Check(version, status));
    LockSupport.unpark(thread);
  }

  /** Returns the version that the latest read found, or null. It may have ended since. */
  @Nullable ServerVersion findVersion() {
    return current;
  }

  /** Has the token read soon, without waiting for that. */
  void refreshVersion() {
    isRefreshRequested = true;
    LockSupport.unpark(thread);
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
  }

  private void runReads() {
    long nextReadNanos = System.nanoTime();
    int settlingReadCount = 0;
    while (!closed) {
      long nowNanos = System.nanoTime();
      if (isRefreshRequested) {
        isRefreshRequested = false;
        settlingReadCount = nowNanos - refreshNanos >= 0 ? MAX_SETTLING_READS : 0;
      }
      if (checks.isEmpty() && settlingReadCount == 0) {
        LockSupport.park();
      } else if (nextReadNanos - nowNanos > 0) {
        LockSupport.parkNanos(nextReadNanos - nowNanos);
      } else {
        nextReadNanos = nowNanos + MIN_READ_INTERVAL_NANOS;
        answerChecks();
        settlingReadCount =
            current == null && previousToken != null ? Math.max(0, settlingReadCount - 1) : 0;
      }
    }
    current = null;
    Jdbc.closeConnection(connection);
  }

  private void answerChecks() {
    List<Check> answered = new ArrayList<>();
    for (Check check = checks.poll(); check != null; check = checks.poll()) {
      answered.add(check);
    }
    ChangeToken token = readToken();
    ServerVersion version = token == null ? null : findVersionOf(token);
    previousToken = token == null ? null : token.text();
    current = version;
    for (Check check : answered) {
      check.status.complete(check.version.equals(version) ? Status.CURRENT : Status.CHANGED);
    }
  }

  /**
   * A commit takes its log position before it becomes visible. So a position names a state only if
   * no commit was in progress at some time after the server reached it.
   */
  private @Nullable ServerVersion findVersionOf(ChangeToken token) {
    ServerVersion known = current;
    if (known != null && known.token.equals(token.text())) {
      return known;
    }
    return switch (token.precision()) {
      case SNAPSHOT -> new ServerVersion(token.computeStateId(), token.text(), System.nanoTime());
      case IDLE_LOG ->
          token.text().equals(previousToken)
              ? new ServerVersion(Session.createStateId(), token.text(), System.nanoTime())
              : null;
      case BUSY_LOG -> null;
    };
  }

  private @Nullable ChangeToken readToken() {
    try {
      connection = connection != null ? connection : connector.openConnection().connection();
      ChangeToken token = connector.getDialect().readChangeToken(connection);
      if (token != null) {
        return token;
      }
      refreshNanos = System.nanoTime() + NO_TOKEN_RETRY_NANOS;
    } catch (SQLException | RuntimeException e) {
      LoggerFactory.getLogger(ServerWatch.class).debug("Reading the change token failed", e);
    }
    Jdbc.closeConnection(connection);
    connection = null;
    return null;
  }
}
