package org.peerquery.record;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.model.Row;

/**
 * A sequence of equijoins that leads from a record's anchor row to rows of {@code tableIndex}.
 * {@link RecordSchema} interns it, so it is compared by identity. Immutable.
 */
final class JoinPath {
  /** The equality of a column of the parent's row with one of this path's row. */
  record ColumnPair(int parentColumn, int column) {}

  /**
   * The last join of a path.
   *
   * @param parent null for the anchor itself
   * @param tests by column, the domain that the row's cell must lie in
   */
  record Step(
      @Nullable JoinPath parent,
      int tableIndex,
      List<ColumnPair> equalities,
      Map<Integer, Domain> tests) {
    boolean acceptsRow(Row row) {
      for (Map.Entry<Integer, Domain> test : tests.entrySet()) {
        if (!test.getValue().contains(row.get(test.getKey()))) {
          return false;
        }
      }
      return true;
    }
  }

  private final RecordSchema schema;
  private final int id;
  private final Step step;

  /** The steps from the anchor, without the anchor's own. */
  private final List<Step> joins;

  private final int anchorTable;

  private final @Nullable JoinPath untestedPath;
  private final Map<List<Integer>, RecordColumns> internedColumns = new ConcurrentHashMap<>(0);

  /** {@code untestedPath} is null if no step of this path has a test. */
  JoinPath(RecordSchema schema, int id, Step step, @Nullable JoinPath untestedPath) {
    this.untestedPath = untestedPath;
    this.schema = schema;
    this.id = id;
    this.step = step;
    JoinPath parent = step.parent();
    List<Step> steps = new ArrayList<>();
    if (parent != null) {
      steps.addAll(parent.joins);
      steps.add(step);
    }
    joins = List.copyOf(steps);
    anchorTable = parent == null ? step.tableIndex() : parent.anchorTable;
  }

  RecordSchema getSchema() {
    return schema;
  }

  int getId() {
    return id;
  }

  Step getStep() {
    return step;
  }

  int getTableIndex() {
    return step.tableIndex();
  }

  int getAnchorTable() {
    return anchorTable;
  }

  List<Step> getJoins() {
    return joins;
  }

  /** Returns the path with the same joins and no tests. */
  JoinPath getUntestedPath() {
    return untestedPath == null ? this : untestedPath;
  }

  RecordColumns internColumns(List<Integer> columns) {
    RecordColumns known = internedColumns.get(columns);
    return known != null
        ? known
        : internedColumns.computeIfAbsent(
            List.copyOf(columns), key -> new RecordColumns(this, key));
  }

  /** A path that visits a table twice can lead to other records, and so to many rows. */
  boolean repeatsTable() {
    return joins.stream()
            .mapToInt(Step::tableIndex)
            .filter(table -> table != anchorTable)
            .distinct()
            .count()
        < joins.size();
  }
}
