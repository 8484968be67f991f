package org.peerquery.logic;

import java.text.Normalizer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.peerquery.model.TextNormalizer;

/** A {@code MATCH} test, or its negation. No text has the words of a pattern without any. */
public record WordPattern(List<Word> words, boolean negated) implements TextPattern {
  /** A word of a pattern, with its one or two {@linkplain Words spellings}. */
  public record Word(List<String> spellings, boolean isPrefix) {
    public Word {
      spellings = List.copyOf(spellings);
    }

    /** {@code textSpellings} is a result of {@link Words#spellText}. */
    boolean occursIn(List<String> textSpellings) {
      for (String text : textSpellings) {
        for (String spelling : spellings) {
          for (int start = TextSearch.findFirstIndex(text, spelling, 0);
              start >= 0;
              start = findInLaterWord(text, spelling, start)) {
            if (Words.isBoundary(text, start - 1)
                && (isPrefix || Words.isBoundary(text, start + spelling.length()))) {
              return true;
            }
          }
        }
      }
      return false;
    }

    private static int findInLaterWord(String text, String spelling, int index) {
      int separatorIndex = text.indexOf(Words.SEPARATOR, index);
      return separatorIndex < 0
          ? -1
          : TextSearch.findFirstIndex(text, spelling, separatorIndex + 1);
    }
  }

  public WordPattern {
    words = List.copyOf(words);
  }

  /** Parses words, of which one before {@code *} is a prefix. */
  public static WordPattern parsePattern(String pattern, boolean negated) {
    Set<Word> words = new LinkedHashSet<>();
    String[] parts = TextNormalizer.normalizeText(pattern, Normalizer.Form.NFKC).split("\\*", -1);
    for (int partIndex = 0; partIndex < parts.length; partIndex++) {
      List<String> spellings = Words.spellText(parts[partIndex]);
      List<String> first = Words.splitWords(spellings.getFirst());
      List<String> second = Words.splitWords(spellings.getLast());
      boolean endsInPrefix =
          partIndex < parts.length - 1
              && !Words.isBoundary(spellings.getFirst(), spellings.getFirst().length() - 1);
      for (int index = 0; index < first.size(); index++) {
        words.add(
            new Word(
                Stream.of(first.get(index), second.get(index)).distinct().toList(),
                endsInPrefix && index == first.size() - 1));
      }
    }
    return new WordPattern(List.copyOf(words), negated);
  }

  @Override
  public boolean matches(String text) {
    List<String> spellings = Words.spellText(text);
    for (Word word : words) {
      if (!word.occursIn(spellings)) {
        return negated;
      }
    }
    return words.isEmpty() == negated;
  }

  /**
   * Returns the words, with {@code /} between the spellings of one. This text has all the words.
   */
  public String formatWords() {
    return words.stream()
        .map(word -> String.join("/", word.spellings) + (word.isPrefix ? "*" : ""))
        .collect(Collectors.joining(" "));
  }
}
