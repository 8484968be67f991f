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

  int drawRank(Random random) {
    int index =
        Arrays.binarySearch(
            cumulativeWeights,
            random.nextDouble() * cumulativeWeights[cumulativeWeights.length - 1]);
    return index >= 0 ? index : -index - 1;
  }
}
