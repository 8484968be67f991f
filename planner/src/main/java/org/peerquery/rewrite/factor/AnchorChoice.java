package org.peerquery.rewrite.factor;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Goal;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;

/**
 * Chooses the anchor of a goal. Any required atom outside code tables gives the same rows, but only
 * the hub, such as the letter among its persons and places, splits the goal into small factors and
 * keeps the filters of later mappings apart from each other.
 */
final class AnchorChoice {
  private AnchorChoice() {}

  /**
   * Returns {@code goal}, which has no anchor, with the best one if it can have any. The best
   * spreads the slots over the most factors, where a join by its record key counts as one more, and
   * among equals has the largest table.
   */
  static Goal markBestAnchor(Goal goal, Layout layout) {
    Goal best = goal;
    int[] bestScore = {};
    Atom[] atoms = goal.required().getAtomArray();
    for (int index = 0; index < atoms.length; index++) {
      Table table = layout.tables().get(atoms[index].getTableIndex());
      if (!table.isCodeTable()) {
        Goal anchored = Anchors.markAnchor(goal, index, layout);
        int keyScore = usesRecordKey(atoms[index], table) ? 1 : 0;
        int[] score = {countOutputFactors(anchored) + keyScore, measureTable(table, layout)};
        if (Arrays.compare(score, bestScore) > 0) {
          best = anchored;
          bestScore = score;
        }
      }
    }
    return best;
  }

  private static int countOutputFactors(Goal anchored) {
    int count = 0;
    for (Goal component : FactorSplitter.splitGoal(anchored, new BitSet())) {
      count += FactorOrder.orderColumns(component).length > 0 ? 1 : 0;
    }
    return count;
  }

  private static boolean usesRecordKey(Atom atom, Table table) {
    List<Integer> key = table.primaryKey().isEmpty() ? table.recordColumns() : table.primaryKey();
    return key.size() == 1 && atom.getVariable(key.getFirst()) != Atom.UNUSED;
  }

  /** Counts the columns of {@code table}, and twice those that reference it. */
  private static int measureTable(Table table, Layout layout) {
    int size = table.columns().size();
    for (Table other : layout.tables()) {
      size +=
          other.columns().stream().anyMatch(column -> table.name().equals(column.referencedTable()))
              ? 2
              : 0;
    }
    return size;
  }
}
