package org.peerquery.publish;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.SnapshotProto.PublishLog.Views;
import org.peerquery.registry.ManifestRegistry;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Completion;
import org.peerquery.storage.snapshot.Snapshot;

/**
 * Decides, without the voters, which of this member's own snapshots it may serve: those whose
 * tables and views peer.yaml still publishes. Thread-safe, and does not block.
 */
public final class SnapshotGate {
  /** After this reason a coordinator asks no mirror, which may not know of the withdrawal. */
  private static final SubqueryEvaluator WITHDRAWN_EVALUATOR =
      (tasks, listener) ->
          listener.accept(Completion.failTasks(tasks, UnreachedReason.LAYOUT_CHANGED));

  private final String name;
  private final ManifestRegistry registry;
  private final Catalog catalog;
  private final PublishLog log;
  private final Set<Snapshot> publishedSnapshots =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  SnapshotGate(String name, ManifestRegistry registry, Catalog catalog, PublishLog log) {
    this.name = name;
    this.registry = registry;
    this.catalog = catalog;
    this.log = log;
  }

  /** Records that {@code snapshot} was written under the current peer.yaml. */
  void addPublished(Snapshot snapshot) {
    publishedSnapshots.add(snapshot);
  }

  /** Returns false also while the views of its export are unknown. */
  public boolean isPublished(Snapshot snapshot) {
    if (publishedSnapshots.contains(snapshot)) {
      return true;
    }
    Layout layout = snapshot.getLayout();
    for (Views views : listExportedViews(snapshot)) {
      if (WithdrawnTables.removeWithdrawn(layout, catalog.getConfig(), views).tables().size()
          == layout.tables().size()) {
        addPublished(snapshot);
        return true;
      }
    }
    return false;
  }

  /** Returns null if {@code snapshot} is null, or if the views of its export are unknown. */
  public @Nullable SubqueryEvaluator findEvaluator(@Nullable Snapshot snapshot) {
    if (snapshot == null || isPublished(snapshot)) {
      return snapshot;
    }
    return listExportedViews(snapshot).isEmpty() ? null : WITHDRAWN_EVALUATOR;
  }

  /** Exports under different views give one snapshot if their rows are equal. */
  private List<Views> listExportedViews(Snapshot snapshot) {
    List<Views> known =
        new ArrayList<>(
            log.listViews(
                snapshot.getId(),
                WithdrawnTables.encodeDeletedViews(
                    catalog.getAcceptedLayout(), catalog.getConfig())));
    Manifest manifest = registry.getLocalManifests().findSnapshotManifest(name);
    Views saved =
        manifest == null || manifest.snapshotId() != snapshot.getId()
            ? null
            : WithdrawnTables.decodeViews(manifest, snapshot.getLayout());
    if (saved != null) {
      known.add(saved);
    }
    return known;
  }
}
