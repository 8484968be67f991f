package org.peerquery.registry.node;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Versions;
import org.peerquery.registry.protocol.NodeStatus;
import org.peerquery.registry.protocol.QuorumReader;
import org.peerquery.registry.protocol.Tasks;

/**
 * Shares majority reads among callers. A caller never joins a read that has started, since that one
 * may predate a change. Several reads run at once, so a caller waits one round trip, not two.
 * Thread-safe.
 */
final class VersionConfirmer {
  private static final int MAX_RUNNING_READ_COUNT = 4;
  private static final long READ_TIMEOUT_MILLIS = 3_000;

  private final QuorumReader quorumReader;
  private final ScheduledExecutorService timer;
  private final LongSupplier directoryVersion;
  private final Versions seenBeforeStart;
  private final BooleanSupplier isLockedOut;
  private int runningReadCount;
  private List<CompletableFuture<QuorumReader.Reply>> waitingCallers = new ArrayList<>();

  VersionConfirmer(
      QuorumReader quorumReader,
      ScheduledExecutorService timer,
      LongSupplier directoryVersion,
      Versions seenBeforeStart,
      BooleanSupplier isLockedOut) {
    this.seenBeforeStart = seenBeforeStart;
    this.quorumReader = quorumReader;
    this.timer = timer;
    this.directoryVersion = directoryVersion;
    this.isLockedOut = isLockedOut;
  }

  /** Returns the reply of the most advanced voter in a majority. */
  CompletableFuture<QuorumReader.Reply> confirmStatus(Deadline deadline) {
    if (isLockedOut.getAsBoolean()) {
      return CompletableFuture.failedFuture(
          new PeerQueryException(
              ErrorCode.FORBIDDEN,
              "this peer has left, was expelled, or has had its key replaced; join with an invitation"));
    }
    CompletableFuture<QuorumReader.Reply> caller = new CompletableFuture<>();
    enqueueCallers(List.of(caller));
    Tasks.failAtDeadline(caller, deadline, timer, QuorumReader::createUnconfirmedError);
    return caller;
  }

  /** Fails only if no majority is available, with the cause. */
  CompletableFuture<?> checkQuorum(Deadline deadline) {
    return quorumReader
        .readMajority(_ -> true, Math.min(READ_TIMEOUT_MILLIS, deadline.getRemainingMillis()))
        .handle(
            (_, failure) -> {
              if (failure != null
                  && Tasks.convertFailure(failure).getCode() == ErrorCode.UNAVAILABLE) {
                throw Tasks.convertFailure(failure);
              }
              return true;
            });
  }

  private void enqueueCallers(List<CompletableFuture<QuorumReader.Reply>> newCallers) {
    List<CompletableFuture<QuorumReader.Reply>> callers;
    synchronized (this) {
      waitingCallers.addAll(newCallers);
      if (waitingCallers.isEmpty() || runningReadCount == MAX_RUNNING_READ_COUNT) {
        return;
      }
      runningReadCount++;
      callers = waitingCallers;
      waitingCallers = new ArrayList<>();
    }
    var _ =
        quorumReader
            .readMajority(this::isPlausible, READ_TIMEOUT_MILLIS)
            .whenComplete((reply, failure) -> finishRead(callers, reply, failure));
  }

  /** Rejects a voter that may run on an old disk. */
  private boolean isPlausible(NodeStatus status) {
    return !seenBeforeStart.exceedsEither(status.getVersions())
        && (!status.configuration().canBeRolledBack()
            || status.version() >= directoryVersion.getAsLong());
  }

  private void finishRead(
      List<CompletableFuture<QuorumReader.Reply>> callers,
      QuorumReader.Reply reply,
      @Nullable Throwable failure) {
    synchronized (this) {
      runningReadCount--;
    }
    if (failure == null) {
      callers.forEach(caller -> caller.complete(reply));
    } else if (Tasks.convertFailure(failure).getCode() != ErrorCode.VERSION_UNCONFIRMED) {
      PeerQueryException error =
          new PeerQueryException(
              ErrorCode.VERSION_UNCONFIRMED,
              String.valueOf(Tasks.convertFailure(failure).getMessage()),
              failure);
      callers.forEach(caller -> caller.completeExceptionally(error));
    }
    enqueueCallers(callers.stream().filter(caller -> !caller.isDone()).toList());
  }
}
