package org.peerquery.logic;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What {@code MATCH} on a text that is built from several columns requires of them: each of {@code
 * wordDomains} contains at least one of {@code variables}. {@link DomainPushdown} cannot express
 * that with one domain for each variable.
 *
 * @param wordDomains the texts that have one word; longer words, which tend to be rarer, come first
 */
public record WordDisjunction(List<Integer> variables, List<Domain> wordDomains) {
  /** Returns null unless {@code domain} requires a word that several variables can supply. */
  public static @Nullable WordDisjunction findDisjunction(Term term, Domain domain) {
    List<WordPattern.Word> words = domain.listRequiredWords();
    if (words.isEmpty() || !(term instanceof Term.Call)) {
      return null;
    }
    WordSource source = WordSource.findSource(term);
    List<Integer> variables = new ArrayList<>();
    for (Term part : source.terms()) {
      if (!(part instanceof Term.Variable variable)) {
        return null;
      }
      variables.add(variable.index());
    }
    List<Domain> wordDomains =
        source.listStoredWords(words).stream()
            .sorted(Comparator.comparingInt(word -> -word.spellings().getFirst().length()))
            .map(word -> Domain.ofPattern(new WordPattern(List.of(word), /* negated= */ false)))
            .toList();
    return variables.size() < 2 || wordDomains.isEmpty()
        ? null
        : new WordDisjunction(variables, wordDomains);
  }

  /** Returns whether {@code excludesDomain} rules out one word for all {@code columns}. */
  public <T> boolean excludesColumns(List<T> columns, BiPredicate<T, Domain> excludesDomain) {
    for (Domain wordDomain : wordDomains) {
      boolean isExcluded = true;
      // Every column is tested, so that a peer learns of each that lacks a filter.
      for (T column : columns) {
        isExcluded &= excludesDomain.test(column, wordDomain);
      }
      if (isExcluded) {
        return true;
      }
    }
    return false;
  }
}
