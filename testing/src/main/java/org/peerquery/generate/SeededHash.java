package org.peerquery.generate;

import java.util.List;
import java.util.Random;

/** Stateless pseudo-random values, so that any host computes any part of a network by itself. */
final class SeededHash {
  private SeededHash() {}

  /** Returns a non-negative hash of both arguments (the SplitMix64 finalizer). */
  static long computeHash(long seed, long value) {
    long hash = seed * 0xd1342543de82ef95L + (value + 1) * 0x9e3779b97f4a7c15L;
    hash = (hash ^ (hash >>> 30)) * 0xbf58476d1ce4e5b9L;
    hash = (hash ^ (hash >>> 27)) * 0x94d049bb133111ebL;
    return (hash ^ (hash >>> 31)) >>> 1;
  }

  /** Returns a value in {@code [0, bound)}. */
  static int computeIndex(long seed, long value, int bound) {
    return (int) (computeHash(seed, value) % bound);
  }

  static <T> T chooseElement(long seed, long value, List<T> elements) {
    return elements.get(computeIndex(seed, value, elements.size()));
  }

  static <T> T chooseElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
