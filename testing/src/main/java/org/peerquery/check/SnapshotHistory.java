package org.peerquery.check;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.sql.MappingHistory;

/**
 * The mappings' history up to {@code version}, from the versions that were read after the run.
 *
 * @param graphs the compiled {@code snapshots}, without retained links
 */
record SnapshotHistory(
    long version,
    NavigableMap<Long, GraphSnapshot> snapshots,
    NavigableMap<Long, MappingGraph> graphs)
    implements MappingHistory {
  @Override
  public OptionalLong findIntactVersion(String mapping) {
    return findIntactVersion(mapping, version);
  }

  private OptionalLong findIntactVersion(String mapping, long atVersion) {
    return graphs.headMap(atVersion, true).descendingMap().entrySet().stream()
        .filter(entry -> !entry.getValue().brokenMappings().containsKey(mapping))
        .mapToLong(Map.Entry::getKey)
        .findFirst();
  }

  @Override
  public @Nullable Text findText(String mapping, long atVersion) {
    MappingGraph graph =
        Objects.requireNonNull(graphs.get(findIntactVersion(mapping, atVersion).orElse(atVersion)));
    Mapping compiled = graph.mappings().get(mapping);
    String sql = Objects.requireNonNull(snapshots.get(atVersion)).sqlByMapping().get(mapping);
    return sql == null
            || compiled == null
            || graph.brokenMappings().containsKey(mapping)
            || snapshots.subMap(atVersion, true, version, true).values().stream()
                .anyMatch(snapshot -> !snapshot.sqlByMapping().containsKey(mapping))
        ? null
        : new Text(sql, graph.getLayout(compiled.source()), graph.getLayout(compiled.target()));
  }
}
