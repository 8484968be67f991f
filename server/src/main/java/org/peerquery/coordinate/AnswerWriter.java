package org.peerquery.coordinate;

import com.fasterxml.jackson.core.JsonGenerator;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.peerquery.execute.Answer;
import org.peerquery.execute.Coverage;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.model.Values;
import org.peerquery.model.Versions;

/**
 * Writes the JSON of answers. Thread-safe.
 *
 * <p>The list of covered peers is most of a response and depends only on the plan, so it is written
 * once, in segments. A segment is written again only while one of its peers is unreached.
 */
final class AnswerWriter {
  private static final int PEERS_PER_SEGMENT = 128;
  private static final Segment COMMA = Segment.ofText(",");
  private static final Segment END = Segment.ofText("]}");

  private final Cache<Coverage, List<Segment>> segmentsByCoverage =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

  byte[] writeAnswer(
      QueryCall call,
      Versions versions,
      List<String> columnNames,
      Answer answer,
      List<String> warnings) {
    List<Segment> segments = new ArrayList<>();
    segments.add(
        JsonFragment.renderSegment(
            json -> {
              json.writeStartObject();
              json.writeStringField("status", answer.isComplete() ? "complete" : "partial");
              json.writeNumberField("version", versions.version());
              json.writeNumberField("data_version", versions.dataVersion());
              json.writeStringField("query_id", call.formatId());
              JsonFragment.writeStrings(json, "columns", columnNames);
              writeRows(json, answer.rows());
              JsonFragment.writeStringLists(json, "sources", answer.sources());
              JsonFragment.writeStrings(json, "warnings", warnings);
              JsonFragment.writeExclusions(json, answer.coverage().getExclusions());
              json.writeArrayFieldStart("unreached");
              for (Map.Entry<String, UnreachedReason> entry : answer.unreached().entrySet()) {
                JsonFragment.writePeer(
                    json,
                    entry.getKey(),
                    answer.coverage().listPaths(answer.coverage().findPeerIndex(entry.getKey())),
                    entry.getValue());
              }
              json.writeEndArray();
              json.writeArrayFieldStart("covered");
            }));
    for (Segment covered : listCoveredSegments(answer)) {
      if (!covered.isEmpty()) {
        if (segments.size() > 1) {
          segments.add(COMMA);
        }
        segments.add(covered);
      }
    }
    segments.add(END);
    return Segment.joinSegments(segments, call.request().acceptsGzip());
  }

  private List<Segment> listCoveredSegments(Answer answer) {
    Coverage coverage = answer.coverage();
    List<Segment> segments =
        new ArrayList<>(
            segmentsByCoverage.get(
                coverage,
                _ ->
                    IntStream.range(0, Math.ceilDiv(coverage.getPeers().size(), PEERS_PER_SEGMENT))
                        .mapToObj(index -> renderCovered(coverage, index, Set.of()))
                        .toList()));
    Set<String> unreached = answer.unreached().keySet();
    unreached.stream()
        .mapToInt(peer -> coverage.findPeerIndex(peer) / PEERS_PER_SEGMENT)
        .distinct()
        .forEach(index -> segments.set(index, renderCovered(coverage, index, unreached)));
    return segments;
  }

  private static Segment renderCovered(Coverage coverage, int segmentIndex, Set<String> unreached) {
    return JsonFragment.renderSegment(
        json -> {
          int end = Math.min(coverage.getPeers().size(), (segmentIndex + 1) * PEERS_PER_SEGMENT);
          for (int index = segmentIndex * PEERS_PER_SEGMENT; index < end; index++) {
            String peer = coverage.getPeers().get(index);
            if (!unreached.contains(peer)) {
              JsonFragment.writePeer(json, peer, coverage.listPaths(index), null);
            }
          }
        });
  }

  private static void writeRows(JsonGenerator json, List<Row> rows) throws IOException {
    json.writeArrayFieldStart("rows");
    for (Row row : rows) {
      json.writeStartArray();
      for (int column = 0; column < row.size(); column++) {
        switch (row.get(column)) {
          case null -> json.writeNull();
          case Boolean flag -> json.writeBoolean(flag);
          case Number number -> json.writeNumber(Values.formatValue(number));
          case Object value -> json.writeString(Values.formatValue(value));
        }
      }
      json.writeEndArray();
    }
    json.writeEndArray();
  }
}
