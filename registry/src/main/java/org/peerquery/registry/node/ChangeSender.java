package org.peerquery.registry.node;

import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.ChangeReply;
import org.peerquery.registry.protocol.ChangeRequest;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.transport.Member;
import org.peerquery.transport.Transport;

/**
 * Sends a change to the leader, and retries it under one request id until its deadline.
 * Thread-safe.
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

  private final Transport transport;
  private final MemberDirectory directory;
  private final Function<Deadline, CompletableFuture<?>> quorumCheck;
  private volatile @Nullable Member lastLeader;

  /**
   * Creates a sender whose {@code quorumCheck} fails with the cause if no majority is available.
   */
  ChangeSender(
      Transport transport,
      MemberDirectory directory,
      Function<Deadline, CompletableFuture<?>> quorumCheck) {
    this.transport = transport;
    this.directory = directory;
    this.quorumCheck = quorumCheck;
  }

  /** Blocks until the change is saved or refused. */
  ChangeReply.Saved sendChange(ChangeCommand command, Deadline deadline) {
    long requestId = new SecureRandom().nextLong();
    Deadline checkDeadline = Deadline.afterMillis(OUTAGE_CHECK_MILLIS);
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
        break;
      } else if (check.isDone() && checkDeadline.isExpired()) {
        check = quorumCheck.apply(deadline);
      }
      byte[] payload = new ChangeRequest(requestId, mayBeSaved, command).encodeRequest();
      List<Member> candidates = directory.getDirectory().listVoters();
      Member voter = leader != null ? leader : candidates.get(voterIndex++ % candidates.size());
      switch (sendOnce(voter, payload, deadline)) {
        case ChangeReply.Saved saved -> {
          lastLeader = voter;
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

  private ChangeReply sendOnce(Member voter, byte[] payload, Deadline deadline) {
    try {
      return ChangeReply.decodeReply(
          Tasks.awaitResult(
              transport.sendRequest(
                  directory.resolveAddress(voter), Protocol.CHANGE, payload, deadline)));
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
