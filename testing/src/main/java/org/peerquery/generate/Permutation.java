package org.peerquery.generate;

/**
 * A seeded bijection on {@code [0, size)} that needs no table: a Feistel network over the next
 * power of four, repeated until the result is in range.
 */
record Permutation(long seed, long size) {
  private static final int ROUND_COUNT = 4;

  long mapForward(long value) {
    return permuteValue(value, 0, 1);
  }

  long mapBackward(long value) {
    return permuteValue(value, ROUND_COUNT - 1, -1);
  }

  private long permuteValue(long value, int firstRound, int roundStep) {
    int halfBits = (Long.SIZE - Long.numberOfLeadingZeros(size) + 1) / 2;
    long mask = (1L << halfBits) - 1;
    long result = value;
    do {
      long left = result >>> halfBits;
      long right = result & mask;
      for (int round = firstRound; round >= 0 && round < ROUND_COUNT; round += roundStep) {
        long mixed = left ^ (SeededHash.computeHash(seed + round, right) & mask);
        left = right;
        right = mixed;
      }
      // The final swap makes the rounds in reverse order the inverse.
      result = right << halfBits | left;
    } while (result >= size);
    return result;
  }
}
