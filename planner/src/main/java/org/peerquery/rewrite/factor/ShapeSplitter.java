package org.peerquery.rewrite.factor;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.peerquery.model.BitSets;
import org.peerquery.rewrite.factor.ProjectionShape.Cell;
import org.peerquery.rewrite.factor.ProjectionShape.Part;
import org.peerquery.rewrite.factor.ProjectionShape.Split;

/** Composes the cells of a {@link ProjectionShape} with an unfolding, and groups them by factor. */
final class ShapeSplitter {
  /** The indexes of some cells, and of the factors that they read. */
  private record Group(BitSet factors, BitSet cells) {}

  private ShapeSplitter() {}

  static Split splitCells(List<Cell> cells, SlotMap unfolding, ConversionTable table) {
    List<Group> groups = new ArrayList<>();
    // The slots of these are packed cells.
    Cell[] composedCells = new Cell[cells.size()];
    BitSet readFactors = new BitSet();
    boolean isComplete = true;
    for (int cellIndex = 0; cellIndex < cells.size(); cellIndex++) {
      Cell cell = cells.get(cellIndex);
      Conversion.Application composed =
          CellComposer.composeWithinLimits(cell, unfolding.getColumns());
      Conversion conversion = composed == null ? null : composed.conversion();
      isComplete &= composed != null;
      if (composed == null || conversion == null) {
        if (cell.isStrict()) {
          return new Split(new Part[0], isComplete);
        }
      } else {
        composedCells[cellIndex] = new Cell(conversion, composed.arguments(), cell.isStrict());
        Group group = createGroup(composed.arguments(), cellIndex);
        readFactors.or(group.factors());
        addGroup(group, groups, unfolding);
      }
    }
    for (int index = 0; index < unfolding.getShapes().size(); index++) {
      if (!readFactors.get(index)) {
        groups.add(new Group(new BitSet(), new BitSet()));
        groups.getLast().factors().set(index);
      }
    }
    Part[] parts = new Part[groups.size()];
    for (int index = 0; index < parts.length; index++) {
      parts[index] = createPart(groups.get(index), composedCells, unfolding, table);
    }
    return new Split(parts, isComplete);
  }

  private static Group createGroup(int[] packedCells, int cellIndex) {
    Group group = new Group(new BitSet(), new BitSet());
    group.cells().set(cellIndex);
    for (int packed : packedCells) {
      group.factors().set(ColumnMap.getFactorIndex(packed));
    }
    if (packedCells.length == 0) {
      // A constant needs an anchor row, which each factor has.
      group.factors().set(0);
    }
    return group;
  }

  /** Moves the groups that must read the same result of a factor into {@code added}. */
  private static void addGroup(Group added, List<Group> groups, SlotMap unfolding) {
    BitSet connecting = new BitSet();
    for (int index : BitSets.listIndexes(added.factors())) {
      connecting.set(index, unfolding.getShapes().get(index).connectsColumns());
    }
    for (Iterator<Group> iterator = groups.iterator(); iterator.hasNext(); ) {
      Group group = iterator.next();
      if (group.factors().intersects(connecting)) {
        added.factors().or(group.factors());
        added.cells().or(group.cells());
        iterator.remove();
      }
    }
    groups.add(added);
  }

  private static Part createPart(
      Group group, Cell[] composedCells, SlotMap unfolding, ConversionTable table) {
    List<SlotMap.FactorShape> shapes = unfolding.getShapes();
    int[] factorIndexes = BitSets.listIndexes(group.factors());
    int[] firstSlots = new int[shapes.size()];
    int slotCount = 0;
    for (int index : factorIndexes) {
      firstSlots[index] = slotCount;
      slotCount += shapes.get(index).slotCount();
    }
    long[] readSlots = new long[shapes.size()];
    int[] cellIndexes = BitSets.listIndexes(group.cells());
    List<Cell> cells = new ArrayList<>();
    for (int cellIndex : cellIndexes) {
      Cell cell = composedCells[cellIndex];
      int[] slots = new int[cell.slots().length];
      for (int argument = 0; argument < slots.length; argument++) {
        int index = ColumnMap.getFactorIndex(cell.slots()[argument]);
        int slot = ColumnMap.getSlot(cell.slots()[argument]);
        readSlots[index] |= 1L << slot;
        slots[argument] = firstSlots[index] + slot;
      }
      cells.add(new Cell(cell.conversion(), slots, cell.isStrict()));
    }
    long[] usedSlots = new long[factorIndexes.length];
    for (int position = 0; position < usedSlots.length; position++) {
      int index = factorIndexes[position];
      usedSlots[position] =
          (shapes.get(index).knownSlots() & ~readSlots[index]) == 0
              ? ProjectionShape.ALL_SLOTS
              : readSlots[index];
    }
    return new Part(factorIndexes, usedSlots, table.internShape(cells), cellIndexes);
  }
}
