package org.peerquery.model;

import java.util.BitSet;

/** Operations on bit sets for code that runs often. */
public final class BitSets {
  private BitSets() {}

  /** Equals {@code bits.stream().toArray()}, without the objects of a stream. */
  public static int[] listIndexes(BitSet bits) {
    int[] indexes = new int[bits.cardinality()];
    for (int position = 0, index = -1; position < indexes.length; position++) {
      index = bits.nextSetBit(index + 1);
      indexes[position] = index;
    }
    return indexes;
  }
}
