package org.peerquery.registry.node;

import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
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

  private final Transport transport;
  private final Supplier<List<Member>> voters;
  private volatile @Nullable Member lastLeader;

  ChangeSender(Transport transport, Supplier<List<Member>> voters) {
    this.transport = transport;
    this.voters = voters;
  }

  /** Blocks until the change is saved or refused. */
  ChangeReply.Saved sendChange(ChangeCommand command, Deadline deadline) {
    byte[] payload = new ChangeRequest(new SecureRandom().nextLong(), command).encodeRequest();
    int voterIndex = Math.floorMod(transport.getLocalName().hashCode(), Short.MAX_VALUE);
    Member leader = lastLeader;
    boolean mayBeSaved = false;
    String reason = "the deadline passed before the request was sent";
    Deadline retryDeadline = deadline.shortenBy(MIN_ATTEMPT_MILLIS);
    for (long retryMillis = 0;
        !(retryMillis == 0 ? deadline : retryDeadline).isExpired();
        retryMillis = Math.clamp(2 * retryMillis, MIN_RETRY_MILLIS, MAX_RETRY_MILLIS)) {
      List<Member> candidates = voters.get();
      Member voter = leader != null ? leader : candidates.get(voterIndex++ % candidates.size());
      switch (sendOnce(voter, payload, deadline)) {
        case ChangeReply.Saved saved -> {
          lastLeader = voter;
          return saved;
        }
        case ChangeReply.Refused refused ->
            throw new PeerQueryException(refused.code(), refused.message());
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
        ? new PeerQueryException(
            ErrorCode.OUTCOME_UNKNOWN,
            "the change may or may not be saved, and repeating it is harmless: " + reason)
        : new PeerQueryException(ErrorCode.UNAVAILABLE, "the change was not saved: " + reason);
  }

  private ChangeReply sendOnce(Member voter, byte[] payload, Deadline deadline) {
    try {
      return ChangeReply.decodeReply(
          Tasks.awaitResult(transport.sendRequest(voter, Protocol.CHANGE, payload, deadline)));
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
