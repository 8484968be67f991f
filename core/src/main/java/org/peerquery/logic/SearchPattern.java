package org.peerquery.logic;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.WordPattern.Word;
import org.peerquery.model.Condition;
import org.peerquery.model.TextNormalizer;

/**
 * The text of a {@code SEARCH}. Members know only {@link WordPattern}s on single columns, so they
 * return the candidates of {@link #listCandidateDomains}, which the coordinator then tests.
 */
public record SearchPattern(List<Alternative> alternatives) {
  /** Even with one searched column, a record can have any number of searched cells. */
  static final int RECORD_CELL_COUNT = Integer.MAX_VALUE;

  private static final String QUOTES = "\"“”„«»";

  /** Group 1 is the minus sign, group 2 a quoted text, and group 3 an unquoted one. */
  private static final Pattern TOKEN =
      Pattern.compile("(-?)(?:[%1$s]([^%1$s]*+)[%1$s]?|([^%1$s\\s]++))".formatted(QUOTES));

  /** The terms between two {@code OR}s. At least one of the lists has an element. */
  public record Alternative(List<Phrase> required, List<Phrase> excluded) {
    private Stream<Phrase> streamPhrases() {
      return Stream.concat(required.stream(), excluded.stream());
    }
  }

  /** One or more words that are consecutive in one cell. */
  public record Phrase(List<Word> words) {
    /** {@code textWords} is a result of {@link Words#listWords}. */
    public boolean occursIn(List<List<String>> textWords) {
      int lastStart = textWords.getFirst().size() - words.size();
      for (int start = 0; start <= lastStart; start++) {
        if (occursAt(textWords, start)) {
          return true;
        }
      }
      return false;
    }

    private boolean occursAt(List<List<String>> textWords, int start) {
      for (int index = 0; index < words.size(); index++) {
        Word word = words.get(index);
        if (!word.matchesWord(textWords.getFirst().get(start + index))
            && (textWords.size() == 1
                || !word.matchesWord(textWords.getLast().get(start + index)))) {
          return false;
        }
      }
      return true;
    }

    /** Returns the phrase that allows neither prefixes nor near spellings. */
    public Phrase requireExactWords() {
      return new Phrase(words.stream().map(word -> new Word(word.spellings(), false)).toList());
    }

    /** Longer words tend to be rarer. No summary excludes a near spelling. */
    private int estimateRarity() {
      return words.stream()
          .filter(word -> word.maxEditCount() == 0)
          .mapToInt(word -> 2 * word.spellings().getFirst().length() - (word.isPrefix() ? 1 : 0))
          .sum();
    }
  }

  /** Accepts every text. One without a word has no alternative, and so finds nothing. */
  public static SearchPattern parsePattern(String text) {
    List<Alternative> alternatives = new ArrayList<>();
    alternatives.add(new Alternative(new ArrayList<>(), new ArrayList<>()));
    Matcher token = TOKEN.matcher(TextNormalizer.normalizeText(text, Normalizer.Form.NFKC));
    while (token.find()) {
      boolean isQuoted = token.group(2) != null;
      List<Word> words = WordPattern.parseWords(token.group(isQuoted ? 2 : 3), true);
      Alternative current = alternatives.getLast();
      if (token.group().equals("OR")) {
        alternatives.add(new Alternative(new ArrayList<>(), new ArrayList<>()));
      } else if (!token.group(1).isEmpty() && !words.isEmpty()) {
        current.excluded.add(new Phrase(words));
      } else if (isQuoted && !words.isEmpty()) {
        current.required.add(new Phrase(words));
      } else {
        words.forEach(word -> current.required.add(new Phrase(List.of(word))));
      }
    }
    alternatives.removeIf(each -> each.required.isEmpty() && each.excluded.isEmpty());
    return new SearchPattern(List.copyOf(alternatives));
  }

  /** Lists the distinct phrases that some alternative requires. */
  public List<Phrase> listRequiredPhrases() {
    return alternatives.stream().flatMap(each -> each.required.stream()).distinct().toList();
  }

  /** Lists the distinct required and excluded phrases. */
  public List<Phrase> listPhrases() {
    return alternatives.stream().flatMap(Alternative::streamPhrases).distinct().toList();
  }

  /** Returns the terms of {@code text} that begin with a minus sign, as a text of their own. */
  public static String extractExclusions(String text) {
    return TOKEN
        .matcher(TextNormalizer.normalizeText(text, Normalizer.Form.NFKC))
        .results()
        .map(MatchResult::group)
        .filter(token -> parsePattern(token).hasExclusions())
        .collect(Collectors.joining(" "));
  }

  public int countWords() {
    return alternatives.stream()
        .flatMap(Alternative::streamPhrases)
        .mapToInt(phrase -> phrase.words.size())
        .sum();
  }

  public boolean hasExclusions() {
    return alternatives.stream().anyMatch(each -> !each.excluded.isEmpty());
  }

  /** Returns whether each candidate of a search in {@code columnCount} columns is a match. */
  public boolean hasExactCandidates(int columnCount) {
    return alternatives.stream()
        .allMatch(
            each ->
                each.streamPhrases().allMatch(phrase -> phrase.words.size() == 1)
                    && (columnCount == 1
                        || (each.required.size() == 1 && each.excluded.isEmpty())));
  }

  /**
   * Returns domains such that each candidate of {@code search} has one of its searched cells in one
   * of them, or null if all rows are candidates.
   */
  public static @Nullable List<Domain> findCandidateDomains(Condition.Search search) {
    SearchPattern pattern = parsePattern(search.text());
    List<Alternative> alternatives = pattern.alternatives;
    return switch (search.mode()) {
      case ROW -> pattern.listCandidateDomains(search.operands().size());
      case RECORD ->
          alternatives.stream().anyMatch(each -> each.required.isEmpty())
              ? null
              : pattern.listCandidateDomains(RECORD_CELL_COUNT);
      case ANY_EXCLUDED_PHRASE ->
          listDomains(alternatives.stream().flatMap(each -> each.excluded.stream()).toList());
      case ANY_PHRASE -> listDomains(pattern.listPhrases());
    };
  }

  private static List<Domain> listDomains(List<Phrase> phrases) {
    return new SearchPattern(
            phrases.stream()
                .distinct()
                .map(each -> new Alternative(List.of(each), List.of()))
                .toList())
        .listCandidateDomains(1);
  }

  /** Returns domains such that each matching row has one of its searched cells in one of them. */
  public List<Domain> listCandidateDomains(int columnCount) {
    List<Domain> domains = new ArrayList<>();
    List<String> soleSpellings = new ArrayList<>();
    for (Alternative alternative : alternatives) {
      List<WordPattern> patterns = listCandidatePatterns(alternative, columnCount);
      Word sole = findSoleWord(patterns);
      if (sole == null) {
        domains.add(new Domain(false, Domain.VALUES.intervals(), List.copyOf(patterns)));
      } else {
        soleSpellings.addAll(sole.spellings());
      }
    }
    if (!soleSpellings.isEmpty()) {
      // Alternatives of one whole word become the spellings of one word, and so take one request.
      Word union =
          new Word(
              soleSpellings.stream()
                  .distinct()
                  .sorted(Comparator.comparingInt(String::length))
                  .toList(),
              false);
      domains.add(Domain.ofPattern(new WordPattern(List.of(union), /* negated= */ false)));
    }
    return domains;
  }

  /** With several columns, only the words of one phrase are known to be in the same cell. */
  private static List<WordPattern> listCandidatePatterns(Alternative alternative, int columnCount) {
    List<WordPattern> patterns = new ArrayList<>();
    List<Word> words =
        alternative.required.stream()
            .sorted(
                Comparator.comparingInt(phrase -> columnCount == 1 ? 0 : -phrase.estimateRarity()))
            .limit(columnCount == 1 ? Long.MAX_VALUE : 1)
            .flatMap(phrase -> phrase.words.stream())
            .distinct()
            .toList();
    if (!words.isEmpty()) {
      patterns.add(new WordPattern(words, /* negated= */ false));
    }
    for (Phrase phrase : alternative.excluded) {
      if (columnCount == 1 && phrase.words.size() == 1) {
        patterns.add(new WordPattern(phrase.words, /* negated= */ true));
      }
    }
    return patterns;
  }

  private static @Nullable Word findSoleWord(List<WordPattern> patterns) {
    if (patterns.size() != 1
        || patterns.getFirst().negated()
        || patterns.getFirst().words().size() != 1) {
      return null;
    }
    Word word = patterns.getFirst().words().getFirst();
    return word.isPrefix() || word.maxEditCount() > 0 ? null : word;
  }
}
