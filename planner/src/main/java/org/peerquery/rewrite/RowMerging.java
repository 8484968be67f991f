package org.peerquery.rewrite;

import java.util.List;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;

/** Which atoms of one table are merged into one row after an unfolding. */
enum RowMerging {
  NONE,
  /** Atoms that agree on a unique column. This is exact for stored rows, and wrong for others. */
  UNIQUE_COLUMN,
  /** Atoms that are joined on a shared column. This can remove rows but adds none. */
  SHARED_COLUMN,
  /** All atoms whose constraints allow it. This can remove rows but adds none. */
  ALL;

  /** Merges atoms until none is left to merge. Returns false if the body cannot match. */
  boolean mergeAtoms(Unifier unifier, Layout layout) {

    for (boolean changed = this != NONE; changed; ) {
      changed = false;
      for (int right = 1; right < unifier.getAtomCount(); right++) {
        for (int left = 0; left < right; left++) {
          if (shouldMerge(unifier.getAtom(left), unifier.getAtom(right), unifier, layout)) {
            int mark = unifier.getMark();
            if (unifier.mergeRows(
                unifier.getAtom(left).getRowVariable(), unifier.getAtom(right).getRowVariable())) {
              changed = true;
            } else if (this == UNIQUE_COLUMN) {
              return false;
            } else {
              unifier.undoChanges(mark);
            }
          }
        }
      }
    }
    return true;
  }

  private boolean shouldMerge(
      Unifier.BodyAtom left, Unifier.BodyAtom right, Unifier unifier, Layout layout) {
    if (left.tableIndex() != right.tableIndex()
        || unifier.findRoot(left.getRowVariable()) == unifier.findRoot(right.getRowVariable())) {
      return false;
    }
    List<Column> columns = layout.tables().get(left.tableIndex()).columns();
    for (int column = 0; column < left.width(); column++) {
      if (unifier.findRoot(left.firstVariable() + column)
              == unifier.findRoot(right.firstVariable() + column)
          && (this == UNIQUE_COLUMN
              ? columns.get(column).unique()
              : !columns.get(column).local())) {
        return true;
      }
    }
    return this == ALL;
  }
}
