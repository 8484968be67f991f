package org.peerquery.storage.connector;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import org.peerquery.model.TextNormalizer;
import org.peerquery.model.Values;

/**
 * Enumerates the canonically equivalent spellings of text, so that an index over text as it is
 * stored finds all that reads as one NFC value. Even ASCII has several: K can be the Kelvin sign.
 *
 * <p>Text splits into segments, each a base character with what can combine with it. Segments
 * normalize independently, so the spellings of the text are the product of theirs. Thread-safe.
 *
 * @param complete whether {@code texts} are whole spellings, and not prefixes that cover them
 */
record Spellings(List<String> texts, boolean complete) {
  /** The ASCII characters that are the NFC form of another character. */
  static final String AMBIGUOUS_ASCII = "K;`";

  private static final int MAX_SPELLINGS = 32;

  static Spellings listSpellings(String text) {
    return expandSegments(text, false);
  }

  /** Returns only the NFC {@code text} and its NFD form. */
  static Spellings listNormalForms(String text) {
    String decomposed = TextNormalizer.normalizeText(text, Normalizer.Form.NFD);
    return new Spellings(decomposed.equals(text) ? List.of(text) : List.of(text, decomposed), true);
  }

  /** Returns prefixes, one of which starts each text whose NFC form starts with {@code prefix}. */
  static List<String> listPrefixes(String prefix) {
    return expandSegments(prefix, true).texts;
  }

  private static Spellings expandSegments(String text, boolean extendsLastSegment) {
    List<String> heads = List.of("");
    int copiedLength = 0;
    for (int start = 0, end; start < text.length(); start = end) {
      end = findSegmentEnd(text, start);
      char first = text.charAt(start);
      if (end == start + 1 && first < 0x80 && AMBIGUOUS_ASCII.indexOf(first) < 0) {
        continue;
      }
      String segment = text.substring(start, end);
      List<String> variants =
          extendsLastSegment && end == text.length()
              ? Compositions.listStarts(segment)
              : Compositions.listEquivalents(segment);
      String unambiguous = text.substring(copiedLength, start);
      if (variants.isEmpty() || heads.size() * variants.size() > MAX_SPELLINGS) {
        return new Spellings(appendVariants(heads, unambiguous, List.of("")), false);
      }
      heads = appendVariants(heads, unambiguous, variants);
      copiedLength = end;
    }
    return new Spellings(
        copiedLength == 0
            ? List.of(text)
            : appendVariants(heads, text.substring(copiedLength), List.of("")),
        true);
  }

  private static int findSegmentEnd(String text, int start) {
    int end = start + Character.charCount(text.codePointAt(start));
    while (end < text.length()
        && text.charAt(end) >= Values.FIRST_COMBINING_MARK
        && Compositions.continuesSegment(text.codePointAt(end))) {
      end += Character.charCount(text.codePointAt(end));
    }
    return end;
  }

  private static List<String> appendVariants(
      List<String> heads, String infix, List<String> variants) {
    List<String> texts = new ArrayList<>(heads.size() * variants.size());
    for (String head : heads) {
      for (String variant : variants) {
        texts.add(head.concat(infix).concat(variant));
      }
    }
    return texts;
  }
}
