package org.peerquery.logic;

import org.jspecify.annotations.Nullable;

/**
 * Represents "starts with" as an interval, so that one {@link Domain} can hold several prefixes.
 */
public final class Prefixes {
  private Prefixes() {}

  public static Interval toInterval(String prefix) {
    return new Interval(prefix, true, findSuccessor(prefix), false);
  }

  /** Returns the prefix that {@code interval} stands for, or null if it is another range. */
  public static @Nullable String findPrefix(Interval interval) {
    return interval.low() instanceof String low
            && interval.lowInclusive()
            && !interval.highInclusive()
            && interval.high() instanceof String high
            && high.equals(findSuccessor(low))
        ? low
        : null;
  }

  /** Returns the least text above all that start with {@code prefix}, or null if there is none. */
  public static @Nullable String findSuccessor(String prefix) {
    for (int end = prefix.length(); end > 0; ) {
      int last = prefix.codePointBefore(end);
      end -= Character.charCount(last);
      if (last < Character.MAX_CODE_POINT) {
        int next = last + 1 == Character.MIN_SURROGATE ? Character.MAX_SURROGATE + 1 : last + 1;
        return prefix.substring(0, end).concat(Character.toString(next));
      }
    }
    return null;
  }
}
