package org.peerquery.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the registry's versions hold every acknowledged change and nothing that nobody
 * requested. Thread-safe.
 */
final class ChangeVerifier {
  private record Acknowledgement(Operation operation, long version) {}

  private final NavigableMap<Long, GraphSnapshot> snapshots;
  private final long skewMicros;
  private final List<Operation> changes;
  private final List<Acknowledgement> newestFirst;

  ChangeVerifier(
      List<Operation> operations, NavigableMap<Long, GraphSnapshot> snapshots, long skewMicros) {
    this.snapshots = snapshots;
    this.skewMicros = skewMicros;
    changes =
        operations.stream()
            .filter(
                operation ->
                    operation.request() instanceof Request.Edit
                        || operation.request() instanceof Request.Leave
                        || operation.request() instanceof Request.SetRole
                        || operation.request() instanceof Request.Publish
                        || operation.request() instanceof Request.Join)
            .toList();
    newestFirst =
        changes.stream()
            .filter(Operation::hasSucceeded)
            .map(change -> new Acknowledgement(change, change.response().parseVersion()))
            .sorted(Comparator.comparingLong(Acknowledgement::version).reversed())
            .toList();
  }

  /**
   * Reports if {@code operation} used {@code version} although a later one was acknowledged before
   * it began.
   */
  Optional<Violation> checkFreshness(Operation operation, long version) {
    return newestFirst.stream()
        .takeWhile(change -> change.version() > version)
        .filter(change -> change.operation().endsBefore(operation, skewMicros))
        .findFirst()
        .map(
            change ->
                new Violation(
                    2,
                    operation.formatId(),
                    "has version "
                        + version
                        + " after "
                        + change.operation().formatId()
                        + " was acknowledged as version "
                        + change.version()));
  }

  List<Violation> checkChanges() {
    List<Violation> violations = new ArrayList<>();
    for (Acknowledgement change : newestFirst) {
      if (!isSaved(change.operation().request(), snapshots.get(change.version()))) {
        violations.add(
            new Violation(
                2,
                change.operation().formatId(),
                "version "
                    + change.version()
                    + " lacks the acknowledged "
                    + change.operation().request()));
      }
      // A delete that finds nothing to delete may name an earlier version.
      if (change.operation().request() instanceof Request.Edit edit && edit.sql() != null) {
        checkFreshness(change.operation(), change.version() - 1).ifPresent(violations::add);
      }
    }
    Set<String> savedTexts = new HashSet<>();
    List<Operation> unusedChanges = new ArrayList<>(changes);
    for (GraphSnapshot snapshot : snapshots.values()) {
      Map.Entry<Long, GraphSnapshot> previous = snapshots.lowerEntry(snapshot.version());
      snapshot
          .tablesByPeer()
          .forEach(
              (peer, tables) -> {
                if (tables.size() == 1) {
                  violations.add(
                      new Violation(
                          1,
                          "version " + snapshot.version(),
                          peer + " publishes only " + tables + ", unlike any committed state"));
                }
              });
      if (previous != null) {
        for (Request change : listDifferences(previous.getValue(), snapshot)) {
          boolean isRepeated =
              change instanceof Request.Edit edit
                  && edit.sql() != null
                  && !savedTexts.add(edit.sql());
          if (isRepeated || !consumeRequest(unusedChanges, change, snapshot.version())) {
            violations.add(
                new Violation(2, "version " + snapshot.version(), "no request explains " + change));
          }
        }
      }
    }
    return violations;
  }

  private static boolean isSaved(Request change, @Nullable GraphSnapshot snapshot) {
    return snapshot != null
        && switch (change) {
          case Request.Edit edit ->
              Objects.equals(edit.sql(), snapshot.sqlByMapping().get(edit.mapping()));
          case Request.Leave leave -> !snapshot.tablesByPeer().containsKey(leave.peer());
          case Request.Join join -> snapshot.tablesByPeer().containsKey(join.peer());
          // Earlier versions list neither roles nor snapshots, so only the version itself must have
          // survived.
          case Request.SetRole _, Request.Publish _ -> true;
          default -> throw new IllegalArgumentException(change + " is not a change");
        };
  }

  private static List<Request> listDifferences(GraphSnapshot before, GraphSnapshot after) {
    List<Request> differences = new ArrayList<>();
    before.tablesByPeer().keySet().stream()
        .filter(peer -> !after.tablesByPeer().containsKey(peer))
        .forEach(peer -> differences.add(new Request.Leave(peer)));
    Set<String> names = new TreeSet<>(before.sqlByMapping().keySet());
    names.addAll(after.sqlByMapping().keySet());
    for (String name : names) {
      CheckNetwork.Link link = CheckNetwork.Link.parseName(name);
      boolean hasLostEnd =
          differences.contains(new Request.Leave(link.source()))
              || differences.contains(new Request.Leave(link.target()));
      if (!hasLostEnd
          && !Objects.equals(before.sqlByMapping().get(name), after.sqlByMapping().get(name))) {
        differences.add(new Request.Edit(name, after.sqlByMapping().get(name)));
      }
    }
    return differences;
  }

  /**
   * Removes the request that may have made {@code version}: one that was acknowledged as that one,
   * or else the earliest whose outcome is unknown. Returns false if there is none.
   */
  private boolean consumeRequest(List<Operation> unusedChanges, Request change, long version) {
    return unusedChanges.stream()
        .filter(operation -> operation.request().equals(change))
        .filter(
            operation ->
                operation.hasSucceeded()
                    ? operation.response().parseVersion() == version
                    : hasUnknownOutcome(operation.response())
                        && checkFreshness(operation, version - 1).isEmpty())
        .max(Comparator.comparing(Operation::hasSucceeded))
        .map(unusedChanges::remove)
        .orElse(false);
  }

  private static boolean hasUnknownOutcome(Response response) {
    return response.status() == 0 || response.body().contains("outcome_unknown");
  }
}
