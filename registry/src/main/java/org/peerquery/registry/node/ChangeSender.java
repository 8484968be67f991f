package org.peerquery.registry.node;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.ChangeReply;
import org.peerquery.registry.protocol.ChangeRequest;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.protocol.VersionStamp;
import org.peerquery.registry.state.Change;
import org.peerquery.transport.Member;
import org.peerquery.transport.Transport;
import org.peerquery.wire.Messages;

/**
 * Sends a change to the leader, and retries it under one request id until its deadline. A change
 * waits for the earlier ones with a common key, whose clients may have given up. Thread-safe.
 */
final class ChangeSender {
  private static final long MIN_RETRY_MILLIS = 20;
  private static final long MAX_RETRY_MILLIS = 500;

  /**
   * A retry with less time than this could time out, and turn a refusal into an unknown outcome.
   */
  private static final long MIN_ATTEMPT_MILLIS = 150;

  /** A change waits this long for a leader before it checks whether the voters can elect one. */
  private static final long OUTAGE_CHECK_MILLIS = 2_000;

  /** A change whose caller is silent for this long no longer delays the later ones. */
  private static final long SILENT_CALLER_MILLIS = 1_000;

  private final Transport transport;
  private final MemberDirectory directory;
  private final Function<Deadline, CompletableFuture<?>> quorumCheck;
  private final SeenVersions seenVersions;

  /** In the order of their calls. Guarded by {@code this}. */
  private final List<RunningChange> runningChanges = new ArrayList<>();

  private volatile @Nullable Member lastLeader;

  /** Until it expires, a change checks for a majority at once, so that queued ones fail quickly. */
  private volatile Deadline knownOutage = Deadline.afterMillis(0);

  private record RunningChange(Set<Change.Key> keys, CompletableFuture<Boolean> completion) {}

  /**
   * Creates a sender whose {@code quorumCheck} fails with the cause if no majority is available.
   */
  ChangeSender(
      Transport transport,
      MemberDirectory directory,
      SeenVersions seenVersions,
      Function<Deadline, CompletableFuture<?>> quorumCheck) {
    this.transport = transport;
    this.directory = directory;
    this.seenVersions = seenVersions;
    this.quorumCheck = quorumCheck;
  }

  /** Blocks until the change is saved or refused. */
  ChangeReply.Saved sendChange(ChangeCommand command, Deadline deadline) {
    RunningChange change =
        new RunningChange(
            Set.copyOf(command.listKeys(transport.getLocalName())), new CompletableFuture<>());
    CompletableFuture<?> predecessors;
    synchronized (this) {
      predecessors =
          CompletableFuture.allOf(
              runningChanges.stream()
                  .filter(earlier -> !Collections.disjoint(earlier.keys, change.keys))
                  .map(RunningChange::completion)
                  .toArray(CompletableFuture<?>[]::new));
      runningChanges.add(change);
    }
    try {
      return sendWithRetries(command, change, predecessors, deadline);
    } finally {
      synchronized (this) {
        runningChanges.remove(change);
      }
      change.completion.complete(true);
    }
  }

  private ChangeReply.Saved sendWithRetries(
      ChangeCommand command,
      RunningChange change,
      CompletableFuture<?> predecessors,
      Deadline deadline) {
    long requestId = new SecureRandom().nextLong();
    Deadline checkDeadline =
        Deadline.afterMillis(knownOutage.isExpired() ? OUTAGE_CHECK_MILLIS : 0);
    CompletableFuture<?> check = CompletableFuture.completedFuture(true);
    int voterIndex = Math.floorMod(transport.getLocalName().hashCode(), Short.MAX_VALUE);
    Member leader = lastLeader;
    boolean mayBeSaved = false;
    String reason = "the deadline passed before the request was sent";
    Deadline retryDeadline = deadline.shortenBy(MIN_ATTEMPT_MILLIS);
    for (long retryMillis = 0;
        !(retryMillis == 0 ? deadline : retryDeadline).isExpired();
        retryMillis = Math.clamp(2 * retryMillis, MIN_RETRY_MILLIS, MAX_RETRY_MILLIS)) {
      if (check.isCompletedExceptionally()) {
        reason = String.valueOf(Tasks.convertFailure(check.exceptionNow()).getMessage());
        knownOutage = Deadline.afterMillis(OUTAGE_CHECK_MILLIS);
        break;
      } else if (check.isDone() && checkDeadline.isExpired()) {
        check = quorumCheck.apply(deadline);
      }
      if (!Tasks.awaitCompletion(
          predecessors, Math.min(MAX_RETRY_MILLIS, retryDeadline.getRemainingMillis()))) {
        reason = "an earlier change of the same mapping or member is still running";
        continue;
      }
      ChangeRequest request =
          new ChangeRequest(
              requestId, mayBeSaved, command, ChangeRequest.NO_TOKEN, seenVersions.getStamp());
      List<Member> candidates = directory.getDirectory().listVoters();
      Member voter = leader != null ? leader : candidates.get(voterIndex++ % candidates.size());
      switch (sendAttempt(voter, request, change, deadline)) {
        case ChangeReply.Saved saved -> {
          lastLeader = voter;
          Tasks.awaitCompletion(seenVersions.getPendingWrite(), deadline.getRemainingMillis());
          return saved;
        }
        case ChangeReply.Refused refused ->
            // The leader cannot log a refusal for lack of space or voters, so another attempt can
            // succeed.
            throw mayBeSaved && refused.code() == ErrorCode.UNAVAILABLE
                ? createUnknownOutcomeError(refused.message())
                : new PeerQueryException(refused.code(), refused.message());
        case ChangeReply.Retry retry -> {
          mayBeSaved |= retry.mayBeSaved();
          reason = deadline.isExpired() && retryMillis > 0 ? reason : retry.reason();
          boolean isFirstRedirect = leader == null && retry.leader() != null;
          leader = retry.leader();
          if (!isFirstRedirect) {
            Tasks.sleepMillis(Math.min(retryMillis, retryDeadline.getRemainingMillis()));
          }
        }
      }
    }
    throw mayBeSaved
        ? createUnknownOutcomeError(reason)
        : new PeerQueryException(ErrorCode.UNAVAILABLE, "the change was not saved: " + reason);
  }

  private static PeerQueryException createUnknownOutcomeError(String reason) {
    return new PeerQueryException(
        ErrorCode.OUTCOME_UNKNOWN,
        "the change may or may not be saved, and repeating it is harmless: " + reason);
  }

  private ChangeReply sendAttempt(
      Member voter, ChangeRequest request, RunningChange change, Deadline deadline) {
    ChangeReply reply = sendOnce(voter, request.encodeRequest(), deadline);
    return reply instanceof ChangeReply.Retry retry
            && retry.fencingToken() != ChangeRequest.NO_TOKEN
            && confirmCaller(change, deadline)
        ? sendOnce(voter, request.replaceToken(retry.fencingToken()).encodeRequest(), deadline)
        : reply;
  }

  /**
   * Returns whether the caller still waits. If so, the token that was issued before this call is
   * lower than that of any change that starts after the caller has given up.
   */
  private static boolean confirmCaller(RunningChange change, Deadline deadline) {
    if (deadline.isExpired()) {
      return false;
    }
    CompletableFuture<?> confirmation = deadline.confirmCaller();
    if (!Tasks.awaitCompletion(
        confirmation, Math.min(SILENT_CALLER_MILLIS, deadline.getRemainingMillis()))) {
      change.completion.complete(true);
    }
    return Tasks.awaitCompletion(confirmation, deadline.getRemainingMillis())
        && !deadline.isExpired();
  }

  private ChangeReply sendOnce(Member voter, byte[] payload, Deadline deadline) {
    try {
      var reply =
          Messages.parseMessage(
              RegistryProto.ChangeReply.parser(),
              Tasks.awaitResult(
                  transport.sendRequest(
                      directory.resolveAddress(voter), Protocol.CHANGE, payload, deadline)));
      seenVersions.recordStamp(VersionStamp.fromProto(reply.getApplied()));
      if (reply.hasJoinReceipt()) {
        new JoinReceiptFile(directory.getStateDirectory()).saveReceipt(reply.getJoinReceipt());
      }
      return ChangeReply.fromProto(reply);
    } catch (PeerQueryException e) {
      boolean wasHandled =
          Thread.currentThread().isInterrupted()
              || !Set.of(
                      ErrorCode.UNAVAILABLE,
                      ErrorCode.FORBIDDEN,
                      ErrorCode.OVERLOADED,
                      ErrorCode.TOO_LARGE)
                  .contains(e.getCode());
      return new ChangeReply.Retry(
          null, wasHandled, "voter '" + voter.name() + "': " + e.getMessage());
    }
  }
}
