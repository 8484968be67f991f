package org.peerquery.rewrite.factor;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For one transition, the stored columns at its source that can feed a cell of a factor at its
 * target. All plans share it. Thread-safe.
 */
public final class SourceMemo {
  /** The key of a cell whose ids do not fit, which is never memoized. */
  private static final long NO_KEY = 0;

  private static final int LIST_BITS = 20;
  private static final int CELL_BITS = 4;
  private static final int SHAPE_BITS = 23;
  private static final int FACTOR_BITS = Long.SIZE - LIST_BITS - CELL_BITS - SHAPE_BITS;

  private final ConversionTable conversions;

  /** The values are ids of {@link ConversionTable#internSources}; see {@link WordTables}. */
  private volatile long[] listIds = WordTables.EMPTY;

  private int size;

  /** {@code factors} can be those of any layout of the graph. */
  public SourceMemo(FactorTable factors) {
    conversions = factors.getConversions();
  }

  /** Returns the key of the cell of {@code shape} with {@code cellIndex}. */
  public static long packKey(int factorId, ProjectionShape shape, int cellIndex) {
    return (factorId >> FACTOR_BITS | shape.getId() >> SHAPE_BITS | cellIndex >> CELL_BITS) != 0
        ? NO_KEY
        : ((long) factorId << SHAPE_BITS | shape.getId()) << CELL_BITS | cellIndex;
  }

  /** Returns one instance for equal lists, or null if the sources are unknown. */
  public @Nullable List<CellSource> findSources(long key) {
    int id = WordTables.findValue(listIds, LIST_BITS, key);
    return id == WordTables.ABSENT ? null : conversions.getSources(id);
  }

  /** Returns an equal list. */
  public synchronized List<CellSource> addSources(long key, List<CellSource> sources) {
    int id = conversions.internSources(sources);
    if (key != NO_KEY && id >> LIST_BITS == 0) {
      conversions.addBytes(WordTables.ENTRY_BYTES);
      listIds = WordTables.addValue(listIds, LIST_BITS, size++, key, id);
    }
    return conversions.getSources(id);
  }
}
