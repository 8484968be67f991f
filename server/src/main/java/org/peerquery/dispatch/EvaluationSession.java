package org.peerquery.dispatch;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.proto.DispatchProto;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.transport.MessageStream;
import org.peerquery.wire.Messages;

/**
 * Answers the checks and subqueries of one {@link PeerChannel}. Each message becomes one batch of
 * the evaluator.
 */
final class EvaluationSession extends CallSession {
  private final EventLoop eventLoop;
  private final SubqueryEvaluator evaluator;
  private final StreamDictionary dictionary = StreamDictionary.createForPeer();
  private final Consumer<List<SubqueryEvaluator.Completion>> completionListener =
      this::handleCompletions;
  private List<SubqueryEvaluator.Task> batch = new ArrayList<>();
  private @Nullable DataSummary sentSummary;

  EvaluationSession(MessageStream stream, EventLoop eventLoop, SubqueryEvaluator evaluator) {
    super(stream);
    this.eventLoop = eventLoop;
    this.evaluator = evaluator;
  }

  @Override
  public void handleData(byte[] payload) {
    super.handleData(payload);
    if (!batch.isEmpty()) {
      List<SubqueryEvaluator.Task> tasks = batch;
      batch = new ArrayList<>(tasks.size());
      evaluator.submitBatch(tasks, completionListener);
    }
    // The reply to a check does not wait for subqueries that run on another thread.
    flushReplies();
  }

  @Override
  void readCall(DispatchProto.Call call) {
    if (call.getIsSummaryCheck()) {
      if (call.getResendsSummary()) {
        sentSummary = null;
      }
      evaluator.findCurrentSummary(summary -> handleSummary(call.getId(), summary));
      return;
    }
    List<Target> targets = dictionary.decodeTargets(call.getTargets());
    if (targets.size() != 1) {
      throw Messages.createError("a call has " + targets.size() + " subqueries");
    }
    batch.add(beginCall(call).createTask(call.getId(), targets.getFirst().subquery()));
  }

  /** A database server confirms its summary later, on another thread. */
  private void handleSummary(long callId, @Nullable DataSummary summary) {
    if (eventLoop.inEventLoop()) {
      addReply(callId, DispatchProto.Reply.newBuilder().setSummaryStatus(createStatus(summary)));
    } else if (!eventLoop.isShuttingDown()) {
      eventLoop.execute(
          () -> {
            handleSummary(callId, summary);
            flushReplies();
          });
    }
  }

  private DispatchProto.SummaryStatus createStatus(@Nullable DataSummary summary) {
    DispatchProto.SummaryStatus.Builder status =
        DispatchProto.SummaryStatus.newBuilder().setIsCurrent(summary != null);
    if (summary != null && summary != sentSummary) {
      status.setSummary(summary.toProto());
      sentSummary = summary;
    }
    return status.build();
  }

  /** Encodes on the evaluator's thread, so that a large result does not block the event loop. */
  private void handleCompletions(List<SubqueryEvaluator.Completion> completions) {
    byte[][] results = new byte[completions.size()][];
    for (int index = 0; index < results.length; index++) {
      results[index] = Results.encodeResult(completions.get(index).getResultWithState());
    }
    if (eventLoop.inEventLoop()) {
      sendResults(completions, results);
    } else if (!eventLoop.isShuttingDown()) {
      eventLoop.execute(() -> sendResults(completions, results));
    }
  }

  private void sendResults(List<SubqueryEvaluator.Completion> completions, byte[][] results) {
    for (int index = 0; index < results.length; index++) {
      SubqueryEvaluator.Completion completion = completions.get(index);
      if (finishCall(completion.taskId())) {
        // A result this small is never refused.
        boolean isCacheable =
            completion.result().failure() == null && results[index].length <= SMALL_RESULT_BYTES;
        addReply(
            completion.taskId(),
            DispatchProto.Reply.newBuilder()
                .setResult(Messages.wrapBytes(limitResult(results[index])))
                .setIsCacheable(isCacheable));
      }
    }
    flushReplies();
  }
}
