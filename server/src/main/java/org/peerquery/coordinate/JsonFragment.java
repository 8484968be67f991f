package org.peerquery.coordinate;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.peerquery.dispatch.MemoryPool;
import org.peerquery.dispatch.MemoryReservation;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.PeerQueryException;
import org.peerquery.rewrite.Exclusion;
import org.peerquery.transport.Transport;

/** Writes a piece of JSON text, which may leave objects and arrays open. */
@FunctionalInterface
interface JsonFragment {
  JsonFactory FACTORY =
      new JsonFactoryBuilder().disable(StreamWriteFeature.AUTO_CLOSE_CONTENT).build();

  /** Leaves room for the coverage in one message, and for that message on the heap. */
  long MAX_BYTES = Math.min(Transport.MAX_PAYLOAD_BYTES * 7L / 8, MemoryBudget.ANSWER.getBytes());

  void writeTo(JsonGenerator json) throws IOException;

  /** Reserves memory as it writes, and returns the pieces without copying them into one array. */
  static ByteString renderFragment(JsonFragment fragment) {
    List<ByteString> pieces = new ArrayList<>();
    try (MemoryReservation memory = new MemoryReservation(MemoryPool.SHARED);
        JsonGenerator json =
            FACTORY.createGenerator(
                new OutputStream() {
                  @Override
                  public void write(int value) {
                    write(new byte[] {(byte) value}, 0, 1);
                  }

                  @Override
                  public void write(byte[] source, int offset, int length) {
                    if (memory.getHeldBytes() + length > MAX_BYTES) {
                      throw new PeerQueryException(
                          ErrorCode.TOO_LARGE,
                          "the response exceeds "
                              + (MAX_BYTES >> 20)
                              + " MiB; select fewer rows or columns, or use 'peerquery export'");
                    }
                    memory.reserveBytes(length);
                    pieces.add(ByteString.copyFrom(source, offset, length));
                  }
                })) {
      fragment.writeTo(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteString.copyFrom(pieces);
  }

  static void writeStrings(JsonGenerator json, String field, Collection<String> strings)
      throws IOException {
    json.writeFieldName(field);
    writeStrings(json, strings);
  }

  static void writeStringLists(JsonGenerator json, String field, List<List<String>> lists)
      throws IOException {
    json.writeArrayFieldStart(field);
    for (List<String> strings : lists) {
      writeStrings(json, strings);
    }
    json.writeEndArray();
  }

  private static void writeStrings(JsonGenerator json, Collection<String> strings)
      throws IOException {
    json.writeStartArray();
    for (String string : strings) {
      json.writeString(string);
    }
    json.writeEndArray();
  }

  static void writeExclusions(JsonGenerator json, List<Exclusion> exclusions) throws IOException {
    json.writeArrayFieldStart("excluded");
    for (Exclusion exclusion : exclusions) {
      json.writeStartObject();
      json.writeStringField("reason", exclusion.reason().getCode());
      json.writeStringField("mapping", exclusion.mapping());
      json.writeStringField("detail", exclusion.detail());
      writeStrings(json, "peers", exclusion.peers());
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
