package org.peerquery.dispatch;

import java.nio.charset.StandardCharsets;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SelectionCodec;
import org.peerquery.model.Deadline;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/**
 * What all subqueries of one dispatch share. Relays pass the selection on as they received it.
 *
 * @param asker the name of the asking peer in UTF-8
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record RequestHeader(byte[] asker, byte[] selection, Deadline deadline) {
  private static final int MAX_TIMEOUT_MILLIS = Integer.MAX_VALUE - 1;

  static RequestHeader encodeHeader(String asker, Selection selection, Deadline deadline) {
    ByteWriter writer = new ByteWriter();
    SelectionCodec.writeSelection(writer, selection);
    return new RequestHeader(
        asker.getBytes(StandardCharsets.UTF_8), writer.toByteArray(), deadline);
  }

  static RequestHeader readFrom(ByteReader reader) {
    return new RequestHeader(
        reader.readBytes(),
        reader.readBytes(),
        Deadline.afterMillis(reader.readIndex(Integer.MAX_VALUE)));
  }

  void writeTo(ByteWriter writer) {
    writer.writeBytes(asker);
    writer.writeBytes(selection);
    writer.writeVarint(Math.min(deadline.getRemainingMillis(), MAX_TIMEOUT_MILLIS));
  }

  Selection decodeSelection() {
    return SelectionCodec.readSelection(new ByteReader(selection));
  }

  SubqueryEvaluator.Task createTask(long taskId, EncodedSubquery subquery) {
    return new SubqueryEvaluator.Task(
        taskId, new String(asker, StandardCharsets.UTF_8), subquery, decodeSelection(), deadline);
  }
}
