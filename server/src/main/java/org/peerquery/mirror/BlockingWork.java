package org.peerquery.mirror;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.protocol.Tasks;

/** Runs file operations on a pool, and reports their failure as a coded error. */
public final class BlockingWork {
  public interface Work<T> {
    T computeResult() throws IOException;
  }

  private BlockingWork() {}

  static <T> CompletableFuture<T> submitWork(ExecutorService pool, Work<T> work) {
    return Tasks.submitTask(
        pool,
        () -> {
          try {
            return work.computeResult();
          } catch (IOException e) {
            throw new PeerQueryException(ErrorCode.UNAVAILABLE, "a file operation failed: " + e, e);
          }
        });
  }
}
