package org.peerquery.storage.snapshot;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import org.peerquery.logic.Words;
import org.peerquery.storage.bulk.PostingSorter;

/**
 * The tagged words of one row, as the text that a {@link WordIndex} passes to FTS5. Used by one
 * thread.
 */
final class WordDocument {
  private static final int INITIAL_BYTES = 1 << 10;

  /** By ASCII code, the one character of its spelling. */
  private static final byte[] ASCII_SPELLINGS = new byte[128];

  static {
    for (int code = 0; code < ASCII_SPELLINGS.length; code++) {
      ASCII_SPELLINGS[code] = (byte) Words.spellText(Character.toString(code)).getFirst().charAt(0);
    }
  }

  private byte[] buffer = new byte[INITIAL_BYTES];
  private int size;

  /** The offset of the separator before each word. */
  private int[] wordOffsets = new int[INITIAL_BYTES];

  private int wordCount;

  /** The characters of the texts whose words were added. */
  private int textLength;

  private boolean isTruncated;

  void clear() {
    size = 0;
    wordCount = 0;
    textLength = 0;
    isTruncated = false;
  }

  /** Returns whether a text exceeded {@link WordIndex#MAX_DOCUMENT_LENGTH}. */
  boolean isTruncated() {
    return isTruncated;
  }

  /** Adds the words of {@code text}, and returns its length in characters. Both are in UTF-8. */
  int addText(byte[] tag, byte[] text) {
    if (text.length <= WordIndex.MAX_DOCUMENT_LENGTH - textLength && addAsciiWords(tag, text)) {
      textLength += text.length;
      return text.length;
    }
    String decoded = new String(text, StandardCharsets.UTF_8);
    int length = decoded.length();
    if (length > WordIndex.MAX_DOCUMENT_LENGTH - textLength) {
      isTruncated = true;
      beginWord(tag, 0);
      return length;
    }
    textLength += length;
    for (String spelling : Words.spellText(decoded)) {
      for (String word : Words.splitWords(spelling)) {
        addWord(tag, word);
      }
    }
    return length;
  }

  /** Adds each word after a space to {@code sorter}, and returns their count. A word can repeat. */
  int addKeys(PostingSorter sorter) {
    for (int index = 0; index < wordCount; index++) {
      int end = index + 1 < wordCount ? wordOffsets[index + 1] : size;
      sorter.addKey(buffer, wordOffsets[index], end - wordOffsets[index]);
    }
    return wordCount;
  }

  Set<String> listDistinctWords() {
    return new LinkedHashSet<>(
        Words.splitWords(new String(buffer, 0, size, StandardCharsets.UTF_8)));
  }

  /** Creates no string. Returns false, and adds nothing, unless {@code text} is in ASCII. */
  private boolean addAsciiWords(byte[] tag, byte[] text) {
    int initialSize = size;
    int initialWordCount = wordCount;
    byte[] spellings = ASCII_SPELLINGS;
    for (int index = 0; index < text.length; index++) {
      if (text[index] >= 0 && spellings[text[index]] != Words.SEPARATOR) {
        beginWord(tag, text.length - index);
        byte[] target = buffer;
        int end = size;
        for (byte code;
            index < text.length
                && (code = text[index]) >= 0
                && (code = spellings[code]) != Words.SEPARATOR;
            index++) {
          target[end++] = code;
        }
        size = end - size > WordIndex.MAX_WORD_LENGTH ? size : end;
      }
      if (index < text.length && text[index] < 0) {
        size = initialSize;
        wordCount = initialWordCount;
        return false;
      }
    }
    return true;
  }

  private void addWord(byte[] tag, String word) {
    byte[] bytes =
        (word.length() > WordIndex.MAX_WORD_LENGTH ? "" : word).getBytes(StandardCharsets.UTF_8);
    beginWord(tag, bytes.length);
    System.arraycopy(bytes, 0, buffer, size, bytes.length);
    size += bytes.length;
  }

  private void beginWord(byte[] tag, int wordByteCount) {
    int requiredBytes = size + 1 + tag.length + wordByteCount;
    if (requiredBytes > buffer.length) {
      buffer = Arrays.copyOf(buffer, 2 * requiredBytes);
    }
    if (wordCount == wordOffsets.length) {
      wordOffsets = Arrays.copyOf(wordOffsets, 2 * wordCount);
    }
    wordOffsets[wordCount++] = size;
    buffer[size++] = Words.SEPARATOR;
    for (byte each : tag) {
      buffer[size++] = each;
    }
  }
}
