package org.peerquery.logic;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.peerquery.model.TextNormalizer;

/** A {@code MATCH} test, or its negation. No text has the words of a pattern without any. */
public record WordPattern(List<Word> words, boolean negated) implements TextPattern {
  public static final int MAX_EDIT_COUNT = 2;

  /** A shorter word allows one edit, unless its pattern gives a number. */
  private static final int MIN_LENGTH_FOR_TWO_EDITS = 9;

  private static final Pattern PREFIX_MARK = Pattern.compile("\\*");
  private static final Pattern PREFIX_OR_NEAR_MARK =
      Pattern.compile("\\*|(?<=[\\p{L}\\p{N}\\p{M}])~(?:[0-9](?![0-9]))?");

  /**
   * A word of a pattern. A word of a text matches if it shares one of the {@linkplain Words
   * spellings}, of which the longest is last.
   *
   * @param maxEditCount the {@link EditDistance} that a near spelling may have. If it is positive,
   *     no index or summary may be probed for {@code spellings}.
   */
  public record Word(List<String> spellings, boolean isPrefix, int maxEditCount) {
    public Word {
      spellings = List.copyOf(spellings);
    }

    public Word(List<String> spellings, boolean isPrefix) {
      this(spellings, isPrefix, 0);
    }

    /** {@code textWord} is one spelling of one word. */
    boolean matchesWord(String textWord) {
      for (String spelling : spellings) {
        if (maxEditCount > 0
            ? EditDistance.isWithinEdits(spelling, textWord, maxEditCount)
            : isPrefix ? textWord.startsWith(spelling) : textWord.equals(spelling)) {
          return true;
        }
      }
      return false;
    }

    /** {@code textSpellings} is a result of {@link Words#spellText}. */
    boolean occursIn(List<String> textSpellings) {
      if (maxEditCount > 0) {
        return textSpellings.stream()
            .anyMatch(text -> Words.splitWords(text).stream().anyMatch(this::matchesWord));
      }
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
    String normalized = TextNormalizer.normalizeText(pattern, Normalizer.Form.NFKC);
    return new WordPattern(parseWords(normalized, false).stream().distinct().toList(), negated);
  }

  /** Lists the words of {@code pattern}, which is in NFKC, in order. */
  static List<Word> parseWords(String pattern, boolean allowsNearWords) {
    List<Word> words = new ArrayList<>();
    String[] parts =
        (allowsNearWords ? PREFIX_OR_NEAR_MARK : PREFIX_MARK).splitWithDelimiters(pattern, -1);
    for (int partIndex = 0; partIndex < parts.length; partIndex += 2) {
      List<String> spellings = Words.spellText(parts[partIndex]);
      List<String> first = Words.splitWords(spellings.getFirst());
      List<String> second = Words.splitWords(spellings.getLast());
      boolean endsInMark =
          partIndex < parts.length - 1
              && !Words.isBoundary(spellings.getFirst(), spellings.getFirst().length() - 1);
      for (int index = 0; index < first.size(); index++) {
        String mark = endsInMark && index == first.size() - 1 ? parts[partIndex + 1] : "";
        words.add(
            new Word(
                Stream.of(first.get(index), second.get(index)).distinct().toList(),
                mark.equals("*"),
                mark.startsWith("~") ? computeEditCount(first.get(index), mark) : 0));
      }
    }
    return words;
  }

  private static int computeEditCount(String spelling, String mark) {
    int length = spelling.codePointCount(0, spelling.length());
    int requestedCount =
        mark.length() > 1 ? mark.charAt(1) - '0' : length < MIN_LENGTH_FOR_TWO_EDITS ? 1 : 2;
    return Math.min(requestedCount, MAX_EDIT_COUNT);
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
        .map(
            word ->
                String.join("/", word.spellings)
                    + (word.isPrefix ? "*" : word.maxEditCount > 0 ? "~" : ""))
        .collect(Collectors.joining(" "));
  }
}
