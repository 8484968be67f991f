package org.peerquery.rewrite.feature;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.peerquery.logic.GoalCodec;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.rewrite.factor.ColumnMap;
import org.peerquery.rewrite.factor.Conversion;
import org.peerquery.rewrite.factor.MemoTable;
import org.peerquery.rewrite.factor.SlotMap;
import org.peerquery.rewrite.factor.Transfer;

/** Interns the {@link Projection}s of one search, and memoizes their unfoldings. Thread-safe. */
public final class ProjectionTable {
  /** The deepest nesting of functions, within what peers accept. */
  private static final int MAX_DEPTH = GoalCodec.MAX_TERM_DEPTH - 1;

  /** The {@link Part#usedSlots} of a factor that needs no change. */
  static final long ALL_SLOTS = -1;

  /**
   * One feature of an unfolding: the join of some of its factors, each with only the slots that
   * {@code projection} reads.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Part(int[] factorIndexes, long[] usedSlots, Projection projection) {}

  /**
   * @param parts none if a strict column is lost
   * @param isComplete false if a limit made a column NULL
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Split(Part[] parts, boolean isComplete) {}

  /** Columns, whose slots are still packed cells, and the factors that they read. */
  private record Group(BitSet factors, List<Projection.Cell> cells) {}

  private final BitSet strictColumns;
  private final Map<List<Projection.Cell>, Projection> projections = new ConcurrentHashMap<>();
  private final AtomicInteger nextId = new AtomicInteger();
  private final MemoTable<Split> splits = new MemoTable<>();

  /** A goal that loses one of {@code strictColumns} has no row. */
  public ProjectionTable(BitSet strictColumns) {
    this.strictColumns = strictColumns;
  }

  /** Takes ownership of {@code cells}, and sorts them. */
  Projection internProjection(List<Projection.Cell> cells) {
    cells.sort(Comparator.comparingInt(Projection.Cell::column));
    return projections.computeIfAbsent(cells, _ -> new Projection(nextId.getAndIncrement(), cells));
  }

  /** Returns the features into which an unfolding of its factor takes {@code projection}. */
  Split splitProjection(Projection projection, Transfer unfolding) {
    long key = (long) projection.getId() << Integer.SIZE | unfolding.getSlotMapId();
    Split known = splits.get(key);
    return known != null ? known : splits.put(key, createSplit(projection, unfolding.getSlotMap()));
  }

  private Split createSplit(Projection projection, SlotMap unfolding) {
    List<Group> groups = new ArrayList<>();
    BitSet readFactors = new BitSet();
    boolean isComplete = true;
    for (Projection.Cell cell : projection.getCells()) {
      Conversion.Application composed;
      try {
        composed = CellComposer.composeCell(cell, unfolding.getColumns());
      } catch (PeerQueryException sizeLimit) {
        if (sizeLimit.getCode() != ErrorCode.TOO_LARGE) {
          throw sizeLimit;
        }
        composed = Conversion.ALWAYS_NULL;
        isComplete = false;
      }
      Conversion conversion = composed.conversion();
      if (conversion == null || conversion.getDepth() > MAX_DEPTH) {
        isComplete &= conversion == null;
        if (strictColumns.get(cell.column())) {
          return new Split(new Part[0], isComplete);
        }
      } else {
        Group group =
            createGroup(new Projection.Cell(cell.column(), conversion, composed.arguments()));
        readFactors.or(group.factors());
        addGroup(group, groups, unfolding);
      }
    }
    for (int index = 0; index < unfolding.getShapes().size(); index++) {
      if (!readFactors.get(index)) {
        groups.add(new Group(new BitSet(), List.of()));
        groups.getLast().factors().set(index);
      }
    }
    Part[] parts = new Part[groups.size()];
    for (int index = 0; index < parts.length; index++) {
      parts[index] = createPart(groups.get(index), unfolding);
    }
    return new Split(parts, isComplete);
  }

  private static Group createGroup(Projection.Cell cell) {
    BitSet factors = new BitSet();
    for (int packed : cell.slots()) {
      factors.set(ColumnMap.getFactorIndex(packed));
    }
    if (factors.isEmpty()) {
      // A constant needs an anchor row, which each factor has.
      factors.set(0);
    }
    return new Group(factors, new ArrayList<>(List.of(cell)));
  }

  /** Moves the groups that must read the same result of a factor into {@code added}. */
  private static void addGroup(Group added, List<Group> groups, SlotMap unfolding) {
    BitSet connecting = new BitSet();
    for (int index : listIndexes(added.factors())) {
      connecting.set(index, unfolding.getShapes().get(index).connectsColumns());
    }
    for (Iterator<Group> iterator = groups.iterator(); iterator.hasNext(); ) {
      Group group = iterator.next();
      if (group.factors().intersects(connecting)) {
        added.factors().or(group.factors());
        added.cells().addAll(group.cells());
        iterator.remove();
      }
    }
    groups.add(added);
  }

  private Part createPart(Group group, SlotMap unfolding) {
    List<SlotMap.FactorShape> shapes = unfolding.getShapes();
    int[] factorIndexes = listIndexes(group.factors());
    int[] firstSlots = new int[shapes.size()];
    int slotCount = 0;
    for (int index : factorIndexes) {
      firstSlots[index] = slotCount;
      slotCount += shapes.get(index).slotCount();
    }
    long[] readSlots = new long[shapes.size()];
    List<Projection.Cell> cells = new ArrayList<>();
    for (Projection.Cell cell : group.cells()) {
      int[] slots = new int[cell.slots().length];
      for (int argument = 0; argument < slots.length; argument++) {
        int index = ColumnMap.getFactorIndex(cell.slots()[argument]);
        int slot = ColumnMap.getSlot(cell.slots()[argument]);
        readSlots[index] |= 1L << slot;
        slots[argument] = firstSlots[index] + slot;
      }
      cells.add(new Projection.Cell(cell.column(), cell.conversion(), slots));
    }
    long[] usedSlots = new long[factorIndexes.length];
    for (int position = 0; position < usedSlots.length; position++) {
      int index = factorIndexes[position];
      usedSlots[position] =
          (shapes.get(index).knownSlots() & ~readSlots[index]) == 0 ? ALL_SLOTS : readSlots[index];
    }
    return new Part(factorIndexes, usedSlots, internProjection(cells));
  }

  /** Uses no stream, which would take longer than the rest of a split. */
  private static int[] listIndexes(BitSet factors) {
    int[] indexes = new int[factors.cardinality()];
    for (int position = 0, index = -1; position < indexes.length; position++) {
      index = factors.nextSetBit(index + 1);
      indexes[position] = index;
    }
    return indexes;
  }
}
