package org.peerquery.reach;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.peerquery.model.Column;
import org.peerquery.model.Condition;
import org.peerquery.model.Deadline;
import org.peerquery.model.Expression;
import org.peerquery.model.Layout;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.Query;
import org.peerquery.model.Select;
import org.peerquery.rewrite.Planner;

/** The reach of the query for all values in {@code table}. */
public record TableReach(String table, @JsonUnwrapped Reach reach) {
  private static final long TIMEOUT_MILLIS = 20_000;

  /**
   * Plans each table of {@code peer} that is no code table. After {@link #TIMEOUT_MILLIS}, or half
   * of the time that {@code deadline} leaves, the remaining members are reported as unplanned.
   */
  public static List<TableReach> planTables(MappingGraph graph, String peer, Deadline deadline) {
    Layout layout = graph.getLayout(peer);
    long remainingMillis = deadline.getRemainingMillis();
    Deadline planDeadline =
        deadline.shortenBy(Math.max(remainingMillis - TIMEOUT_MILLIS, remainingMillis / 2));
    // The planner of the queries must not take an unsaved graph for the current version.
    Planner planner = new Planner(MemoryBudget.TEMPORARY_PLANNER.getBytes());
    planner.prepareGraph(graph);
    int[] tableIndexes =
        IntStream.range(0, layout.tables().size())
            .filter(index -> !layout.tables().get(index).isCodeTable())
            .toArray();
    // A slow table must not take the time of the others, so each first gets an equal share. A
    // second search replays the memos of the first.
    List<TableReach> tables = new ArrayList<>();
    for (int tableIndex : tableIndexes) {
      long millis = planDeadline.getRemainingMillis();
      Deadline share =
          planDeadline.shortenBy(millis - millis / (tableIndexes.length - tables.size()));
      tables.add(planTable(planner, graph, peer, tableIndex, share));
    }
    for (int index = 0; index < tables.size() && !planDeadline.isExpired(); index++) {
      if (!tables.get(index).reach().unplanned().isEmpty()) {
        tables.set(index, planTable(planner, graph, peer, tableIndexes[index], planDeadline));
      }
    }
    return List.copyOf(tables);
  }

  private static TableReach planTable(
      Planner planner, MappingGraph graph, String peer, int tableIndex, Deadline deadline) {
    Layout layout = graph.getLayout(peer);
    Query query = createQuery(layout, tableIndex);
    return new TableReach(
        layout.tables().get(tableIndex).name(),
        Reach.describePlan(planner.planQuery(graph, peer, query, deadline), query.columnNames()));
  }

  /** Selects the columns that can hold another member's values, and a constant. */
  private static Query createQuery(Layout layout, int tableIndex) {
    List<Column> columns = layout.tables().get(tableIndex).columns();
    List<String> names = new ArrayList<>();
    List<Expression> outputs = new ArrayList<>();
    for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
      Column column = columns.get(columnIndex);
      if (!column.local() || layout.referencesCodeTable(column)) {
        names.add(column.name());
        outputs.add(new Expression.ColumnRef(0, columnIndex));
      }
    }
    // Without it, a row that holds only keys would have no known cell, and would not count.
    names.add("true");
    outputs.add(new Expression.Literal(true));
    Select select =
        new Select(
            List.of(new Select.From(tableIndex, false, Condition.TRUE)),
            Condition.TRUE,
            outputs,
            false);
    return new Query(names, List.of(select), List.of(), OptionalLong.empty(), 0);
  }
}
