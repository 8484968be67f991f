package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.Domain;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.model.Deadline;
import org.peerquery.transport.MessageStream;
import org.peerquery.wire.ByteFuzzer;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

class DecoderFuzzTest {
  private static final int TARGET_COUNT = 12;

  @Test
  void mutatedRequestIsDecodedOrRefused() {
    ByteWriter writer = new ByteWriter();
    Selection selection =
        new Selection(
            List.of(new Selection.Filter(1, Domain.ofPoints(List.of("Goethe")))), null, 100);
    RequestHeader.encodeHeader("bonn", selection, Deadline.afterMillis(5_000)).writeTo(writer);
    StreamDictionary<Target> written = StreamDictionary.createForTargets();
    ByteWriter targetWriter = new ByteWriter();
    // A value is a transient literal, then an added literal, then a reference.
    targetWriter.writeList(
        List.of("jena", "ulm", "jena", "jena"),
        peer ->
            written.writeValue(targetWriter, new Target(peer, new EncodedSubquery(new byte[5]))));
    writer.writeBytes(targetWriter.toByteArray());
    fuzzDecoder(
        writer.toByteArray(),
        reader -> {
          RequestHeader header = RequestHeader.readFrom(reader);
          StreamDictionary<Target> dictionary = StreamDictionary.createForTargets();
          TargetGroup.readTargets(reader, dictionary)
              .forEach(target -> header.createTask(1, target.subquery()));
        });
  }

  @Test
  void mutatedChecksCallsAndCancellationsAreDecodedOrRefused() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarint(1_000_000); // The timestamp.
    StreamDictionary<EncodedSubquery> written = StreamDictionary.createForSubqueries();
    for (long callId = 1; callId <= 4; callId++) {
      boolean isCheck = callId == 1;
      writer.writeVarint(2 * callId);
      writer.writeBoolean(isCheck);
      if (!isCheck) {
        RequestHeader.encodeHeader(
                "bonn", new Selection(List.of(), null, 1), Deadline.afterMillis(5_000))
            .writeTo(writer);
        written.writeValue(writer, new EncodedSubquery(new byte[5]));
        writer.writeVarint(2 * callId + 1);
      }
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
        writer.toByteArray(),
        bytes -> new EvaluationSession(stream, eventLoop, (_, _) -> {}).handleData(bytes));
  }

  @Test
  void mutatedReplyNamesNoOtherTarget() {
    GroupReply reply = new GroupReply();
    reply.addResult(9, Results.EMPTY);
    reply.addResult(
        3, Results.encodeResult(ScriptedEvaluator.createEcho("jena", "echo", "bonn", 1)));
    ByteWriter writer = new ByteWriter();
    reply.writeTo(writer);
    fuzzDecoder(
        writer.toByteArray(),
        reader ->
            GroupReply.readFrom(
                reader,
                TARGET_COUNT,
                (targetIndex, result) -> {
                  assertThat(targetIndex).isBetween(0, TARGET_COUNT - 1);
                  Results.decodeResult(result);
                }));
  }

  private static void fuzzDecoder(byte[] validMessage, Consumer<ByteReader> decoder) {
    ByteFuzzer.fuzzDecoder(validMessage, bytes -> decoder.accept(new ByteReader(bytes)));
  }
}
