package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.DispatchProto;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.transport.NettyTransport;
import org.peerquery.wire.Messages;

/**
 * A relay's calls to one peer. Confined to the event loop.
 *
 * <p>The channel holds the peer's {@link DataSummary}, and predicts a result if the summary proves
 * it empty or if the {@link ResultCache} holds it for that summary. A prediction is delivered only
 * once the peer has confirmed the summary, in reply to a check that was sent after the query began.
 * A summary never becomes current again after a commit, so no commit that precedes the query can be
 * missed. Without that confirmation the subquery is sent after all.
 */
final class PeerChannel extends CallChannel {
  /** Beyond this many, more messages would only queue, so the calls wait for a larger batch. */
  private static final int MAX_UNANSWERED_MESSAGES = 2;

  /** How often a peer that gets subqueries is asked for a summary that no prediction waits for. */
  private static final long SUMMARY_POLL_NANOS = 250_000_000;

  /**
   * What the channels of one relay share.
   *
   * @param urgentScheduler sends the calls that have waited for a batch already
   */
  record Context(
      NettyTransport transport,
      FlushScheduler batchingScheduler,
      FlushScheduler urgentScheduler,
      MemoryPool summaryBudget,
      ResultCache results) {}

  private final Context context;
  private final Consumer<PeerChannel> evictor;
  private @Nullable DataSummary summary;
  private long summaryId;
  private byte[] emptyResult = Results.encodeEmpty(0);

  /** The size of the peer's last summary if the budget had no room for it, and else 0. */
  private long rejectedByteCount;

  /** Whether the last answered check confirmed {@code summary}. */
  private boolean isConfirmed;

  /** When the last answered check was sent. */
  private long checkNanos = System.nanoTime() - SUMMARY_POLL_NANOS;

  private Check nextCheck = new Check();

  /** The check that was sent last, until it is answered. */
  private @Nullable Check sentCheck;

  /** {@code evictor} receives the channel when its peer is no longer connected. */
  PeerChannel(Context context, String peer, Consumer<PeerChannel> evictor) {
    super(context.transport(), peer, Dispatchers.EVALUATE, MAX_UNANSWERED_MESSAGES);
    this.context = context;
    this.evictor = evictor;
  }

  @Override
  StreamDictionary createDictionary() {
    return StreamDictionary.createForPeer();
  }

  /** The peer may have left for good, and otherwise sends its summary again on a new stream. */
  @Override
  void handleDisconnection() {
    dropSummary();
    evictor.accept(this);
  }

  /** Asks for the peer's summary with the next batch, unless that was done recently. */
  private void pollSummary() {
    if (sentCheck == null && System.nanoTime() - checkNanos >= SUMMARY_POLL_NANOS) {
      queueCheck(context.batchingScheduler());
    }
  }

  private void queueCheck(FlushScheduler scheduler) {
    if (nextCheck.isQueued) {
      requestFlush(scheduler);
    } else {
      nextCheck.isQueued = true;
      submitCall(nextCheck, scheduler);
    }
  }

  private void dropSummary() {
    if (summary != null) {
      context.summaryBudget().releaseBytes(summary.getByteCount());
      summary = null;
    }
  }

  /** Holds no summary if those of the other peers have used up the budget. */
  private void replaceSummary(DataSummary replacement) {
    dropSummary();
    summary = context.summaryBudget().tryReserve(replacement.getByteCount()) ? replacement : null;
    summaryId = context.results().createSummaryId();
    emptyResult = Results.encodeEmpty(replacement.getStateId());
    rejectedByteCount = summary == null ? replacement.getByteCount() : 0;
  }

  private boolean hasRoomForRejectedSummary() {
    if (rejectedByteCount == 0 || !context.summaryBudget().tryReserve(rejectedByteCount)) {
      return false;
    }
    context.summaryBudget().releaseBytes(rejectedByteCount);
    return true;
  }

  /** Asks whether the summary is current. It is never cancelled. */
  private final class Check extends Call {
    private final List<PeerCall> waitingCalls = new ArrayList<>();
    private boolean isQueued;
    private long sentNanos;

    @Override
    boolean isExpired() {
      return false;
    }

    @Override
    void writeRequest(
        DispatchProto.Call.Builder request, StreamDictionary dictionary, long messageNanos) {
      request.setIsSummaryCheck(true).setResendsSummary(hasRoomForRejectedSummary());
      sentNanos = messageNanos;
      closeToCalls();
      sentCheck = this;
    }

    @Override
    boolean readReply(DispatchProto.Reply reply) {
      DispatchProto.SummaryStatus status = reply.getSummaryStatus();
      if (status.hasSummary()) {
        replaceSummary(DataSummary.fromProto(status.getSummary()));
      }
      isConfirmed = status.getIsCurrent();
      checkNanos = sentNanos;
      closeToCalls();
      for (PeerCall call : waitingCalls) {
        if (isConfirmed && call.prediction != null && call.predictionSummaryId == summaryId) {
          call.deliverResult(call.prediction);
        } else {
          call.sendSubquery(context.urgentScheduler());
        }
      }
      return true;
    }

    @Override
    void handleFailure(UnreachedReason reason) {
      closeToCalls();
      waitingCalls.forEach(call -> call.handleFailure(reason));
    }

    private void closeToCalls() {
      if (nextCheck == this) {
        nextCheck = new Check();
      }
      if (sentCheck == this) {
        sentCheck = null;
      }
    }
  }

  /** One subquery for this peer. */
  final class PeerCall extends Call {
    private final RequestHeader header;
    private final EncodedSubquery subquery;
    private final int targetIndex;
    private final Relay.ResultListener listener;
    private boolean isRepeatable;
    private byte @Nullable [] prediction;
    private long predictionSummaryId;
    private @Nullable FlushScheduler scheduler;
    private boolean isFinished;

    PeerCall(
        RequestHeader header,
        EncodedSubquery subquery,
        int targetIndex,
        Relay.ResultListener listener) {
      this.header = header;
      this.subquery = subquery;
      this.targetIndex = targetIndex;
      this.listener = listener;
    }

    /**
     * Predicts the result, and returns true if that needs no further message, because a check has
     * been sent since {@code startNanos}.
     */
    boolean tryEarlierCheck(Selection selection, long startNanos) {
      prediction = predictResult(selection);
      predictionSummaryId = summaryId;
      if (prediction == null) {
        return false;
      }
      if (checkNanos - startNanos > 0) {
        deliverResult(prediction);
        return true;
      }
      if (sentCheck != null && sentCheck.sentNanos - startNanos > 0) {
        sentCheck.waitingCalls.add(this);
        return true;
      }
      return false;
    }

    /** Sends a check if the result is predicted, and else the subquery. */
    void requestResult(FlushScheduler newScheduler) {
      if (prediction != null) {
        nextCheck.waitingCalls.add(this);
        queueCheck(newScheduler);
      } else {
        pollSummary();
        sendSubquery(newScheduler);
      }
    }

    void sendSubquery(FlushScheduler newScheduler) {
      if (!isFinished) {
        scheduler = newScheduler;
        submitCall(this, newScheduler);
      }
    }

    void cancelSubquery() {
      if (!isFinished && scheduler != null) {
        cancelCall(this, scheduler);
      }
      isFinished = true;
    }

    @Override
    boolean isExpired() {
      return header.deadline().isExpired();
    }

    @Override
    void writeRequest(
        DispatchProto.Call.Builder request, StreamDictionary dictionary, long messageNanos) {
      header.writeTo(request);
      // The stream identifies the peer.
      request.setTargets(dictionary.encodeTargets(List.of(new Target("", subquery))));
    }

    @Override
    boolean readReply(DispatchProto.Reply reply) {
      if (!reply.hasResult()) {
        throw Messages.createUnknownError("reply to a subquery");
      }
      byte[] result = reply.getResult().toByteArray();
      if (reply.getIsCacheable() && isRepeatable) {
        context.results().offerResult(predictionSummaryId, subquery, header.selection(), result);
      }
      deliverResult(result);
      return true;
    }

    @Override
    void handleFailure(UnreachedReason reason) {
      deliverResult(Results.encodeFailure(reason));
    }

    private byte @Nullable [] predictResult(Selection selection) {
      if (summary == null || !isConfirmed) {
        return null;
      }
      if (summary.excludesRequest(subquery, selection)) {
        return emptyResult;
      }
      if (!summary.hasRepeatableResults()) {
        return null;
      }
      isRepeatable = true;
      return context.results().findResult(summaryId, subquery, header.selection());
    }

    private void deliverResult(byte[] result) {
      if (!isFinished) {
        isFinished = true;
        listener.handleResult(targetIndex, result);
      }
    }
  }
}
