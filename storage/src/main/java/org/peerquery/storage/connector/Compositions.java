package org.peerquery.storage.connector;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.peerquery.model.Values;

/**
 * Inverts the JDK's canonical decomposition for single segments of {@link Spellings}. Thread-safe.
 */
final class Compositions {
  /** Unicode has no canonical decomposition above the supplementary ideographic plane. */
  private static final int CODE_POINT_LIMIT = 0x30000;

  private static final int BLOCK_SIZE = 128;
  private static final int MAX_SEGMENT_LENGTH = 6;
  private static final int MAX_CACHED_SEGMENTS = 1024;

  private static final Map<String, List<String>> EQUIVALENTS = new ConcurrentHashMap<>();
  private static final Map<String, List<String>> STARTS = new ConcurrentHashMap<>();

  /** The code points that follow the first in some decomposition. */
  private static final BitSet TRAILING = new BitSet();

  /** Sorted pairs: the first code point of a decomposition, then the code point that has it. */
  private static final long[] COMPOSITES = indexComposites();

  private Compositions() {}

  static boolean continuesSegment(int codePoint) {
    int first = decomposeText(Character.toString(codePoint)).codePointAt(0);
    int type = Character.getType(first);
    return type == Character.NON_SPACING_MARK
        || type == Character.COMBINING_SPACING_MARK
        || TRAILING.get(first);
  }

  /** Returns every spelling of {@code segment}, or none if it is too long to enumerate. */
  static List<String> listEquivalents(String segment) {
    return getCached(EQUIVALENTS, segment, Compositions::computeEquivalents);
  }

  /**
   * Returns each character that can start a text whose NFC form starts with {@code segment}, or
   * none if the segment has no base character.
   */
  static List<String> listStarts(String segment) {
    return getCached(STARTS, segment, Compositions::computeStarts);
  }

  private static List<String> getCached(
      Map<String, List<String>> cache, String segment, Function<String, List<String>> computation) {
    if (segment.length() > MAX_SEGMENT_LENGTH) {
      return List.of();
    }
    List<String> cached = cache.get(segment);
    if (cached == null) {
      if (cache.size() >= MAX_CACHED_SEGMENTS) {
        cache.clear();
      }
      cached = computation.apply(segment);
      cache.put(segment, cached);
    }
    return cached;
  }

  private static List<String> computeEquivalents(String segment) {
    String decomposed = decomposeText(segment);
    Set<String> equivalents = new TreeSet<>();
    if (decomposed.length() <= MAX_SEGMENT_LENGTH) {
      collectEquivalents(decomposed, "", decomposed, equivalents);
    }
    return List.copyOf(equivalents);
  }

  /**
   * Extends {@code head} by each character that leaves it and the rest equivalent to {@code
   * decomposed}.
   */
  private static void collectEquivalents(
      String decomposed, String head, String remaining, Set<String> equivalents) {
    if (remaining.isEmpty()) {
      equivalents.add(head);
    }
    for (int codePoint : remaining.codePoints().distinct().toArray()) {
      for (String next : listCharactersStartingWith(codePoint)) {
        String rest = removeCodePoints(remaining, decomposeText(next));
        if (decomposeText(head + next + rest).equals(decomposed)) {
          collectEquivalents(decomposed, head + next, rest, equivalents);
        }
      }
    }
  }

  private static List<String> computeStarts(String segment) {
    if (continuesSegment(segment.codePointAt(0))) {
      return List.of();
    }
    String decomposed = decomposeText(segment);
    return listCharactersStartingWith(decomposed.codePointAt(0)).stream()
        .filter(
            start ->
                Values.normalizeText(start + removeCodePoints(decomposed, decomposeText(start)))
                        .codePointAt(0)
                    == segment.codePointAt(0))
        .toList();
  }

  private static List<String> listCharactersStartingWith(int codePoint) {
    List<String> characters = new ArrayList<>(List.of(Character.toString(codePoint)));
    for (int index = -Arrays.binarySearch(COMPOSITES, (long) codePoint << 32) - 1;
        index < COMPOSITES.length && COMPOSITES[index] >> 32 == codePoint;
        index++) {
      characters.add(Character.toString((int) COMPOSITES[index]));
    }
    return characters;
  }

  private static String removeCodePoints(String text, String removed) {
    StringBuilder rest = new StringBuilder(text);
    removed
        .codePoints()
        .mapToObj(Character::toString)
        .forEach(
            character -> {
              int index = rest.indexOf(character);
              if (index >= 0) {
                rest.delete(index, index + character.length());
              }
            });
    return rest.toString();
  }

  private static long[] indexComposites() {
    LongStream.Builder pairs = LongStream.builder();
    int[] block = new int[BLOCK_SIZE];
    for (int start = 0; start < CODE_POINT_LIMIT; start += BLOCK_SIZE) {
      for (int index = 0; index < BLOCK_SIZE; index++) {
        block[index] = start + index;
      }
      if (Normalizer.isNormalized(new String(block, 0, BLOCK_SIZE), Normalizer.Form.NFD)) {
        continue;
      }
      for (int codePoint : block) {
        String decomposed = decomposeText(Character.toString(codePoint));
        if (decomposed.codePointAt(0) != codePoint) {
          pairs.add((long) decomposed.codePointAt(0) << 32 | codePoint);
          for (int index = decomposed.offsetByCodePoints(0, 1);
              index < decomposed.length();
              index = decomposed.offsetByCodePoints(index, 1)) {
            TRAILING.set(decomposed.codePointAt(index));
          }
        }
      }
    }
    long[] sorted = pairs.build().toArray();
    Arrays.sort(sorted);
    return sorted;
  }

  private static String decomposeText(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFD);
  }
}
