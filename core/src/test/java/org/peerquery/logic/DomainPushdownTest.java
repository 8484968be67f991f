package org.peerquery.logic;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.OneWay;
import org.peerquery.model.ValueFunction.PeriodFunction;
import org.peerquery.model.ValueType;

class DomainPushdownTest {
  private static final Term COLUMN = new Term.Variable(0);
  private static final List<String> SURNAME_FIRST = List.of("", ", ", "");
  private static final List<String> GIVEN_FIRST = List.of("", " ", "");
  private static final List<List<String>> TEMPLATES =
      List.of(SURNAME_FIRST, GIVEN_FIRST, List.of("", " (", ")"), List.of("a", "b", "%"));
  private static final List<String> FRAGMENTS =
      List.of("a", "A", "b", "B", "ü", "Ü", " ", ",", ", ", "(", ")", "%", "\\");

  @Test
  void keepsEveryMatchingValueOfRandomConversions() {
    Random random = new Random(1);
    int matchCount = 0;
    for (int iteration = 0; iteration < 50_000; iteration++) {
      List<String> stored = TEMPLATES.get(random.nextInt(TEMPLATES.size()));
      Object[] values = {Templates.formatText(stored, List.of(drawText(random), drawText(random)))};
      Term term =
          random.nextInt(3) == 0
              ? parsePart(stored, random.nextInt(2))
              : reorderName(
                  stored, TEMPLATES.get(random.nextInt(TEMPLATES.size())), random.nextInt(2));
      if (Terms.evaluateTerm(term, values) instanceof String text) {
        String prefix = text.substring(0, random.nextInt(text.length() + 1));
        Domain domain =
            switch (random.nextInt(5)) {
              case 0 -> Domain.ofPoints(List.of(text, drawText(random)));
              case 1 -> Domain.ofIntervals(List.of(Prefixes.toInterval(prefix)));
              case 2 -> createPattern(LikePattern.escapeText(prefix) + "%", false);
              case 3 ->
                  createPattern(
                      "%" + LikePattern.escapeText(text.substring(prefix.length())), false);
              default -> createPattern(LikePattern.escapeText(swapCase(prefix)) + "%", true);
            };
        Domain[] domains = new Domain[1];
        DomainPushdown.pushDomain(term, domain, domains);
        matchCount++;
        assertThat(domains[0] == null || domains[0].contains(values[0]))
            .as("%s in %s for %s", term, domain, values[0])
            .isTrue();
      }
    }
    assertThat(matchCount).isGreaterThan(10_000);
  }

  @Test
  void keepsEveryArgumentOfRandomConcatenations() {
    Random random = new Random(2);
    int narrowedCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      Object[] values = {drawMarkedText(random), drawMarkedText(random), drawMarkedText(random)};
      List<Term> operands = new ArrayList<>();
      for (int count = 2 + random.nextInt(5); count > 0; count--) {
        operands.add(
            random.nextBoolean()
                ? new Term.Variable(random.nextInt(values.length))
                : new Term.Constant(drawMarkedText(random)));
      }
      Term term = new Term.Call(OneWay.CONCAT, operands);
      Domain domain = Domain.ofPoints(List.of(Terms.evaluateTerm(term, values), drawText(random)));
      Domain[] domains = new Domain[values.length];
      DomainPushdown.pushDomain(term, domain, domains);
      for (int index = 0; index < values.length; index++) {
        if (domains[index] != null) {
          narrowedCount++;
          assertThat(domains[index].contains(values[index]))
              .as("%s in %s for %s", term, domain, values[index])
              .isTrue();
        }
      }
    }
    assertThat(narrowedCount).isGreaterThan(500);
  }

  @Test
  void keepsEveryListThatHasTheElement() {
    Random random = new Random(3);
    int narrowedCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      Object[] values = {drawMarkedText(random) + drawText(random) + drawMarkedText(random)};
      Term term = extractElement(drawText(random), 1 + random.nextInt(3));
      if (Terms.evaluateTerm(term, values) instanceof String element) {
        Domain[] domains = new Domain[1];
        DomainPushdown.pushDomain(term, Domain.ofPoints(List.of(element)), domains);
        narrowedCount += domains[0] == null ? 0 : 1;
        assertThat(domains[0] == null || domains[0].contains(values[0]))
            .as("%s = %s for %s", term, element, values[0])
            .isTrue();
      }
    }
    assertThat(narrowedCount).isGreaterThan(500);
  }

  @Test
  void keepsEveryArgumentOfAPeriodFunctionWhoseResultIsInATextRange() {
    Random random = new Random(4);
    PeriodFunction[] functions = PeriodFunction.values();
    int narrowedCount = 0;
    for (int iteration = 0; iteration < 50_000; iteration++) {
      Object[] values = {drawPeriod(random), drawPeriod(random)};
      PeriodFunction function = functions[random.nextInt(functions.length)];
      Term term =
          new Term.Call(
              function,
              function == PeriodFunction.PERIOD && random.nextBoolean()
                  ? List.of(COLUMN, new Term.Variable(1))
                  : List.of(COLUMN));
      Domain domain =
          Domain.ofIntervals(
              List.of(new Interval(drawBound(random), true, drawBound(random), true)));
      if (Terms.evaluateTerm(term, values) instanceof String text && domain.contains(text)) {
        Domain[] domains = new Domain[values.length];
        DomainPushdown.pushDomain(term, domain, domains);
        narrowedCount += function == PeriodFunction.PERIOD && domains[0] != null ? 1 : 0;
        for (int index = 0; index < values.length; index++) {
          assertThat(domains[index] == null || domains[index].contains(values[index]))
              .as("%s in %s for %s", term, domain, values[index])
              .isTrue();
        }
      }
    }
    assertThat(narrowedCount).isGreaterThan(500);
  }

  private static String drawDate(Random random) {
    int year = random.nextInt(10) == 0 ? 179 : 1789 + random.nextInt(3);
    return LocalDate.of(year, 1 + 11 * random.nextInt(2), 1 + 15 * random.nextInt(3)).toString();
  }

  private static String drawPeriod(Random random) {
    String date = drawDate(random);
    return switch (random.nextInt(6)) {
      case 0 -> date.substring(0, 4);
      case 1 -> date.substring(0, 7);
      case 2 -> date + "/" + drawDate(random);
      case 3 -> random.nextBoolean() ? "../" + date : date + "/..";
      default -> date;
    };
  }

  private static String drawBound(Random random) {
    String period = drawPeriod(random);
    return random.nextBoolean() ? period : period.substring(0, random.nextInt(period.length()));
  }

  @Test
  void passesADateRangeToTheStartOfAPeriod() {
    LocalDate first = LocalDate.of(1790, 3, 1);
    LocalDate last = LocalDate.of(1794, 6, 30);
    Term period = new Term.Call(PeriodFunction.PERIOD, List.of(COLUMN, new Term.Variable(1)));
    Domain[] domains = new Domain[2];
    DomainPushdown.pushDomain(
        new Term.Call(new ValueFunction.Cast(ValueType.TEXT, ValueType.DATE), List.of(period)),
        Domain.ofIntervals(List.of(new Interval(first, true, last, true))),
        domains);

    assertThat(domains[0].findRequiredPeriod()).isEqualTo(new DatePeriod(first, last));
  }

  @Test
  void passesTheYearSuffixOfADottedDateToItsPeriod() {
    Term period = new Term.Call(PeriodFunction.PERIOD, List.of(COLUMN));
    List<Term> parts =
        IntStream.of(2, 1, 0)
            .<Term>mapToObj(
                index ->
                    new Term.Call(
                        new ValueFunction.ParseText(List.of("", "-", "-", ""), index),
                        List.of(period)))
            .toList();
    Domain[] domains = new Domain[1];
    DomainPushdown.pushDomain(
        new Term.Call(new ValueFunction.FormatText(List.of("", ".", ".", "")), parts),
        createPattern("%.1790", false),
        domains);

    assertThat(domains[0].findRequiredPeriod()).isEqualTo(DatePeriod.parsePeriod("1790"));
  }

  @Test
  void requiresTheWordsOfAnElementFromItsList() {
    Domain[] domains = new Domain[1];
    DomainPushdown.pushDomain(
        extractElement(";", 2), Domain.ofPoints(List.of("Alte Musik")), domains);

    assertThat(domains[0])
        .isEqualTo(Domain.ofPattern(WordPattern.parsePattern("alte musik", false)));
  }

  private static Term extractElement(String delimiter, long number) {
    Term part =
        new Term.Call(
            OneWay.SPLIT_PART,
            List.of(COLUMN, new Term.Constant(delimiter), new Term.Constant(number)));
    return new Term.Call(OneWay.TRIM, List.of(part));
  }

  @Test
  void splitsAConcatenatedNameAtEachSeparator() {
    Term term =
        new Term.Call(
            OneWay.CONCAT,
            List.of(
                parsePart(SURNAME_FIRST, 1), new Term.Constant(" "), parsePart(SURNAME_FIRST, 0)));
    Domain[] domains = new Domain[1];
    DomainPushdown.pushDomain(term, Domain.ofPoints(List.of("Carl Emil Bach")), domains);

    assertThat(domains[0].getPoints())
        .contains("Bach, Carl Emil", "Emil Bach, Carl")
        .hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void passesAPatternThroughAReorderedName() {
    Domain[] domains = new Domain[1];
    DomainPushdown.pushDomain(
        reorderName(SURNAME_FIRST, GIVEN_FIRST, 1), createPattern("therese łew%", true), domains);

    assertThat(domains[0]).isEqualTo(createPattern("łew%, therese", true));
  }

  @Test
  void combinesThePartsOfOneText() {
    Domain[] domains = new Domain[1];
    DomainPushdown.pushConstraints(
        List.of(
            new Constraint.Member(parsePart(GIVEN_FIRST, 1), Domain.ofPoints(List.of("Kant"))),
            new Constraint.Member(parsePart(GIVEN_FIRST, 0), Domain.ofPoints(List.of("Immanuel")))),
        domains);

    assertThat(domains[0].getPoints()).containsExactly("Immanuel Kant");
  }

  @Test
  void convertsRangesBetweenDatesAndText() {
    LocalDate first = LocalDate.of(1793, 7, 23);
    Domain years = createRange(first, first.plusYears(5));
    Domain spelledYears = createRange("1793-07-23", "1798-07-23");

    assertThat(pushCast(ValueType.TEXT, ValueType.DATE, years)).isEqualTo(spelledYears);
    assertThat(pushCast(ValueType.DATE, ValueType.TEXT, spelledYears)).isEqualTo(years);
    assertThat(
            pushCast(ValueType.TEXT, ValueType.DATE, createRange(first, first.plusDays(1)))
                .getPoints())
        .containsExactly("1793-07-23", "1793-07-24");
    assertThat(
            pushCast(ValueType.DATE, ValueType.TEXT, createRange("1793", "1798-07-23"))
                .contains(first))
        .isTrue();
  }

  private static Domain pushCast(ValueType from, ValueType to, Domain domain) {
    Domain[] domains = new Domain[1];
    DomainPushdown.pushDomain(
        new Term.Call(new ValueFunction.Cast(from, to), List.of(COLUMN)), domain, domains);
    return domains[0];
  }

  private static Domain createRange(Object low, Object high) {
    return Domain.ofIntervals(List.of(new Interval(low, true, high, true)));
  }

  private static Domain createPattern(String pattern, boolean ignoreCase) {
    return Domain.ofPattern(new LikePattern(pattern, ignoreCase, false));
  }

  private static Term parsePart(List<String> segments, int index) {
    return new Term.Call(new ValueFunction.ParseText(segments, index), List.of(COLUMN));
  }

  private static Term reorderName(List<String> stored, List<String> shown, int firstIndex) {
    return new Term.Call(
        new ValueFunction.FormatText(shown),
        List.of(parsePart(stored, firstIndex), parsePart(stored, 1 - firstIndex)));
  }

  private static String drawText(Random random) {
    List<String> fragments = new ArrayList<>();
    for (int count = random.nextInt(4); count > 0; count--) {
      fragments.add(FRAGMENTS.get(random.nextInt(FRAGMENTS.size())));
    }
    return String.join("", fragments);
  }

  /** Returns a text in NFC that sometimes starts with a combining mark. */
  private static String drawMarkedText(Random random) {
    return (random.nextInt(8) == 0 ? "\u0308" : "") + drawText(random);
  }

  private static String swapCase(String text) {
    StringBuilder swapped = new StringBuilder();
    text.codePoints()
        .map(
            each ->
                Character.isUpperCase(each)
                    ? Character.toLowerCase(each)
                    : Character.toUpperCase(each))
        .forEach(swapped::appendCodePoint);
    return swapped.toString();
  }

  private static Domain createPrefix(String prefix) {
    return Domain.ofIntervals(List.of(Prefixes.toInterval(prefix)));
  }

  private static Domain pushThroughCall(
      Domain domain, ValueFunction function, Object... constants) {
    List<Term> arguments = new ArrayList<>(List.of(COLUMN));
    for (Object constant : constants) {
      arguments.add(new Term.Constant(constant));
    }
    Domain[] domains = new Domain[1];
    DomainPushdown.pushDomain(new Term.Call(function, arguments), domain, domains);
    return domains[0];
  }

  @Test
  void narrowsATextByItsLeadingPartOnly() {
    Domain year = createPrefix("1793");
    assertThat(pushThroughCall(year, OneWay.SPLIT_PART, "/", 1L)).isEqualTo(year);
    assertThat(pushThroughCall(Domain.ofPoints(List.of("1793")), OneWay.SUBSTR, 1L, 4L))
        .isEqualTo(year);
    assertThat(pushThroughCall(year, OneWay.SPLIT_PART, "/", 2L)).isNull();
    assertThat(pushThroughCall(year, OneWay.SUBSTR, 2L, 1L)).isNull();
    Domain range = Domain.ofIntervals(List.of(new Interval("1790", true, "1793", true)));
    assertThat(pushThroughCall(range, OneWay.SPLIT_PART, "/", 1L)).isNull();
  }

  @Test
  void narrowsADateByTheYearOfItsText() {
    ValueFunction cast = new ValueFunction.Cast(ValueType.DATE, ValueType.TEXT);
    Interval year = new Interval(LocalDate.of(1793, 1, 1), true, LocalDate.of(1793, 12, 31), true);
    assertThat(pushThroughCall(createPrefix("1793-0"), cast))
        .isEqualTo(Domain.ofIntervals(List.of(year)));
    assertThat(pushThroughCall(createPrefix("179"), cast)).isNull();
  }

  @Test
  void longTemplateIsNotFilledWithEachValue() {
    List<String> segments = List.of("x".repeat(50_000), "");
    Domain values =
        Domain.ofPoints(IntStream.range(0, 500).mapToObj(index -> "v" + index).toList());
    Term part = parsePart(segments, 0);
    for (Term term :
        List.of(
            part, new Term.Call(new ValueFunction.FormatText(List.of("", "")), List.of(part)))) {
      Domain[] domains = {Domain.VALUES};
      DomainPushdown.pushDomain(term, values, domains);
      assertThat(domains[0].intervals().size()).isOne();
      assertThat(domains[0].contains(segments.getFirst() + "v7")).isTrue();
    }
  }
}
