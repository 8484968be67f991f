package org.peerquery.registry.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Layout;

/**
 * Finds the baseline of a mapping in the registry's history: the layouts of its source and target
 * at the last version without a {@link Change.SuspensionChange} for it. Not thread-safe.
 */
final class BaselineFinder {
  /**
   * The layouts that give a mapping's rules their saved meaning.
   *
   * @param layouts by peer; without both ends there is nothing to compare
   * @param isRetained false if the history no longer has them
   */
  record Baseline(Map<String, Layout> layouts, boolean isRetained) {
    static final Baseline NONE = new Baseline(Map.of(), true);
  }

  private final RegistryState state;
  private final long version;
  private @Nullable Map<Change.Key, List<Revision>> histories;

  /** Reads the revisions of {@code state} up to {@code version}. */
  BaselineFinder(RegistryState state, long version) {
    this.state = state;
    this.version = version;
  }

  Baseline findBaseline(Change.MappingChange mapping) {
    long baselineVersion =
        Revision.findVersionBeforeCreation(getHistory(Change.Kind.SUSPENSION, mapping.name()))
            .orElse(version);
    if (baselineVersion < state.getOldestVersion()) {
      return new Baseline(Map.of(), false);
    }
    Map<String, Layout> layouts = new HashMap<>();
    for (String peer : List.of(mapping.source(), mapping.target())) {
      for (Revision revision : getHistory(Change.Kind.LAYOUT, peer)) {
        // The keys of a layout in format version 1 are inferred, so they are no baseline.
        if (revision.version() <= baselineVersion
            && !revision.isFromFormat1()
            && revision.change() instanceof Change.LayoutChange change
            && change.layout() != null) {
          layouts.put(peer, change.layout());
        }
      }
    }
    return new Baseline(layouts, true);
  }

  private List<Revision> getHistory(Change.Kind kind, String name) {
    if (histories == null) {
      histories =
          state.createWholeDelta().revisions().stream()
              .filter(revision -> revision.version() <= version)
              .collect(Collectors.groupingBy(revision -> revision.change().getKey()));
    }
    return histories.getOrDefault(new Change.Key(kind, name), List.of());
  }
}
