package org.peerquery.coordinate.coverage;

import static org.peerquery.coordinate.coverage.CoverageWriter.encodeText;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import org.peerquery.proto.ServiceProto;
import org.peerquery.wire.Messages;

/**
 * What an answer in the reference form omits, in the encoding in which the coordinator sent it. It
 * does not retain the answer's rows. Immutable.
 */
public final class CoverageReference {
  /** Starts the last field of a coordinator's JSON. No string can contain it unescaped. */
  private static final byte[] EXCLUDED = encodeText(",\"excluded\":[");

  private static final JsonFactory JSON_FACTORY = new JsonFactory();
  private static final int OBJECT_BYTES = 512;

  private final String id;
  private final NameTable names;
  private final ServiceProto.Coverage coverage;

  /** An object with only the field {@code excluded}, without its closing brace. */
  private final byte[] openObject;

  /** {@code names} must be the table that the coverage of {@code reply} refers to. */
  public CoverageReference(String id, NameTable names, ServiceProto.QueryReply reply) {
    this.id = id;
    this.names = names;
    coverage = reply.getCoverage().toBuilder().clearNames().clearNamesId().build();
    openObject = reply.getJson().substring(findExcludedIndex(reply.getJson())).toByteArray();
    openObject[0] = '{';
  }

  public String getId() {
    return id;
  }

  /** Returns the JSON of the reply that this was created from, with counts for the two lists. */
  public byte[] completeAnswer(ByteString replyJson, CoverageWriter writer) {
    return writer.completeReference(
        replyJson.substring(0, replyJson.size() - openObject.length),
        encodeText(
            ",\"excluded_count\":" + countExcludedPeers() + ",\"coverage_id\":\"" + id + "\"}"));
  }

  /** Returns the writer that completes {@link #getOpenObject} in {@code form}. */
  public CoverageWriter createWriter(CoverageForm form) {
    return new CoverageWriter(names, coverage, form);
  }

  public ByteString getOpenObject() {
    return Messages.wrapBytes(openObject);
  }

  NameTable getNames() {
    return names;
  }

  /** Excludes the name table, which references share. */
  long estimateBytes() {
    return OBJECT_BYTES
        + openObject.length
        + (long) Integer.BYTES * coverage.getNodesCount()
        + 64L * coverage.getUnreachedPeersCount();
  }

  private static int findExcludedIndex(ByteString json) {
    // The field is at the end, so a window that doubles avoids a copy of the rows.
    for (long length = 4096; ; length *= 2) {
      int start = (int) Math.max(0, json.size() - length);
      byte[] window = json.substring(start).toByteArray();
      for (int index = window.length - EXCLUDED.length; index >= 0; index--) {
        if (window[index + EXCLUDED.length - 1] == '['
            && Arrays.equals(
                window, index, index + EXCLUDED.length, EXCLUDED, 0, EXCLUDED.length)) {
          return start + index;
        }
      }
      if (start == 0) {
        throw Messages.createError("the answer has no field excluded");
      }
    }
  }

  private int countExcludedPeers() {
    int offset = EXCLUDED.length - 1;
    int peerCount = 0;
    try (JsonParser json =
        JSON_FACTORY.createParser(openObject, offset, openObject.length - offset)) {
      for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
        if (token == JsonToken.VALUE_STRING && json.getParsingContext().inArray()) {
          peerCount++;
        }
      }
    } catch (IOException e) {
      throw Messages.createError("the field excluded is not valid JSON: " + e.getMessage());
    }
    return peerCount;
  }
}
