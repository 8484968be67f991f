package org.peerquery.rewrite.factor;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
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
  /** A branch with so many slots, such as a name in parts with its identifier, is no concern. */
  private static final int SMALL_SLOT_COUNT = 3;

  private AnchorChoice() {}

  /** Returns {@code goal}, which has no anchor, with the best one if it can have any. */
  static Goal markBestAnchor(Goal goal, Layout layout) {
    Goal best = goal;
    int[] bestScore = {};
    Atom[] atoms = goal.required().getAtomArray();
    for (int index = 0; index < atoms.length; index++) {
      Table table = layout.tables().get(atoms[index].getTableIndex());
      if (!table.isCodeTable()) {
        Goal anchored = Anchors.markAnchor(goal, index, layout);
        int[] score = scoreAnchor(anchored, table, layout);
        if (Arrays.compare(score, bestScore) > 0) {
          best = anchored;
          bestScore = score;
        }
      }
    }
    return best;
  }

  /**
   * The row with the fewest slots in its largest branch comes first, since a large factor is slow
   * to unfold and no other query shares it. Next is one whose record key joins several branches,
   * then the one with slots in the most directions, of which its own columns are one, and then the
   * largest table.
   */
  private static int[] scoreAnchor(Goal anchored, Table table, Layout layout) {
    List<Integer> key = table.getRecordKey();
    int outputFactorCount = 0;
    int outputBranchCount = 0;
    int keyJoinCount = 0;
    int maxSlotCount = SMALL_SLOT_COUNT;
    for (Goal factor : FactorSplitter.splitGoal(anchored, new BitSet())) {
      int slotCount = FactorOrder.orderColumns(factor).length;
      boolean hasSlots = slotCount > 0;
      boolean isBranch =
          factor.required().getAtomArray().length + factor.getGroupArrays().length > 1;
      maxSlotCount = Math.max(maxSlotCount, isBranch ? slotCount : 0);
      outputFactorCount += hasSlots ? 1 : 0;
      outputBranchCount += hasSlots && isBranch ? 1 : 0;
      Atom anchor = Objects.requireNonNull(Anchors.findAnchor(factor));
      keyJoinCount +=
          isBranch && key.size() == 1 && anchor.getVariable(key.getFirst()) != Atom.UNUSED ? 1 : 0;
    }
    return new int[] {
      -maxSlotCount,
      keyJoinCount > 1 ? 1 : 0,
      Math.min(outputFactorCount, outputBranchCount + 1),
      measureTable(table, layout)
    };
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
