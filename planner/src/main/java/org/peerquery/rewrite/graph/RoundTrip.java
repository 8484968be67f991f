package org.peerquery.rewrite.graph;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A transition and one that leads back, with a memo of the factors that <i>absorb</i> them: each
 * result after both steps is subsumed by one that the factor has for the row that they started
 * from. Thread-safe; a concurrent write can be lost.
 */
public final class RoundTrip {
  private static final byte UNKNOWN = 0;
  private static final byte ABSORBS = 1;
  private static final byte GROWS = 2;

  private final Transition first;
  private final Transition second;

  /** By the id of a factor at the target of {@code first}. */
  private volatile byte[] verdicts = {};

  RoundTrip(Transition first, Transition second) {
    this.first = first;
    this.second = second;
  }

  public Transition getFirst() {
    return first;
  }

  public Transition getSecond() {
    return second;
  }

  /** Returns whether the factor absorbs the round trip, or null if that is unknown. */
  public @Nullable Boolean findVerdict(int factorId) {
    byte[] known = verdicts;
    byte verdict = factorId < known.length ? known[factorId] : UNKNOWN;
    return verdict == UNKNOWN ? null : verdict == ABSORBS;
  }

  public void addVerdict(int factorId, boolean absorbs) {
    byte[] known = verdicts;
    known = factorId < known.length ? known : Arrays.copyOf(known, factorId + factorId / 2 + 16);
    known[factorId] = absorbs ? ABSORBS : GROWS;
    verdicts = known;
  }
}
