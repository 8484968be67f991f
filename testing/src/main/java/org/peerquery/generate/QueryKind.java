package org.peerquery.generate;

import java.util.Random;

/** The kinds of benchmark query, with their shares of the mix. */
public enum QueryKind {
  BY_PERSON(28),
  PERSON_AND_DATES(12),
  DATE_RANGE(8),
  FIRST_PAGE(20),
  NAME_PREFIX(10),
  CROSS_PEER_JOIN(10),
  NEW_SHAPE(12);

  private final int percent;

  QueryKind(int percent) {
    this.percent = percent;
  }

  public static QueryKind drawKind(Random random) {
    int remaining = random.nextInt(100);
    for (QueryKind kind : values()) {
      remaining -= kind.percent;
      if (remaining < 0) {
        return kind;
      }
    }
    throw new IllegalStateException("the percentages sum to less than 100");
  }
}
