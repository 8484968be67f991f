package org.peerquery.registry.node;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Brings a local copy up to a version that some member reported, one fetch at a time. Thread-safe.
 */
final class Fetcher {
  private final LongSupplier localVersion;
  private final Function<String, CompletableFuture<?>> fetch;
  private CompletableFuture<Long> runningFetch = CompletableFuture.completedFuture(0L);

  /**
   * Creates a fetcher whose {@code fetch} copies the newest data of the member that it is given.
   */
  Fetcher(LongSupplier localVersion, Function<String, CompletableFuture<?>> fetch) {
    this.localVersion = localVersion;
    this.fetch = fetch;
  }

  /**
   * Returns the local version, after a fetch from {@code source} if it was below {@code version}.
   */
  CompletableFuture<Long> fetchVersion(String source, long version) {
    if (localVersion.getAsLong() >= version) {
      return CompletableFuture.completedFuture(localVersion.getAsLong());
    }
    CompletableFuture<Long> result = new CompletableFuture<>();
    synchronized (this) {
      if (!runningFetch.isDone()) {
        return runningFetch
            .exceptionally(failure -> 0L)
            .thenCompose(reached -> fetchVersion(source, version));
      }
      runningFetch = result;
    }
    var _ =
        fetch
            .apply(source)
            .whenComplete(
                (fetched, failure) -> {
                  if (failure == null) {
                    result.complete(localVersion.getAsLong());
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
    return result;
  }
}
