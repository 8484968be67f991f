package org.peerquery.rewrite.factor;

/** Numbers the features of the goals in one {@link GoalIndex}. Used by one thread. */
final class FeatureNumbers {
  // The fields of a factor's key: its id, up to four cells that read it, and their count.
  private static final int ID_BITS = 13;
  private static final int COLUMN_BITS = 7;
  private static final int ARGUMENT_BITS = 2;
  private static final int SLOT_BITS = 3;
  private static final int MAX_CELL_COUNT = 4;
  private static final int COUNT_BITS = 3;

  private final MemoTable<Integer> numbersByKey = new MemoTable<>();
  private int featureCount;

  /**
   * Returns the numbers of the columns' features, then of the factors'. A factor whose key
   * overflowed gets the complement of its number, which another feature can have too.
   */
  int[] numberFeatures(FactoredGoal goal) {
    ColumnMap columns = goal.getColumns();
    Factor[] factors = goal.getFactors();
    int columnCount = columns.getColumnCount();
    int[] numbers = new int[columnCount + factors.length];
    long[] keys = new long[factors.length];
    int[] cellCounts = new int[factors.length];
    for (int index = 0; index < factors.length; index++) {
      keys[index] = factors[index].getId();
      cellCounts[index] = keys[index] >> ID_BITS == 0 ? 0 : MAX_CELL_COUNT + 1;
    }
    for (int column = 0; column < columnCount; column++) {
      Conversion conversion = columns.getConversion(column);
      long key = (long) column << Integer.SIZE | (conversion == null ? 0 : conversion.getId() + 1L);
      numbers[column] = numberKey(key << COUNT_BITS);
      for (int argument = 0; conversion != null && argument < conversion.getArity(); argument++) {
        int cell = columns.getCell(column, argument);
        int index = ColumnMap.getFactorIndex(cell);
        int slot = ColumnMap.getSlot(cell);
        boolean fits =
            (numbers[column] >> COLUMN_BITS | argument >> ARGUMENT_BITS | slot >> SLOT_BITS) == 0;
        cellCounts[index] += fits ? 1 : MAX_CELL_COUNT + 1;
        keys[index] = appendField(keys[index], COLUMN_BITS, numbers[column]);
        keys[index] =
            appendField(appendField(keys[index], ARGUMENT_BITS, argument), SLOT_BITS, slot);
      }
    }
    for (int index = 0; index < factors.length; index++) {
      int count = Math.min(cellCounts[index], MAX_CELL_COUNT + 1);
      int number = numberKey(appendField(keys[index], COUNT_BITS, count + 1));
      numbers[columnCount + index] = count > MAX_CELL_COUNT ? ~number : number;
    }
    return numbers;
  }

  private static long appendField(long key, int bitCount, int value) {
    return Long.rotateLeft(key, bitCount) ^ value;
  }

  private int numberKey(long key) {
    Integer known = numbersByKey.get(key);
    return known != null ? known : numbersByKey.put(key, featureCount++);
  }
}
