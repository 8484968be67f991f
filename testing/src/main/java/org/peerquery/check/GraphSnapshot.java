package org.peerquery.check;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.sql.FittedMapping;
import org.peerquery.sql.MappingParser;

/**
 * One version of the graph, as the registry reports it after the run.
 *
 * @param tablesByPeer the columns of each member's tables; none while it has published no layout
 */
record GraphSnapshot(
    long version,
    Map<String, Map<String, List<String>>> tablesByPeer,
    Map<String, String> sqlByMapping,
    List<String> membersWithoutLayout) {
  /** Returns the members that an answer of this version must list. */
  Set<String> listMembers() {
    Set<String> members = new HashSet<>(tablesByPeer.keySet());
    members.addAll(membersWithoutLayout);
    return members;
  }

  /** Compiles this version. {@code parsedMappings} is a cache that versions share. */
  MappingGraph compileGraph(Map<List<?>, FittedMapping> parsedMappings) {
    NavigableMap<String, Layout> layouts = new TreeMap<>();
    tablesByPeer.forEach(
        (peer, tables) -> {
          if (!tables.isEmpty()) {
            layouts.put(
                peer,
                new Layout(
                    new TreeMap<>(tables)
                        .entrySet().stream()
                            .map(table -> createTable(table.getKey(), table.getValue()))
                            .toList()));
          }
        });
    SortedMap<String, Mapping> mappings = new TreeMap<>();
    SortedMap<String, BrokenMapping> brokenMappings = new TreeMap<>();
    sqlByMapping.forEach(
        (name, sql) -> {
          CheckNetwork.Link link = CheckNetwork.Link.parseName(name);
          FittedMapping fitted =
              parsedMappings.computeIfAbsent(
                  Arrays.asList(name, sql, layouts.get(link.source()), layouts.get(link.target())),
                  _ ->
                      MappingParser.fitMapping(
                          name,
                          sql,
                          new MappingParser.Endpoints(link.source(), link.target()),
                          layouts::get));
          Optional.ofNullable(fitted.mapping()).ifPresent(mapping -> mappings.put(name, mapping));
          Optional.ofNullable(fitted.broken())
              .ifPresent(broken -> brokenMappings.put(name, broken));
        });
    return new MappingGraph(version, layouts, mappings, brokenMappings);
  }

  private static Table createTable(String name, List<String> columnNames) {
    return new Table(
        name,
        columnNames.stream()
            .map(
                column ->
                    new Column(
                        column,
                        CheckNetwork.INTEGER_COLUMNS.contains(column)
                            ? ValueType.INTEGER
                            : ValueType.TEXT,
                        false,
                        false,
                        false,
                        null))
            .toList());
  }
}
