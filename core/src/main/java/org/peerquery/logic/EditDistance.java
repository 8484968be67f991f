package org.peerquery.logic;

import java.util.Arrays;

/** An edit inserts, deletes or replaces a code point, or swaps two adjacent ones. */
public final class EditDistance {
  private EditDistance() {}

  /** The cost is exponential in {@code maxEditCount}, and linear in the lengths. */
  public static boolean isWithinEdits(String left, String right, int maxEditCount) {
    return Math.abs(left.length() - right.length()) <= 2 * maxEditCount
        && isWithinEdits(listCodePoints(left), 0, listCodePoints(right), 0, maxEditCount);
  }

  private static int[] listCodePoints(String text) {
    int[] codePoints = new int[text.codePointCount(0, text.length())];
    for (int index = 0, offset = 0; index < codePoints.length; index++) {
      codePoints[index] = text.codePointAt(offset);
      offset += Character.charCount(codePoints[index]);
    }
    return codePoints;
  }

  private static boolean isWithinEdits(
      int[] left, int leftStart, int[] right, int rightStart, int maxEditCount) {
    int commonLength =
        Arrays.mismatch(left, leftStart, left.length, right, rightStart, right.length);
    if (commonLength < 0) {
      return true;
    }
    int leftIndex = leftStart + commonLength;
    int rightIndex = rightStart + commonLength;
    int shorterRest = Math.min(left.length - leftIndex, right.length - rightIndex);
    int longerRest = Math.max(left.length - leftIndex, right.length - rightIndex);
    if (shorterRest == 0 || maxEditCount == 0 || longerRest - shorterRest > maxEditCount) {
      return longerRest <= maxEditCount;
    }
    int remainingCount = maxEditCount - 1;
    return isWithinEdits(left, leftIndex + 1, right, rightIndex + 1, remainingCount)
        || isWithinEdits(left, leftIndex + 1, right, rightIndex, remainingCount)
        || isWithinEdits(left, leftIndex, right, rightIndex + 1, remainingCount)
        || (shorterRest > 1
            && left[leftIndex] == right[rightIndex + 1]
            && left[leftIndex + 1] == right[rightIndex]
            && isWithinEdits(left, leftIndex + 2, right, rightIndex + 2, remainingCount));
  }
}
