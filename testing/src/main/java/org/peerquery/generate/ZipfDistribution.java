package org.peerquery.generate;

import java.util.Arrays;
import java.util.Random;

/** Draws ranks from 0, with probability proportional to {@code 1 / (rank + 1)}. */
final class ZipfDistribution {
  private final double[] cumulativeWeights;

  ZipfDistribution(int size) {
    cumulativeWeights = new double[size];
    double sum = 0;
    for (int rank = 0; rank < size; rank++) {
      sum += 1.0 / (rank + 1);
      cumulativeWeights[rank] = sum;
    }
  }

  /** Maps {@code hash} to a rank below {@code size}, with about the same distribution. */
  static int computeRank(long hash, int size) {
    double fraction = (hash >>> 10) / (double) (1L << 53);
    return Math.min(size, (int) Math.pow(size + 1.0, fraction)) - 1;
  }

  int drawRank(Random random) {
    int index =
        Arrays.binarySearch(
            cumulativeWeights,
            random.nextDouble() * cumulativeWeights[cumulativeWeights.length - 1]);
    return index >= 0 ? index : -index - 1;
  }
}
