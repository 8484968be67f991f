package org.peerquery.lint.sample;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;

/**
 * Runs members' sample records through the rules of a graph. Every conflict has an example, so a
 * limit or a member that is down can only hide one. Its methods block. Not thread-safe.
 */
public final class SampleCheck {
  private final RelayGraph graph;
  private final @Nullable RelayGraph previous;
  private final Samples samples;
  private final Deadline deadline;
  private boolean hasUndecidedConflict;

  /**
   * Creates a check of {@code graph}.
   *
   * @param previous the graph before a change, with the same columns, whose conflicts are omitted;
   *     null to report all conflicts, from fewer paths for each mapping
   */
  public SampleCheck(
      MappingGraph graph, @Nullable MappingGraph previous, RowSource rows, Deadline deadline) {
    this.graph = new RelayGraph(graph);
    this.previous = previous == null ? null : new RelayGraph(previous);
    this.deadline = deadline;
    samples = new Samples(graph, rows, deadline);
  }

  /**
   * Returns the conflicts in which {@code mapping} takes part, at most one for all its cycles. No
   * description quotes a {@linkplain RowSource.Reader#hasStaleRows stale row}.
   */
  public List<Conflict> findConflicts(Mapping mapping) {
    List<Conflict> conflicts = findConflicts(mapping, samples);
    List<String> stalePeers = samples.listStalePeers();
    if (conflicts.isEmpty() || stalePeers.isEmpty()) {
      return conflicts;
    }
    List<Conflict> quoted = findConflicts(mapping, samples.removeStaleRows());
    boolean hasNewStalePeer = !samples.listStalePeers().equals(stalePeers);
    quoted.removeIf(
        other ->
            hasNewStalePeer || conflicts.stream().noneMatch(each -> each.kind() == other.kind()));
    for (Conflict conflict : conflicts) {
      if (quoted.stream().noneMatch(other -> other.kind() == conflict.kind())) {
        quoted.add(
            new Conflict(
                conflict.kind(),
                conflict.suspects(),
                "rows from an earlier check show this in "
                    + String.join(", ", conflict.suspects())
                    + ". They may be withdrawn by now, so repeat the check for the example and the remedy once these members are up: "
                    + String.join(", ", stalePeers)));
      }
    }
    return quoted;
  }

  private List<Conflict> findConflicts(Mapping mapping, Samples samples) {
    RoundTripCheck roundTrips = new RoundTripCheck(graph, previous, samples, mapping, deadline);
    MergeCheck merges = new MergeCheck(graph, previous, samples, mapping, deadline);
    List<String> origins = new ArrayList<>(List.of(mapping.source()));
    origins.addAll(roundTrips.listOrigins());
    origins.addAll(merges.listOrigins());
    samples.loadSamples(origins);
    PeerSample source = Objects.requireNonNull(samples.findSample(mapping.source()));
    List<Conflict> conflicts =
        new ArrayList<>(
            KeyEvidence.findConflicts(
                graph.getGraph(),
                mapping,
                previous == null ? null : previous.getGraph().mappings().get(mapping.name()),
                source));
    Stream.ofNullable(merges.findConflict()).forEach(conflicts::add);
    Stream.ofNullable(roundTrips.findConflict(previous != null)).forEach(conflicts::add);
    hasUndecidedConflict |= roundTrips.hasUndecidedConflict();
    List<Conflict> splitRecords = KeyEvidence.findUnitedRows(graph.getGraph(), mapping, source);
    conflicts.addAll(
        splitRecords.isEmpty()
            ? SplitRecordCheck.findConflicts(
                mapping, graph.getGraph().getLayout(mapping.source()), source.getReader())
            : splitRecords);
    return conflicts;
  }

  /** Lists the members that did not give all the rows that were asked for. */
  public List<String> listUnreadPeers() {
    return samples.listFailedPeers();
  }

  /** Returns whether a conflict was omitted although the previous graph may not have it. */
  public boolean hasUndecidedConflict() {
    return hasUndecidedConflict;
  }
}
