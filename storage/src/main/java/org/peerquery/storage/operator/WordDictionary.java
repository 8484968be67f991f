package org.peerquery.storage.operator;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Words;

/**
 * The distinct texts of one column. It turns a {@code MATCH} into keys for the column's own index.
 * Immutable.
 *
 * <p>Each text has a signature, which is a 64-bit Bloom filter of its words and their prefixes. A
 * search scans the signatures, and decodes only the texts that pass.
 */
final class WordDictionary {
  private static final int PREFIX_LENGTH = 3;
  private static final int BYTES_PER_ENTRY = Long.BYTES + Integer.BYTES;

  private final byte[] texts;
  private final int[] endOffsets;
  private final long[] signatures;

  static final class Builder {
    private final ByteArrayOutputStream texts = new ByteArrayOutputStream();
    private int[] endOffsets = new int[256];
    private long[] signatures = new long[256];
    private int count;

    void addText(String text) {
      if (count == signatures.length) {
        signatures = Arrays.copyOf(signatures, 2 * count);
        endOffsets = Arrays.copyOf(endOffsets, 2 * count);
      }
      for (String spelling : Words.spellText(text)) {
        for (String word : Words.splitWords(spelling)) {
          signatures[count] |= computeSignature(word, false);
        }
      }
      texts.writeBytes(text.getBytes(StandardCharsets.UTF_8));
      endOffsets[count++] = texts.size();
    }

    long getByteCount() {
      return texts.size() + (long) count * BYTES_PER_ENTRY;
    }

    WordDictionary buildDictionary() {
      return new WordDictionary(
          texts.toByteArray(), Arrays.copyOf(endOffsets, count), Arrays.copyOf(signatures, count));
    }
  }

  private WordDictionary(byte[] texts, int[] endOffsets, long[] signatures) {
    this.texts = texts;
    this.endOffsets = endOffsets;
    this.signatures = signatures;
  }

  long getByteCount() {
    return texts.length + (long) signatures.length * BYTES_PER_ENTRY;
  }

  /** Returns the texts in {@code domain}, or null if there are more than {@code maxCount}. */
  @Nullable List<String> findTexts(Domain domain, int maxCount) {
    long[][] alternatives = listAlternatives(domain);
    List<String> matches = new ArrayList<>();
    for (int index = 0; index < signatures.length && matches.size() <= maxCount; index++) {
      if (hasOneOfEach(signatures[index], alternatives)) {
        int start = index == 0 ? 0 : endOffsets[index - 1];
        String text = new String(texts, start, endOffsets[index] - start, StandardCharsets.UTF_8);
        if (domain.contains(text)) {
          matches.add(text);
        }
      }
    }
    return matches.size() > maxCount ? null : matches;
  }

  /** Returns the signature of each spelling of each required word. */
  private static long[][] listAlternatives(Domain domain) {
    return domain.listRequiredWords().stream()
        .filter(word -> word.maxEditCount() == 0)
        .map(
            word ->
                word.spellings().stream()
                    .mapToLong(spelling -> computeSignature(spelling, word.isPrefix()))
                    .toArray())
        .toArray(long[][]::new);
  }

  private static boolean hasOneOfEach(long signature, long[][] alternatives) {
    for (long[] spellings : alternatives) {
      boolean hasWord = false;
      for (long bits : spellings) {
        hasWord |= (signature & bits) == bits;
      }
      if (!hasWord) {
        return false;
      }
    }
    return true;
  }

  private static long computeSignature(String word, boolean isPrefix) {
    return (word.length() < PREFIX_LENGTH ? 0 : selectBits(word.substring(0, PREFIX_LENGTH)))
        | (isPrefix ? 0 : selectBits(word));
  }

  private static long selectBits(String text) {
    long hash = text.hashCode() * 0x9E3779B97F4A7C15L;
    return 1L << (hash >>> 58) | 1L << (hash >>> 52);
  }
}
