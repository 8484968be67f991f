package org.peerquery.lint.sample;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Row;

/** Collects one record: a root row, and the rows that the peer's joins lead to. Used once. */
final class RecordCollector {
  private static final int MAX_DEPTH = 4;
  private static final int MAX_ROW_COUNT = 64;
  private static final int MAX_ROOT_FAN_OUT = 24;
  private static final int MAX_FAN_OUT = 8;

  /** A join from {@code column} of {@code fact} to the rows with {@code cell}. */
  private record Step(Fact fact, ColumnId column, Fact.Cell cell) {}

  private final LayoutUsage usage;
  private final Fact root;

  /** For each collected fact, the columns by which the joins to it left their rows. */
  private final Map<Fact, Set<ColumnId>> exits = new LinkedHashMap<>();

  private List<Step> steps;

  private RecordCollector(LayoutUsage usage, Fact root) {
    this.usage = usage;
    this.root = root;
    exits.put(root, Set.of());
    steps = listSteps(root);
  }

  /** Returns the record of each of {@code roots}, root first. Each level is one round trip. */
  static List<List<Fact>> collectRecords(List<Fact> roots, LayoutUsage usage, SampleReader reader) {
    List<RecordCollector> collectors =
        roots.stream().map(root -> new RecordCollector(usage, root)).toList();
    for (int depth = 0; depth < MAX_DEPTH; depth++) {
      reader.loadMatches(
          collectors.stream().flatMap(each -> each.steps.stream()).map(Step::cell).toList());
      collectors.forEach(collector -> collector.followSteps(reader));
    }
    return collectors.stream().map(collector -> List.copyOf(collector.exits.keySet())).toList();
  }

  private List<Step> listSteps(Fact fact) {
    List<Step> next = new ArrayList<>();
    for (Fact.Cell cell : fact.listCells()) {
      for (ColumnId other : usage.getJoinedColumns(cell.column())) {
        boolean isIdentifier =
            usage.isUnique(other)
                || (!other.equals(cell.column())
                    && other.tableIndex() == fact.tableIndex()
                    && usage.getJoinedColumns(other).contains(other));
        boolean entersOtherRecords =
            getExits(fact).contains(other)
                || (!fact.equals(root) && other.tableIndex() == root.tableIndex());
        if (isIdentifier || !entersOtherRecords) {
          next.add(new Step(fact, cell.column(), new Fact.Cell(other, cell.value())));
        }
      }
    }
    return next;
  }

  private void followSteps(SampleReader reader) {
    List<Step> next = new ArrayList<>();
    for (Step step : steps) {
      List<Row> rows = reader.getMatches(step.cell());
      if (rows.size() <= (step.fact().equals(root) ? MAX_ROOT_FAN_OUT : MAX_FAN_OUT)
          && exits.size() + rows.size() <= MAX_ROW_COUNT) {
        Set<ColumnId> columns = new HashSet<>(getExits(step.fact()));
        columns.add(step.column());
        for (Row row : rows) {
          Fact fact = new Fact(step.cell().column().tableIndex(), row);
          if (exits.putIfAbsent(fact, columns) == null) {
            next.addAll(listSteps(fact));
          }
        }
      }
    }
    steps = next;
  }

  private Set<ColumnId> getExits(Fact fact) {
    return exits.getOrDefault(fact, Set.of());
  }
}
