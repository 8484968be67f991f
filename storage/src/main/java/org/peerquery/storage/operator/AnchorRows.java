package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.model.Row;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.operator.KeyTree.Edge;
import org.peerquery.storage.operator.KeyTree.Node;
import org.peerquery.storage.snapshot.RowArray;
import org.peerquery.storage.snapshot.RowArrays;

/**
 * Finds the ids of a snapshot's rows that can be the anchor of a result, from an index and the
 * {@linkplain RowArray arrays} of a {@link KeyTree}'s joins. It evaluates the goals on those that
 * its caller chooses. Used by one task.
 */
final class AnchorRows {
  /** The heap that a row takes while it is sorted or classified, with some rows that join it. */
  static final int BYTES_PER_ROW = 64;

  /** Reading this many elements of an array takes about as long as a unit of a work budget. */
  static final int CODES_PER_WORK_UNIT = 256;

  /**
   * Rows of an atom, among which some goals find all their results.
   *
   * @param search null if they are those on {@code path}
   */
  record Start(int atomIndex, @Nullable AccessPath path, @Nullable RowIdProbes search) {}

  private final CompiledSubquery subquery;
  private final List<Selection.Filter> filters;
  private final List<GoalFamily> families;
  private final KeyTree tree;
  private final TaskState task;
  private final TableReader reader;
  private final Set<Start> starts = new LinkedHashSet<>();
  private boolean startsFromAllRows;
  private final Map<Edge, RowArray> references = new HashMap<>();

  /** The only rows of some nodes that can be part of a result. */
  private final Map<Node, BitSet> candidates = new HashMap<>();

  /** {@code families} must have all goals, and each a common part. */
  AnchorRows(
      CompiledSubquery subquery,
      List<Selection.Filter> filters,
      List<GoalFamily> families,
      KeyTree tree,
      TaskState task,
      TableReader reader)
      throws SQLException {
    this.subquery = subquery;
    this.filters = filters;
    this.families = families;
    this.tree = tree;
    this.task = task;
    this.reader = reader;
    for (GoalFamily family : families) {
      MergedSubquery.Part common = Objects.requireNonNull(family.common());
      List<Start> chosen = createExecution(subquery.getCommonGoal(common)).chooseStarts();
      startsFromAllRows |= chosen == null;
      for (Start start : chosen == null ? List.<Start>of() : chosen) {
        AccessPath path = start.path;
        starts.add(
            new Start(
                common.atoms()[start.atomIndex],
                path == null ? null : new AccessPath(0, path.column(), path.domain(), 0),
                start.search));
      }
    }
  }

  /** Returns null unless all results have a row of one start. */
  @Nullable Start findOnlyStart() {
    return !startsFromAllRows && starts.size() == 1 ? starts.iterator().next() : null;
  }

  /** Requests the arrays of the joins that {@link #findRowIds} follows. See {@link #loadJoin}. */
  boolean loadStartJoins(RowArrays arrays) {
    boolean hasAll = true;
    for (Start start : starts) {
      for (Edge edge = tree.getNode(start.atomIndex).parentEdge;
          edge != null;
          edge = edge.parent().parentEdge) {
        hasAll &= loadJoin(edge, arrays);
      }
    }
    return hasAll;
  }

  /** Requests the array of {@code edge}, and returns whether it can be used. */
  boolean loadJoin(Edge edge, RowArrays arrays) {
    references.put(
        edge,
        Objects.requireNonNullElse(arrays.findArray(edge.references()), RowArray.INAPPLICABLE));
    return getReferences(edge).isApplicable();
  }

  RowArray getReferences(Edge edge) {
    return Objects.requireNonNull(references.get(edge));
  }

  /** Returns null if any row of {@code node} can be part of a result. */
  @Nullable BitSet findCandidates(Node node) {
    return candidates.get(node);
  }

  boolean startsFromAllRows() {
    return startsFromAllRows;
  }

  /**
   * Returns null if a start has over {@code maxCount} rows. Requires that there is no scan.
   *
   * @param isExact whether the candidates of a start must all be on its path
   */
  @Nullable BitSet findRowIds(boolean isExact, long maxCount) throws SQLException {
    Map<Node, BitSet> idsByNode = new HashMap<>();
    for (Start start : starts) {
      Node node = tree.getNode(start.atomIndex);
      BitSet rowIds =
          start.path != null
              ? reader.findRowIds(node.atom.getTableIndex(), start.path, isExact, maxCount)
              : Objects.requireNonNull(start.search).findRowIds(maxCount);
      if (rowIds == null) {
        return null;
      }
      idsByNode.computeIfAbsent(node, _ -> new BitSet()).or(rowIds);
    }
    BitSet anchorIds = new BitSet();
    idsByNode.forEach(
        (node, rowIds) -> anchorIds.or(findAnchorRows(node, rowIds, idsByNode.size() == 1)));
    return anchorIds;
  }

  /** {@code probes} must select row ids. */
  RowStream openRows(Iterator<Probe> probes) {
    return RowStream.ofRowIds(reader, tree.getAnchor().atom.getTableIndex(), probes);
  }

  /** Adds the results of all goals for {@code anchorRows} to the task's collector. */
  void evaluateGoals(List<Row> anchorRows) throws SQLException {
    for (GoalFamily family : families) {
      evaluateFamily(family, anchorRows);
    }
  }

  /**
   * Returns the anchor's rows that join {@code rowIds} of {@code node}. If {@code isRequired},
   * every result has one of those.
   */
  private BitSet findAnchorRows(Node node, BitSet rowIds, boolean isRequired) {
    if (isRequired) {
      candidates.put(node, rowIds);
    }
    Edge edge = node.parentEdge;
    if (edge == null) {
      return rowIds;
    }
    RowArray array = getReferences(edge);
    BitSet parentIds = new BitSet();
    if (edge.isToOne()) {
      task.budget().chargeRows(array.getLength() / CODES_PER_WORK_UNIT);
      for (int rowId = 1; rowId < array.getLength(); rowId++) {
        if (rowIds.get(array.getCode(rowId))) {
          parentIds.set(rowId);
        }
      }
    } else {
      rowIds.stream().forEach(rowId -> parentIds.set(array.getCode(rowId)));
    }
    parentIds.clear(0);
    return findAnchorRows(edge.parent(), parentIds, isRequired);
  }

  private void evaluateFamily(GoalFamily family, List<Row> anchorRows) throws SQLException {
    MergedSubquery merged = subquery.getMergedGoals();
    int[] commonAtoms = Objects.requireNonNull(family.common()).atoms();
    FamilyJoin join = new FamilyJoin(task, merged, family.goals(), commonAtoms, filters);
    join.joinStartRows(findAnchor(commonAtoms), RowStream.ofRows(anchorRows), false);
    for (int index = 0; index < family.goals().length; index++) {
      int goal = family.goals()[index];
      if ((join.getAbortedGoals() & 1L << index) != 0) {
        createExecution(subquery.getGoal(goal))
            .joinRows(
                findAnchor(merged.getRequiredPart(goal).atoms()),
                RowStream.ofRows(anchorRows),
                false);
      }
    }
  }

  private int findAnchor(int[] atoms) {
    return Arrays.stream(atoms).boxed().toList().indexOf(tree.getAnchor().atomIndex);
  }

  private GoalExecution createExecution(CompiledGoal goal) {
    return new GoalExecution(new GoalRequest(goal, filters, task), null);
  }
}
