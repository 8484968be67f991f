package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.wire.Messages.parseMessage;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.Domain;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.model.Deadline;
import org.peerquery.proto.DispatchProto;
import org.peerquery.transport.MessageStream;
import org.peerquery.wire.ByteFuzzer;

class DecoderFuzzTest {
  private static final int TARGET_COUNT = 12;

  @Test
  void mutatedRequestIsDecodedOrRefused() {
    DispatchProto.Call.Builder request = DispatchProto.Call.newBuilder();
    Selection selection =
        new Selection(
            List.of(new Selection.Filter(1, Domain.ofPoints(List.of("Goethe")))), null, 100);
    RequestHeader.encodeHeader("bonn", selection, Deadline.afterMillis(5_000)).writeTo(request);
    // A subquery is a transient literal, then an added literal, then a reference.
    StreamDictionary written = StreamDictionary.createForRelay();
    for (String peer : List.of("jena", "ulm", "jena")) {
      request.addTargets(written.encodeTarget(createTarget(peer)));
    }
    request.addTargets(written.encodeTarget(Target.ofCheck("bonn")));
    ByteFuzzer.fuzzMutations(
        request.build().toByteArray(),
        bytes -> {
          var call = parseMessage(DispatchProto.Call.parser(), bytes);
          RequestHeader header = RequestHeader.readFrom(call);
          StreamDictionary read = StreamDictionary.createForRelay();
          for (DispatchProto.Target encoded : call.getTargetsList()) {
            Target target = read.decodeTarget(encoded);
            if (target.subquery() != null) {
              header.specializeFor(target).createTask(1, target.subquery());
            }
          }
        });
  }

  @Test
  void mutatedChecksCallsAndCancellationsAreDecodedOrRefused() {
    DispatchProto.CallBatch.Builder batch =
        DispatchProto.CallBatch.newBuilder().setTimestampNanos(1_000_000).addCancelledIds(3);
    batch.addCallsBuilder().setId(1).setIsSummaryCheck(true);
    StreamDictionary written = StreamDictionary.createForPeer();
    for (long callId = 2; callId <= 4; callId++) {
      RequestHeader.encodeHeader(
              "bonn", new Selection(List.of(), null, 1), Deadline.afterMillis(5_000))
          .writeTo(
              batch
                  .addCallsBuilder()
                  .setId(callId)
                  .addTargets(written.encodeTarget(createTarget(""))));
    }
    MessageStream stream =
        new MessageStream() {
          @Override
          public void sendData(byte[] payload) {}

          @Override
          public boolean isWritable() {
            return true;
          }
        };
    var eventLoop = new EmbeddedChannel().eventLoop();
    ByteFuzzer.fuzzMutations(
        batch.build().toByteArray(),
        bytes ->
            new EvaluationSession(stream, eventLoop, (_, _) -> {}, SnapshotSource.NONE, () -> true)
                .handleData(bytes));
  }

  @Test
  void mutatedReplyNamesNoOtherTarget() {
    GroupReply reply = new GroupReply();
    reply.addResult(9, Results.encodeEmpty(0));
    reply.addResult(
        3, Results.encodeResult(ScriptedEvaluator.createEcho("jena", "echo", "bonn", 1)));
    ByteFuzzer.fuzzMutations(
        reply.toProto().toByteArray(),
        bytes ->
            GroupReply.readFrom(
                parseMessage(DispatchProto.GroupReply.parser(), bytes),
                TARGET_COUNT,
                (targetIndex, result) -> {
                  assertThat(targetIndex).isBetween(0, TARGET_COUNT - 1);
                  Results.decodeResult(result);
                }));
  }

  private static Target createTarget(String peer) {
    return new Target(peer, new EncodedSubquery(new byte[5]), null, 7, "", 0, false);
  }
}
