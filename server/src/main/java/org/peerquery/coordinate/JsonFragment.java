package org.peerquery.coordinate;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.UnreachedReason;
import org.peerquery.rewrite.Exclusion;
import org.peerquery.transport.Transport;

/** Writes a piece of JSON text, which may leave objects and arrays open. */
@FunctionalInterface
interface JsonFragment {
  /** Separates values at the top level by commas, as in an array. */
  JsonFactory FACTORY =
      new JsonFactoryBuilder()
          .rootValueSeparator(",")
          .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
          .build();

  /** Leaves room for the coverage in one message, and for the buffer's copies on the heap. */
  long MAX_BYTES =
      Math.min(Transport.MAX_PAYLOAD_BYTES * 7L / 8, Runtime.getRuntime().maxMemory() / 8);

  void writeTo(JsonGenerator json) throws IOException;

  static Segment renderSegment(JsonFragment fragment) {
    ByteArrayOutputStream bytes =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] source, int offset, int length) {
            if ((long) size() + length > MAX_BYTES) {
              throw new PeerQueryException(
                  ErrorCode.TOO_LARGE,
                  "the response exceeds "
                      + (MAX_BYTES >> 20)
                      + " MiB; select fewer columns, or read it in parts with LIMIT and OFFSET");
            }
            super.write(source, offset, length);
          }
        };
    try (JsonGenerator json = FACTORY.createGenerator(bytes)) {
      fragment.writeTo(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Segment(bytes.toByteArray());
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

  /** Writes an entry of {@code covered}, or of {@code unreached} if there is a {@code reason}. */
  static void writePeer(
      JsonGenerator json, String peer, List<List<String>> paths, @Nullable UnreachedReason reason)
      throws IOException {
    json.writeStartObject();
    json.writeStringField("peer", peer);
    writeStringLists(json, "paths", paths);
    if (reason != null) {
      json.writeStringField("reason", reason.getWireName());
    }
    json.writeEndObject();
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
