package org.peerquery.logic;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueFunction;

/** Each word of a converted value is a word of one of {@code terms}, or of {@code literals}. */
record WordSource(Set<Term> terms, String literals) {
  /** Looks through the functions that split, reorder and combine texts between their words. */
  static WordSource findSource(Term converted) {
    List<Term> arguments = new ArrayList<>();
    List<String> segments = converted instanceof Term.Call call ? splitCall(call, arguments) : null;
    if (segments == null || !separatesWords(segments)) {
      return new WordSource(Set.of(converted), "");
    }
    Set<Term> terms = new LinkedHashSet<>();
    List<String> literals = new ArrayList<>(segments);
    for (Term argument : arguments) {
      WordSource source = findSource(argument);
      terms.addAll(source.terms);
      literals.add(source.literals);
    }
    return new WordSource(terms, String.join(" ", literals));
  }

  /** Returns whether {@link #findSource} can look through the one-way {@code function}. */
  static boolean keepsWords(ValueFunction function) {
    return function == ValueFunction.OneWay.CONCAT || extractsPart(function);
  }

  /** Returns whether the result of {@code function} is a part of its first argument. */
  static boolean extractsPart(ValueFunction function) {
    return function == ValueFunction.OneWay.TRIM || function == ValueFunction.OneWay.SPLIT_PART;
  }

  /** Returns those of {@code words} that only {@code terms} can supply. */
  List<WordPattern.Word> listStoredWords(List<WordPattern.Word> words) {
    List<String> spellings = Words.spellText(literals);
    return words.stream().filter(word -> !word.occursIn(spellings)).toList();
  }

  /**
   * Returns the literal segments of {@code call}, and adds its other operands to {@code arguments}.
   * Returns null if its function can change a word.
   */
  private static @Nullable List<String> splitCall(Term.Call call, List<Term> arguments) {
    if (call.function() == ValueFunction.OneWay.CONCAT) {
      Concatenation concatenation = Concatenation.splitCall(call);
      arguments.addAll(concatenation.arguments());
      return concatenation.segments();
    }
    if (call.function() == ValueFunction.OneWay.SPLIT_PART) {
      arguments.add(call.getArgument(0));
      return call.getArgument(1) instanceof Term.Constant(String delimiter)
          ? List.of("", delimiter, "")
          : null;
    }
    arguments.addAll(call.arguments());
    return switch (call.function()) {
      case ValueFunction.FormatText format -> format.segments();
      case ValueFunction.ParseText parse -> parse.segments();
      case ValueFunction.NullIf _ -> List.of();
      default -> call.function() == ValueFunction.OneWay.TRIM ? List.of() : null;
    };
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
