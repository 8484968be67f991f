package org.peerquery.coordinate;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.transport.Transport;

/**
 * Tells a voter of a large network whether to stand in for the coordinators. An overload or a pause
 * makes them look silent to an asker too, and a voter that then compiled the graph would add to the
 * load. So the voter probes them itself, from an asker's first request until one answers.
 * Thread-safe.
 */
final class CoordinatorOutage {
  private static final long MIN_OUTAGE_MILLIS = 4_000;
  private static final long PROBE_INTERVAL_MILLIS = 500;

  private final Transport transport;
  private final Supplier<List<String>> coordinators;

  /** Null unless probes are being sent. */
  private @Nullable Deadline confirmation;

  private boolean isClosed;

  CoordinatorOutage(Transport transport, Supplier<List<String>> coordinators) {
    this.transport = transport;
    this.coordinators = coordinators;
  }

  /** Returns whether no coordinator has answered a probe for {@link #MIN_OUTAGE_MILLIS}. */
  synchronized boolean confirmOutage() {
    if (confirmation != null) {
      return confirmation.isExpired();
    }
    Deadline started = Deadline.afterMillis(MIN_OUTAGE_MILLIS);
    confirmation = started;
    sendProbes(started);
    return false;
  }

  synchronized void stopProbes() {
    isClosed = true;
  }

  @SuppressWarnings("ReferenceEquality") // Each outage has its own deadline.
  private synchronized void sendProbes(Deadline outage) {
    if (isClosed || confirmation != outage) {
      return;
    }
    for (String coordinator : coordinators.get()) {
      var _ =
          transport
              .verifyConnection(coordinator, Deadline.afterMillis(MIN_OUTAGE_MILLIS))
              .thenRun(this::endOutage);
    }
    CompletableFuture.delayedExecutor(PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(() -> sendProbes(outage));
  }

  private synchronized void endOutage() {
    confirmation = null;
  }
}
