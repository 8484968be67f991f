package org.peerquery.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Tells which state of each member's database a data version can hold. Thread-safe. */
final class PublishHistory {
  /**
   * A query reads a state from between the start of {@code earliest} and the end of {@code latest}.
   *
   * @param isSnapshot whether the member certainly serves a snapshot
   * @param publish the publish of that snapshot, if no other one can be in effect
   */
  record Window(
      Operation earliest, Operation latest, boolean isSnapshot, @Nullable Operation publish) {}

  private record Acknowledgement(Operation operation, long dataVersion, boolean hasSnapshot) {}

  private final Map<String, List<Operation>> eventsByPeer = new HashMap<>();
  private final Map<String, List<Acknowledgement>> acknowledgementsByPeer = new HashMap<>();
  private final List<Acknowledgement> newestFirst = new ArrayList<>();
  private final long skewMicros;

  PublishHistory(List<Operation> operations, long skewMicros) {
    this.skewMicros = skewMicros;
    for (Operation operation : operations) {
      if (operation.request() instanceof Request.Fault fault && fault.isStart()) {
        eventsByPeer
            .computeIfAbsent(fault.peers().getFirst(), _ -> new ArrayList<>())
            .add(operation);
      }
      if (!(operation.request() instanceof Request.MemberEvent event)) {
        continue;
      }
      if (event instanceof Request.Publish && operation.hasSucceeded()) {
        JsonNode body = operation.response().parseBody();
        Acknowledgement acknowledgement =
            new Acknowledgement(
                operation, body.required("data_version").asLong(), body.hasNonNull("snapshot_id"));
        newestFirst.add(acknowledgement);
        acknowledgementsByPeer
            .computeIfAbsent(event.peer(), _ -> new ArrayList<>())
            .add(acknowledgement);
      } else {
        eventsByPeer.computeIfAbsent(event.peer(), _ -> new ArrayList<>()).add(operation);
      }
    }
    newestFirst.sort(Comparator.comparingLong(Acknowledgement::dataVersion).reversed());
  }

  /** Reports if a publish with a later version than {@code dataVersion} preceded the operation. */
  Optional<Violation> checkFreshness(Operation operation, long dataVersion) {
    return newestFirst.stream()
        .takeWhile(publish -> publish.dataVersion() > dataVersion)
        .filter(publish -> publish.operation().endsBefore(operation, skewMicros))
        .findFirst()
        .map(
            publish ->
                new Violation(
                    5,
                    operation.formatId(),
                    "lacks data version %d, which %s had acknowledged"
                        .formatted(publish.dataVersion(), publish.operation().formatId())));
  }

  Window findWindow(String peer, Operation query, long dataVersion) {
    Operation configuration =
        findEvent(peer, event -> event.request() instanceof Request.Configure);
    if (configuration == null) {
      return new Window(query, query, false, null);
    }
    // Of the requests that share one publish, each bounds it from both sides.
    Acknowledgement base =
        acknowledgementsByPeer.getOrDefault(peer, List.of()).stream()
            .filter(publish -> publish.dataVersion() <= dataVersion)
            .max(
                Comparator.comparingLong(Acknowledgement::dataVersion)
                    .thenComparingLong(publish -> publish.operation().startMicros()))
            .orElse(null);
    Operation earliest = base == null ? configuration : base.operation();
    List<Request> laterEvents =
        eventsByPeer.getOrDefault(peer, List.of()).stream()
            .filter(event -> isBetween(event, earliest, query))
            .map(Operation::request)
            .toList();
    if (base == null || laterEvents.stream().anyMatch(PublishHistory::canChangeMode)) {
      return new Window(earliest, query, false, null);
    }
    if (!base.hasSnapshot()) {
      return new Window(query, query, false, null);
    }
    if (laterEvents.stream().anyMatch(Request.Publish.class::isInstance)) {
      return new Window(earliest, query, true, null);
    }
    if (!((Request.Configure) configuration.request()).refreshes()) {
      return new Window(earliest, earliest, true, earliest);
    }
    // A member with an outdated state directory refreshes only after a publish on command.
    Operation loss =
        findEvent(
            peer,
            event ->
                event.request() instanceof Request.LoseSnapshots lost
                    && lost.losesLastPublish()
                    && earliest.endsBefore(event, skewMicros)
                    && event.endsBefore(query, skewMicros));
    return new Window(earliest, loss == null ? query : loss, true, null);
  }

  /** Tests whether {@code peer} had left when {@code query} arrived, and has not joined since. */
  boolean hasLeft(String peer, Operation query) {
    return findEvent(
            peer,
            leave ->
                leave.request() instanceof Request.Leave
                    && leave.hasSucceeded()
                    && leave.endsBefore(query, skewMicros)
                    && findEvent(
                            peer, join -> canRejoin(join, leave) && isBetween(join, leave, query))
                        == null)
        != null;
  }

  /** Tests whether {@code peer} may have lost its files between {@code start} and {@code query}. */
  boolean hasLostSnapshots(String peer, Operation start, Operation query) {
    return findEvent(
            peer,
            event ->
                (event.request() instanceof Request.LoseSnapshots
                        || event.request() instanceof Request.Leave)
                    && isBetween(event, start, query))
        != null;
  }

  /** If the recorder of {@code leave} died before the join, the next one's start joins the peer. */
  private static boolean canRejoin(Operation event, Operation leave) {
    return event.request() instanceof Request.Join
        || (event.request() instanceof Request.Fault && !event.recorder().equals(leave.recorder()));
  }

  /** A member that joins again is live until its first publish. */
  private static boolean canChangeMode(Request request) {
    return request instanceof Request.SwitchMode
        || request instanceof Request.Leave
        || request instanceof Request.Join;
  }

  private boolean isBetween(Operation event, Operation start, Operation end) {
    return !event.endsBefore(start, skewMicros) && !end.endsBefore(event, skewMicros);
  }

  private @Nullable Operation findEvent(String peer, Predicate<Operation> predicate) {
    return eventsByPeer.getOrDefault(peer, List.of()).stream()
        .filter(predicate)
        .findFirst()
        .orElse(null);
  }
}
