package org.peerquery.registry.voter;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.GraphValidator;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.ChangeReply;
import org.peerquery.registry.protocol.ChangeRequest;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.transport.Member;
import org.peerquery.transport.Message;
import org.peerquery.transport.Role;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's queue of changes. One thread validates each request against the state after all
 * earlier ones, so two edits cannot together close a refused cycle. The requests that wait together
 * share one log entry.
 */
final class ChangeProcessor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChangeProcessor.class);

  private static final int MAX_QUEUED_BYTES = 32 << 20;

  /** A process that is not a member cannot fill the queue beyond this count. */
  private static final int MAX_QUEUED_COUNT_FOR_NON_MEMBER = 16;

  private static final long BATCH_MILLIS = 100;
  private static final long IDLE_POLL_MILLIS = 1_000;

  private final GraphValidator graphValidator;
  private final AppliedState applied;
  private final Supplier<@Nullable Leadership> leaderships;
  private final Function<Boolean, ChangeReply> redirects;
  private final DiskSpaceCheck diskSpaceCheck;
  private final ChangeQueue queue = new ChangeQueue();
  private final AtomicLong queuedByteCount = new AtomicLong();
  private final Queue<PendingChange> unansweredChanges = new ConcurrentLinkedQueue<>();
  private final FencingTokens tokens = new FencingTokens();
  private @Nullable ChangeValidator validator;

  /**
   * Creates a processor.
   *
   * @param leaderships returns null unless this voter leads
   * @param redirects creates the reply of a voter that does not lead
   */
  ChangeProcessor(
      GraphValidator graphValidator,
      AppliedState applied,
      Supplier<@Nullable Leadership> leaderships,
      Function<Boolean, ChangeReply> redirects,
      DiskSpaceCheck diskSpaceCheck) {
    this.graphValidator = graphValidator;
    this.applied = applied;
    this.leaderships = leaderships;
    this.redirects = redirects;
    this.diskSpaceCheck = diskSpaceCheck;
  }

  CompletableFuture<ChangeReply> submitChange(Message message, ChangeRequest request) {
    Leadership leadership = leaderships.get();
    if (leadership == null) {
      return CompletableFuture.completedFuture(redirects.apply(false));
    }
    if (request.fencingToken() == ChangeRequest.NO_TOKEN) {
      return CompletableFuture.completedFuture(
          new ChangeReply.Retry(
              null,
              false,
              "the deadline passed before the change was sent with its token",
              tokens.issueToken(leadership.getTerm())));
    }
    PendingChange change = new PendingChange(message, request, new CompletableFuture<>());

    int byteCount = message.payload().length;
    unansweredChanges.add(change);
    var _ =
        change
            .reply()
            .whenComplete(
                (reply, failure) -> {
                  queuedByteCount.addAndGet(-byteCount);
                  unansweredChanges.remove(change);
                });
    if (queuedByteCount.addAndGet(byteCount) > MAX_QUEUED_BYTES
        || (!change.isFromMemberOf(applied.getState())
            && queue.getSize() >= MAX_QUEUED_COUNT_FOR_NON_MEMBER)
        || !queue.offerChange(change)) {
      change
          .reply()
          .complete(new ChangeReply.Retry(null, false, "the leader's queue of changes is full"));
    } else if (ChangeQueue.isEdit(change)) {
      refuseLateEdits();
    }
    return change.reply();
  }

  /** Sends the senders of all unanswered requests to another voter. */
  void redirectPendingChanges() {
    queue.clearChanges();
    unansweredChanges.forEach(change -> change.reply().complete(redirects.apply(true)));
  }

  /** Processes requests until the thread is interrupted. */
  void processChanges() {
    try {
      while (true) {
        PendingChange first = queue.startBatch(IDLE_POLL_MILLIS);
        Leadership leadership = leaderships.get();
        if (leadership == null) {
          releaseValidator();
          if (first != null) {
            first.reply().complete(redirects.apply(false));
          }
        } else if (first != null) {
          processBatch(leadership, first);
        } else {
          prepareValidator();
        }
      }
    } catch (InterruptedException e) {
      unansweredChanges.stream()
          .filter(queue::removeChange)
          .forEach(change -> change.reply().complete(redirects.apply(false)));
    }
  }

  private void refuseLateEdits() {
    for (PendingChange edit : queue.removeLateEdits()) {
      edit.reply()
          .complete(
              new ChangeReply.Refused(
                  ErrorCode.OVERLOADED,
                  "more edits are waiting than the registry can check in time, so this one was not saved; retry later"));
    }
  }

  private ChangeValidator prepareValidator() {
    if (validator == null) {
      validator = new ChangeValidator(graphValidator, applied.getState());
    }
    return validator;
  }

  /** Keeps a validator that is warming up, so that repeated elections start one compilation. */
  private void releaseValidator() {
    if (validator != null && !validator.isWarmingUp()) {
      validator = null;
    }
  }

  private void processBatch(Leadership leadership, PendingChange first) {
    List<PendingChange> batch = new ArrayList<>(List.of(first));
    long startNanos = System.nanoTime();
    try {
      List<ChangeReply> replies =
          changesGroup(first)
              ? List.of(processGroupChange(leadership, first))
              : saveBatch(leadership, batch, true);
      if (ChangeQueue.isEdit(first)) {
        queue.recordEdits(batch.size(), System.nanoTime() - startNanos);
        refuseLateEdits();
      }
      for (int index = 0; index < batch.size(); index++) {
        batch.get(index).reply().complete(replies.get(index));
      }
    } catch (RuntimeException e) {
      String reason = String.valueOf(Tasks.convertFailure(e).getMessage());
      LOGGER.warn("cannot save {} changes: {}", batch.size(), reason);
      batch.forEach(change -> change.reply().complete(new ChangeReply.Retry(null, true, reason)));
    }
  }

  /** Validates and saves {@code batch}. If {@code growsBatch}, it adds waiting requests to it. */
  private List<ChangeReply> saveBatch(
      Leadership leadership, List<PendingChange> batch, boolean growsBatch) {
    RegistryState saved = applied.getState();
    RegistryState draft = saved;
    Deadline batchDeadline = Deadline.afterMillis(BATCH_MILLIS);
    List<ChangeReply> replies = new ArrayList<>();
    while (replies.size() < batch.size()) {
      ChangeValidator.Outcome outcome = validateChange(leadership, draft, batch.getLast());
      if (!(outcome.reply() instanceof ChangeReply.Retry)) {
        outcome =
            ChangeValidator.recordRequest(outcome, batch.getLast(), System.currentTimeMillis());
      }
      draft = outcome.draft();
      replies.add(outcome.reply());
      if (growsBatch
          && !batchDeadline.isExpired()
          && draft.getTotalByteCount() - saved.getTotalByteCount() < Protocol.PAGE_BYTES) {
        Optional.ofNullable(queue.extendBatch(next -> !changesGroup(next))).ifPresent(batch::add);
      }
    }
    if (draft.getVersions().isNewerThan(saved.getVersions())) {
      ChangeReply refusal = diskSpaceCheck.findRefusal(leadership, draft);
      if (refusal == null) {
        leadership.saveDelta(ChangeValidator.createEntry(saved, draft));
        return replies;
      }
      if (refusal instanceof ChangeReply.Retry) {
        return Collections.nCopies(replies.size(), refusal);
      }
      for (int index = 0; index < replies.size(); index++) {
        PendingChange change = batch.get(index);
        boolean needsNoEntry =
            replies.get(index) instanceof ChangeReply.Saved earlier
                && earlier.change().version() <= saved.getVersion()
                && earlier.change().dataVersion() <= saved.getManifests().dataVersion()
                && (!change.request().hasPendingAttempt()
                    || saved.findRequest(change.getSender(), change.request().requestId()) != null);
        if (!needsNoEntry) {
          replies.set(index, refusal);
        }
      }
    }
    // A deposed leader must not refuse a change or call it redundant on an outdated state.
    leadership.confirmState();
    return replies;
  }

  private ChangeValidator.Outcome validateChange(
      Leadership leadership, RegistryState draft, PendingChange change) {
    if (change.message().deadline().isExpired()) {
      return new ChangeValidator.Outcome(
          draft, new ChangeReply.Retry(null, false, "the request expired in the leader's queue"));
    }
    if (!tokens.acceptChange(change, leadership.getTerm(), draft)) {
      return new ChangeValidator.Outcome(
          draft,
          new ChangeReply.Retry(
              draft.findMember(leadership.getLeaderName()),
              false,
              "a concurrent change or an election has voided the request's token"));
    }
    return prepareValidator().applyRequest(draft, change, System.currentTimeMillis());
  }

  private static boolean changesGroup(PendingChange change) {
    return change.getCommand() instanceof ChangeCommand.RemoveMember
        || (change.getCommand() instanceof ChangeCommand.SetRole set && set.role() == Role.VOTER);
  }

  /**
   * Keeps the group within the members that hold the role: role first on a grant, last otherwise.
   */
  private ChangeReply processGroupChange(Leadership leadership, PendingChange change) {
    boolean grants = change.getCommand() instanceof ChangeCommand.SetRole set && set.granted();
    String peer =
        change.getCommand() instanceof ChangeCommand.SetRole set
            ? set.peer()
            : ((ChangeCommand.RemoveMember) change.getCommand()).peer();
    RegistryState state = applied.getState();
    RegistryState draft = validateChange(leadership, state, change).draft();
    if (draft.getVersion() > state.getVersion()) {
      ChangeReply refusal = diskSpaceCheck.findRefusal(leadership, draft);
      if (refusal != null) {
        return refusal;
      }
      String problem = grants ? leadership.findAdditionProblem(peer) : null;
      if (grants && problem == null) {
        problem = diskSpaceCheck.findCandidateProblem(peer, draft);
      }
      if (problem != null) {
        return new ChangeReply.Refused(ErrorCode.UNAVAILABLE, problem);
      }
      String gatewayProblem =
          change.getCommand() instanceof ChangeCommand.RemoveMember
              ? leadership.findGatewayRemovalProblem(peer)
              : null;
      if (gatewayProblem != null) {
        return new ChangeReply.Refused(ErrorCode.SPLITS_NETWORK, gatewayProblem);
      }
      if (!grants && leadership.isInGroup(peer) && !leadership.advanceRemoval(peer)) {
        return redirects.apply(true);
      }
    }
    ChangeReply reply = saveBatch(leadership, List.of(change), false).getFirst();
    Member member = applied.getState().findMember(peer);
    if (grants
        && reply instanceof ChangeReply.Saved
        && member != null
        && member.hasRole(Role.VOTER)
        && !leadership.advanceAddition(peer)) {
      return new ChangeReply.Retry(
          applied.getState().findMember(leadership.getLeaderName()),
          true,
          "peer '" + peer + "' is still copying the log");
    }
    return reply;
  }
}
