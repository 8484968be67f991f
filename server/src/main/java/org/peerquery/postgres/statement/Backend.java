package org.peerquery.postgres.statement;

import java.sql.SQLException;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;
import org.peerquery.coordinate.QueryService;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.postgres.catalog.SystemCatalog;
import org.peerquery.sql.QueryParser;

/** What the sessions of one peer share to run statements. Thread-safe. */
public final class Backend implements AutoCloseable {
  private static final long LAYOUT_TIMEOUT_MILLIS = 5000;
  private static final int PARSER_THREAD_COUNT = 4;

  /** Reads this peer's layout from the registry. */
  public interface LayoutReader {
    /** An empty {@code version} stands for the current one. */
    CompletableFuture<Layout> readLayout(OptionalLong version, Deadline deadline);
  }

  final String peer;
  final QueryService queries;
  final QueryParser parser = new QueryParser();
  final SystemCatalog catalog;
  private final LayoutReader layoutReader;

  /** Parses for the sessions, whose own threads stay free to enforce their timeouts. */
  final ExecutorService parserThreads =
      DaemonThreads.startFixedPool("postgres-parser-", PARSER_THREAD_COUNT);

  private CompletableFuture<?> runningRead = CompletableFuture.completedFuture(true);

  /** The read of the current layout that starts once {@code runningRead} has ended. */
  private @Nullable CompletableFuture<Layout> nextRead;

  private OptionalLong cachedVersion = OptionalLong.empty();
  private @Nullable CompletableFuture<Layout> cachedLayout;

  public Backend(String peer, QueryService queries, LayoutReader layoutReader) {
    this.peer = peer;
    this.queries = queries;
    this.layoutReader = layoutReader;
    catalog = new SystemCatalog(peer);
  }

  /** Returns the layout of {@code version}, or else one that was current after this call began. */
  synchronized CompletableFuture<Layout> getLayout(OptionalLong version) {
    if (version.isEmpty()) {
      CompletableFuture<Layout> read = nextRead;
      if (read == null) {
        read = new CompletableFuture<>();
        nextRead = read;
        var _ = runningRead.whenComplete((_, _) -> startNextRead());
      }
      return read.copy();
    }
    if (cachedLayout == null
        || cachedLayout.isCompletedExceptionally()
        || !version.equals(cachedVersion)) {
      cachedVersion = version;
      cachedLayout = readLayout(version);
    }
    return cachedLayout.copy();
  }

  @Override
  public void close() throws SQLException {
    parserThreads.shutdown();
    catalog.close();
  }

  private synchronized void startNextRead() {
    CompletableFuture<Layout> read = Objects.requireNonNull(nextRead);
    nextRead = null;
    runningRead = read;
    var _ =
        readLayout(OptionalLong.empty())
            .handle(
                (layout, failure) ->
                    failure == null ? read.complete(layout) : read.completeExceptionally(failure));
  }

  private CompletableFuture<Layout> readLayout(OptionalLong version) {
    return CompletableFuture.completedFuture(Deadline.afterMillis(LAYOUT_TIMEOUT_MILLIS))
        .thenCompose(deadline -> layoutReader.readLayout(version, deadline));
  }
}
