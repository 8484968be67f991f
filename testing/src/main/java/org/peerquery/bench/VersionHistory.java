package org.peerquery.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The number of edits in each graph version, with at most one edit in flight. Thread-safe. */
final class VersionHistory {
  /** The version before the run, and that of each edit. */
  private final List<Long> versions = new ArrayList<>();

  private CompletableFuture<Boolean> pendingEdit = CompletableFuture.completedFuture(true);

  VersionHistory(long version) {
    versions.add(version);
  }

  synchronized long getAcknowledgedVersion() {
    return versions.getLast();
  }

  synchronized void beginEdit() {
    pendingEdit = new CompletableFuture<>();
  }

  synchronized void acknowledgeEdit(long version) {
    versions.add(version);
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
  synchronized CompletableFuture<Integer> findEditCount(long version) {
    return version <= versions.getLast()
        ? CompletableFuture.completedFuture(countEdits(version))
        : pendingEdit.thenApplyAsync(_ -> countEdits(version));
  }

  private synchronized int countEdits(long version) {
    return (int) versions.stream().skip(1).filter(edited -> edited <= version).count();
  }
}
