package org.peerquery.lint;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.peerquery.lint.Conversion.Step;
import org.peerquery.logic.SymbolicText;
import org.peerquery.logic.Templates;
import org.peerquery.model.ValueType;

/**
 * The steps of templates, and their reduction on the stack of a {@link Conversion}. A {@link Wrap}
 * on top of the stack is the known text around the value, which later steps take apart first.
 */
final class TextSteps {
  private static final String VALUE = String.valueOf(SymbolicText.getSymbol(0));

  /** Stands for any other argument of a template. */
  private static final String OTHER = String.valueOf(SymbolicText.getSymbol(1));

  /** Adds text around the value. It is a {@link SymbolicText} in which {@link #OTHER} can occur. */
  record Wrap(String before, String after) implements Step {
    static final Wrap NONE = new Wrap("", "");

    String formatText() {
      return before + VALUE + after;
    }
  }

  /** Removes a prefix and a suffix. */
  record Strip(String prefix, String suffix) implements Step {}

  /** Makes the value part {@code index} of a template whose outer segments are empty. */
  record Join(List<String> segments, int index) implements Step {
    Wrap toWrap() {
      List<String> parts = new ArrayList<>(Collections.nCopies(segments.size() - 1, OTHER));
      parts.set(index, VALUE);
      StringBuilder text = new StringBuilder();
      for (int part = 0; part < parts.size(); part++) {
        text.append(parts.get(part)).append(segments.get(part + 1));
      }
      return splitAtValue(text.toString());
    }
  }

  /** Takes part {@code index} of a template whose outer segments are empty. */
  record Split(List<String> segments, int index) implements Step {}

  private TextSteps() {}

  /** Lists the steps of {@code FORMAT_TEXT} for its argument {@code index}. */
  static List<Step> listFormatSteps(List<String> segments, int index) {
    Wrap wrap = new Wrap(escapeSymbols(segments.getFirst()), escapeSymbols(segments.getLast()));
    return segments.size() == 2
        ? List.of(wrap)
        : List.of(new Join(keepSeparators(segments), index), wrap);
  }

  /** Lists the steps of {@code PARSE_TEXT} for the part {@code index}. */
  static List<Step> listParseSteps(List<String> segments, int index) {
    Strip strip = new Strip(escapeSymbols(segments.getFirst()), escapeSymbols(segments.getLast()));
    return segments.size() == 2
        ? List.of(strip)
        : List.of(strip, new Split(keepSeparators(segments), index));
  }

  private static List<String> keepSeparators(List<String> segments) {
    List<String> separators = new ArrayList<>(segments);
    separators.replaceAll(TextSteps::escapeSymbols);
    separators.set(0, "");
    separators.set(segments.size() - 1, "");
    return List.copyOf(separators);
  }

  /** Moves the two symbols in a literal to noncharacters that this class does not use. */
  private static String escapeSymbols(String literal) {
    return literal.replace(VALUE, "\uFFFE").replace(OTHER, "\uFFFF");
  }

  private static Wrap splitAtValue(String text) {
    int position = text.indexOf(VALUE);
    return new Wrap(text.substring(0, position), text.substring(position + 1));
  }

  private static Wrap popWrap(List<Step> stack) {
    return !stack.isEmpty() && stack.getLast() instanceof Wrap
        ? (Wrap) stack.removeLast()
        : Wrap.NONE;
  }

  static void pushWrap(List<Step> stack, Wrap outer) {
    Wrap inner = popWrap(stack);
    Wrap merged = new Wrap(outer.before() + inner.before(), inner.after() + outer.after());
    if (!merged.equals(Wrap.NONE)) {
      stack.add(merged);
    }
  }

  private static Wrap peekWrap(List<Step> stack) {
    return !stack.isEmpty() && stack.getLast() instanceof Wrap wrap ? wrap : Wrap.NONE;
  }

  /** Like the other push methods, returns false if the result is NULL or lacks the value. */
  static boolean pushJoin(List<Step> stack, Join join) {
    pushWrap(stack, join.toWrap());
    return !SymbolicText.isAmbiguous(join.segments(), peekWrap(stack).formatText());
  }

  static boolean pushSplit(List<Step> stack, Split split) {
    do {
      String text = peekWrap(stack).formatText();
      if (SymbolicText.isAmbiguous(split.segments(), text)
          || !split.segments().stream().allMatch(segment -> canContain(stack, segment))) {
        return false;
      }
      List<String> parts = Templates.parseText(split.segments(), text);
      if (parts != null) {
        if (!parts.get(split.index()).contains(VALUE)) {
          return false;
        }
        popWrap(stack);
        pushWrap(stack, splitAtValue(parts.get(split.index())));
        return true;
      }
    } while (undoLastCut(stack));
    stack.add(split);
    return true;
  }

  static boolean pushStrip(List<Step> stack, Strip strip) {
    return stripSide(stack, strip.prefix(), true) && stripSide(stack, strip.suffix(), false);
  }

  private static boolean stripSide(List<Step> stack, String affix, boolean isPrefix) {
    if (!canContain(stack, affix)) {
      return false;
    }
    Wrap wrap = peekWrap(stack);
    String known = isPrefix ? wrap.before() : wrap.after();
    int length = isPrefix ? countCommonPrefix(known, affix) : countCommonSuffix(known, affix);
    String rest = isPrefix ? known.substring(length) : known.substring(0, known.length() - length);
    String missing =
        isPrefix ? affix.substring(length) : affix.substring(0, affix.length() - length);
    if (!missing.isEmpty() && !rest.isEmpty()) {
      // The affix either contradicts the known text, or reaches into another argument.
      if (!(isPrefix ? rest.startsWith(OTHER) : rest.endsWith(OTHER))) {
        return false;
      }
      if (undoLastCut(stack)) {
        return stripSide(stack, affix, isPrefix);
      }
      String beyond = isPrefix ? rest.substring(1) : rest.substring(0, rest.length() - 1);
      char next =
          beyond.isEmpty() ? VALUE.charAt(0) : beyond.charAt(isPrefix ? 0 : beyond.length() - 1);
      if (SymbolicText.getSymbolIndex(next) >= 0 || missing.indexOf(next) >= 0) {
        pushCut(stack, affix, isPrefix);
        return true;
      }
      // It cannot reach past that argument, so it only shortens it.
      missing = "";
    }
    popWrap(stack);
    if (!missing.isEmpty()) {
      pushCut(stack, missing, isPrefix);
    }
    pushWrap(stack, isPrefix ? new Wrap(rest, wrap.after()) : new Wrap(wrap.before(), rest));
    return true;
  }

  private static void pushCut(List<Step> stack, String affix, boolean isPrefix) {
    Strip last =
        !stack.isEmpty() && stack.getLast() instanceof Strip
            ? (Strip) stack.removeLast()
            : new Strip("", "");
    stack.add(
        isPrefix
            ? new Strip(last.prefix() + affix, last.suffix())
            : new Strip(last.prefix(), affix + last.suffix()));
  }

  /**
   * Cancels the last {@link Strip} or {@link Split} as far as the known text puts back what it
   * removed, and returns whether that changed {@code stack}. It forgets what the cut proved about
   * the value, so the push methods call it only when they cannot reduce otherwise.
   */
  static boolean undoLastCut(List<Step> stack) {
    Wrap wrap = popWrap(stack);
    Step cut = stack.isEmpty() ? null : stack.getLast();
    Wrap restored = Wrap.NONE;
    Strip remaining = null;
    if (cut instanceof Strip(String prefix, String suffix)) {
      int prefixEnd = prefix.length() - countCommonSuffix(wrap.before(), prefix);
      int suffixStart = countCommonPrefix(wrap.after(), suffix);
      restored = new Wrap(prefix.substring(prefixEnd), suffix.substring(0, suffixStart));
      remaining = new Strip(prefix.substring(0, prefixEnd), suffix.substring(suffixStart));
    } else if (cut instanceof Split(List<String> segments, int index)) {
      Wrap joined = new Join(segments, index).toWrap();
      if (wrap.before().endsWith(joined.before()) && wrap.after().startsWith(joined.after())) {
        restored = joined;
      }
    }
    if (!restored.equals(Wrap.NONE)) {
      stack.removeLast();
      if (remaining != null && !remaining.equals(new Strip("", ""))) {
        stack.add(remaining);
      }
    }
    pushWrap(
        stack,
        new Wrap(
            wrap.before().substring(0, wrap.before().length() - restored.before().length()),
            wrap.after().substring(restored.after().length())));
    return !restored.equals(Wrap.NONE);
  }

  /** Returns whether the known text around the value allows the spelling of a {@code type}. */
  static boolean canSpell(List<Step> stack, ValueType type) {
    return SymbolicText.canSpell(peekWrap(stack).formatText(), type);
  }

  /** Returns false only if no result of the steps in {@code stack} contains {@code literal}. */
  private static boolean canContain(List<Step> stack, String literal) {
    if (stack.isEmpty() || literal.isEmpty()) {
      return true;
    }
    List<Step> earlier = stack.subList(0, stack.size() - 1);
    return switch (stack.getLast()) {
      case Wrap wrap ->
          SymbolicText.canContain(
              wrap.formatText(), literal, symbol -> symbol > 0 || canContain(earlier, literal));
      case Strip _ -> canContain(earlier, literal);
      case Split(List<String> segments, int index) ->
          SymbolicText.canPartContain(segments, index, literal) && canContain(earlier, literal);
      case Conversion.Spell spell -> SymbolicText.canSpell(literal, spell.type());
      default -> true;
    };
  }

  private static int countCommonPrefix(String left, String right) {
    int length = 0;
    while (length < Math.min(left.length(), right.length())
        && left.charAt(length) == right.charAt(length)) {
      length++;
    }
    return length;
  }

  private static int countCommonSuffix(String left, String right) {
    int length = 0;
    while (length < Math.min(left.length(), right.length())
        && left.charAt(left.length() - 1 - length) == right.charAt(right.length() - 1 - length)) {
      length++;
    }
    return length;
  }
}
