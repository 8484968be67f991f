package org.peerquery.coordinate;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifests;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.NetworkView;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.model.Versions;
import org.peerquery.registry.GraphSource;
import org.peerquery.sql.MappingParser;

/** Version 1 has the peers bonn and weimar; version 2 adds a mapping from weimar to bonn. */
final class FakeGraphSource implements GraphSource {
  private static final Layout LAYOUT =
      new Layout(
          List.of(
              new Table(
                  "letter",
                  List.of(
                      new Column("title", ValueType.TEXT, false, false, true, null),
                      new Column("sender", ValueType.TEXT, false, false, false, null)))));
  private static final NavigableMap<String, Layout> LAYOUTS =
      new TreeMap<>(Map.of("bonn", LAYOUT, "weimar", LAYOUT));
  private static final Mapping MAPPING =
      MappingParser.parseMapping(
          "weimar_to_bonn",
          "INSERT INTO bonn.letter (title, sender) SELECT l.title, l.sender FROM weimar.letter l;",
          LAYOUTS::get);
  static final List<MappingGraph> GRAPHS =
      List.of(
          new MappingGraph(1, LAYOUTS, new TreeMap<>(), new TreeMap<>()),
          new MappingGraph(
              2, LAYOUTS, new TreeMap<>(Map.of(MAPPING.name(), MAPPING)), new TreeMap<>()));

  volatile @Nullable MappingGraph latestGraph = GRAPHS.getLast();
  volatile CompletableFuture<Long> confirmation = CompletableFuture.completedFuture(2L);

  volatile Manifests latestManifests = Manifests.EMPTY;
  volatile Manifests confirmedManifests = Manifests.EMPTY;

  @Override
  public @Nullable NetworkView getLatestView() {
    MappingGraph graph = latestGraph;
    return graph == null ? null : NetworkView.createView(graph, latestManifests);
  }

  @Override
  public CompletableFuture<Versions> confirmVersions(Deadline deadline) {
    return confirmation.thenApply(
        version -> new Versions(version, confirmedManifests.dataVersion()));
  }

  @Override
  public CompletableFuture<NetworkView> getView(Versions minVersions, Deadline deadline) {
    latestManifests = confirmedManifests;
    return getGraph(minVersions.version(), deadline).thenApply(_ -> getLatestView());
  }

  @Override
  public CompletableFuture<MappingGraph> getGraph(long version, Deadline deadline) {
    MappingGraph latest = latestGraph;
    if (latest == null || latest.version() < version) {
      latest = GRAPHS.get((int) version - 1);
      latestGraph = latest;
    }
    return CompletableFuture.completedFuture(
        latest.version() == version ? latest : GRAPHS.get((int) version - 1));
  }

  @Override
  public void addGraphListener(Consumer<MappingGraph> listener) {}
}
