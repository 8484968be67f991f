package org.peerquery.postgres.statement;

import java.util.Collections;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Layout;
import org.peerquery.postgres.catalog.SystemCatalog;
import org.peerquery.postgres.protocol.PostgresException;
import org.peerquery.postgres.protocol.SqlState;
import org.peerquery.postgres.syntax.TokenList;

/** The state that one client's statements share. Only {@link #cancelStatement} is thread-safe. */
public final class Session {
  private static final Set<String> WRITE_COMMANDS =
      Set.of(
          "insert",
          "update",
          "delete",
          "merge",
          "truncate",
          "create",
          "alter",
          "drop",
          "grant",
          "revoke");

  final Backend backend;
  final long clientId;
  final int processId;
  private final Settings settings;
  private final StatementTimer timer;
  private volatile CompletableFuture<Boolean> cancellation = new CompletableFuture<>();

  /** The layout of the running statement, once it has been read. */
  private @Nullable Layout layout;

  public Session(
      Backend backend, long clientId, int processId, Settings settings, StatementTimer timer) {
    this.processId = processId;
    this.timer = timer;
    this.backend = backend;
    this.clientId = clientId;
    this.settings = settings;
  }

  public Settings getSettings() {
    return settings;
  }

  public StatementTimer getTimer() {
    return timer;
  }

  /** Gives the next statement its own timeout and layout. */
  public void endStatement() {
    timer.resetTimer();
    layout = null;
  }

  /** Like {@link #endStatement}, between two messages. */
  public void endPausedStatement() {
    timer.resetPausedTimer();
    layout = null;
  }

  /** {@code deallocator} closes the prepared statement of a name, or all of them for null. */
  public Statement parseStatement(TokenList tokens, Consumer<@Nullable String> deallocator) {
    String keyword = tokens.getKeyword(0);
    if (keyword.equals("select") || keyword.equals("(") || keyword.equals("with")) {
      return parseQuery(tokens);
    }
    if (WRITE_COMMANDS.contains(keyword)) {
      throw SqlState.READ_ONLY.createError(
          "a peer is read-only, so it cannot run " + keyword.toUpperCase(Locale.ROOT));
    }
    return new CommandParser(tokens, settings).parseCommand(deallocator);
  }

  /** Makes the running statement fail, and each later one until {@link #clearCancellation}. */
  public void cancelStatement() {
    cancellation.complete(true);
  }

  public void clearCancellation() {
    cancellation = new CompletableFuture<>();
  }

  /** Throws if the statement is cancelled, or has taken {@code timeoutMillis}. */
  public void checkRunning(long timeoutMillis) {
    if (cancellation.isDone()) {
      throw new CancellationException();
    }
    if (getRemainingNanos(timeoutMillis) <= 0) {
      throw SqlState.QUERY_CANCELED.createError(
          "the statement exceeded its statement_timeout of %d ms; retry, or raise it"
              .formatted(timeoutMillis));
    }
  }

  Layout getLayout() {
    if (layout == null) {
      layout = awaitResult(backend.getLayout(settings.getVersion()));
    }
    return layout;
  }

  /** Cancels {@code future} if the statement is cancelled or times out. */
  <T> T awaitResult(CompletableFuture<T> future) {
    long timeoutMillis = settings.getTimeoutMillis();
    try {
      // Unlike a dependent action, anyOf leaves no reference to the result in the cancellation.
      var _ =
          CompletableFuture.anyOf(future, cancellation)
              .completeOnTimeout(false, getRemainingNanos(timeoutMillis), TimeUnit.NANOSECONDS)
              .join();
      if (future.cancel(false)) {
        checkRunning(timeoutMillis);
      }
      return future.join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
  }

  private long getRemainingNanos(long timeoutMillis) {
    return timer.getStartNanos() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis) - System.nanoTime();
  }

  private Statement parseQuery(TokenList tokens) {
    Statement catalogQuery = new CatalogQuery(this, tokens);
    if (tokens.containsKeyword("from")) {
      return SystemCatalog.readsCatalog(tokens, getLayout())
          ? catalogQuery
          : new NetworkQuery(this, tokens);
    }
    try {
      var _ = catalogQuery.predictFields(Collections.nCopies(tokens.countParameters(), 0));
      return catalogQuery;
    } catch (PostgresException failure) {
      // The query parser has the better message for a misspelled FROM.
      return String.valueOf(failure.getMessage()).matches("(?s)(syntax error|no such column).*")
          ? new NetworkQuery(this, tokens)
          : catalogQuery;
    }
  }
}
