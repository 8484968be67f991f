package org.peerquery.coordinate.coverage;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.RetainedNames;
import org.peerquery.proto.ServiceProto;
import org.peerquery.security.Secrets;
import org.peerquery.wire.Messages;

/**
 * Numbers the peers and mappings of one graph version at a coordinator. Versions with the same
 * names and links have the same id, so an asking peer's {@link NameTable} outlasts most edits.
 * Immutable.
 */
public final class NameIndex {
  private final Map<String, Integer> peerIndexes = new HashMap<>();

  /** The position of each mapping among those into its target, by name. */
  private final Map<String, Integer> mappingRanks = new HashMap<>();

  private final ByteString table;
  private final ByteString id;

  public NameIndex(MappingGraph graph) {
    SortedMap<String, SortedMap<String, String>> sourcesByTarget = new TreeMap<>();
    graph.layouts().keySet().forEach(peer -> sourcesByTarget.put(peer, new TreeMap<>()));
    graph
        .mappings()
        .forEach(
            (name, mapping) -> addLink(sourcesByTarget, name, mapping.source(), mapping.target()));
    graph
        .brokenMappings()
        .forEach(
            (name, mapping) -> addLink(sourcesByTarget, name, mapping.source(), mapping.target()));
    List<String> names = new ArrayList<>(sourcesByTarget.keySet());
    names.forEach(peer -> peerIndexes.put(peer, peerIndexes.size()));
    var builder = ServiceProto.NameTable.newBuilder();
    for (SortedMap<String, String> sourcesByMapping : sourcesByTarget.values()) {
      int firstIndex = names.size();
      builder.addIncomingCounts(sourcesByMapping.size());
      sourcesByMapping.forEach(
          (mapping, source) -> {
            mappingRanks.put(mapping, names.size() - firstIndex);
            names.add(mapping);
            builder.addSources(getPeerIndex(source));
          });
    }
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    for (String name : names) {
      byte[] escaped =
          JsonStringEncoder.getInstance().quoteAsUTF8(RetainedNames.removeSuffixes(name));
      text.write('"');
      text.writeBytes(escaped);
      text.write('"');
      builder.addLengths(escaped.length + 2);
    }
    byte[] payload = builder.setText(Messages.wrapBytes(text.toByteArray())).build().toByteArray();
    table = Messages.wrapBytes(payload);
    id = ByteString.copyFromUtf8(Secrets.computeDigest(payload));
  }

  /** Returns a message that carries the name table. */
  ServiceProto.Coverage.Builder createCoverage() {
    return ServiceProto.Coverage.newBuilder().setNamesId(id).setNames(table);
  }

  int getPeerIndex(String peer) {
    return Objects.requireNonNull(peerIndexes.get(peer), peer);
  }

  int getMappingRank(String mapping) {
    return Objects.requireNonNull(mappingRanks.get(mapping), mapping);
  }

  private static void addLink(
      SortedMap<String, SortedMap<String, String>> sourcesByTarget,
      String mapping,
      String source,
      String target) {
    sourcesByTarget.computeIfAbsent(source, _ -> new TreeMap<>());
    sourcesByTarget.computeIfAbsent(target, _ -> new TreeMap<>()).put(mapping, source);
  }
}
