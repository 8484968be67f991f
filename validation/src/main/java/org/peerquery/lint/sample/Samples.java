package org.peerquery.lint.sample;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;

/** The samples of one check, each read once. Not thread-safe. */
final class Samples {
  private static final Executor THREAD_PER_PEER =
      task -> Thread.ofVirtual().name("mapping-sample").start(task);

  private final MappingGraph graph;
  private final RowSource source;
  private final Deadline deadline;
  private final Map<String, PeerSample> samples = new TreeMap<>();

  Samples(MappingGraph graph, RowSource source, Deadline deadline) {
    this.deadline = deadline;
    this.graph = graph;
    this.source = source;
  }

  /** Reads the missing samples of {@code peers} concurrently. */
  void loadSamples(Collection<String> peers) {
    Map<String, CompletableFuture<PeerSample>> pending = new LinkedHashMap<>();
    for (String peer : peers) {
      if (!samples.containsKey(peer) && !pending.containsKey(peer)) {
        pending.put(peer, CompletableFuture.supplyAsync(() -> readSample(peer), THREAD_PER_PEER));
      }
    }
    pending.forEach((peer, sample) -> samples.put(peer, sample.join()));
  }

  private PeerSample readSample(String peer) {
    Layout layout = graph.getLayout(peer);
    // The source may still hold replies from before the member left.
    RowSource rows = graph.departedPeers().contains(peer) ? RowSource.ofRows(Map.of()) : source;
    Collection<Mapping> mappings = graph.mappings().values();
    return new PeerSample(
        new LayoutUsage(
            layout,
            mappings.stream().filter(mapping -> mapping.target().equals(peer)).toList(),
            mappings.stream().filter(mapping -> mapping.source().equals(peer)).toList()),
        new SampleReader(layout, rows.openReader(peer, layout, deadline)));
  }

  /** Returns null unless {@link #loadSamples} was asked for {@code peer}. */
  @Nullable PeerSample findSample(String peer) {
    return samples.get(peer);
  }

  List<String> listStalePeers() {
    return samples.entrySet().stream()
        .filter(entry -> entry.getValue().getReader().hasStaleRows())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns these samples, in which the stale peers and those not yet loaded have no rows. */
  Samples removeStaleRows() {
    Samples current = new Samples(graph, RowSource.ofRows(Map.of()), deadline);
    current.samples.putAll(samples);
    listStalePeers().forEach(current.samples::remove);
    return current;
  }

  List<String> listFailedPeers() {
    return samples.entrySet().stream()
        .filter(entry -> entry.getValue().getReader().hasFailed())
        .map(Map.Entry::getKey)
        .toList();
  }
}
