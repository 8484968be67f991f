package org.peerquery.storage.connector;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Prefixes;
import org.peerquery.model.Values;

/**
 * Covers a range of NFC text with ranges of text as it is stored, in code point order.
 *
 * <p>The bounds are widened to their leading ASCII characters. Normalization then moves a text
 * across a bound in two ways only. It raises an ASCII character by composing it with a following
 * mark, and it lowers one of three characters to {@link Spellings#AMBIGUOUS_ASCII}. Each such case
 * at each index of a bound gets its own narrow range.
 */
final class TextRanges {
  private static final int MAX_BOUND_LENGTH = 16;
  private static final char FIRST_NON_ASCII = 0x80;

  /** SQLite sorts every blob after all text. */
  private static final byte[] ABOVE_ALL_TEXT = {0};

  private TextRanges() {}

  static List<@Nullable Object> toBounds(String low, @Nullable String high) {
    return Arrays.<@Nullable Object>asList(low, high == null ? ABOVE_ALL_TEXT : high);
  }

  /** A server takes null for no bound. Its text may not hold NUL, so the bounds end before one. */
  static List<@Nullable Object> toServerBounds(List<@Nullable Object> bounds) {
    return Arrays.asList(cutAtNul(bounds.get(0), ""), cutAtNul(bounds.get(1), "\u0001"));
  }

  private static @Nullable Object cutAtNul(@Nullable Object bound, String suffix) {
    if (!(bound instanceof String text)) {
      return null;
    }
    int index = text.indexOf(0);
    return index < 0 ? text : text.substring(0, index) + suffix;
  }

  /** Covers a range for a server, with a lower bound that is short enough for {@code maxCount}. */
  static List<List<@Nullable Object>> listServerRanges(
      String low, @Nullable String high, int maxCount) {
    for (String start = low; ; ) {
      List<List<@Nullable Object>> ranges = new ArrayList<>();
      coverRange(start, high, bounds -> ranges.add(toServerBounds(bounds)));
      if (ranges.size() <= maxCount || start.isEmpty()) {
        return ranges;
      }
      start = start.substring(0, Math.max(0, takeAsciiPrefix(start).length() - 1));
    }
  }

  static void coverRange(
      String low, @Nullable String high, Consumer<List<@Nullable Object>> consumer) {
    String lowStart = takeAsciiPrefix(low);
    if (lowStart.length() < low.length() && low.charAt(lowStart.length()) >= FIRST_NON_ASCII) {
      lowStart += FIRST_NON_ASCII;
    }
    String highStart = high == null ? "" : takeAsciiPrefix(high);
    consumer.accept(
        toBounds(lowStart, highStart.equals(high) ? high : Prefixes.findSuccessor(highStart)));
    for (int index = 0; index < lowStart.length(); index++) {
      // A composed character is not ASCII, so it exceeds an upper bound that is ASCII at this
      // index.
      if (index < highStart.length() && highStart.regionMatches(0, lowStart, 0, index)) {
        continue;
      }
      for (char base = '<'; base < lowStart.charAt(index); base++) {
        if (base <= '>' || Character.isLetter(base)) {
          String head = lowStart.substring(0, index) + base;
          consumer.accept(
              toBounds(head + Values.FIRST_COMBINING_MARK, Prefixes.findSuccessor(head)));
        }
      }
    }
    for (int index = 0; index < highStart.length(); index++) {
      for (int choice = 0; choice < Spellings.AMBIGUOUS_ASCII.length(); choice++) {
        char ascii = Spellings.AMBIGUOUS_ASCII.charAt(choice);
        if (ascii <= highStart.charAt(index)) {
          String head =
              highStart.substring(0, index)
                  + Compositions.listEquivalents(String.valueOf(ascii)).getLast();
          consumer.accept(toBounds(head, Prefixes.findSuccessor(head)));
        }
      }
    }
  }

  private static String takeAsciiPrefix(String text) {
    int length = 0;
    while (length < Math.min(text.length(), MAX_BOUND_LENGTH)
        && text.charAt(length) < FIRST_NON_ASCII) {
      length++;
    }
    return text.substring(0, length);
  }
}
