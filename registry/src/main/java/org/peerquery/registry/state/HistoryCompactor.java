package org.peerquery.registry.state;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Drops the revisions that no retained version needs. A version with a broken mapping also needs
 * the state of both ends before the break: their layouts, and their mappings with the layouts that
 * those last fitted. {@link BaselineFinder} reads those. Used once.
 */
public final class HistoryCompactor {
  private final long firstVersion;
  private final Map<Change.Key, List<Revision>> histories;

  /** For each key, the versions before {@code firstVersion} whose value must remain. */
  private final Map<Change.Key, Set<Long>> neededVersions = new HashMap<>();

  private HistoryCompactor(List<Revision> revisions, long firstVersion) {
    this.firstVersion = firstVersion;
    histories =
        revisions.stream()
            .filter(revision -> revision.version() <= firstVersion)
            .collect(Collectors.groupingBy(revision -> revision.change().getKey()));
  }

  /** Lists the revisions in force, and the earlier ones that give broken mappings their meaning. */
  public static List<Revision> listNeededRevisions(RegistryState state) {
    return dropHistory(state.createWholeDelta().revisions(), state.getVersion());
  }

  /** The result does not depend on earlier calls with a lower {@code firstVersion}. */
  static List<Revision> dropHistory(List<Revision> revisions, long firstVersion) {
    HistoryCompactor compactor = new HistoryCompactor(revisions, firstVersion);
    compactor.findNeededVersions();
    Set<Revision> kept = Collections.newSetFromMap(new IdentityHashMap<>());
    compactor.histories.forEach((key, history) -> compactor.addKeptRevisions(key, history, kept));
    return revisions.stream()
        .filter(revision -> revision.version() > firstVersion || kept.contains(revision))
        .toList();
  }

  private void findNeededVersions() {
    List<Change.MappingChange> mappings =
        histories.values().stream()
            .map(history -> history.getLast().change())
            .filter(change -> change instanceof Change.MappingChange && !change.isDeletion())
            .map(Change.MappingChange.class::cast)
            .toList();
    Map<String, Set<Long>> baselinesByPeer = new HashMap<>();
    for (Change.MappingChange mapping : mappings) {
      Change.Key suspension = new Change.Key(Change.Kind.SUSPENSION, mapping.name());
      OptionalLong baseline =
          Revision.findVersionBeforeCreation(histories.getOrDefault(suspension, List.of()));
      if (baseline.isPresent()) {
        addNeededVersion(suspension, baseline.getAsLong() + 1);
        for (String peer : List.of(mapping.source(), mapping.target())) {
          baselinesByPeer.computeIfAbsent(peer, _ -> new HashSet<>()).add(baseline.getAsLong());
        }
      }
    }
    for (Change.MappingChange mapping : mappings) {
      for (String peer : List.of(mapping.source(), mapping.target())) {
        for (long version : baselinesByPeer.getOrDefault(peer, Set.of())) {
          List<Revision> history = histories.getOrDefault(mapping.getKey(), List.of());
          if (BaselineFinder.findLastingRevision(history, version) != null) {
            addNeededVersion(mapping.getKey(), version);
            Change.Key suspension = new Change.Key(Change.Kind.SUSPENSION, mapping.name());
            long baseline =
                BaselineFinder.findBaselineVersion(
                    histories.getOrDefault(suspension, List.of()), version);
            addNeededVersion(suspension, version);
            addNeededVersion(suspension, baseline);
            addNeededVersion(suspension, Math.min(baseline + 1, version));
            addNeededVersion(new Change.Key(Change.Kind.LAYOUT, mapping.source()), baseline);
            addNeededVersion(new Change.Key(Change.Kind.LAYOUT, mapping.target()), baseline);
          }
        }
      }
    }
  }

  private void addNeededVersion(Change.Key key, long version) {
    neededVersions.computeIfAbsent(key, _ -> new HashSet<>()).add(version);
  }

  private void addKeptRevisions(Change.Key key, List<Revision> history, Set<Revision> kept) {
    Set<Long> versions = neededVersions.getOrDefault(key, Set.of());
    boolean hasValue = false;
    for (int index = 0; index < history.size(); index++) {
      Revision revision = history.get(index);
      boolean isLast = index == history.size() - 1;
      long end = isLast ? firstVersion : history.get(index + 1).version();
      if ((hasValue || !revision.change().isDeletion())
          && (isLast
              || versions.stream()
                  .anyMatch(version -> revision.version() <= version && version < end))) {
        kept.add(revision);
        hasValue = true;
      }
    }
  }
}
