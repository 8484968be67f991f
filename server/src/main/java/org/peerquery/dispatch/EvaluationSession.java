package org.peerquery.dispatch;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.transport.MessageStream;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/**
 * Answers the checks and subqueries of one {@link PeerChannel}. Each message becomes one batch of
 * the evaluator.
 */
final class EvaluationSession extends CallSession {
  private final EventLoop eventLoop;
  private final SubqueryEvaluator evaluator;
  private final StreamDictionary<EncodedSubquery> dictionary =
      StreamDictionary.createForSubqueries();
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
  void readCall(long callId, ByteReader reader) {
    boolean isCheck = reader.readBoolean();
    if (isCheck) {
      writeSummaryStatus(beginReply(callId));
    } else {
      batch.add(beginCall(callId, reader).createTask(callId, dictionary.readValue(reader)));
    }
  }

  private void writeSummaryStatus(ByteWriter writer) {
    DataSummary summary = evaluator.findCurrentSummary();
    if (summary == null) {
      writer.writeEnum(SummaryStatus.NONE);
    } else if (summary == sentSummary) {
      writer.writeEnum(SummaryStatus.UNCHANGED);
    } else {
      writer.writeEnum(SummaryStatus.REPLACED);
      summary.writeTo(writer);
      sentSummary = summary;
    }
  }

  /** Encodes on the evaluator's thread, so that a large result does not block the event loop. */
  private void handleCompletions(List<SubqueryEvaluator.Completion> completions) {
    byte[][] results = new byte[completions.size()][];
    for (int index = 0; index < results.length; index++) {
      results[index] = Results.encodeResult(completions.get(index).result());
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
        ByteWriter writer = beginReply(completion.taskId());
        writer.writeBytes(limitResult(results[index]));
        // Whether the relay may cache the result. One this small is never refused.
        writer.writeBoolean(
            completion.result().failure() == null && results[index].length <= SMALL_RESULT_BYTES);
      }
    }
    flushReplies();
  }
}
