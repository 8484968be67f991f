package org.peerquery.server;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import org.peerquery.mirror.RepeatedTask;
import org.peerquery.registry.node.RevocationExchange;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.server.http.PersonalTokens;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the revocations of {@link PersonalTokens} at other members too. The state directory may be
 * a backup from before one of them, so a start suspends its tokens until those members have
 * answered. Thread-safe.
 */
final class RevocationKeeper implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RevocationKeeper.class);
  private static final long READ_RETRY_MILLIS = 250;
  private static final long WRITE_RETRY_MILLIS = 5_000;

  /** Reaches holders that have lost their disk or missed the first read. */
  private static final long REFRESH_MILLIS = 60_000;

  private final PersonalTokens tokens;
  private final RevocationExchange exchange;
  private final ExecutorService thread = Tasks.createPool("token-revocations", 1, 2);
  private final RepeatedTask refresh;
  private final CompletableFuture<Boolean> firstRead = new CompletableFuture<>();

  RevocationKeeper(
      PersonalTokens tokens, RevocationExchange exchange, ScheduledExecutorService timer) {
    this.tokens = tokens;
    this.exchange = exchange;
    refresh = new RepeatedTask("exchange the revoked tokens", this::runRefresh, thread, timer);
    if (tokens.listHolders().isEmpty()) {
      firstRead.complete(true);
    } else {
      tokens.setSuspended(true);
    }
  }

  void startExchanges() {
    exchange.addVoterListener(this::requestExchange);
    requestExchange();
  }

  private void requestExchange() {
    if (!firstRead.isDone() || !tokens.listRevokedIds().isEmpty()) {
      refresh.requestRun();
    }
  }

  /** Completes once the tokens are no longer suspended. */
  CompletableFuture<Boolean> getFirstRead() {
    return firstRead.copy();
  }

  /**
   * Revokes the token of {@code name}, and blocks while it informs the other members. Returns false
   * if too few of them have stored that yet.
   */
  boolean revokeToken(String name) {
    tokens.revokeToken(name);
    boolean isWritten = exchangeIds().isWritten();
    refresh.requestRun();
    return isWritten;
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  /** Returns the delay of the next run. */
  private long runRefresh() {
    boolean isWritten = exchangeIds().isWritten();
    if (!firstRead.isDone()) {
      return READ_RETRY_MILLIS;
    }
    return isWritten || tokens.listRevokedIds().isEmpty() ? REFRESH_MILLIS : WRITE_RETRY_MILLIS;
  }

  private RevocationExchange.Result exchangeIds() {
    RevocationExchange.Result result = exchange.exchangeIds(tokens.listRevokedIds());
    List<String> names = tokens.applyRevocations(result.missingIds());
    if (!names.isEmpty()) {
      LOGGER.warn(
          "The personal tokens of {} stay revoked. The state directory lacked that, as after a restore",
          names);
    }
    if (result.isRead()) {
      tokens.setSuspended(false);
      firstRead.complete(true);
    }
    return result;
  }
}
