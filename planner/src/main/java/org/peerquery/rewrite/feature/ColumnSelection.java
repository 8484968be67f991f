package org.peerquery.rewrite.feature;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.factor.CellComposer;
import org.peerquery.rewrite.factor.ColumnMap;
import org.peerquery.rewrite.factor.Conversion;
import org.peerquery.rewrite.factor.FactorTable;
import org.peerquery.rewrite.factor.ProjectionShape;

/**
 * How a root goal follows from a wider one: each of its columns converts some of that one's, and it
 * has only the rows with a value in each strict column and each condition. Thread-safe.
 */
public final class ColumnSelection {
  /** Sets of the wide goal's columns are held in a {@code long}. */
  public static final int MAX_WIDE_COLUMN_COUNT = Long.SIZE;

  /**
   * What remains of a projection of the wide goal.
   *
   * @param projection null if a strict column or a condition never has a value
   * @param strictSlots the slots of its strict columns
   * @param conditions null if it has none that can fail
   * @param isComplete false if a limit made a column NULL
   */
  record Remainder(
      @Nullable Projection projection,
      BitSet strictSlots,
      @Nullable ProjectionShape conditions,
      boolean isComplete) {}

  /** The columns, then the conditions. */
  private final List<Conversion.Application> cells;

  /** For each of {@link #cells}, the wide columns that a feature needs in order to have it. */
  private final long[] argumentColumns;

  private final long[] argumentSets;
  private final long neededColumns;
  private final int columnCount;
  private final BitSet strictColumns;

  /** All members need the same few hundred. */
  private final Map<Projection, Remainder> remainders = new ConcurrentHashMap<>();

  private final ProjectionTable projections;
  private @Nullable ProjectionTable joinedProjections;

  /**
   * The arguments of {@code columns} and {@code conditions} are columns of the wide goal. Those of
   * the conditions and the strict columns must not be empty, and must include each column that is
   * strict in the wide goal.
   */
  public ColumnSelection(
      List<Conversion.Application> columns,
      List<Conversion.Application> conditions,
      BitSet strictColumns) {
    this.strictColumns = strictColumns;
    cells = Stream.concat(columns.stream(), conditions.stream()).toList();
    columnCount = columns.size();
    projections = new ProjectionTable(columnCount, strictColumns);
    argumentColumns = new long[cells.size()];
    long needed = 0;
    for (int index = 0; index < argumentColumns.length; index++) {
      for (int column : cells.get(index).arguments()) {
        argumentColumns[index] |= 1L << column;
      }
      needed |= isRequired(index) ? argumentColumns[index] : 0;
    }
    neededColumns = needed;
    argumentSets =
        Arrays.stream(argumentColumns).filter(set -> Long.bitCount(set) > 1).distinct().toArray();
    // A constant goes with a feature that each goal has.
    Arrays.setAll(
        argumentColumns,
        index ->
            argumentColumns[index] != 0
                ? argumentColumns[index]
                : Long.lowestOneBit(neededColumns));
  }

  public int getColumnCount() {
    return columnCount;
  }

  /** Returns a set that the caller must not modify. */
  public BitSet getStrictColumns() {
    return strictColumns;
  }

  /** Returns the wide columns without which a goal has no row. */
  long getNeededColumns() {
    return neededColumns;
  }

  /** Returns the sets of wide columns that one cell reads, and that one feature must have. */
  long[] getArgumentSets() {
    return argumentSets;
  }

  private boolean isRequired(int cellIndex) {
    return cellIndex >= columnCount || strictColumns.get(cellIndex);
  }

  /** See {@link ProjectionTable#joinProjections}. The projections are of the wide goal. */
  synchronized Projection joinProjections(
      Projection first, Projection second, int firstSlot, FactorTable factors) {
    ProjectionTable table = joinedProjections;
    if (table == null) {
      table = new ProjectionTable(MAX_WIDE_COLUMN_COUNT, new BitSet());
      joinedProjections = table;
    }
    return table.joinProjections(
        table.importProjection(first), table.importProjection(second), firstSlot, factors);
  }

  /** {@code factors} can be those of any layout. */
  Remainder getRemainder(Projection wide, FactorTable factors) {
    Remainder known = remainders.get(wide);
    return known != null ? known : addRemainder(wide, factors);
  }

  private synchronized Remainder addRemainder(Projection wide, FactorTable factors) {
    List<Projection.Cell> shown = new ArrayList<>();
    List<ProjectionShape.Cell> conditions = new ArrayList<>(0);
    BitSet strictSlots = new BitSet(0);
    boolean hasRows = true;
    boolean isComplete = true;
    for (int index = 0; index < cells.size(); index++) {
      if ((argumentColumns[index] & ~wide.getColumns()) != 0) {
        continue;
      }
      Conversion.Application composed = composeCell(cells.get(index), wide);
      Conversion conversion = composed == null ? null : composed.conversion();
      isComplete &= composed != null;
      if (composed == null || conversion == null) {
        hasRows &= !isRequired(index);
      } else if (index < columnCount) {
        shown.add(new Projection.Cell(index, conversion, composed.arguments()));
        for (int slot : composed.arguments()) {
          strictSlots.set(slot, strictSlots.get(slot) || strictColumns.get(index));
        }
      } else if (!conversion.isConstant()) {
        conditions.add(new ProjectionShape.Cell(conversion, composed.arguments(), true));
      }
    }
    Remainder remainder =
        new Remainder(
            hasRows ? projections.internCells(shown, factors) : null,
            strictSlots,
            conditions.isEmpty() ? null : ProjectionShape.internShape(factors, conditions),
            isComplete);
    remainders.put(wide, remainder);
    return remainder;
  }

  /** Returns {@code cell} over the slots that {@code wide} reads, or null if it is too large. */
  private static Conversion.@Nullable Application composeCell(
      Conversion.Application cell, Projection wide) {
    Conversion outer = cell.conversion();
    if (outer == null || outer.isConstant()) {
      return cell;
    }
    if (outer.isIdentity()) {
      Projection.Cell inner = Objects.requireNonNull(wide.findCell(cell.arguments()[0]));
      return new Conversion.Application(inner.conversion(), inner.slots());
    }
    @Nullable Conversion[] conversions = new Conversion[wide.getColumnSet().length()];
    int[] firstSlots = new int[conversions.length];
    int slotCount = 0;
    for (Projection.Cell inner : wide.getCells()) {
      conversions[inner.column()] = inner.conversion();
      firstSlots[inner.column()] = slotCount;
      slotCount += inner.slots().length;
    }
    // A slot is the packed cell of a goal with one factor.
    int[] slots =
        Arrays.stream(wide.getCells()).flatMapToInt(each -> Arrays.stream(each.slots())).toArray();
    return CellComposer.composeWithinLimits(
        new ProjectionShape.Cell(outer, cell.arguments(), false),
        new ColumnMap(conversions, firstSlots, slots));
  }
}
