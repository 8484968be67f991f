package org.peerquery.generate;

import java.util.Random;

/** How often the layouts and mappings of a generated network have each {@link Feature}. */
public enum Profile {
  /**
   * All that independent authors write, at rates that make planning as hard as on their networks.
   * journal/hard-generator.md has the calibration, which must not use the current planner.
   */
  HARD(0.25),
  /** The same features at their highest rates. */
  EXTREME(1),
  /**
   * Surrogate keys only, one way to write each mapping, and one short chain. It serves as a
   * regression check.
   */
  SIMPLE(0);

  private final double calibrationFactor;

  Profile(double calibrationFactor) {
    this.calibrationFactor = calibrationFactor;
  }

  public double getDefaultFunctionShare() {
    return this == SIMPLE ? 0 : getMaxFunctionShare();
  }

  /** Returns a share that this profile has enough spellings to reach. */
  double getMaxFunctionShare() {
    return this == SIMPLE ? 0.5 : 0.9;
  }

  double getRate(Feature feature) {
    return switch (feature.group) {
      case BASIC -> feature.extremeRate;
      case CALIBRATED -> feature.extremeRate * calibrationFactor;
      case OTHER -> this == SIMPLE ? 0 : feature.extremeRate;
    };
  }

  boolean drawFeature(Random random, Feature feature) {
    return random.nextDouble() < getRate(feature);
  }
}
