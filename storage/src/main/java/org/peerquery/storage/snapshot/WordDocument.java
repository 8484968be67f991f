package org.peerquery.storage.snapshot;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import org.peerquery.logic.Words;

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

  /** The characters of the texts whose words were added. */
  private int textLength;

  private boolean isTruncated;

  void clear() {
    size = 0;
    textLength = 0;
    isTruncated = false;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Returns whether a text exceeded {@link WordIndex#MAX_DOCUMENT_LENGTH}. */
  boolean isTruncated() {
    return isTruncated;
  }

  /** Adds the words of {@code text}, and returns its length in characters. Both are in UTF-8. */
  int addText(byte[] tag, byte[] text) {
    String decoded = isAscii(text) ? null : new String(text, StandardCharsets.UTF_8);
    int length = decoded == null ? text.length : decoded.length();
    if (length > WordIndex.MAX_DOCUMENT_LENGTH - textLength) {
      isTruncated = true;
      beginWord(tag, 0);
      return length;
    }
    textLength += length;
    if (decoded == null) {
      addAsciiWords(tag, text);
    } else {
      for (String spelling : Words.spellText(decoded)) {
        for (String word : Words.splitWords(spelling)) {
          addWord(tag, word);
        }
      }
    }
    return length;
  }

  /** Returns the words, each after a space. A word can repeat. */
  byte[] toBytes() {
    return Arrays.copyOf(buffer, size);
  }

  Set<String> listDistinctWords() {
    return new LinkedHashSet<>(
        Words.splitWords(new String(buffer, 0, size, StandardCharsets.UTF_8)));
  }

  /** Creates no string, which took a third of the time of a word index. */
  private void addAsciiWords(byte[] tag, byte[] text) {
    for (int start = 0, end = 0; end <= text.length; end++) {
      if (end < text.length && ASCII_SPELLINGS[text[end]] != Words.SEPARATOR) {
        continue;
      }
      if (end > start) {
        int wordEnd = end - start > WordIndex.MAX_WORD_LENGTH ? start : end;
        beginWord(tag, wordEnd - start);
        for (int index = start; index < wordEnd; index++) {
          buffer[size++] = ASCII_SPELLINGS[text[index]];
        }
      }
      start = end + 1;
    }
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
    buffer[size++] = Words.SEPARATOR;
    for (byte each : tag) {
      buffer[size++] = each;
    }
  }

  private static boolean isAscii(byte[] text) {
    for (byte each : text) {
      if (each < 0) {
        return false;
      }
    }
    return true;
  }
}
