package org.peerquery.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.RetainedNames;

/**
 * Finds the recorded event that explains a refusal, an unreached peer or a failed write. A fault
 * explains only its own peers' absence, so that of a relay explains nobody else's. Thread-safe.
 */
final class CauseVerifier {
  private static final Set<String> DATABASE_REASONS = Set.of("database_error", "layout_changed");

  private final List<Operation> faults;
  private final List<Operation> roleChanges;
  private final Map<String, List<Operation>> writesByPeer;
  private final NavigableMap<Long, GraphSnapshot> snapshots;
  private final PublishHistory publishes;
  private final long skewMicros;
  private final long recoveryMicros;

  /** A fault explains what happens up to {@code recoveryMicros} after its end. */
  CauseVerifier(
      List<Operation> operations,
      NavigableMap<Long, GraphSnapshot> snapshots,
      PublishHistory publishes,
      long skewMicros,
      long recoveryMicros) {
    this.snapshots = snapshots;
    this.publishes = publishes;
    this.skewMicros = skewMicros;
    this.recoveryMicros = recoveryMicros;
    faults = operations.stream().filter(event -> event.request() instanceof Request.Fault).toList();
    roleChanges =
        operations.stream().filter(event -> event.request() instanceof Request.SetRole).toList();
    writesByPeer =
        operations.stream()
            .filter(event -> event.request() instanceof Request.Write)
            .collect(Collectors.groupingBy(event -> ((Request.Write) event.request()).peer()));
  }

  /** Returns why the asking peer may have refused {@code query}, or null. */
  @Nullable String findRefusalCause(Operation query, Request.Ask ask) {
    GraphSnapshot requested = ask.version() == null ? null : snapshots.get(ask.version());
    if (requested != null
        && requested.tablesByPeer().getOrDefault(ask.peer(), Map.of()).isEmpty()) {
      return "the requested version lacks the asking peer";
    }
    return findOutageCause(query, ask.peer());
  }

  /** Returns why {@code publish} at {@code peer} may have failed, or null. */
  @Nullable String findPublishCause(Operation publish, String peer) {
    if (writesByPeer.getOrDefault(peer, List.of()).stream()
        .anyMatch(
            write ->
                !(write.request() instanceof Request.LetterWrite) && overlaps(write, publish, 0))) {
      return "concurrent maintenance or change of the layout";
    }
    // A publish needs the leader, and a query does not.
    return listRecentFaults(publish).stream()
            .anyMatch(
                fault -> !Collections.disjoint(fault.peers(), fault.roles().possibleLeaders()))
        ? "fault at the leader"
        : findOutageCause(publish, peer);
  }

  private @Nullable String findOutageCause(Operation query, String askedPeer) {
    List<Request.Fault> recentFaults = listRecentFaults(query);
    Set<String> affectedPeers = new HashSet<>();
    recentFaults.forEach(fault -> affectedPeers.addAll(fault.peers()));
    if (affectedPeers.contains(askedPeer)) {
      return "fault at the asking peer";
    }
    for (Request.Fault fault : recentFaults) {
      Request.Roles roles = fault.roles();
      if (2 * roles.voters().stream().filter(affectedPeers::contains).count()
          >= roles.voters().size()) {
        return "faults at half of the voters";
      }
      // A query goes to a second coordinator, but to no third.
      long affectedCoordinatorCount =
          roles.coordinators().stream().filter(affectedPeers::contains).count();
      if (affectedCoordinatorCount >= Math.clamp(roles.coordinators().size(), 1, 2)) {
        return "faults at two coordinators or the only one";
      }
    }
    return roleChanges.stream().anyMatch(change -> overlaps(change, query, recoveryMicros))
        ? "role change"
        : null;
  }

  /** Returns why the peer of {@code entry}, an element of {@code unreached}, may be so, or null. */
  @Nullable String findUnreachedCause(
      Operation query, Request.Ask ask, JsonNode entry, MappingGraph graph, long dataVersion) {
    String peer = entry.path("peer").asText();
    String reason = entry.path("reason").asText();
    PublishHistory.Window window = publishes.findWindow(peer, query, dataVersion);
    if (listHolders(peer, window).stream()
        .allMatch(
            holder ->
                hasFault(query, holder)
                    || (window.isSnapshot()
                        && publishes.hasLostSnapshots(holder, window.earliest(), query)))) {
      return window.publish() == null
          ? "fault at that peer"
          : "faults at that peer and its mirrors";
    }
    if (reason.equals("layout_changed") && isBehindBrokenMapping(peer, ask.peer(), graph)) {
      return "broken mapping";
    }
    if (reason.equals("layout_changed")
        && ask.version() != null
        && hasLaterLayout(peer, graph.version())) {
      return "other layout after the requested version";
    }
    if (!window.isSnapshot()
        && DATABASE_REASONS.contains(reason)
        && hasOtherLayout(query, peer, graph.version())) {
      return "other layout";
    }
    if (ask.version() != null
        && snapshots.tailMap(graph.version()).values().stream()
            .anyMatch(snapshot -> !snapshot.tablesByPeer().containsKey(peer))) {
      return "leave after the requested version";
    }
    // No query touches the database of a snapshot member.
    if (window.isSnapshot() || !DATABASE_REASONS.contains(reason)) {
      return null;
    }
    for (Operation write : writesByPeer.getOrDefault(peer, List.of())) {
      if (overlaps(write, query, 0)
          && write.request() instanceof Request.Maintain maintain
          && maintain.kind() != LetterDatabase.Maintenance.RENUMBER) {
        return "concurrent " + maintain.kind();
      }
    }
    return null;
  }

  /** Returns whether {@code peer} was under a fault during {@code operation} or shortly before. */
  boolean hasFault(Operation operation, String peer) {
    return listRecentFaults(operation).stream().anyMatch(fault -> fault.peers().contains(peer));
  }

  /** Returns {@code peer}, and the mirrors that certainly held its snapshot. */
  private static List<String> listHolders(String peer, PublishHistory.Window window) {
    List<String> holders = new ArrayList<>(List.of(peer));
    Operation publish = window.publish();
    if (publish != null) {
      publish.response().parseBody().path("mirrors").forEach(name -> holders.add(name.asText()));
    }
    return holders;
  }

  private boolean hasLaterLayout(String peer, long version) {
    return snapshots.tailMap(version).values().stream()
            .map(snapshot -> snapshot.tablesByPeer().getOrDefault(peer, Map.of()))
            .distinct()
            .count()
        > 1;
  }

  private List<Request.Fault> listRecentFaults(Operation operation) {
    return faults.stream()
        .filter(fault -> overlaps(fault, operation, recoveryMicros))
        .map(fault -> (Request.Fault) fault.request())
        .toList();
  }

  /** A retained layout relays the rows behind a broken mapping, except to its own member. */
  private static boolean isBehindBrokenMapping(String peer, String asker, MappingGraph graph) {
    MappingGraph saved = graph.removeRetainedLinks();
    List<String> names =
        Stream.concat(saved.mappings().keySet().stream(), saved.brokenMappings().keySet().stream())
            .toList();
    return graph.brokenMappings().values().stream()
        .filter(mapping -> !mapping.isTargetRetained() || mapping.target().equals(asker))
        .anyMatch(
            mapping ->
                mapping.isSourceRetained()
                    ? mapping.source().equals(peer)
                    : CheckNetwork.Link.findUpstreamPeers(
                            RetainedNames.removeSuffixes(mapping.source()), names)
                        .contains(peer));
  }

  /** Returns whether the database may have had other columns than {@code version} says. */
  private boolean hasOtherLayout(Operation query, String peer, long version) {
    List<String> storedColumns = CheckNetwork.COLUMNS;
    for (Operation write : writesByPeer.getOrDefault(peer, List.of())) {
      if (write.request() instanceof Request.ChangeLayout change) {
        if (overlaps(write, query, 0)) {
          return true;
        }
        if (write.hasSucceeded() && write.endsBefore(query, skewMicros)) {
          storedColumns = change.columns();
        }
      }
    }
    return !storedColumns.equals(
        Objects.requireNonNull(snapshots.get(version))
            .tablesByPeer()
            .getOrDefault(peer, Map.of())
            .get("letter"));
  }

  private boolean overlaps(Operation event, Operation operation, long extensionMicros) {
    return !operation.endsBefore(event, skewMicros)
        && event.endMicros() >= operation.startMicros() - extensionMicros - skewMicros;
  }
}
