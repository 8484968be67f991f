package org.peerquery.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.reference.ReferenceAnswer;
import org.peerquery.reference.Rows;
import org.peerquery.sql.QueryParser;

/**
 * Checks one answer's rows and coverage. Queries are monotone, so the answer must lie between the
 * reference answers over the required and over the permitted rows. Those two are equal unless a
 * write overlaps the query, or the publish of a snapshot that it reads.
 */
final class AnswerVerifier {
  private static final QueryParser PARSER = new QueryParser();

  private final Operation operation;
  private final Request.Ask ask;
  private final JsonNode answer;
  private final MappingGraph graph;
  private final Query query;
  private final List<Row> rows = new ArrayList<>();
  private final List<String> covered;
  private final List<String> unreached;
  private final List<Violation> violations = new ArrayList<>();

  AnswerVerifier(Operation operation, Request.Ask ask, JsonNode answer, MappingGraph graph) {
    this.operation = operation;
    this.ask = ask;
    this.answer = answer;
    this.graph = graph;
    query =
        PARSER.parseQuery(
            ask.sql(),
            Arrays.<@Nullable Object>asList(ask.sender()),
            ask.peer(),
            graph.getLayout(ask.peer()));
    for (JsonNode row : answer.path("rows")) {
      rows.add(
          new Row(
              row.valueStream()
                  .map(
                      cell ->
                          cell.isNull()
                              ? null
                              : cell.isIntegralNumber() ? (Object) cell.longValue() : cell.asText())
                  .toArray()));
    }
    covered = answer.path("covered").findValuesAsText("peer");
    unreached = answer.path("unreached").findValuesAsText("peer");
  }

  List<Violation> checkAnswer(StoredLetters letters, Set<String> members) {
    long dataVersion = answer.path("data_version").asLong();
    ReferenceAnswer permitted =
        letters
            .chasePermitted(graph, ask.sender(), operation, dataVersion)
            .evaluateQuery(ask.peer(), query);
    reportAny(
        1, "the reference answer is not final for", permitted.isFinal() ? List.of() : List.of(ask));
    reportAny(
        1,
        "rows that follow from no committed data",
        Rows.findUncovered(rows, permitted.unlimitedRows()));
    checkSources();
    checkRequiredRows(
        letters
            .chaseRequired(graph, ask.sender(), operation, dataVersion)
            .restrictToOrigins(Set.copyOf(covered))
            .evaluateQuery(ask.peer(), query));
    checkCoverage(members);
    if (ask.sql().equals(CheckNetwork.QUERIES.getFirst())) {
      checkSnapshotRows(letters, permitted, dataVersion);
    }
    return violations;
  }

  /** A data version also fixes the letters whose commits overlap a publish or a refresh. */
  private void checkSnapshotRows(
      StoredLetters letters, ReferenceAnswer permitted, long dataVersion) {
    Set<String> found = collectShelfmarks(rows);
    reportAny(
        5,
        "letters that only some answers of data version " + dataVersion + " hold",
        collectShelfmarks(permitted.unlimitedRows()).stream()
            .filter(shelfmark -> covered.contains(Letter.getOwner(shelfmark)))
            .filter(
                shelfmark ->
                    !letters.recordObservation(
                        shelfmark, found.contains(shelfmark), operation, dataVersion))
            .toList());
  }

  private static Set<String> collectShelfmarks(List<Row> lookupRows) {
    return lookupRows.stream().map(row -> String.valueOf(row.get(0))).collect(Collectors.toSet());
  }

  private void checkSources() {
    for (int index = 0; index < rows.size(); index++) {
      Set<String> sources =
          answer
              .path("sources")
              .path(index)
              .valueStream()
              .map(JsonNode::asText)
              .collect(Collectors.toSet());
      for (int column = 0; column < query.columnNames().size(); column++) {
        if (query.columnNames().get(column).endsWith("shelfmark")
            && rows.get(index).get(column) instanceof String shelfmark
            && !sources.contains(Letter.getOwner(shelfmark))) {
          reportAny(1, "sources " + sources + " lack the owner of", List.of(shelfmark));
        }
      }
    }
  }

  private void checkRequiredRows(ReferenceAnswer required) {
    Comparator<Row> order = Rows.createComparator(query);
    long limit = query.limit().orElse(Long.MAX_VALUE);
    reportAny(
        3,
        "missing rows of covered peers",
        Rows.findUncovered(required.unlimitedRows(), rows).stream()
            .filter(row -> rows.size() < limit || order.compare(row, rows.getLast()) < 0)
            .toList());
    if (rows.size() > limit
        || Rows.removeSubsumed(rows).size() != rows.size()
        || (!query.orderBy().isEmpty() && !rows.stream().sorted(order).toList().equals(rows))) {
      reportAny(3, "too many, repeated, subsumed or unsorted rows", rows);
    }
  }

  private void checkCoverage(Set<String> members) {
    if (!answer.path("status").asText().equals(unreached.isEmpty() ? "complete" : "partial")) {
      reportAny(
          3, "the status does not fit unreached " + unreached, List.of(answer.path("status")));
    }
    reportAny(
        3,
        "peers both covered and unreached",
        covered.stream().filter(unreached::contains).toList());
    MappingGraph savedGraph = graph.removeRetainedLinks();
    Set<String> mappingNames = new TreeSet<>(savedGraph.mappings().keySet());
    mappingNames.addAll(savedGraph.brokenMappings().keySet());
    // No mapping of this network excludes a sender, so every peer with a path could contribute.
    Set<String> upstreamPeers = CheckNetwork.Link.findUpstreamPeers(ask.peer(), mappingNames);
    if (answer.has("excluded")) {
      checkExcluded(upstreamPeers, members);
    }
    reportAny(
        3,
        "peers neither covered nor unreached",
        upstreamPeers.stream()
            .filter(peer -> !covered.contains(peer) && !unreached.contains(peer))
            .toList());
    reportAny(
        3,
        "broken mappings whose source is not unreached",
        savedGraph.brokenMappings().values().stream()
            .filter(mapping -> !mapping.isTargetRetained() || mapping.target().equals(ask.peer()))
            .filter(
                mapping ->
                    upstreamPeers.contains(mapping.target())
                        && !unreached.contains(mapping.source()))
            .map(BrokenMapping::name)
            .toList());
    for (String field : List.of("covered", "unreached")) {
      reportAny(
          3,
          "paths that this version lacks",
          answer
              .path(field)
              .valueStream()
              .filter(
                  entry ->
                      (field.equals("covered") && entry.path("paths").isEmpty())
                          || !entry
                              .path("paths")
                              .valueStream()
                              .allMatch(
                                  path -> isPath(path, entry.path("peer").asText(), mappingNames)))
              .toList());
    }
  }

  /** Each member is in exactly one list, and only one without a path is excluded. */
  private void checkExcluded(Set<String> upstreamPeers, Set<String> members) {
    List<String> listedPeers = new ArrayList<>(covered);
    listedPeers.addAll(unreached);
    for (JsonNode group : answer.path("excluded")) {
      List<String> peers = group.path("peers").valueStream().map(JsonNode::asText).toList();
      listedPeers.addAll(peers);
      if (!group.path("reason").asText().equals("no_path")
          || !group.path("mapping").isNull()
          || peers.stream().anyMatch(upstreamPeers::contains)) {
        reportAny(3, "a wrong reason for excluding", List.of(group));
      }
    }
    reportAny(
        3,
        "peers that are no members, or not in exactly one list",
        Stream.concat(members.stream(), listedPeers.stream())
            .filter(
                peer -> !members.contains(peer) || Collections.frequency(listedPeers, peer) != 1)
            .distinct()
            .toList());
  }

  private boolean isPath(JsonNode path, String origin, Set<String> mappingNames) {
    String peer = ask.peer();
    for (JsonNode name : path) {
      CheckNetwork.Link link = CheckNetwork.Link.parseName(name.asText());
      if (!mappingNames.contains(name.asText()) || !link.target().equals(peer)) {
        return false;
      }
      peer = link.source();
    }
    return peer.equals(origin);
  }

  private void reportAny(int promise, String description, List<?> violatingItems) {
    if (!violatingItems.isEmpty()) {
      violations.add(
          new Violation(
              promise,
              operation.formatId(),
              description
                  + ": "
                  + violatingItems
                  + " ("
                  + ask.peer()
                  + ", version "
                  + graph.version()
                  + ", data version "
                  + answer.path("data_version").asLong()
                  + ")"));
    }
  }
}
