package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

final class SampleCheckTest {
  private static final String PARTIES = "sender, recipient";
  private static final String SWAPPED_PARTIES = "recipient, sender";
  private static final String FLAT_TO_NORMALIZED =
      """
      INSERT INTO n.letter (id, title) SELECT MAKE_KEY('l', id), title FROM a.letter;
      INSERT INTO n.party (letter_id, role, name)
      SELECT MAKE_KEY('l', id), 'aut', sender FROM a.letter UNION SELECT MAKE_KEY('l', id), 'rcp', recipient FROM a.letter
      """;

  private final TestGraph graph =
      new TestGraph()
          .addPeers("a b c d", "letter: id, title, sender, recipient, kind, mark")
          .addPeers("n", "letter: id, title", "party: id, letter_id letter, role, name")
          .storeRow("a", 0, 1L, "On Faust", "Goethe", "Zelter", "letter", "Box 7")
          .storeRow("a", 0, 2L, "On Wallenstein", "Schiller", "Cotta", "letter", "Box 7")
          .storeRow("n", 0, 1L, "On Kant")
          .storeRow("n", 0, 2L, "On Herder")
          .storeRow("n", 1, 1L, 2L, "aut", "Hamann")
          .storeRow("n", 1, 2L, 1L, "aut", "Fichte");

  private static String formatCopy(String source, String target, String columns, String values) {
    return "INSERT INTO %s.letter (title, %s) SELECT title, %s FROM %s.letter;"
        .formatted(target, columns, values, source);
  }

  private void assertRefused(String sql, String... messageParts) {
    assertThatThrownBy(() -> graph.saveMapping(sql))
        .isInstanceOf(PeerQueryException.class)
        .hasMessageContainingAll(messageParts);
  }

  @Test
  void refusesASwapWithTheStoredRecordWhateverItAccepts() {
    graph.saveMapping(formatCopy("a", "b", PARTIES, PARTIES));
    graph.saveMapping(formatCopy("b", "a", PARTIES, PARTIES));
    assertRefused(
        "-- accept: round_trip\n" + formatCopy("b", "a", PARTIES, SWAPPED_PARTIES),
        "round_trip",
        "a_to_b, b_to_a",
        "sender = 'Goethe'",
        "returns with sender = 'Zelter'");
  }

  @Test
  void refusesACoarseCodeThatNoRecordHasAndAcceptsTheRemedy() {
    graph.saveMapping(
        formatCopy(
            "a", "b", "kind", "CASE kind WHEN 'letter' THEN 'B' WHEN 'postcard' THEN 'B' END"));
    String guess = formatCopy("b", "a", "kind", "CASE kind WHEN 'B' THEN 'letter' END");
    String remedy =
        guess.replace("FROM", "FROM ONLY")
            + "INSERT INTO a.letter (title) SELECT title FROM b.letter";
    assertThat(graph.saveMapping(remedy)).isEmpty();
    assertRefused(guess, "round_trip", "listed code 'postcard'", "FROM ONLY");
  }

  @Test
  void refusesAPeriodThatReturnsAsItsFirstDay() {
    graph.storeRow("c", 0, 1L, "On Kant", "Herder", "Hamann", "letter", "1793-06-00");
    graph.saveMapping(formatCopy("c", "d", "mark", "mark"));
    graph.saveMapping(formatCopy("d", "c", "mark", "CAST(CAST(mark AS PERIOD) AS TEXT)"));
    assertRefused(
        formatCopy("d", "c", "mark", "CAST(PERIOD_START(mark) AS TEXT)"),
        "round_trip",
        "returns with mark = '1793-06-01'");
  }

  @Test
  void warnsOfALetterWithARowForEachSenderAndNotOfARepeatedTitle() {
    for (long id = 1; id <= 300; id++) {
      graph.storeRow("c", 0, id, "Title " + id, "Goethe", "Zelter", "letter", "Day " + id / 3);
    }
    String sql = formatCopy("c", "d", PARTIES, PARTIES);
    graph.storeRow("c", 0, 301L, "Title 299", "Schiller", "Zelter", "letter", "Day 99");
    assertThat(graph.saveMapping(sql))
        .singleElement()
        .asString()
        .contains("split_record", "title = 'Title 299'", "records: {letter: title}");
    assertThat(graph.saveMapping("-- accept: split_record\n" + sql)).isEmpty();
    graph.storeRow("c", 0, 302L, "Title 7", "Goethe", "Zelter", "letter", "Day 50");
    assertThat(graph.saveMapping(sql)).isEmpty();
  }

  @Test
  void warnsOfALetterWhoseRowsRepeatALocalNumber() {
    List<Column> columns =
        List.of(
            new Column("letter_id", ValueType.INTEGER, true, false, false, null),
            new Column("title", ValueType.TEXT, false, false, false, null),
            new Column("sender", ValueType.TEXT, false, false, false, null));
    graph.addPeer("s", new Table("letter", columns)).storeRow("s", 0, 1L, "Title 0", "Voigt");
    for (long id = 1; id <= 60; id++) {
      graph.storeRow("s", 0, id, "Title " + id / 3, "Goethe");
    }
    assertThat(graph.saveMapping(formatCopy("s", "d", "sender", "sender")))
        .singleElement()
        .asString()
        .contains("split_record", "records: {letter: letter_id}");
  }

  @Test
  void warnsOfRespelledText() {
    graph.saveMapping(formatCopy("a", "b", "mark", "'Case ' || PARSE_TEXT('Box {}', mark, 1)"));
    assertThat(graph.saveMapping(formatCopy("b", "a", "mark", "mark")))
        .singleElement()
        .asString()
        .contains("round_trip", "returns with mark = 'Case 7'");
  }

  @Test
  void acceptsAnEmptyRowForARoleThatTheRecordLacks() {
    graph.saveMapping(FLAT_TO_NORMALIZED);
    String back =
        """
        INSERT INTO a.letter (id, title, %s) SELECT MAKE_KEY('l', l.id), l.title, s.name, r.name FROM n.letter l
        LEFT JOIN n.party s ON s.letter_id = l.id AND s.role = 'aut' LEFT JOIN n.party r ON r.letter_id = l.id AND r.role = 'rcp'
        """;
    assertThat(graph.saveMapping(back.formatted(PARTIES))).isEmpty();
    assertRefused(back.formatted(SWAPPED_PARTIES), "round_trip");
  }

  @Test
  void acceptsAnUnlinkedRowThatSharesOnlyALiteralWithTheRecord() {
    graph
        .addPeers("e", "item: id, title, kind", "note: id, item_id item, holder")
        .storeRow("e", 0, 1L, "On Faust", "entry")
        .storeRow("e", 1, 1L, 1L, "Weimar");
    graph.saveMapping(
        "INSERT INTO b.letter (title, mark) SELECT i.title, n.holder FROM e.item i JOIN e.note n ON n.item_id = i.id");
    String back =
        "INSERT INTO e.item (title, kind) SELECT title, 'entry' FROM b.letter UNION SELECT mark, 'entry' FROM b.letter";
    assertThat(graph.saveMapping(back)).noneMatch(warning -> warning.contains("round_trip"));
  }

  @Test
  void reportsAnEarlierConflictAndRefusesOnlyANewOne() {
    for (String link : List.of("ab", "ac", "ca", "bd", "db")) {
      graph.loadMapping(
          formatCopy(
              link.substring(0, 1), link.substring(1), PARTIES + ", mark", PARTIES + ", mark"));
    }
    graph.loadMapping(formatCopy("b", "a", PARTIES, SWAPPED_PARTIES));
    assertThat(
            graph.saveMapping(formatCopy("b", "a", PARTIES + ", mark", SWAPPED_PARTIES + ", mark")))
        .isEmpty();
    // The new cycle passes through the faulty mapping, whose rows have always reached a.
    assertThat(graph.saveMapping(formatCopy("c", "d", PARTIES, PARTIES))).isEmpty();
    assertThat(graph.checkNetwork())
        .isNotEmpty()
        .allSatisfy(finding -> assertThat(finding.kind()).isEqualTo(Finding.Kind.ROUND_TRIP))
        .anySatisfy(finding -> assertThat(finding.suspects()).startsWith("b_to_a"));
    assertRefused(
        formatCopy("b", "a", PARTIES + ", mark", SWAPPED_PARTIES + ", 'Box 1'"), "mark = 'Box 1'");
  }

  @Test
  void tellsTheListenerTheSuspects() {
    for (String link : List.of("ab", "bc", "cb")) {
      graph.loadMapping(
          formatCopy(
              link.substring(0, 1),
              link.substring(1),
              PARTIES,
              link.equals("ab") ? SWAPPED_PARTIES : PARTIES));
    }
    graph.loadMapping(formatCopy("c", "a", PARTIES, PARTIES));
    List<Finding> errors = new ArrayList<>();
    LintGraphValidator validator =
        new LintGraphValidator(graph::getRows, (_, refusal) -> errors.addAll(refusal));
    assertThatThrownBy(
            () ->
                validator.checkEdit(
                    graph.getGraph(),
                    List.of("c_to_a"),
                    graph.getGraph().breakMapping("c_to_a", "new")))
        .hasMessageContaining("round_trip");
    assertThat(errors)
        .singleElement()
        .satisfies(
            error -> assertThat(error.suspects()).containsExactly("c_to_a", "a_to_b", "b_to_c"));
  }

  @Test
  void reportsAllErrorsAtOnceUnlessAccepted() {
    graph.addPeers("m", "letter: id, title", "party: id, letter_id letter, role, name");
    String sql =
        """
        INSERT INTO m.letter (id, title) SELECT MAKE_KEY('l', l.id), l.title FROM n.letter l;
        INSERT INTO m.party (letter_id, role, name) SELECT MAKE_KEY('l', p.id), l.title, p.name FROM n.party p, n.letter l
        """;
    assertThat(graph.saveMapping("-- accept: merged_records, mismatched_key\r\n" + sql)).isEmpty();
    assertThat(graph.checkNetwork())
        .extracting(Finding::kind)
        .containsExactly(Finding.Kind.ACCEPTED, Finding.Kind.ACCEPTED);
    assertRefused(sql, "mismatched_key", "party.id on line 2", "merged_records");
  }

  @Test
  void reportsEachStatementThatDoesNotCompile() {
    assertRefused(
        formatCopy("a", "b", "mark", "shelf")
            + "\n"
            + formatCopy("a", "b", "mark", "mark")
            + "\n"
            + formatCopy("a", "b", "genre", "kind"),
        "line 1",
        "shelf",
        "\nmapping 'a_to_b', line 3",
        "genre");
  }

  @Test
  void refusesAKeyWithStoredDuplicatesUntilTheMappingDecides() {
    String sql = FLAT_TO_NORMALIZED.replace("'l', id", "'l', mark");
    assertThat(graph.saveMapping("SET KEYS BY VALUE;" + sql))
        .singleElement()
        .asString()
        .contains("split_record", "letter.mark = 'Box 7'");
    assertThat(graph.saveMapping("SET KEYS BY ROW;" + sql)).isEmpty();
    assertRefused(sql, "ambiguous_key", "letter.mark = 'Box 7'", "SET KEYS BY ROW;");
    assertThat(graph.saveMapping(sql.replace("'aut'", "'author'"))).isEmpty();
  }

  @Test
  void warnsOfACopiedColumnOfRowNumbers() {
    graph
        .addPeers("r s", "letter: id, title, sender_ref integer, year integer", "person: id, name")
        .storeRow("r", 0, 1L, "On Faust", 7L, 1L)
        .storeRow("r", 1, 7L, "Goethe");
    String sql = formatCopy("r", "s", "sender_ref, year", "sender_ref, year");
    assertThat(graph.saveMapping(sql))
        .singleElement()
        .asString()
        .contains("undeclared_key", "letter.sender_ref", "person");
    assertThat(graph.saveMapping(sql + " -- accept: undeclared_key")).isEmpty();
  }

  @Test
  void refusesADefaultThatContradictsAStoredRecord() {
    graph.saveMapping(formatCopy("a", "b", "mark", "mark"));
    graph.saveMapping(formatCopy("b", "a", "mark", "mark"));
    ColumnId kind = new ColumnId(0, 4);
    assertThat(graph.setDefault("a", kind, "letter").errors())
        .singleElement()
        .satisfies(error -> assertThat(error.message()).contains("returns without its kind"));
    assertThat(graph.setDefault("a", kind, "postcard").errors())
        .singleElement()
        .satisfies(
            error ->
                assertThat(error.message())
                    .contains("'defaults' of peer 'a'", "kind = 'postcard'"));
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void deadlineStopsTheFunctionsOfACondition() {
    String text =
        "UPPER(REPLACE(sender || '%s', 'x', '%s'))".formatted("x".repeat(1200), "ß".repeat(1200));
    String condition =
        IntStream.range(0, 90)
            .mapToObj(index -> text + " <> '" + index + "'")
            .collect(Collectors.joining(" AND "));
    graph.loadMapping(formatCopy("a", "b", PARTIES, PARTIES));
    assertThat(
            graph.saveMapping(
                formatCopy("b", "a", PARTIES, PARTIES).replace(";", " WHERE " + condition)))
        .anyMatch(warning -> warning.startsWith("not checked"));
  }

  @Test
  void savesWithAWarningWhileAMemberIsDown() {
    graph.loadMapping(formatCopy("a", "b", PARTIES, PARTIES));
    graph.loadMapping(formatCopy("b", "a", PARTIES, SWAPPED_PARTIES));
    Verdict verdict =
        MappingChecker.checkEdit(
            graph.getGraph(),
            "b_to_a",
            null,
            (_, _, _) -> _ -> CompletableFuture.failedFuture(new IOException("down")));
    assertThat(verdict.requireAccepted())
        .singleElement()
        .asString()
        .contains("not checked with the records of a, b");
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 14})
  void checksTheRoundTripOfARowWithManyLookups(int lookupCount) {
    StringBuilder sheet = new StringBuilder("sheet: id, title, sender, recipient");
    StringBuilder document = new StringBuilder("document: id, title, sender, recipient");
    List<String> tables = new ArrayList<>();
    StringBuilder columns = new StringBuilder();
    StringBuilder keys = new StringBuilder();
    StringBuilder lookupRules = new StringBuilder();
    List<Object> cells = new ArrayList<>(List.of(1L, "On Faust", "Goethe", "Zelter"));
    for (int index = 0; index < lookupCount; index++) {
      sheet.append(", code%1$d, name%1$d, uri%1$d".formatted(index));
      document.append(", term%1$d_id term%1$d".formatted(index));
      tables.add("term%d: id, code, name, uri".formatted(index));
      columns.append(", term%d_id".formatted(index));
      keys.append(", MAKE_KEY('t%1$d', code%1$d)".formatted(index));
      lookupRules.append(
          "INSERT INTO s.term%1$d SELECT MAKE_KEY('t%1$d', code%1$d), code%1$d, name%1$d, uri%1$d FROM f.sheet;"
              .formatted(index));
      cells.addAll(List.of("code" + index, "name" + index, "uri" + index));
    }
    tables.add(document.toString());
    graph
        .addPeers("f", sheet.toString())
        .addPeers("s", tables.toArray(String[]::new))
        .storeRow("f", 0, cells.toArray());
    graph.saveMapping(
        "INSERT INTO s.document (id, title, %1$s%2$s) SELECT MAKE_KEY('d', id), title, %1$s%3$s FROM f.sheet;%4$s"
            .formatted(PARTIES, columns, keys, lookupRules));
    String back =
        "INSERT INTO f.sheet (title, "
            + PARTIES
            + ", name0, uri1) SELECT d.title, %s, x.name, y.uri FROM s.document d"
            + " JOIN s.term0 x ON x.id = d.term0_id JOIN s.term1 y ON y.id = d.term1_id";
    graph.saveMapping(back.formatted(PARTIES));
    assertRefused(back.formatted(SWAPPED_PARTIES), "round_trip");
  }

  @Test
  void warnsOfAConflictAfterEarlierOnesHaveUsedUpTheSteps() {
    String codes =
        IntStream.range(0, 30)
            .mapToObj(index -> " WHEN 'k%1$d' THEN 'k%1$d'".formatted(index))
            .collect(Collectors.joining("", "CASE kind WHEN 'letter' THEN 'letter'", " END"));
    graph.loadMapping(formatCopy("a", "b", PARTIES + ", kind", PARTIES + ", " + codes));
    graph.loadMapping(formatCopy("b", "a", PARTIES, SWAPPED_PARTIES));
    graph.loadMapping(formatCopy("a", "c", PARTIES, PARTIES));
    graph.loadMapping(formatCopy("a", "d", "mark", "sender"));
    graph.loadMapping(formatCopy("d", "c", "mark", "mark"));
    assertThat(
            graph.saveMapping(formatCopy("c", "a", PARTIES + ", mark", SWAPPED_PARTIES + ", mark")))
        .anyMatch(warning -> warning.startsWith("not checked"));
  }
}
