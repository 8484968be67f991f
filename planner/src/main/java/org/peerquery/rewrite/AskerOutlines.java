package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Deadline;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Query;
import org.peerquery.model.ValueType;
import org.peerquery.rewrite.factor.Anchors;
import org.peerquery.rewrite.feature.ColumnSelection;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.CompiledPeer;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.term.RequiredColumns;
import org.peerquery.rewrite.term.WorkMeter;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * The outlines of a member's {@link LayoutQuery}.
 *
 * @param mainTable the anchor of its goals that read that table, or {@link Anchors#NO_TABLE}
 */
record AskerOutlines(int mainTable, Map<GoalOutline.Core, GoalOutline> outlines) {
  private static final int MAX_INDEXED_COLUMN_COUNT = 6;
  private static final long TIMEOUT_MILLIS = 15_000;

  static AskerOutlines guessOutlines(CompiledGraph graph, CompiledPeer peer) {
    Query query = LayoutQuery.guessQuery(graph.getGraph(), peer);
    if (query == null) {
      return new AskerOutlines(Anchors.NO_TABLE, Map.of());
    }
    int mainTable = query.branches().getFirst().from().getFirst().tableIndex();
    Map<GoalOutline.Core, Set<GoalOutline.Cell>> cellsByCore = new LinkedHashMap<>();
    for (GoalOutline outline : outlineQuery(query, mainTable, graph, peer)) {
      cellsByCore
          .computeIfAbsent(outline.core(), _ -> new LinkedHashSet<>())
          .addAll(outline.cells());
    }
    Map<GoalOutline.Core, GoalOutline> outlines = new LinkedHashMap<>();
    cellsByCore.forEach(
        (core, cells) ->
            outlines.put(
                core,
                new GoalOutline(
                    core, cells.stream().limit(ColumnSelection.MAX_WIDE_COLUMN_COUNT).toList())));
    return new AskerOutlines(mainTable, outlines);
  }

  /** Returns no outline if {@code query} is too large. */
  private static List<GoalOutline> outlineQuery(
      Query query, int mainTable, CompiledGraph graph, CompiledPeer peer) {
    Deadline deadline = Deadline.afterMillis(TIMEOUT_MILLIS);
    Workspace workspace = new Workspace();
    workspace.setDeadline(deadline);
    try {
      return EvaluationMeter.ofDeadline(deadline)
          .callMetered(
              () ->
                  GoalSplitter.splitQuery(query, graph, peer).stream()
                      .flatMap(join -> join.components().stream())
                      .map(JoinPlan.Component::root)
                      .distinct()
                      .map(root -> RootParts.outlineRoot(root, mainTable, graph, workspace))
                      .filter(Objects::nonNull)
                      .toList());
    } catch (PeerQueryException | WorkMeter.DeadlineException e) {
      return List.of();
    }
  }

  /** Lists {@code wide} with a value in one column, for the first that copy an indexed one. */
  static List<RootGoal> listFilteredGoals(RootGoal wide, CompiledGraph graph) {
    Layout layout = graph.getPeer(graph.getPeerIndex(wide.peer())).getLayout();
    List<RootGoal> roots = new ArrayList<>();
    for (int column : listIndexedColumns(wide.goal(), layout)) {
      BitSet filtered = new BitSet();
      filtered.set(column);
      RequiredColumns.requireColumns(wide.goal(), filtered).stream()
          .limit(1)
          .forEach(
              goal -> roots.add(new RootGoal(wide.peer(), new Workspace().minimizeGoal(goal))));
    }
    return roots;
  }

  /**
   * A snapshot has an index on each column. So dates come first, and then the columns of joined
   * rows with several, such as a person's name and identifier.
   */
  private static List<Integer> listIndexedColumns(Goal goal, Layout layout) {
    Map<Integer, Integer> ranks = new TreeMap<>();
    List<Conjunction> parts = Goals.listParts(goal);
    for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
      Conjunction part = parts.get(partIndex);
      int partRank = partIndex > 0 && part.getOutputArray().length > 1 ? 1 : 2;
      for (Output output : part.getOutputArray()) {
        for (Atom atom : part.getAtomArray()) {
          int index = atom.findColumn(output.getCopiedVariable());
          Column column =
              index < 0 ? null : layout.getColumn(new ColumnId(atom.getTableIndex(), index));
          if (column != null && column.indexed() && !column.local()) {
            boolean isDate = column.type() == ValueType.DATE || column.type() == ValueType.PERIOD;
            ranks.merge(output.column(), isDate ? 0 : partRank, Math::min);
          }
        }
      }
    }
    return ranks.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .limit(MAX_INDEXED_COLUMN_COUNT)
        .map(Map.Entry::getKey)
        .toList();
  }
}
