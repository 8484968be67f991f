package org.peerquery.registry.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Layout;
import org.peerquery.sql.MappingHistory;

/**
 * Finds the baseline of a mapping in the registry's history: the layouts of its source and target
 * at the last version without a {@link Change.SuspensionChange} for it. Not thread-safe.
 */
final class BaselineFinder implements MappingHistory {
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
    long baselineVersion = findBaselineVersion(mapping.name(), version);
    Map<String, Layout> layouts = new HashMap<>();
    for (String peer : List.of(mapping.source(), mapping.target())) {
      Layout layout = findLayout(peer, baselineVersion);
      if (layout != null) {
        layouts.put(peer, layout);
      } else if (baselineVersion < state.getOldestVersion()) {
        // A recovery or an earlier release has dropped it.
        return new Baseline(Map.of(), false);
      }
    }
    return new Baseline(layouts, true);
  }

  @Override
  public OptionalLong findIntactVersion(String mapping) {
    return isOutOfForce(mapping, version)
        ? OptionalLong.empty()
        : OptionalLong.of(findBaselineVersion(mapping, version));
  }

  private boolean isOutOfForce(String mapping, long atVersion) {
    return findChange(Change.Kind.SUSPENSION, mapping, atVersion)
            instanceof Change.SuspensionChange suspension
        && !suspension.isAdvisory();
  }

  @Override
  public @Nullable Text findText(String mapping, long atVersion) {
    Revision revision = findLastingRevision(getHistory(Change.Kind.MAPPING, mapping), atVersion);
    if (revision == null || isOutOfForce(mapping, atVersion)) {
      return null;
    }
    Change.MappingChange change = (Change.MappingChange) revision.change();
    String sql = Objects.requireNonNull(change.sql());
    long baselineVersion = findBaselineVersion(mapping, atVersion);
    Layout source = findLayout(change.source(), baselineVersion);
    Layout target = findLayout(change.target(), baselineVersion);
    return source == null || target == null ? null : new Text(sql, source, target);
  }

  /**
   * Returns the revision of a mapping's {@code history} at {@code atVersion}. Returns null if that
   * or a later one deletes or suspends the mapping, or if its ends have changed.
   */
  static @Nullable Revision findLastingRevision(List<Revision> history, long atVersion) {
    for (Revision revision : history.reversed()) {
      Change.MappingChange change = (Change.MappingChange) revision.change();
      Change.MappingChange last = (Change.MappingChange) history.getLast().change();
      if (change.isDeletion()
          || change.isSuspended()
          || !change.source().equals(last.source())
          || !change.target().equals(last.target())) {
        return null;
      }
      if (revision.version() <= atVersion) {
        return revision;
      }
    }
    return null;
  }

  private long findBaselineVersion(String mapping, long atVersion) {
    return findBaselineVersion(getHistory(Change.Kind.SUSPENSION, mapping), atVersion);
  }

  /** Returns the last version up to {@code atVersion} without one of {@code suspensions}. */
  static long findBaselineVersion(List<Revision> suspensions, long atVersion) {
    return Revision.findVersionBeforeCreation(
            suspensions.stream().filter(revision -> revision.version() <= atVersion).toList())
        .orElse(atVersion);
  }

  /** The keys of a layout in format version 1 are inferred, so they are no baseline. */
  private @Nullable Layout findLayout(String peer, long atVersion) {
    Revision revision = findRevision(Change.Kind.LAYOUT, peer, atVersion);
    return revision == null || revision.isFromFormat1()
        ? null
        : ((Change.LayoutChange) revision.change()).layout();
  }

  /** Returns null for a deletion too. */
  private @Nullable Change findChange(Change.Kind kind, String name, long atVersion) {
    Revision revision = findRevision(kind, name, atVersion);
    return revision == null || revision.change().isDeletion() ? null : revision.change();
  }

  private @Nullable Revision findRevision(Change.Kind kind, String name, long atVersion) {
    return getHistory(kind, name).reversed().stream()
        .filter(revision -> revision.version() <= atVersion)
        .findFirst()
        .orElse(null);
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
