package org.peerquery.generate;

import java.util.Random;

/** Which features the layouts and mappings of a generated network have. */
public enum Profile {
  /** All that independent authors write. See docs/benchmark.md. */
  HARD(0.9),
  /**
   * Surrogate keys only, one way to write each mapping, and one short chain. It serves as a
   * regression check.
   */
  SIMPLE(0);

  private final double defaultFunctionShare;

  Profile(double defaultFunctionShare) {
    this.defaultFunctionShare = defaultFunctionShare;
  }

  public double getDefaultFunctionShare() {
    return defaultFunctionShare;
  }

  /** Returns true with {@code probability} in the hard profile, and never in the simple one. */
  boolean drawFeature(Random random, double probability) {
    return random.nextDouble() < probability && this == HARD;
  }
}
