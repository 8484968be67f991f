package org.peerquery.server;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.storage.catalog.Catalog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tests on demand whether a live member can read its database. {@code /ready} needs no token, so
 * concurrent calls share one read, and its result is reused for a second. Thread-safe.
 */
final class DatabaseProbe {
  private static final Logger LOGGER = LoggerFactory.getLogger(DatabaseProbe.class);
  private static final long RESULT_LIFETIME_MILLIS = 1_000;
  private static final long TIMEOUT_MILLIS = 3_000;

  private final Catalog catalog;
  private CompletableFuture<Boolean> result = CompletableFuture.completedFuture(true);

  /** Null while a read runs, also after its timeout. */
  private volatile @Nullable Deadline resultExpiry = Deadline.afterMillis(0);

  private volatile boolean wasReadable = true;

  DatabaseProbe(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Always gives true for a snapshot member, whose queries do not read the database. */
  synchronized CompletableFuture<Boolean> checkReadable() {
    Deadline expiry = resultExpiry;
    if (!catalog.getConfig().publishesSnapshots() && expiry != null && expiry.isExpired()) {
      CompletableFuture<Layout> read =
          DaemonThreads.startTask("database-probe", catalog::refreshWithoutKeyChecks);
      resultExpiry = null;
      var _ =
          read.whenComplete((_, _) -> resultExpiry = Deadline.afterMillis(RESULT_LIFETIME_MILLIS));
      result =
          read.copy()
              .orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
              .handle((_, failure) -> recordOutcome(failure));
    }
    return result;
  }

  private boolean recordOutcome(@Nullable Throwable failure) {
    if (failure != null && wasReadable) {
      LOGGER.warn(
          "The peer is not ready. {}",
          failure instanceof TimeoutException
              ? "The database gave no schema within " + TIMEOUT_MILLIS + " ms."
              : Tasks.convertFailure(failure).getMessage());
    }
    wasReadable = failure == null;
    return failure == null;
  }
}
