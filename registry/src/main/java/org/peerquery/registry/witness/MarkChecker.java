package org.peerquery.registry.witness;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;
import org.peerquery.registry.protocol.Tasks;

/**
 * Shares runs of {@link MarkRegister#checkMark} among callers. A caller never joins a run that has
 * started, since that one may predate a write. Thread-safe.
 */
public final class MarkChecker implements AutoCloseable {
  private final MarkRegister marks;
  private final ExecutorService checkThread = Tasks.createPool("registry-mark-check", 1, 1);
  private @Nullable CompletableFuture<Boolean> queuedCheck;

  public MarkChecker(MarkRegister marks) {
    this.marks = marks;
  }

  /** Does not block. The result fails if too few witnesses answer. */
  public synchronized CompletableFuture<Boolean> requestCheck() {
    if (queuedCheck == null || queuedCheck.isDone()) {
      queuedCheck = Tasks.submitTask(checkThread, this::runCheck);
    }
    return queuedCheck;
  }

  @Override
  public void close() {
    checkThread.shutdown();
  }

  private boolean runCheck() {
    synchronized (this) {
      queuedCheck = null;
    }
    marks.checkMark();
    return true;
  }
}
