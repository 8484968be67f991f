package org.peerquery.logic;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueFunction;

/**
 * Derives, from a domain that a term lies in, domains that its variables lie in. They can be wider
 * than the exact preimage: they choose probes, and the original condition is tested on every row.
 */
public final class DomainPushdown {
  private static final int MAX_CASE_VARIANTS = 16;
  private static final char LONG_S = 0x17F;

  private DomainPushdown() {}

  /** Narrows {@code variableDomains}, in which null allows every value. */
  public static void pushDomain(Term term, Domain domain, @Nullable Domain[] variableDomains) {
    if (isUnrestricted(domain)) {
      return;
    }
    Domain narrowed = domain.patterns().isEmpty() ? domain : narrowByPatterns(domain);
    if (term instanceof Term.Variable variable) {
      Domain previous = variableDomains[variable.index()];
      variableDomains[variable.index()] =
          previous == null ? narrowed : previous.intersectDomain(narrowed);
    } else if (term instanceof Term.Call call
        && !pushReformattedPoints(call, narrowed, variableDomains)) {
      for (int index = 0; index < call.arguments().size(); index++) {
        Domain preimage = findArgumentDomain(call.function(), index, narrowed);
        if (preimage != null) {
          pushDomain(call.arguments().get(index), preimage, variableDomains);
        }
      }
    }
  }

  /**
   * Inverts a call that fills a template with all parts of one text, as from {@code Kant, I.} to
   * {@code I. Kant}. Its arguments, taken one by one, would yield at most a prefix. Returns false
   * if {@code call} has another form or {@code domain} has a range.
   */
  private static boolean pushReformattedPoints(
      Term.Call call, Domain domain, @Nullable Domain[] variableDomains) {
    if (!(call.function() instanceof ValueFunction.FormatText format
        && call.getArgument(0) instanceof Term.Call first
        && first.function() instanceof ValueFunction.ParseText source)) {
      return false;
    }
    int[] argumentIndexes = new int[source.segments().size() - 1];
    BitSet usedParts = new BitSet();
    for (int index = 0; index < call.getArgumentCount(); index++) {
      if (call.getArgument(index) instanceof Term.Call argument
          && argument.function() instanceof ValueFunction.ParseText parse
          && parse.segments().equals(source.segments())
          && argument.getArgument(0).equals(first.getArgument(0))) {
        argumentIndexes[parse.placeholderIndex()] = index;
        usedParts.set(parse.placeholderIndex());
      }
    }
    List<Object> points = domain.getPoints();
    if (points == null || usedParts.cardinality() < argumentIndexes.length) {
      return false;
    }
    List<String> sourceTexts = new ArrayList<>(points.size());
    for (Object point : points) {
      List<String> arguments =
          point instanceof String text ? Templates.parseText(format.segments(), text) : null;
      if (arguments == null) {
        continue;
      }
      List<String> parts = new ArrayList<>(argumentIndexes.length);
      for (int argumentIndex : argumentIndexes) {
        parts.add(arguments.get(argumentIndex));
      }
      String sourceText = Templates.formatText(source.segments(), parts);
      if (sourceText != null) {
        sourceTexts.add(sourceText);
      }
    }
    pushDomain(first.getArgument(0), Domain.ofPoints(sourceTexts), variableDomains);
    return true;
  }

  private static boolean isUnrestricted(Domain domain) {
    if (domain.intervals().size() != 1 || !domain.patterns().isEmpty()) {
      return false;
    }
    Interval interval = domain.intervals().get(0);
    return interval.low() == null && interval.high() == null;
  }

  private static @Nullable Domain findArgumentDomain(
      ValueFunction function, int argumentIndex, Domain domain) {
    if (function instanceof ValueFunction.FormatText format) {
      return findFormattedPart(format.segments(), argumentIndex, domain);
    }
    if (function instanceof ValueFunction.ParseText parse) {
      return findParsedText(parse, domain);
    }
    return function instanceof ValueFunction.OneWay
        ? null
        : Functions.findPreimage(function, domain);
  }

  private static @Nullable Domain findFormattedPart(
      List<String> segments, int argumentIndex, Domain domain) {
    List<Interval> intervals = new ArrayList<>();
    for (Interval interval : domain.intervals()) {
      if (interval.isPoint() && interval.low() instanceof String text) {
        List<String> parts = Templates.parseText(segments, text);
        if (parts != null) {
          intervals.add(Interval.ofPoint(parts.get(argumentIndex)));
        }
        continue;
      }
      String prefix = Prefixes.findPrefix(interval);
      if (prefix == null || argumentIndex > 0 || segments.get(0).startsWith(prefix)) {
        return null;
      }
      if (prefix.startsWith(segments.get(0))) {
        // The first argument either starts with the rest of the prefix, or ends inside it.
        String rest = prefix.substring(segments.get(0).length());
        String separator = segments.get(1);
        intervals.add(Prefixes.toInterval(rest));
        for (int end = 0; end < rest.length(); end++) {
          if (rest.regionMatches(
              end, separator, 0, Math.min(separator.length(), rest.length() - end))) {
            intervals.add(Interval.ofPoint(rest.substring(0, end)));
          }
        }
      }
    }
    return Domain.ofIntervals(intervals);
  }

  private static @Nullable Domain findParsedText(ValueFunction.ParseText parse, Domain domain) {
    if (parse.placeholderIndex() > 0) {
      return null;
    }
    List<String> segments = parse.segments();
    List<Interval> intervals = new ArrayList<>();
    for (Interval interval : domain.intervals()) {
      if (interval.isPoint() && interval.low() instanceof String part) {
        String start = segments.get(0).concat(part).concat(segments.get(1));
        intervals.add(segments.size() == 2 ? Interval.ofPoint(start) : Prefixes.toInterval(start));
        continue;
      }
      String prefix = Prefixes.findPrefix(interval);
      if (prefix == null) {
        return null;
      }
      intervals.add(Prefixes.toInterval(segments.get(0).concat(prefix)));
    }
    return Domain.ofIntervals(intervals);
  }

  /** Restricts the intervals to the literal prefix of each pattern. */
  private static Domain narrowByPatterns(Domain domain) {
    Domain narrowed = new Domain(false, domain.intervals(), List.of());
    for (LikePattern pattern : domain.patterns()) {
      String prefix = pattern.negated() ? "" : pattern.getPrefix();
      List<Interval> intervals = new ArrayList<>();
      for (String variant : pattern.ignoreCase() ? listCaseVariants(prefix) : List.of(prefix)) {
        intervals.add(variant.isEmpty() ? Interval.ALL : Prefixes.toInterval(variant));
      }
      narrowed = narrowed.intersectDomain(Domain.ofIntervals(intervals));
    }
    return new Domain(false, narrowed.intervals(), domain.patterns());
  }

  /** Returns the NFC texts that fold to a leading ASCII part of {@code prefix}. */
  private static List<String> listCaseVariants(String prefix) {
    List<String> variants = List.of("");
    for (int index = 0; index < prefix.length() && prefix.charAt(index) < 0x80; index++) {
      char lower = Character.toLowerCase(prefix.charAt(index));
      Set<Character> characters =
          new TreeSet<>(
              List.of(lower, Character.toUpperCase(lower), lower == 's' ? LONG_S : lower));
      if (variants.size() * characters.size() > MAX_CASE_VARIANTS) {
        break;
      }
      variants =
          variants.stream()
              .flatMap(head -> characters.stream().map(character -> head + character))
              .toList();
    }
    return variants;
  }
}
