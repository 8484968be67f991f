package org.peerquery.bench;

import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.peerquery.generate.AnswerOracle;
import org.peerquery.generate.MappingSpec;

/** The oracle for each graph version, with at most one edit in flight. Thread-safe. */
final class VersionHistory {
  private final NavigableMap<Long, AnswerOracle> oracles = new TreeMap<>();
  private CompletableFuture<Boolean> pendingEdit = CompletableFuture.completedFuture(true);

  VersionHistory(long version, AnswerOracle oracle) {
    oracles.put(version, oracle);
  }

  synchronized long getAcknowledgedVersion() {
    return oracles.lastKey();
  }

  synchronized void beginEdit() {
    pendingEdit = new CompletableFuture<>();
  }

  synchronized void acknowledgeEdit(long version, MappingSpec mapping) {
    oracles.put(version, oracles.lastEntry().getValue().applyEdit(mapping));
    pendingEdit.complete(true);
  }

  /** Fails the run: no later answer can be checked. */
  synchronized void failEdit(RuntimeException cause) {
    pendingEdit.completeExceptionally(cause);
  }

  /**
   * An answer can name an edit's version before the edit is acknowledged, and then must wait for
   * it.
   */
  synchronized CompletableFuture<AnswerOracle> findOracle(long version) {
    return version <= oracles.lastKey()
        ? CompletableFuture.completedFuture(getOracle(version))
        : pendingEdit.thenApplyAsync(_ -> getOracle(version));
  }

  private synchronized AnswerOracle getOracle(long version) {
    return Objects.requireNonNullElse(oracles.floorEntry(version), oracles.firstEntry()).getValue();
  }
}
