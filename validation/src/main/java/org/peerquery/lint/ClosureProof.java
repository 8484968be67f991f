package org.peerquery.lint;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.peerquery.model.Column;
import org.peerquery.model.Condition;
import org.peerquery.model.Deadline;
import org.peerquery.model.Expression;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.model.Select;
import org.peerquery.rewrite.RecursionFinder;

/**
 * Proves with the planner that the values on cycles of columns are finite.
 *
 * <p>{@link CycleCheck} follows one value. It misses that a function's other argument is NULL by
 * the second round, or that one column is used twice. The planner follows whole rows: if finitely
 * many goals contain all rewritings of a table, then that table has finitely many values, and its
 * plans finish.
 */
final class ClosureProof {
  private static final long TIMEOUT_MILLIS = 1_000;

  private record PeerTable(String peer, int tableIndex) {}

  private ClosureProof() {}

  /**
   * Returns true only if rewriting closes on the mappings of {@code edges}, for each of their
   * tables.
   */
  static boolean provesClosure(MappingGraph graph, List<ColumnGraph.Edge> edges, long maxMillis) {
    List<Mapping> mappings = edges.stream().map(ColumnGraph.Edge::mapping).distinct().toList();
    if (maxMillis <= 0 || mappings.stream().anyMatch(Mapping::networkScope)) {
      return false;
    }
    MappingGraph subgraph = CycleRegions.createSubgraph(graph, mappings);
    RecursionFinder finder = new RecursionFinder();
    Deadline deadline = Deadline.afterMillis(Math.min(TIMEOUT_MILLIS, maxMillis));
    return edges.stream()
        .map(edge -> new PeerTable(edge.mapping().target(), edge.flow().rule().targetTableIndex()))
        .distinct()
        .allMatch(
            table -> {
              Query query = createQuery(graph, table);
              return query.columnNames().size() <= RecursionSearch.MAX_COLUMN_COUNT
                  && finder.closesRewriting(subgraph, table.peer(), query, deadline);
            });
  }

  /** Selects the shared columns. No value flows into a local one. */
  private static Query createQuery(MappingGraph graph, PeerTable table) {
    List<Column> columns = graph.getLayout(table.peer()).tables().get(table.tableIndex()).columns();
    List<String> names = new ArrayList<>();
    List<Expression> outputs = new ArrayList<>();
    for (int column = 0; column < columns.size(); column++) {
      if (!columns.get(column).local()) {
        names.add(columns.get(column).name());
        outputs.add(new Expression.ColumnRef(0, column));
      }
    }
    Select.From from = new Select.From(table.tableIndex(), false, Condition.TRUE);
    return new Query(
        names,
        List.of(new Select(List.of(from), Condition.TRUE, outputs, false)),
        List.of(),
        OptionalLong.empty(),
        0);
  }
}
