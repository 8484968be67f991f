package org.peerquery.logic;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/**
 * Derives, from a domain that a term lies in, domains that its variables lie in. They can be wider
 * than the exact preimage: they choose probes, and the original condition is tested on every row.
 */
public final class DomainPushdown {
  private static final int YEAR_LENGTH = 4;
  private static final int MAX_SPLIT_TEXT_LENGTH = 256;

  private static final Term ONE = new Term.Constant(1L);

  /** A text that {@code PARSE_TEXT} calls read parts of. */
  private record ParsedText(List<String> segments, Term text) {}

  private final @Nullable Domain[] variableDomains;

  /** The parts of one text are combined, because each by itself yields at most a prefix. */
  private final Map<ParsedText, @Nullable Domain[]> partDomains = new LinkedHashMap<>();

  private final @Nullable Predicate<Constraint.Member> visitor;

  private DomainPushdown(
      @Nullable Domain[] variableDomains, @Nullable Predicate<Constraint.Member> visitor) {
    this.variableDomains = variableDomains;
    this.visitor = visitor;
  }

  /**
   * Passes {@code visitor} what {@code member} implies for the parts of its term, from the outside
   * in. It omits the parts of a term for which {@code visitor} returns true.
   */
  public static void visitConsequences(
      Constraint.Member member, Predicate<Constraint.Member> visitor) {
    int[] variableCount = {0};
    Terms.visitVariables(member, index -> variableCount[0] = Math.max(variableCount[0], index + 1));
    new DomainPushdown(new Domain[variableCount[0]], visitor).pushAll(List.of(member));
  }

  /** Narrows {@code variableDomains}, in which null allows every value. */
  public static void pushDomain(Term term, Domain domain, @Nullable Domain[] variableDomains) {
    pushConstraints(List.of(new Constraint.Member(term, domain)), variableDomains);
  }

  /** Narrows {@code variableDomains} by the conjunction of {@code constraints}. */
  public static void pushConstraints(
      List<? extends Constraint> constraints, @Nullable Domain[] variableDomains) {
    new DomainPushdown(variableDomains, null).pushAll(constraints);
  }

  private void pushAll(List<? extends Constraint> constraints) {
    for (int index = 0; index < constraints.size(); index++) {
      if (constraints.get(index) instanceof Constraint.Member member) {
        narrowTerm(member.term(), member.domain());
        pushWords(member.term(), member.domain().listRequiredWords());
      }
    }
    while (!partDomains.isEmpty()) {
      ParsedText parsed = partDomains.keySet().iterator().next();
      narrowTerm(
          parsed.text(),
          TemplateDomains.findTextDomain(
              parsed.segments(), Objects.requireNonNull(partDomains.remove(parsed))));
    }
  }

  private void pushWords(Term term, List<WordPattern.Word> words) {
    if (!words.isEmpty()) {
      WordSource source = WordSource.findSource(term);
      List<WordPattern.Word> stored = source.listStoredWords(words);
      if (source.terms().size() == 1 && !stored.isEmpty()) {
        narrowTerm(
            source.terms().iterator().next(),
            Domain.ofPattern(new WordPattern(stored, /* negated= */ false)));
      }
    }
  }

  private void narrowTerm(Term term, Domain domain) {
    if (isUnrestricted(domain)
        || (visitor != null && visitor.test(new Constraint.Member(term, domain)))) {
      return;
    }
    if (term instanceof Term.Variable variable) {
      narrowEntry(variableDomains, variable.index(), domain);
    } else if (term instanceof Term.Call call) {
      if (call.function() instanceof ValueFunction.ParseText parse) {
        narrowEntry(
            partDomains.computeIfAbsent(
                new ParsedText(parse.segments(), call.getArgument(0)),
                parsed -> new Domain[parsed.segments().size() - 1]),
            parse.placeholderIndex(),
            domain);
      } else if (call.function() == ValueFunction.OneWay.CONCAT) {
        pushConcatenatedPoints(Concatenation.splitCall(call), domain);
      } else if (!pushReformattedPoints(call, domain)) {
        if (WordSource.extractsPart(call.function())) {
          pushWordsOfPoint(call, domain);
        }
        for (int index = 0; index < call.getArgumentCount(); index++) {
          Domain preimage = findArgumentDomain(call, index, domain);
          if (preimage != null) {
            narrowTerm(call.getArgument(index), preimage);
          }
        }
      }
    }
  }

  /** A list of keywords that has one as an element also has its words. */
  private void pushWordsOfPoint(Term.Call call, Domain domain) {
    if (domain.intervals().size() == 1
        && domain.intervals().getFirst().isPoint()
        && domain.intervals().getFirst().low() instanceof String text
        && text.length() <= MAX_SPLIT_TEXT_LENGTH) {
      pushWords(
          call,
          Words.splitWords(Words.spellText(text).getFirst()).stream()
              .distinct()
              .map(word -> new WordPattern.Word(List.of(word), /* isPrefix= */ false))
              .toList());
    }
  }

  private void pushConcatenatedPoints(Concatenation concatenation, Domain domain) {
    List<Object> points = domain.getPoints();
    for (int index = 0; points != null && index < concatenation.arguments().size(); index++) {
      Domain preimage = concatenation.findArgumentDomain(index, points);
      if (preimage != null) {
        narrowTerm(concatenation.arguments().get(index), preimage);
      }
    }
  }

  private static void narrowEntry(@Nullable Domain[] domains, int index, Domain domain) {
    Domain previous = domains[index];
    domains[index] = previous == null ? domain : previous.intersectDomain(domain);
  }

  /**
   * Inverts a call that fills a template with all parts of one text, as from {@code Kant, I.} to
   * {@code I. Kant}. Its arguments, taken one by one, would pair the parts of different values.
   * Returns false if {@code call} has another form or {@code domain} has a range.
   */
  private boolean pushReformattedPoints(Term.Call call, Domain domain) {
    if (!(call.function() instanceof ValueFunction.FormatText format
        && (call.getArgumentCount() > 1 || !TemplateComposition.canCompose(format.segments()))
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
    if (points == null
        || !Templates.fitsGrowthLimit(source.segments(), points.size())
        || usedParts.cardinality() < argumentIndexes.length) {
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
    narrowTerm(first.getArgument(0), Domain.ofPoints(sourceTexts));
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
      Term.Call call, int argumentIndex, Domain domain) {
    ValueFunction function = call.function();
    if (function instanceof ValueFunction.PeriodFunction) {
      return PeriodFunctions.findArgumentDomain(call, argumentIndex, domain);
    }
    if (function == ValueFunction.OneWay.PERIOD_YEAR) {
      return PeriodFunctions.findPeriods(findDates(domain));
    }
    DatePeriod period = domain.findRequiredPeriod();
    Domain overlapping =
        period == null ? null : PeriodFunctions.findCastArguments(function, period);
    if (overlapping != null) {
      return overlapping;
    }
    if (function instanceof ValueFunction.FormatText format) {
      return TemplateDomains.findPartDomain(format.segments(), argumentIndex, domain);
    }
    if (function instanceof ValueFunction.Cast cast
        && (cast.from() == ValueType.DATE || cast.to() == ValueType.DATE)
        && domain.getPoints() == null) {
      Domain years =
          cast.from() == ValueType.DATE ? mapPrefixes(domain, DomainPushdown::findYear) : null;
      return years != null ? years : castDateRanges(cast.from(), domain);
    }
    if (function == ValueFunction.OneWay.YEAR) {
      return findDates(domain);
    }
    if (function instanceof ValueFunction.OneWay) {
      return argumentIndex == 0 && returnsPrefix(call)
          ? mapPrefixes(domain, Prefixes::toInterval)
          : null;
    }
    return Functions.findPreimage(function, domain);
  }

  /** Returns whether the result of {@code call} is a prefix of its first argument. */
  private static boolean returnsPrefix(Term.Call call) {
    return (call.function() == ValueFunction.OneWay.SUBSTR && call.getArgument(1).equals(ONE))
        || (call.function() == ValueFunction.OneWay.SPLIT_PART && call.getArgument(2).equals(ONE));
  }

  /**
   * Applies {@code mapper} to the text with which all values of each interval begin. Returns null
   * if an interval is neither a point nor a prefix, or if {@code mapper} returns null.
   */
  private static @Nullable Domain mapPrefixes(
      Domain domain, Function<String, @Nullable Interval> mapper) {
    List<Interval> intervals = new ArrayList<>();
    for (Interval interval : domain.intervals()) {
      String prefix =
          interval.isPoint() && interval.low() instanceof String text
              ? text
              : Prefixes.findPrefix(interval);
      Interval mapped = prefix == null ? null : mapper.apply(prefix);
      if (mapped == null) {
        return null;
      }
      intervals.add(mapped);
    }
    return Domain.ofIntervals(intervals);
  }

  /** Returns the dates of the year with which {@code prefix} begins, or null if it has none. */
  static @Nullable Interval findYear(String prefix) {
    String year = prefix.substring(0, Math.min(prefix.length(), YEAR_LENGTH));
    Object first = Values.parseCanonical(ValueType.DATE, year + "-01-01");
    return first == null
        ? null
        : new Interval(first, true, Values.parseCanonical(ValueType.DATE, year + "-12-31"), true);
  }

  private static Domain findDates(Domain years) {
    List<Interval> ranges = new ArrayList<>();
    for (Interval range : years.intervals()) {
      ranges.add(
          new Interval(
              range.low() instanceof Long low ? getYearBound(low, range.lowInclusive()) : null,
                  true,
              range.high() instanceof Long high ? getYearBound(high, !range.highInclusive()) : null,
                  true));
    }
    return Domain.ofIntervals(ranges);
  }

  /** Returns the first or last day of {@code year}, or the nearest valid date. */
  private static LocalDate getYearBound(long year, boolean isFirstDay) {
    int validYear = Math.clamp(year, 1, DatePeriod.MAX_YEAR);
    return (year == validYear ? isFirstDay : year < validYear)
        ? LocalDate.of(validYear, 1, 1)
        : LocalDate.of(validYear, 12, 31);
  }

  /** Dates and their canonical spellings have the same order. */
  private static Domain castDateRanges(ValueType argumentType, Domain domain) {
    List<Interval> ranges = new ArrayList<>();
    for (Interval interval : domain.intervals()) {
      List<LocalDate> days = argumentType == ValueType.TEXT ? interval.listDays() : null;
      if (days == null) {
        ranges.add(
            new Interval(
                castDate(interval.low(), argumentType),
                true,
                castDate(interval.high(), argumentType),
                true));
      } else {
        days.forEach(day -> ranges.add(Interval.ofPoint(Values.formatValue(day))));
      }
    }
    return Domain.ofIntervals(ranges);
  }

  /** Returns null, the infinite bound, unless {@code bound} is a date or the spelling of one. */
  private static @Nullable Object castDate(@Nullable Object bound, ValueType type) {
    String text = bound == null ? "" : Values.formatValue(bound);
    Object date = Values.parseCanonical(ValueType.DATE, text);
    return date != null && type == ValueType.TEXT ? text : date;
  }
}
