package org.peerquery.registry.voter;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.witness.MarkRegister;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the mark of each flush of the log. A failed flush would end the Raft node, so this waits
 * for slow or absent witnesses as for a stalled disk. See journal/site-loss.md.
 */
final class FlushMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(FlushMarker.class);
  private static final long RETRY_DELAY_MILLIS = 200;
  private static final long MAX_TIMEOUT_MILLIS = 8_000;

  /** Shorter waits are usual while many members start, and are not logged. */
  private static final long QUIET_MILLIS = 10_000;

  private final MarkRegister marks;
  private final BooleanSupplier hasOldLog;
  private final CompletableFuture<Boolean> abandonment = new CompletableFuture<>();
  private volatile String problem = "";
  private volatile boolean isClosed;

  /** A flush fails instead of waiting once {@code hasOldLog} returns true. */
  FlushMarker(MarkRegister marks, BooleanSupplier hasOldLog) {
    this.marks = marks;
    this.hasOldLog = hasOldLog;
  }

  /** Runs on the Raft node's thread. It throws if a witness has a later mark or a fence. */
  void storeMark(LogImage image) {
    Deadline quietPeriod = Deadline.afterMillis(QUIET_MILLIS);
    boolean isLogged = false;
    long timeoutMillis = MarkRegister.TIMEOUT_MILLIS;
    try {
      while (!tryStoreMark(image, timeoutMillis)) {
        if (quietPeriod.isExpired() && !isLogged) {
          LOGGER.warn("this voter is waiting, since {}", problem);
          isLogged = true;
        }
        Tasks.sleepMillis(RETRY_DELAY_MILLIS);
        if (isClosed) {
          abandonFlush();
        }
        timeoutMillis = Math.min(MAX_TIMEOUT_MILLIS, 2 * timeoutMillis);
      }
    } finally {
      problem = "";
    }
  }

  /** Returns why a flush is waiting, or the empty text. */
  String getProblem() {
    return problem;
  }

  /** Completes if the node's thread will never run another task. */
  CompletableFuture<?> getAbandonment() {
    return abandonment;
  }

  void stopRetries() {
    isClosed = true;
  }

  private boolean tryStoreMark(LogImage image, long timeoutMillis) {
    try {
      marks.advanceMark(image.vote().term(), image.highestPosition(), timeoutMillis);
      return true;
    } catch (PeerQueryException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE || hasOldLog.getAsBoolean()) {
        throw e;
      }
      problem = String.valueOf(e.getMessage());
      return false;
    }
  }

  /**
   * Blocks this daemon thread for good. A return would acknowledge the flush, and MicroRaft logs
   * any exception as a fatal failure, although the voter is only stopping.
   */
  private void abandonFlush() {
    abandonment.complete(true);
    while (!Thread.currentThread().isInterrupted()) {
      LockSupport.park();
    }
  }
}
