package org.peerquery.conformance;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** Seeded random choices. */
public final class Choices {
  private final SplittableRandom random;

  public Choices(long seed) {
    this.random = new SplittableRandom(seed);
  }

  /** Returns true with a probability of {@code percent}. */
  public boolean drawChance(int percent) {
    return random.nextInt(100) < percent;
  }

  public int drawBetween(int minimum, int maximum) {
    return random.nextInt(minimum, maximum + 1);
  }

  public <T> T drawOne(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  public String drawOne(String... options) {
    return drawOne(List.of(options));
  }

  /** Returns up to {@code count} distinct options in random order. */
  public <T> List<T> drawSome(List<T> options, int count) {
    List<T> shuffled = new ArrayList<>(options);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, Math.min(count, shuffled.size()));
  }
}
