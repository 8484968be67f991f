package org.peerquery.lint;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.peerquery.model.Column;
import org.peerquery.model.Condition;
import org.peerquery.model.Deadline;
import org.peerquery.model.Expression;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.model.Select;
import org.peerquery.rewrite.RecursionFinder;
import org.peerquery.rewrite.search.CpuShare;

/**
 * Proves with the planner that the values on cycles of columns are finite.
 *
 * <p>{@link CycleCheck} follows one value. It misses that a function's other argument is NULL by
 * the second round, or that one column is used twice. The planner follows whole rows: if finitely
 * many goals contain all rewritings of a table, then that table has finitely many values, and its
 * plans finish.
 */
final class ClosureProof {
  // The CPU time of one proof, and of all proofs of one check. So the machine's load does not
  // decide the verdict, unless it is high enough to reach the timeout.
  private static final long MAX_CPU_MILLIS = 1_000;
  private static final long MAX_TOTAL_CPU_MILLIS = 6_000;
  private static final long TIMEOUT_MILLIS = 15_000;

  /** An attempt that had this share of a core is not repeated. */
  private static final double MIN_CPU_SHARE = 0.9;

  private record PeerTable(String peer, int tableIndex) {}

  private final Deadline deadline = Deadline.afterMillis(TIMEOUT_MILLIS);
  private long remainingCpuMillis = MAX_TOTAL_CPU_MILLIS;

  /**
   * Returns true only if rewriting closes on the mappings of {@code edges}, for each of their
   * tables.
   */
  boolean provesClosure(MappingGraph graph, List<ColumnGraph.Edge> edges) {
    List<Mapping> mappings = edges.stream().map(ColumnGraph.Edge::mapping).distinct().toList();
    if (remainingCpuMillis <= 0 || mappings.stream().anyMatch(Mapping::networkScope)) {
      return false;
    }
    MappingGraph subgraph = CycleRegions.createSubgraph(graph, mappings);
    RecursionFinder finder = new RecursionFinder();
    long maxMillis = Math.min(MAX_CPU_MILLIS, remainingCpuMillis);
    CpuShare cpu = new CpuShare();
    while (true) {
      // A further attempt continues with the memos of the earlier ones.
      Deadline attempt = Deadline.afterMillis(maxMillis);
      boolean isProven = closesTables(graph, edges, subgraph, finder, attempt);
      long cpuMillis = TimeUnit.NANOSECONDS.toMillis(cpu.measureCpuNanos());
      if (isProven
          || !attempt.isExpired()
          || cpuMillis >= MIN_CPU_SHARE * maxMillis
          || deadline.isExpired()) {
        remainingCpuMillis -= cpuMillis;
        return isProven;
      }
    }
  }

  private static boolean closesTables(
      MappingGraph graph,
      List<ColumnGraph.Edge> edges,
      MappingGraph subgraph,
      RecursionFinder finder,
      Deadline deadline) {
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
