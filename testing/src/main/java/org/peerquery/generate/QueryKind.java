package org.peerquery.generate;

import java.util.Random;

/** The kinds of benchmark query, with their shares of the mix. */
public enum QueryKind {
  BY_PERSON(24),
  PERSON_AND_DATES(10),
  DATE_RANGE(7),
  FIRST_PAGE(17),
  NAME_PREFIX(8),
  CROSS_PEER_JOIN(9),
  NEW_SHAPE(10),
  WORD_SEARCH(10),
  COUNT(5);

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
