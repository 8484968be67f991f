package org.peerquery.postgres.statement;

import java.sql.SQLException;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.peerquery.coordinate.QueryService;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.postgres.catalog.SystemCatalog;
import org.peerquery.sql.QueryParser;

/** What the sessions of one peer share to run statements. Thread-safe. */
public final class Backend implements AutoCloseable {
  private static final long LAYOUT_TIMEOUT_MILLIS = 5000;
  private static final long LAYOUT_MAX_AGE_MILLIS = 1000;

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
  private final LayoutCache currentLayout = new LayoutCache();
  private final LayoutCache versionedLayout = new LayoutCache();

  public Backend(String peer, QueryService queries, LayoutReader layoutReader) {
    this.peer = peer;
    this.queries = queries;
    this.layoutReader = layoutReader;
    catalog = new SystemCatalog(peer);
  }

  /** Returns the layout of {@code version}, or else one that was current within the last second. */
  CompletableFuture<Layout> getLayout(OptionalLong version) {
    return (version.isEmpty() ? currentLayout : versionedLayout).getLayout(version).copy();
  }

  @Override
  public void close() throws SQLException {
    catalog.close();
  }

  private final class LayoutCache {
    private OptionalLong cachedVersion = OptionalLong.empty();
    private Deadline expiry = Deadline.afterMillis(0);
    private @Nullable CompletableFuture<Layout> layout;

    synchronized CompletableFuture<Layout> getLayout(OptionalLong version) {
      if (layout == null
          || layout.isCompletedExceptionally()
          || !version.equals(cachedVersion)
          || (version.isEmpty() && expiry.isExpired())) {
        cachedVersion = version;
        expiry = Deadline.afterMillis(LAYOUT_MAX_AGE_MILLIS);
        layout = layoutReader.readLayout(version, Deadline.afterMillis(LAYOUT_TIMEOUT_MILLIS));
      }
      return layout;
    }
  }
}
