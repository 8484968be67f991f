package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.model.PeerQueryException;

class CycleCheckTest {
  private static final String TABLE =
      "t: x, y, n decimal, code integer, p period, start date, stop date";

  private final TestGraph graph = new TestGraph().addPeers("a b c", TABLE);

  /** Expands {@code columns = values [WHERE ...]} to a rule. Rules are separated by semicolons. */
  private static String formatRules(String source, String target, String rules) {
    return Arrays.stream(rules.split("; ", -1))
        .map(
            rule ->
                rule.replaceFirst(
                    "(.*?) = (.*?)( WHERE .*)?$",
                    "INSERT INTO " + target + ".t ($1) SELECT $2 FROM " + source + ".t$3;"))
        .collect(Collectors.joining("\n"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
      x = 'gnd:' || x                                              ~ x = PARSE_TEXT('gnd:{}', x, 1)
      x = 'https://' || PARSE_TEXT('http://{}', x, 1)              ~ x = x
      x = 'a:' || ('b:' || x) || '.html'                           ~ x = PARSE_TEXT('a:b:{}', PARSE_TEXT('{}.html', x, 1), 1)
      x = 'gnd:' || x; x = 'viaf:' || y                            ~ x, y = PARSE_TEXT('gnd:{}', x, 1), PARSE_TEXT('viaf:{}', x, 1)
      x = FORMAT_TEXT('{}, {}', x, y)                              ~ x, y = PARSE_TEXT('{}, {}', x, 1), PARSE_TEXT('{}, {}', x, 2)
      x = FORMAT_TEXT('{}, {}', x, y)                              ~ y, x = PARSE_TEXT('{}, {}', x, 1), PARSE_TEXT('{}, {}', x, 2)
      x = 'no. ' || code                                           ~ code = CAST(PARSE_TEXT('no. {}', x, 1) AS INTEGER)
      n = n * 1.8 + 32                                             ~ n = (n - 32) / 1.8
      x = PARSE_TEXT('{}/{}', x, 1)                                ~ x = x
      x = PARSE_TEXT('{}.example.org/place/{}', x, 2)              ~ x = 'www.example.org/place/' || x
      x = FORMAT_TEXT('{}, {}', x, y)                              ~ x = x
      x = 'no. ' || code                                           ~ code = CAST(x AS INTEGER)
      p = CAST(x AS PERIOD)                                        ~ x = CAST(p AS TEXT)
      p = CAST(code AS PERIOD)                                     ~ code = CAST(p AS INTEGER)
      p = PERIOD(start, stop)                                      ~ start, stop = PERIOD_START(p), PERIOD_END(p)
      x = 'on ' || PERIOD(p, '..')                                 ~ p = CAST(PARSE_TEXT('on {}', x, 1) AS PERIOD)
      n = n / 25.4                                                 ~ n = n * 25.4
      n = 1 / n                                                    ~ n = n
      n = 1 / n                                                    ~ n = 1 / n
      x = CASE LOWER(x) WHEN 'a' THEN 'aa' ELSE 'b' END            ~ x = x || 'a'
      x = MAKE_KEY('k', LOWER(x))                                  ~ x = x
      y = LOWER(x)                                                 ~ x = x
      x = NULLIF(x, '?')                                           ~ x = x
          x, y = y, y                                                  ~ y = PARSE_TEXT('{};{}', FORMAT_TEXT('a{}, {}', y, y), 1)
          x = FORMAT_TEXT('{}, {}', x, y)                              ~ x = PARSE_TEXT('{} {}', x, 1)
      code, x = 8, LOWER(x) WHERE code = 7                         ~ code, x = code, x
      code, x = 1, 'gnd:' || x; code, x = 2, y                     ~ x = PARSE_TEXT('gnd:{}', x, 1) WHERE code = 1; y = x WHERE code IN (2, 3)
      """)
  void acceptsBoundedCycles(String outward, String back) {
    graph.saveMapping(formatRules("a", "b", outward));
    graph.saveMapping(formatRules("b", "a", back));
    assertThat(graph.checkNetwork())
        .extracting(Finding::kind)
        .doesNotContain(Finding.Kind.UNBOUNDED_CYCLE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
      x = LOWER(x)                                        ~ x = x                                    ~ one-way function LOWER in 'a_to_b'
      x = x || ' ' || y                                   ~ y = NULLIF(x, '')                        ~ one-way function ||
      x = 'b:' || TRIM(PARSE_TEXT('a:{}', x, 1))          ~ x = x                                    ~ one-way function TRIM
      x = 'gnd:' || x                                     ~ x = x                                    ~ neither cancel
      x = PARSE_TEXT('gnd:{}', x, 1)                      ~ x = x                                    ~ neither cancel
      x = 'gnd:' || x                                     ~ x = PARSE_TEXT('gnd{}', x, 1)            ~ neither cancel
      x = FORMAT_TEXT('{}, {}', x, y)                     ~ x, y = PARSE_TEXT('{}, {}', x, 1) || '!', 'y' ~ neither cancel
      x = x || ', a'                                      ~ x = 'b' || PARSE_TEXT('{}, {}', x, 1)    ~ neither cancel
      x = FORMAT_TEXT('{}, {}', x, y)                     ~ x, y = PARSE_TEXT('{} {}', x, 1), 'y'    ~ neither cancel
      code = YEAR(p)                                      ~ p = CAST(code AS PERIOD)                 ~ one-way function YEAR in 'a_to_b'
      code = CAST(p AS INTEGER) + 1                       ~ p = CAST(code AS PERIOD)                 ~ neither cancel
      n = n * 10                                          ~ n = n / 100                              ~ neither cancel
      x = CAST(code + 1 AS TEXT)                          ~ code = CAST(x AS INTEGER)                ~ neither cancel
      code, x = 8, x || '!' WHERE code = 7                ~ code, x = CASE code WHEN 8 THEN 7 END, x ~ neither cancel
      code, x = 8, x || '!' WHERE code = 7; code, x = 7, x WHERE code = 8 ~ code, x = code, x        ~ neither cancel
      """)
  void refusesUnboundedCycles(String outward, String back, String expectedMessage) {
    graph.saveMapping(formatRules("a", "b", outward));
    assertThatThrownBy(() -> graph.saveMapping(formatRules("b", "a", back)))
        .isInstanceOf(PeerQueryException.class)
        .hasMessageStartingWith("mapping 'b_to_a', line 1: ")
        .hasMessageContaining(expectedMessage);
    assertThatThrownBy(
            () -> MappingChecker.checkCycles(graph.getGraph(), List.of("a_to_b", "b_to_a")))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesAMappingThatMakesAProvenCycleUnbounded() {
    graph.saveMapping(formatRules("a", "b", "x = FORMAT_TEXT('{}, {}', x, y)"));
    graph.saveMapping(formatRules("b", "a", "x = PARSE_TEXT('{} {}', x, 1)"));
    graph.saveMapping(formatRules("a", "c", "x = x"));

    assertThatThrownBy(() -> graph.saveMapping(formatRules("c", "a", "x, y = x, 'y'")))
        .hasMessageStartingWith("mapping 'c_to_a', line 1: ")
        .hasMessageContaining("change on every round");
  }

  @Test
  void namesTheCycleAndBlamesOnlyItsMappings() {
    graph.saveMapping(formatRules("a", "b", "y = UPPER(x)"));
    graph.saveMapping(formatRules("b", "c", "x = y"));
    assertThatThrownBy(() -> graph.saveMapping(formatRules("c", "a", "x = x")))
        .hasMessageContaining("c.t.x -[c_to_a]-> a.t.x -[a_to_b]-> b.t.y -[b_to_c]-> c.t.x");
    assertThat(graph.saveMapping(formatRules("b", "a", "n = n"))).isEmpty();
    graph.saveMapping("INSERT INTO b.t (y) SELECT UPPER(x) FROM ONLY a.t");
    assertThat(graph.checkNetwork())
        .extracting(Finding::kind)
        .doesNotContain(Finding.Kind.UNBOUNDED_CYCLE);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void boundsTheSearchOfARecordWithShiftedFields() {
    graph.loadMapping(formatRules("a", "b", formatFieldConversion(",", "|", 0)));
    graph.loadMapping(formatRules("b", "a", formatFieldConversion("|", ",", 0)));
    MappingChecker.checkCycles(graph.getGraph(), List.of("b_to_a"));
    graph.loadMapping(formatRules("b", "a", formatFieldConversion("|", ",", 1)));
    assertThatThrownBy(() -> MappingChecker.checkCycles(graph.getGraph(), List.of("b_to_a")))
        .hasMessageContainingAll("b.t.x", "too many ways");
  }

  private static String formatFieldConversion(
      String oldDelimiter, String newDelimiter, int offset) {
    List<String> placeholders = Collections.nCopies(100, "{}");
    return IntStream.range(0, placeholders.size())
        .mapToObj(
            index ->
                "PARSE_TEXT('%s', x, %d)"
                    .formatted(
                        String.join(oldDelimiter, placeholders),
                        (index + offset) % placeholders.size() + 1))
        .collect(
            Collectors.joining(
                ", ", "x = FORMAT_TEXT('" + String.join(newDelimiter, placeholders) + "', ", ")"));
  }

  @Test
  @ExpectedToFail("the proof takes a text that a template uses twice for two independent texts")
  void acceptsAFiniteCycleWhoseTemplateTakesOneTextTwice() {
    graph.loadMapping(formatRules("a", "b", "x, y = x, PARSE_TEXT('{},{}', y, 2)"));
    graph.loadMapping(
        formatRules(
            "b",
            "a",
            "x, y = FORMAT_TEXT('{};{}', x, x), PARSE_TEXT('a{}', FORMAT_TEXT('{},{}', y, y), 1)"));
    assertThat(MappingChecker.findUnboundedCycles(graph.getGraph(), Set.of("a_to_b", "b_to_a")))
        .isEmpty();
  }

  @Test
  void acceptsAFiniteCycleOfDateConversions() {
    assertThat(checkDateCycle(graph)).isEmpty();
  }

  @Test
  @ExpectedToFail("only ClosureProof accepts this cycle, and it is limited to 48 columns and 1 s")
  void acceptsAFiniteCycleOfDateConversionsBetweenWideTables() {
    String extraColumns =
        IntStream.range(0, RecursionSearch.MAX_COLUMN_COUNT)
            .mapToObj(index -> ", extra" + index)
            .collect(Collectors.joining());
    assertThat(checkDateCycle(new TestGraph().addPeers("a b c", TABLE + extraColumns))).isEmpty();
  }

  /** Loads and checks a cycle from ISO text to a period, to {@code dd.mm.yyyy} and back. */
  private static List<Finding> checkDateCycle(TestGraph graph) {
    String toDotted = formatReversedDate("CAST(CAST(p AS DATE) AS TEXT)", "{}-{}-{}", "{}.{}.{}");
    String toIso = formatReversedDate("x", "{}.{}.{}", "{}-{}-{}");
    graph.loadMapping(formatRules("a", "b", "p = CAST(x AS PERIOD)"));
    graph.loadMapping(formatRules("b", "c", "x = " + toDotted));
    graph.loadMapping(formatRules("c", "a", "x = " + toIso));
    return MappingChecker.findUnboundedCycles(graph.getGraph(), Set.of("c_to_a"));
  }

  /** Returns SQL that writes the three parts of {@code text} in reverse order. */
  private static String formatReversedDate(
      String text, String sourceTemplate, String targetTemplate) {
    return IntStream.of(3, 2, 1)
        .mapToObj(part -> "PARSE_TEXT('%s', %s, %d)".formatted(sourceTemplate, text, part))
        .collect(Collectors.joining(", ", "FORMAT_TEXT('" + targetTemplate + "', ", ")"));
  }
}
