package org.peerquery.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.model.Column;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.KeyMode;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.sql.MappingParser;
import org.peerquery.sql.TestLayouts;

/** Tests the compiled form. The files in testing/cases test the rows that it gives. */
final class KeyCompilerTest {
  private static final Layout SOURCE =
      TestLayouts.parseKeyedLayout(
          "letter: id, mark, title, sender, place, year integer",
          "note: id, letter_id letter, body");
  private static final Layout TARGET =
      TestLayouts.parseKeyedLayout("item: id, a, b, c", "part: item_id item, a");
  private static final Layout SHELVED =
      new Layout(
          List.of(
              new Table(
                  "unit",
                  List.of(createText("code"), createText("title")),
                  List.of(0),
                  List.of(),
                  null,
                  null),
              new Table("writer", List.of(createText("code"), createText("name"))),
              new Table(
                  "role",
                  List.of(new Column("id", ValueType.INTEGER, true, true, true, null)),
                  List.of(0),
                  List.of(),
                  List.of(new Row(new Object[] {1L})),
                  null),
              new Table(
                  "credit",
                  List.of(new Column("role_id", ValueType.INTEGER, true, false, false, "role")))));
  private static final Map<String, Layout> LAYOUTS = Map.of("s", SOURCE, "t", TARGET, "u", SHELVED);
  private static final String LOOKUP =
      """
      INSERT INTO t.item (id, a, b) SELECT MAKE_KEY('k', mark), sender, place FROM s.letter;
      INSERT INTO t.part (item_id, a) SELECT MAKE_KEY('k', mark), title FROM s.letter
      """;

  private static Column createText(String name) {
    return new Column(name, ValueType.TEXT, false, false, false, null);
  }

  private static Mapping parseMapping(String sql) {
    return MappingParser.parseMapping("m", sql, LAYOUTS::get);
  }

  private static List<KeyedRule> compileMapping(String sql, boolean tracksRecords) {
    return KeyCompiler.compileMapping(
        parseMapping(sql), SOURCE, KeyLinks.NONE, TARGET, tracksRecords);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          PRIMARY_KEY ~ false ~ DEFAULT ~ l.id   ~ l.sender ~ s.letter l                ~ s.letter l
          VALUE       ~ false ~ VALUE   ~ l.id   ~ l.sender ~ s.letter l                ~ s.letter l
          ROW         ~ false ~ DEFAULT ~ l.mark ~ l.sender ~ s.letter l                ~ s.letter l
          LOOKUP      ~ false ~ DEFAULT ~ l.mark ~ NULL     ~ s.letter l                ~ s.letter l
          VALUE       ~ true  ~ DEFAULT ~ l.mark ~ l.sender ~ s.letter l WHERE year = 1 ~ s.letter l
          VALUE       ~ true  ~ DEFAULT ~ l.mark ~ l.sender ~ ONLY s.letter l           ~ s.letter l
          ROW         ~ false ~ ROW     ~ l.mark ~ l.sender ~ s.letter l WHERE year = 1 ~ s.letter l
          ROW         ~ false ~ DEFAULT ~ l.mark ~ l.sender ~ s.letter l JOIN s.note n ON n.letter_id = l.id ~ s.note x JOIN s.letter l ON l.id = x.letter_id
          VALUE       ~ true  ~ DEFAULT ~ l.mark ~ l.sender ~ s.letter l                ~ s.letter l JOIN s.letter x ON x.mark = l.mark
          """)
  void classifiesKeys(
      KeyClause clause,
      boolean ambiguous,
      String mode,
      String argument,
      String thirdAttribute,
      String parentFrom,
      String childFrom) {
    String key = "MAKE_KEY('k', " + argument + ")";
    Mapping mapping =
        parseMapping(
            (mode.equals("DEFAULT") ? "" : "SET KEYS BY " + mode + ";")
                + ("INSERT INTO t.item SELECT " + key + ", l.title, l.place, " + thirdAttribute)
                + (" FROM "
                    + parentFrom
                    + "; INSERT INTO t.part SELECT "
                    + key
                    + ", l.sender FROM ")
                + childFrom);
    MappingKey classified = KeyClassifier.classifyKeys(mapping, SOURCE, TARGET).getFirst();
    assertThat(classified.getClause()).isEqualTo(clause);
    assertThat(classified.isAmbiguous()).isEqualTo(ambiguous);
  }

  @ParameterizedTest
  @CsvSource({"false, 4, 0", "true, 8, 4"})
  void expandsTheParentOfALookupRowAndGivesOtherRulesAChoice(
      boolean tracksRecords, int variantCount, long recordCount) {
    List<KeyedRule> rules = compileMapping(LOOKUP, tracksRecords);
    List<KeyedRule> parents = rules.subList(0, rules.size() - 1);
    assertThat(rules.getLast().choices()).hasSize(1);
    List<Expression.MakeKey> alternatives = rules.getLast().choices().getFirst().alternatives();
    assertThat(alternatives)
        .extracting(Expression.MakeKey::label)
        .hasSize(variantCount)
        .doesNotHaveDuplicates();
    assertThat(parents)
        .extracting(rule -> rule.select().outputs().getFirst())
        .isEqualTo(alternatives);
    assertThat(
            parents.stream()
                .filter(rule -> !rule.select().outputs().getLast().equals(Expression.NULL))
                .count())
        .isEqualTo(recordCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      value = {"l.id, n.id ~ 1", "l.mark, n.* ~ 0", "l.* ~ 1", "l.mark ~ 0"})
  void takesTheRecordFromTheFirstRowInTheRecordKey(String arguments, int fromIndex) {
    KeyedRule rule =
        compileMapping(
                "INSERT INTO t.item (id) SELECT MAKE_KEY('k', "
                    + arguments
                    + ") FROM s.note n JOIN s.letter l ON l.id = n.letter_id",
                true)
            .getFirst();
    assertThat(rule.select().outputs().getLast())
        .isEqualTo(new ColumnRef(fromIndex, KeyedLayout.of(SOURCE).getRecordColumn(1 - fromIndex)));
  }

  @Test
  void joinsOnHiddenKeysOnlyAfterAMappingThatLinksTheColumns() {
    String incoming =
        "INSERT INTO u.unit SELECT mark, title FROM s.letter; INSERT INTO u.writer SELECT %s, sender FROM s.letter";
    KeyLinks linked = KeyLinks.of(parseMapping(incoming.formatted("mark")), SHELVED);
    KeyLinks unlinked = KeyLinks.of(parseMapping(incoming.formatted("place")), SHELVED);
    assertThat(linked)
        .isEqualTo(
            KeyLinks.of(parseMapping(incoming.formatted("mark").replace("mark", "place")), SHELVED))
        .isNotEqualTo(unlinked);
    Mapping outgoing =
        parseMapping(
            "INSERT INTO t.item (a, b) SELECT title, name FROM u.unit JOIN u.writer ON unit.code = writer.code");
    assertThat(List.of(linked, unlinked, KeyLinks.NONE))
        .extracting(
            links -> KeyCompiler.compileMapping(outgoing, SHELVED, links, TARGET, false).getFirst())
        .extracting(rule -> Conditions.listConjuncts(rule.select()).size())
        .containsExactly(2, 1, 1);
  }

  @Test
  void readsSetStatementsInAnyOrder() {
    for (String header :
        List.of(
            "set keys by row; SET JOIN SCOPE NETWORK;",
            "SET JOIN SCOPE NETWORK; SET KEYS BY ROW;")) {
      assertThat(parseMapping(header + LOOKUP))
          .extracting(Mapping::keyMode, Mapping::networkScope)
          .containsExactly(KeyMode.BY_ROW, true);
    }
    for (String header : List.of("SET KEYS BY ROW; SET KEYS BY VALUE;", "SET KEYS BY NAME;")) {
      assertThatThrownBy(() -> parseMapping(header + LOOKUP))
          .hasMessageContaining("either SET KEYS BY VALUE; or");
    }
  }

  @Test
  void acceptsCodesForALocalColumnThatReferencesACodeTable() {
    String rule = "INSERT INTO u.credit SELECT %s FROM s.letter";
    assertThat(parseMapping(rule.formatted("'1'")).rules().getFirst().select().outputs())
        .containsExactly(new Expression.Literal(1L));
    assertThat(parseMapping(rule.formatted("CASE place WHEN 'Jena' THEN 1 END")).rules())
        .hasSize(1);
    assertThatThrownBy(() -> parseMapping(rule.formatted("year")))
        .hasMessageContaining("accepts only MAKE_KEY, a literal or CASE");
    assertThatThrownBy(() -> parseMapping("INSERT INTO t.part (item_id) SELECT 1 FROM s.letter"))
        .hasMessageContaining("accepts only MAKE_KEY, not");
  }
}
