package org.peerquery.generate;

import java.util.Random;

/** Which features the layouts and mappings of a generated network have. */
public enum Profile {
  /** All that independent authors write. See docs/benchmark.md. */
  HARD(0.9, 0.9),
  /**
   * Surrogate keys only, one way to write each mapping, and one short chain. It serves as a
   * regression check.
   */
  SIMPLE(0, 0.5);

  private final double defaultFunctionShare;

  private final double maxFunctionShare;

  Profile(double defaultFunctionShare, double maxFunctionShare) {
    this.maxFunctionShare = maxFunctionShare;
    this.defaultFunctionShare = defaultFunctionShare;
  }

  public double getDefaultFunctionShare() {
    return defaultFunctionShare;
  }

  /** Returns a share that this profile has enough spellings to reach. */
  double getMaxFunctionShare() {
    return maxFunctionShare;
  }

  /** Returns true with {@code probability} in the hard profile, and never in the simple one. */
  boolean drawFeature(Random random, double probability) {
    return random.nextDouble() < probability && this == HARD;
  }
}
