package org.peerquery.logic;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.peerquery.model.ValueFunction;

/** Each word of a converted value is a word of {@code term} or of {@code literals}. */
record WordSource(Term term, String literals) {
  /** Looks through the templates that split and reorder one text between its words. */
  static WordSource findSource(Term converted) {
    WordSource unchanged = new WordSource(converted, "");
    if (!(converted instanceof Term.Call call)) {
      return unchanged;
    }
    List<String> segments =
        switch (call.function()) {
          case ValueFunction.FormatText format -> format.segments();
          case ValueFunction.ParseText parse -> parse.segments();
          case ValueFunction.NullIf _ -> List.of();
          default -> null;
        };
    if (segments == null || !separatesWords(segments)) {
      return unchanged;
    }
    Set<Term> terms = new HashSet<>();
    List<String> literals = new ArrayList<>(segments);
    for (Term argument : call.arguments()) {
      WordSource source = findSource(argument);
      terms.add(source.term);
      literals.add(source.literals);
    }
    return terms.size() == 1
        ? new WordSource(terms.iterator().next(), String.join(" ", literals))
        : unchanged;
  }

  /** Returns a domain that holds {@code term} if the converted value has {@code words}. */
  Domain findDomain(List<WordPattern.Word> words) {
    List<String> spellings = Words.spellText(literals);
    List<WordPattern.Word> stored =
        words.stream().filter(word -> !word.occursIn(spellings)).toList();
    return stored.isEmpty()
        ? Domain.VALUES
        : Domain.ofPattern(new WordPattern(stored, /* negated= */ false));
  }

  private static boolean separatesWords(List<String> segments) {
    int last = segments.size() - 1;
    for (int index = 0; index <= last; index++) {
      String spelling = Words.spellText(segments.get(index)).getFirst();
      if ((index > 0 && index < last && spelling.isEmpty())
          || (index > 0 && !Words.isBoundary(spelling, 0))
          || (index < last && !Words.isBoundary(spelling, spelling.length() - 1))) {
        return false;
      }
    }
    return true;
  }
}
