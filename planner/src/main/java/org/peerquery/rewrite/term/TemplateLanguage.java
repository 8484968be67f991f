package org.peerquery.rewrite.term;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.peerquery.logic.Term;
import org.peerquery.model.ValueFunction.FormatText;
import org.peerquery.model.ValueFunction.ParseText;

/**
 * Proves that nested templates are always NULL, from the regular language of their values.
 *
 * <p>The texts that match a template in exactly one way are regular, and so are their parts and
 * concatenations. The language is exact for templates of distinct variables. Any other argument
 * counts as an arbitrary text, which can only add values.
 */
final class TemplateLanguage {
  /** {@link TemplateTerms} has faster rules for the terms of cycles that close early. */
  private static final int MIN_DEPTH = 4;

  /** These bound the time of one proof, together with the size of an automaton. */
  private static final int MAX_CALL_COUNT = 64;

  private static final int MAX_LITERAL_LENGTH = 512;

  private static final int FORMAT = -1;
  private static final Cache<Shape, Boolean> VERDICTS =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(4096).build();

  /**
   * The templates of a term, without its variables.
   *
   * @param partIndex the part that is parsed, or {@link #FORMAT}
   * @param arguments empty for an arbitrary text
   */
  private record Shape(List<String> segments, int partIndex, List<Shape> arguments) {
    static final Shape ANY_TEXT = new Shape(List.of(), FORMAT, List.of());

    void collectCalls(List<Shape> calls) {
      if (!arguments.isEmpty()) {
        calls.add(this);
        arguments.forEach(argument -> argument.collectCalls(calls));
      }
    }
  }

  /** The characters of all literals. The symbol after them stands for each other character. */
  private final String alphabet;

  private final Automaton anyText;

  private TemplateLanguage(String literals) {
    StringBuilder distinct = new StringBuilder();
    literals.chars().distinct().forEach(character -> distinct.append((char) character));
    alphabet = distinct.toString();
    anyText = Automaton.exploreStates(alphabet.length() + 1, 0, (_, _) -> 0, _ -> true);
  }

  /** Returns true only if {@code call} is NULL for all values of its variables. */
  static boolean isEmpty(Term.Call call) {
    if (TermSimplifier.measureDepth(call) < MIN_DEPTH) {
      return false;
    }
    Shape shape = createShape(call);
    List<Shape> calls = new ArrayList<>();
    shape.collectCalls(calls);
    if (calls.size() > MAX_CALL_COUNT) {
      return false;
    }
    String literals =
        String.join("", calls.stream().flatMap(each -> each.segments().stream()).toList());
    return literals.length() <= MAX_LITERAL_LENGTH
        && VERDICTS.get(shape, _ -> proveEmpty(shape, literals));
  }

  private static Shape createShape(Term term) {
    if (!(term instanceof Term.Call call)) {
      return Shape.ANY_TEXT;
    }
    return switch (call.function()) {
      case FormatText format -> new Shape(format.segments(), FORMAT, createShapes(call));
      case ParseText parse ->
          new Shape(parse.segments(), parse.placeholderIndex(), createShapes(call));
      default -> Shape.ANY_TEXT;
    };
  }

  private static List<Shape> createShapes(Term.Call call) {
    return call.arguments().stream().map(TemplateLanguage::createShape).toList();
  }

  private static boolean proveEmpty(Shape shape, String literals) {
    try {
      return new TemplateLanguage(literals).computeValues(shape).isEmpty();
    } catch (Automaton.SizeException e) {
      return false;
    }
  }

  private Automaton computeValues(Shape shape) {
    if (shape.arguments().isEmpty()) {
      return anyText;
    }
    List<String> segments = shape.segments();
    List<Automaton> arguments = shape.arguments().stream().map(this::computeValues).toList();
    if (shape.partIndex() == FORMAT) {
      return fillTemplate(segments, arguments).intersectWith(matchOnce(segments));
    }
    List<Automaton> anyParts = Collections.nCopies(segments.size(), anyText);
    int firstLaterSegment = shape.partIndex() + 1;
    return arguments
        .getFirst()
        .intersectWith(matchOnce(segments))
        .removeAffixes(
            fillTemplate(segments.subList(0, firstLaterSegment), anyParts),
            fillTemplate(segments.subList(firstLaterSegment, segments.size()), anyParts));
  }

  private Automaton fillTemplate(List<String> segments, List<Automaton> parts) {
    Automaton texts = matchOnce(segments.subList(0, 1));
    for (int index = 1; index < segments.size(); index++) {
      texts =
          texts
              .concatenateWith(parts.get(index - 1))
              .concatenateWith(matchOnce(segments.subList(index, index + 1)));
    }
    return texts;
  }

  /**
   * A state holds, for each position in the joined segments, whether 0, 1 or more matches of the
   * text so far end there. Adjacent placeholders count as one.
   */
  private Automaton matchOnce(List<String> segments) {
    String literals = String.join("", segments);
    BitSet placeholders = new BitSet();
    for (int index = 0, position = 0; index < segments.size() - 1; index++) {
      position += segments.get(index).length();
      placeholders.set(position);
    }
    List<Integer> start = new ArrayList<>(Collections.nCopies(literals.length() + 1, 0));
    start.set(0, 1);
    return Automaton.exploreStates(
        alphabet.length() + 1,
        start,
        (counts, symbol) -> {
          List<Integer> next = new ArrayList<>(counts.size());
          for (int position = 0; position < counts.size(); position++) {
            boolean advances =
                position > 0 && alphabet.indexOf(literals.charAt(position - 1)) == symbol;
            int count = placeholders.get(position) ? counts.get(position) : 0;
            next.add(Math.min(2, count + (advances ? counts.get(position - 1) : 0)));
          }
          return next;
        },
        counts -> counts.getLast() == 1);
  }
}
