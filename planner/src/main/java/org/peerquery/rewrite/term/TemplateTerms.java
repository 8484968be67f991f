package org.peerquery.rewrite.term;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.SymbolicText;
import org.peerquery.logic.TemplateComposition;
import org.peerquery.logic.Templates;
import org.peerquery.logic.Term;
import org.peerquery.model.ValueFunction.Cast;
import org.peerquery.model.ValueFunction.FormatText;
import org.peerquery.model.ValueFunction.ParseText;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/**
 * Reads nested templates as one {@link SymbolicText}, to simplify the calls that close a cycle
 * because a template matches in one way only. The cycle check accepts mappings for the same
 * reasons.
 */
final class TemplateTerms {
  /** The term that each symbol of {@link #text} stands for. */
  private final List<Term> symbols = new ArrayList<>();

  /** The symbols that stand for only a part of their term, because an affix was removed. */
  private final BitSet shortenedSymbols = new BitSet();

  private final StringBuilder text = new StringBuilder();

  private TemplateTerms() {}

  /** Returns null if {@code term} has too many parts, or a literal that looks like a symbol. */
  private static @Nullable TemplateTerms flattenTerm(Term term) {
    TemplateTerms flattened = new TemplateTerms();
    return flattened.appendTerm(term) ? flattened : null;
  }

  private boolean appendTerm(Term term) {
    if (term instanceof Term.Constant constant) {
      return appendLiteral(Values.formatValue(constant.value()));
    }
    if (term instanceof Term.Call call && call.function() instanceof FormatText format) {
      for (int index = 0; index < call.getArgumentCount(); index++) {
        if (!appendLiteral(format.segments().get(index)) || !appendTerm(call.getArgument(index))) {
          return false;
        }
      }
      return appendLiteral(format.segments().getLast());
    }
    if (term instanceof Term.Call call
        && call.function() instanceof ParseText parse
        && parse.segments().size() == 2
        && call.getArgument(0) instanceof Term.Call) {
      int start = text.length();
      if (appendTerm(call.getArgument(0))
          && stripAffix(start, parse.segments().getFirst(), true)
          && stripAffix(start, parse.segments().getLast(), false)) {
        return true;
      }
      text.setLength(start);
    }
    text.append(SymbolicText.getSymbol(symbols.size()));
    symbols.add(term);
    return symbols.size() <= SymbolicText.SYMBOL_COUNT;
  }

  /**
   * Removes {@code affix} from one end of the text after {@code start}. Returns false unless
   * literals match it, or it ends within one symbol.
   */
  private boolean stripAffix(int start, String affix, boolean isPrefix) {
    for (int count = 0; count < affix.length(); count++) {
      if (text.length() == start) {
        return false;
      }
      int position = isPrefix ? start : text.length() - 1;
      int symbolIndex = SymbolicText.getSymbolIndex(text.charAt(position));
      if (symbolIndex >= 0) {
        if (text.length() == start + 1) {
          return false;
        }
        char next = text.charAt(isPrefix ? position + 1 : position - 1);
        shortenedSymbols.set(symbolIndex);
        return SymbolicText.getSymbolIndex(next) < 0 && affix.indexOf(next) < 0;
      }
      if (text.charAt(position) != affix.charAt(isPrefix ? count : affix.length() - 1 - count)) {
        return false;
      }
      text.deleteCharAt(position);
    }
    return true;
  }

  private boolean appendLiteral(String literal) {
    text.append(literal);
    return !SymbolicText.hasSymbol(literal);
  }

  /**
   * Returns whether a template in {@code term} has a literal that starts with a combining mark. NFC
   * can merge it with the text before it, so such templates cannot be read as one text.
   */
  static boolean hasCombiningLiteral(Term term) {
    if (!(term instanceof Term.Call call)) {
      return false;
    }
    List<String> segments =
        switch (call.function()) {
          case FormatText format -> format.segments();
          case ParseText parse -> parse.segments();
          default -> List.of();
        };
    for (int index = 0; index < segments.size(); index++) {
      if (TemplateComposition.canComposeAtStart(segments.get(index))) {
        return true;
      }
    }
    for (int index = 0; index < call.getArgumentCount(); index++) {
      if (hasCombiningLiteral(call.getArgument(index))) {
        return true;
      }
    }
    return false;
  }

  /** Returns true only if {@code call} is NULL for all values of its variables. */
  static boolean isAlwaysNull(Term.Call call) {
    Term first = call.getArgument(0);
    if (call.function() instanceof FormatText format) {
      return format.segments().size() > 2 && isAmbiguous(format.segments(), call);
    }
    if (!(first instanceof Term.Call)) {
      return false;
    }
    if (call.function() instanceof ParseText parse) {
      return isAmbiguous(parse.segments(), first)
          || !parse.segments().stream().allMatch(segment -> canContain(first, segment));
    }
    if (call.function() instanceof Cast cast && cast.from() == ValueType.TEXT) {
      TemplateTerms flattened = flattenTerm(first);
      return flattened != null && !SymbolicText.canSpell(flattened.text.toString(), cast.to());
    }
    return false;
  }

  /**
   * Returns true only if {@code call} fills a template with two placeholders, and has a value
   * wherever both arguments have one.
   */
  static boolean isUnambiguous(Term.Call call) {
    return call.getArgument(0) instanceof Term.Call
        && hasUniqueSeparator(
            call,
            (argument, separator) ->
                argument instanceof Term.Call part
                    && part.function() instanceof ParseText
                    && !canContain(part, separator));
  }

  /**
   * Returns true only if {@code call} fills a template with two placeholders, and has a value
   * wherever the template {@code premise} has one. Parts without a space, for example, also lack a
   * comma and a space.
   */
  static boolean isUnambiguousGiven(Term.Call call, Term.Call premise) {
    return premise.function() instanceof FormatText format
        && hasUniqueSeparator(
            call,
            (argument, separator) -> {
              int index = premise.arguments().indexOf(argument);
              return index >= 0
                  && !SymbolicText.canPartContain(format.segments(), index, separator);
            });
  }

  /** A separator that overlaps itself could also match across the end of an argument. */
  private static boolean hasUniqueSeparator(
      Term.Call call, BiPredicate<Term, String> lacksSeparator) {
    if (!(call.function() instanceof FormatText format) || format.segments().size() != 3) {
      return false;
    }
    String separator = format.segments().get(1);
    return lacksSeparator.test(call.getArgument(0), separator)
        && lacksSeparator.test(call.getArgument(1), separator)
        && !TemplateComposition.canCompose(format.segments())
        && IntStream.range(1, separator.length())
            .noneMatch(length -> separator.endsWith(separator.substring(0, length)));
  }

  private static boolean isAmbiguous(List<String> segments, Term term) {
    TemplateTerms flattened = flattenForTemplate(segments, term);
    return flattened != null && SymbolicText.isAmbiguous(segments, flattened.text.toString());
  }

  private static @Nullable TemplateTerms flattenForTemplate(List<String> segments, Term term) {
    for (int index = 0; index < segments.size(); index++) {
      if (SymbolicText.hasSymbol(segments.get(index))) {
        return null;
      }
    }
    return flattenTerm(term);
  }

  private static boolean canContain(Term term, String literal) {
    if (literal.isEmpty() || !(term instanceof Term.Call call)) {
      return true;
    }
    if (call.function() instanceof ParseText parse) {
      return SymbolicText.canPartContain(parse.segments(), parse.placeholderIndex(), literal)
          && canContain(call.getArgument(0), literal);
    }
    if (call.function() instanceof Cast cast) {
      return SymbolicText.canSpell(literal, cast.from());
    }
    TemplateTerms flattened = call.function() instanceof FormatText ? flattenTerm(term) : null;
    return flattened == null
        || SymbolicText.canContain(
            flattened.text.toString(),
            literal,
            index -> canContain(flattened.symbols.get(index), literal));
  }

  /**
   * Returns a term without {@code parse} that equals {@code parse} of {@code argument} wherever
   * that is not NULL, or null if the literals of {@code argument} do not decide the match.
   */
  static @Nullable Term findPart(ParseText parse, Term argument) {
    if (!(argument instanceof Term.Call call && call.function() instanceof FormatText format)) {
      return null;
    }
    List<String> segments = parse.segments();
    if (segments.size() == 2) {
      return stripTemplate(segments.getFirst(), segments.getLast(), format.segments(), call);
    }
    TemplateTerms flattened = flattenForTemplate(segments, argument);
    List<String> parts =
        flattened == null ? null : Templates.parseText(segments, flattened.text.toString());
    if (flattened == null || parts == null) {
      return null;
    }
    String part = parts.get(parse.placeholderIndex());
    int position = -1;
    for (int index = 0; index < part.length(); index++) {
      if (SymbolicText.getSymbolIndex(part.charAt(index)) >= 0) {
        if (position >= 0) {
          // A template for several symbols would add a condition of its own.
          return null;
        }
        position = index;
      }
    }
    if (position < 0) {
      return new Term.Constant(part);
    }
    int symbolIndex = SymbolicText.getSymbolIndex(part.charAt(position));
    if (flattened.shortenedSymbols.get(symbolIndex)) {
      return null;
    }
    Term symbol = flattened.symbols.get(symbolIndex);
    return part.length() == 1
        ? symbol
        : new Term.Call(
            new FormatText(List.of(part.substring(0, position), part.substring(position + 1))),
            List.of(symbol));
  }

  /**
   * Removes an affix from a template with several placeholders. {@code Affix} handles the others.
   */
  private static @Nullable Term stripTemplate(
      String prefix, String suffix, List<String> segments, Term.Call call) {
    String last = segments.getLast();
    if (segments.size() == 2 || !segments.getFirst().startsWith(prefix) || !last.endsWith(suffix)) {
      return null;
    }
    List<String> stripped = new ArrayList<>(segments);
    stripped.set(0, segments.getFirst().substring(prefix.length()));
    stripped.set(segments.size() - 1, last.substring(0, last.length() - suffix.length()));
    return new Term.Call(new FormatText(stripped), call.arguments());
  }
}
