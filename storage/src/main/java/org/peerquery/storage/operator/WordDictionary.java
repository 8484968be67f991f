package org.peerquery.storage.operator;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Words;
import org.peerquery.storage.scheduler.WorkBudget;

/**
 * The texts of one column: either the distinct ones, which are keys for the column's own index, or
 * that of each row with its row id. It finds those of a {@code MATCH}. Immutable.
 *
 * <p>Each text has a signature, which is a Bloom filter of its words and their prefixes, with one
 * 64-bit block for a few words. A search scans the signatures, and decodes only the texts that
 * pass.
 */
final class WordDictionary {
  private static final int PREFIX_LENGTH = 3;

  /** A block then passes about one absent word in 500. */
  private static final int WORDS_PER_BLOCK = 4;

  /** After a longer run of deleted texts, all later signatures are computed again. */
  private static final int MAX_SKIPPED_COUNT = 64;

  /** The bits that a word sets in the block that {@code blockHash} selects. */
  private record WordBits(int blockHash, long bits) {
    static WordBits hashWord(String word, boolean isPrefix) {
      long prefixHash = hashText(word.substring(0, Math.min(word.length(), PREFIX_LENGTH)));
      return new WordBits(
          (int) (prefixHash >>> 32) & Character.MAX_VALUE,
          (word.length() < PREFIX_LENGTH ? 0 : selectBits(prefixHash))
              | (isPrefix ? 0 : selectBits(hashText(word + " "))));
    }

    int selectBlock(int blockCount) {
      return (int) ((long) blockHash * blockCount >>> Character.SIZE);
    }

    private static long hashText(String text) {
      return text.hashCode() * 0x9E3779B97F4A7C15L;
    }

    private static long selectBits(long hash) {
      return 1L << (hash >>> 58) | 1L << (hash >>> 52);
    }
  }

  private final byte[] texts;
  private final long[] blocks;

  /** By entry, and for the end of the last, the offsets in {@code texts} and {@code blocks}. */
  private final int[] textOffsets;

  private final int[] blockOffsets;
  private final long @Nullable [] rowIds;

  static final class Builder {
    private final @Nullable WordDictionary previous;
    private final ByteArrayOutputStream texts = new ByteArrayOutputStream();
    private final LongStream.Builder blocks = LongStream.builder();
    private final IntStream.Builder textOffsets = IntStream.builder().add(0);
    private final IntStream.Builder blockOffsets = IntStream.builder().add(0);
    private final LongStream.@Nullable Builder rowIds;
    private int entryCount;
    private int blockCount;
    private int previousIndex;

    /**
     * @param previous that of an earlier state. Its texts come in about the same order, and copying
     *     their signatures takes a fraction of the time to spell them.
     */
    Builder(@Nullable WordDictionary previous, boolean hasRowIds) {
      this.previous = previous;
      this.rowIds = hasRowIds ? LongStream.builder() : null;
    }

    void addText(String text, long rowId) {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      int knownIndex = previous == null ? -1 : previous.findText(bytes, previousIndex);
      long[] signature;
      if (previous != null && knownIndex >= 0) {
        signature = previous.copySignature(knownIndex);
        previousIndex = knownIndex + 1;
      } else {
        signature = computeSignature(text);
      }
      for (long block : signature) {
        blocks.add(block);
      }
      blockCount += signature.length;
      blockOffsets.add(blockCount);
      texts.writeBytes(bytes);
      textOffsets.add(texts.size());
      if (rowIds != null) {
        rowIds.add(rowId);
      }
      entryCount++;
    }

    long getByteCount() {
      return countBytes(texts.size(), blockCount, entryCount, rowIds != null);
    }

    WordDictionary buildDictionary() {
      return new WordDictionary(this);
    }
  }

  private WordDictionary(Builder builder) {
    texts = builder.texts.toByteArray();
    blocks = builder.blocks.build().toArray();
    textOffsets = builder.textOffsets.build().toArray();
    blockOffsets = builder.blockOffsets.build().toArray();
    rowIds = builder.rowIds == null ? null : builder.rowIds.build().toArray();
  }

  long getByteCount() {
    return countBytes(texts.length, blocks.length, getEntryCount(), rowIds != null);
  }

  boolean hasRowIds() {
    return rowIds != null;
  }

  /**
   * Returns the row id, or else the text, of each entry in {@code domain}. Returns null if there
   * are more than {@code maxCount}.
   */
  @Nullable List<Object> findKeys(Domain domain, int maxCount, WorkBudget budget) {
    WordBits[][] alternatives = listAlternatives(domain);
    List<Object> matches = new ArrayList<>();
    for (int index = 0; index < getEntryCount() && matches.size() <= maxCount; index++) {
      if (hasOneOfEach(index, alternatives)) {
        budget.chargeRows(1);
        int start = textOffsets[index];
        String text =
            new String(texts, start, textOffsets[index + 1] - start, StandardCharsets.UTF_8);
        if (domain.contains(text)) {
          matches.add(rowIds == null ? text : (Object) rowIds[index]);
        }
      }
    }
    return matches.size() > maxCount ? null : matches;
  }

  private int getEntryCount() {
    return textOffsets.length - 1;
  }

  /** Returns the index of {@code text} among the entries from {@code firstIndex} on, or -1. */
  private int findText(byte[] text, int firstIndex) {
    int endIndex = Math.min(getEntryCount(), firstIndex + MAX_SKIPPED_COUNT);
    for (int index = firstIndex; index < endIndex; index++) {
      if (Arrays.equals(text, 0, text.length, texts, textOffsets[index], textOffsets[index + 1])) {
        return index;
      }
    }
    return -1;
  }

  private long[] copySignature(int index) {
    return Arrays.copyOfRange(blocks, blockOffsets[index], blockOffsets[index + 1]);
  }

  private boolean hasOneOfEach(int index, WordBits[][] alternatives) {
    int firstBlock = blockOffsets[index];
    int blockCount = blockOffsets[index + 1] - firstBlock;
    for (WordBits[] spellings : alternatives) {
      boolean hasWord = false;
      for (WordBits word : spellings) {
        hasWord |= (word.bits & ~blocks[firstBlock + word.selectBlock(blockCount)]) == 0;
      }
      if (!hasWord) {
        return false;
      }
    }
    return true;
  }

  /** Returns the bits of each spelling of each required word. */
  private static WordBits[][] listAlternatives(Domain domain) {
    return domain.listRequiredWords().stream()
        .filter(word -> word.maxEditCount() == 0)
        .map(
            word ->
                word.spellings().stream()
                    .map(spelling -> WordBits.hashWord(spelling, word.isPrefix()))
                    .toArray(WordBits[]::new))
        .toArray(WordBits[][]::new);
  }

  private static long[] computeSignature(String text) {
    Set<String> words = new HashSet<>();
    Words.spellText(text).forEach(spelling -> words.addAll(Words.splitWords(spelling)));
    long[] signature = new long[Math.max(1, Math.ceilDiv(words.size(), WORDS_PER_BLOCK))];
    for (String word : words) {
      WordBits hashed = WordBits.hashWord(word, /* isPrefix= */ false);
      signature[hashed.selectBlock(signature.length)] |= hashed.bits;
    }
    return signature;
  }

  private static long countBytes(
      int textByteCount, int blockCount, int entryCount, boolean hasRowIds) {
    return textByteCount
        + (long) Long.BYTES * blockCount
        + (long) entryCount * (2 * Integer.BYTES + (hasRowIds ? Long.BYTES : 0));
  }
}
