package org.peerquery.dispatch;

import io.netty.channel.EventLoop;
import java.util.List;
import org.peerquery.logic.Domain;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.WordPattern;
import org.peerquery.model.Deadline;
import org.peerquery.model.Row;
import org.peerquery.proto.DispatchProto;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.transport.MessageStream;

/**
 * Passes one call through an {@link EvaluationSession} without a connection. The JVM compiles the
 * methods that were hot in the training run once their classes are initialized, which would
 * otherwise happen during the first requests.
 */
final class SessionWarmUp implements MessageStream {
  private static final long TIMEOUT_MILLIS = 1_000;

  private SessionWarmUp() {}

  static void runCall(EventLoop eventLoop) {
    SubqueryResult result = new SubqueryResult(List.of(new Row(new Object[] {""})), false, null);
    SubqueryEvaluator evaluator =
        (tasks, listener) ->
            listener.accept(
                List.of(new SubqueryEvaluator.Completion(tasks.getFirst().id(), result)));
    eventLoop.execute(
        () ->
            new EvaluationSession(
                    new SessionWarmUp(), eventLoop, evaluator, SnapshotSource.NONE, () -> true)
                .handleData(encodeCall()));
  }

  private static byte[] encodeCall() {
    List<Selection.Filter> filters =
        List.of(
            new Selection.Filter(0, Domain.ofPoints(List.of("warm-up"))),
            new Selection.Filter(1, Domain.ofPattern(WordPattern.parsePattern("warm-up", false))));
    DispatchProto.Call.Builder call = DispatchProto.Call.newBuilder();
    RequestHeader.encodeHeader(
            "", new Selection(filters, null, 1), Deadline.afterMillis(TIMEOUT_MILLIS))
        .writeTo(call);
    call.addTargets(
        StreamDictionary.createForPeer()
            .encodeTarget(Target.ofSubquery("", new EncodedSubquery(new byte[0]), null)));
    return DispatchProto.CallBatch.newBuilder().addCalls(call).build().toByteArray();
  }

  @Override
  public void sendData(byte[] payload) {}

  @Override
  public boolean isWritable() {
    return true;
  }
}
