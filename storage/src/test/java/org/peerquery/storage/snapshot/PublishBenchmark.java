package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.DoubleSupplier;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.scheduler.EvaluatorCounters;

/**
 * Publishes the database of {@code PEER_YAML} once into {@code STORE_DIRECTORY}, and prints the
 * time of each phase. A second run on the same directory measures a refresh.
 */
final class PublishBenchmark {
  private PublishBenchmark() {}

  static void main(String[] arguments) throws IOException {
    Catalog catalog = Catalog.openCatalog(PeerConfig.loadFile(Path.of(arguments[0])));
    try (SnapshotStore store = new SnapshotStore(Path.of(arguments[1]), new EvaluatorCounters())) {
      Snapshot base = store.listSnapshots().stream().findFirst().orElse(null);
      Map<SnapshotProgress.Phase, Double> endSeconds = new EnumMap<>(SnapshotProgress.Phase.class);
      long startNanos = System.nanoTime();
      DoubleSupplier clock = () -> (System.nanoTime() - startNanos) / 1e9;
      Snapshot snapshot =
          store.exportSnapshot(
              catalog, base, (phase, _, _) -> endSeconds.put(phase, clock.getAsDouble()));
      System.out.printf(
          "rows %d, bytes %d, summary bytes %d, phases end at %s, wall %.1f s, CPU %.1f s%n",
          snapshot.getRowCount(),
          snapshot.getByteCount(),
          snapshot.getSummary().getByteCount(),
          endSeconds,
          clock.getAsDouble(),
          ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3);
      if (base != null && base.getId() != snapshot.getId()) {
        store.deleteSnapshot(base.getId());
      }
    }
  }
}
