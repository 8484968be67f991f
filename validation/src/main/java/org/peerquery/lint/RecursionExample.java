package org.peerquery.lint;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.Values;
import org.peerquery.reference.PathChase;
import org.peerquery.reference.Rows;
import org.peerquery.rewrite.RecursionFinder;

/**
 * Stored rows from which a late round of a cycle yields a row that no earlier round does.
 *
 * @param cycle in the direction of its mappings
 * @param tables the rows that {@code origin} stores, by table
 * @param row the new row of {@code query}, which is asked at {@code peer}
 */
record RecursionExample(
    List<Mapping> cycle, String origin, List<List<Row>> tables, String peer, Query query, Row row) {
  /** A finite cycle can add rows in its first rounds. */
  static final int ROUND_COUNT = 4;

  /** Stored rows at the peer {@code offset} mappings before the start of a candidate's cycle. */
  record Start(int offset, List<List<Row>> tables) {}

  /** Moves {@code first} along the cycle to the first peer that can store the rows, if any. */
  static @Nullable Start findValidStart(
      PathChase chase, MappingGraph graph, RecursionFinder.Candidate candidate, Start first) {
    List<Mapping> cycle = listMappings(graph, candidate.cycle());
    List<List<Row>> rows = first.tables();
    for (int count = 0; count < cycle.size(); count++) {
      int offset = Math.floorMod(first.offset() - count, cycle.size());
      String origin = findOrigin(graph, candidate, offset);
      if (ExampleRows.canStore(graph.getLayout(origin), rows)) {
        return new Start(offset, rows);
      }
      Mapping next = cycle.get(Math.floorMod(-offset, cycle.size()));
      PathChase.Arrival arrival = chase.startPath(origin, rows).followMappings(List.of(next));
      if (arrival == null) {
        return null;
      }
      rows = arrival.freezeRows();
    }
    return null;
  }

  /**
   * Chases the rows of {@code start} to the start of the candidate's cycle, {@code ROUND_COUNT}
   * times around it, and after each round on to {@code peer}. Returns null unless the last round
   * gives {@code query} a new row.
   */
  static @Nullable RecursionExample confirmRows(
      PathChase chase,
      MappingGraph graph,
      String peer,
      Query query,
      RecursionFinder.Candidate candidate,
      Start start) {
    int offset = start.offset();
    List<List<Row>> tables = start.tables();
    List<Mapping> cycle = listMappings(graph, candidate.cycle());
    List<Mapping> prefix = listMappings(graph, candidate.prefix());
    String origin = findOrigin(graph, candidate, offset);
    PathChase.Arrival arrival =
        chase
            .startPath(origin, tables)
            .followMappings(cycle.subList(cycle.size() - offset, cycle.size()));
    List<Row> earlierRows = new ArrayList<>();
    for (int round = 0; arrival != null; round++) {
      PathChase.Arrival end = arrival.followMappings(prefix);
      Set<Row> rows = end == null ? null : end.evaluateSelect(query.branches().getFirst());
      List<Row> newRows = rows == null ? List.of() : Rows.findUncovered(rows, earlierRows);
      // The first round can only rearrange rows, and a later one without a new row ends the growth.
      if (rows == null || (newRows.isEmpty() && round > 1)) {
        return null;
      }
      if (round == ROUND_COUNT) {
        return new RecursionExample(cycle, origin, tables, peer, query, newRows.getFirst());
      }
      earlierRows.addAll(newRows);
      arrival = arrival.followMappings(cycle);
    }
    return null;
  }

  /** Returns the peer {@code stepCount} mappings before the start of the candidate's cycle. */
  static String findOrigin(MappingGraph graph, RecursionFinder.Candidate candidate, int stepCount) {
    String name = candidate.cycle().get(stepCount % candidate.cycle().size());
    return Objects.requireNonNull(graph.mappings().get(name)).target();
  }

  static List<Mapping> listMappings(MappingGraph graph, List<String> reversedNames) {
    return reversedNames.reversed().stream()
        .map(name -> Objects.requireNonNull(graph.mappings().get(name)))
        .toList();
  }

  /** Returns the effect, the example and the remedy, with {@code suspect} first in the cycle. */
  String formatProblem(MappingGraph graph, Mapping suspect) {
    List<String> names = new ArrayList<>(cycle.stream().map(Mapping::name).toList());
    Collections.rotate(names, -names.indexOf(suspect.name()));
    StringJoiner data = new StringJoiner("; ");
    for (int tableIndex = 0; tableIndex < tables.size(); tableIndex++) {
      Table table = graph.getLayout(origin).tables().get(tableIndex);
      if (!table.isCodeTable() && !tables.get(tableIndex).isEmpty()) {
        data.add(
            table.name()
                + " "
                + formatRows(
                    table.columns().stream().map(Column::name).toList(), tables.get(tableIndex)));
      }
    }
    return ("mapping '%s': recursive_cycle: each round through the mappings %s can link more records,"
            + " so queries that follow the cycle are partial. Example: if peer '%s' stores %s, then"
            + " round %d gives peer '%s' the row %s, which no earlier round gives. Join the records on"
            + " one identifier: make each key from its source's primary key, or write FROM ONLY in one"
            + " of these mappings")
        .formatted(
            suspect.name(),
            String.join(", ", names),
            origin,
            data,
            ROUND_COUNT,
            peer,
            formatRows(query.columnNames(), List.of(row)));
  }

  /** Omits the columns that are NULL in all {@code rows}. */
  private static String formatRows(List<String> columnNames, List<Row> rows) {
    List<Integer> columns =
        IntStream.range(0, columnNames.size())
            .filter(column -> rows.stream().anyMatch(each -> each.get(column) != null))
            .boxed()
            .toList();
    return formatTuple(columns.stream().map(columnNames::get))
        + " = "
        + rows.stream()
            .map(each -> formatTuple(columns.stream().map(column -> formatCell(each.get(column)))))
            .collect(Collectors.joining(", "));
  }

  private static String formatCell(@Nullable Object value) {
    return value == null ? "NULL" : Values.formatLiteral(value);
  }

  private static String formatTuple(Stream<String> cells) {
    return cells.collect(Collectors.joining(", ", "(", ")"));
  }
}
