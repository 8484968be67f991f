package org.peerquery.lint;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.peerquery.lint.ColumnGraph.Edge;

/**
 * Finds cycles that join one entity by two shared identifiers. Looking up the code by the name and
 * the name by the code defines a transitive closure, on which rewriting cannot finish.
 *
 * <p>A heuristic: a lookup flow on a cycle is suspect. Columns that copy into one another form one
 * identifier, and the lookups outside the most used identifier are reported.
 */
final class IdentifierCheck {
  private static final int MAX_LISTED_MAPPINGS = 8;

  /** The findings of one cyclic component, and a summary for the other {@code mappings} on it. */
  record Conflict(List<Finding> findings, String summary, Set<String> mappings) {}

  private IdentifierCheck() {}

  static List<Conflict> findConflicts(ColumnGraph columns) {
    return columns.findCyclicEdges(columns.getEdges(), edge -> edge.flow().lookup()).stream()
        .map(component -> describeConflict(columns, component))
        .toList();
  }

  private static Conflict describeConflict(ColumnGraph columns, List<Edge> component) {
    List<Edge> copies = component.stream().filter(edge -> !edge.flow().lookup()).toList();
    // With each copy in both directions, the strong components are the connected ones.
    int[] identifiers =
        StrongComponents.findComponents(
            columns.getNodeCount(),
            IntStream.concat(
                    copies.stream().mapToInt(Edge::from), copies.stream().mapToInt(Edge::to))
                .toArray(),
            IntStream.concat(
                    copies.stream().mapToInt(Edge::to), copies.stream().mapToInt(Edge::from))
                .toArray());
    Map<Integer, SortedMap<String, Edge>> lookupsByIdentifier = new LinkedHashMap<>();
    for (Edge edge : component) {
      if (edge.flow().lookup()) {
        lookupsByIdentifier
            .computeIfAbsent(identifiers[edge.from()], _ -> new TreeMap<>())
            .putIfAbsent(edge.mapping().name(), edge);
      }
    }
    List<SortedMap<String, Edge>> groups =
        lookupsByIdentifier.values().stream()
            .sorted(Comparator.comparingInt(group -> -group.size()))
            .toList();
    boolean hasMajority = groups.size() > 1 && groups.getFirst().size() > groups.get(1).size();
    List<Finding> findings = new ArrayList<>();
    for (int index = hasMajority ? 1 : 0; index < groups.size(); index++) {
      Edge other = groups.get(index == 0 ? groups.size() - 1 : 0).firstEntry().getValue();
      String contrast =
          groups.size() == 1
              ? "the values that it looks up flow back into that column"
              : "'"
                  + other.mapping().name()
                  + "' identifies them by "
                  + columns.formatSource(other);
      for (Edge edge : groups.get(index).values()) {
        findings.add(
            Finding.createAtLine(
                Finding.Kind.SECOND_IDENTIFIER,
                edge.mapping().name(),
                edge.flow().rule().line(),
                "the rule identifies rows by "
                    + columns.formatSource(edge)
                    + " on a cycle on which "
                    + contrast
                    + ", so rewriting cannot finish and queries that follow this join can be partial with rewriting_limit; use the same identifier everywhere, make the key from the source's primary key, or write FROM ONLY"));
      }
    }
    List<String> names = findings.stream().map(Finding::mapping).distinct().toList();
    String summary =
        "a cycle joins one entity by two identifiers, so queries that follow that join can be partial with rewriting_limit; use the same identifier everywhere, or make the key from the source's primary key, in: "
            + names.stream().limit(MAX_LISTED_MAPPINGS).collect(Collectors.joining(", "))
            + (names.size() > MAX_LISTED_MAPPINGS
                ? " and "
                    + (names.size() - MAX_LISTED_MAPPINGS)
                    + " more that 'network check' lists"
                : "");
    return new Conflict(
        findings,
        summary,
        component.stream().map(edge -> edge.mapping().name()).collect(Collectors.toSet()));
  }
}
