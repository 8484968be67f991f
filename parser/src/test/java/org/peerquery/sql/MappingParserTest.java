package org.peerquery.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.model.Condition;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;

class MappingParserTest {
  private static final Map<String, Layout> LAYOUTS =
      Map.of(
          "w",
          QueryParserTest.LAYOUT,
          "b",
          TestLayouts.parseLayout("document: id, title, year integer, key"));
  private static final Expression NULL = new Expression.Literal(null);
  private static final String COPY =
      "INSERT INTO b.document (title) SELECT l.title FROM w.letter l";

  static Mapping parseMapping(String sql) {
    return MappingParser.parseMapping("w_to_b", sql, LAYOUTS::get);
  }

  @Test
  void acceptsReservedWordsInTheColumnList() {
    Layout layout = TestLayouts.parseLayout("order: select, from");
    String sql = "INSERT INTO b.order (select, from) SELECT s.from, s.select FROM w.order s";
    Mapping mapping = MappingParser.parseMapping("w_to_b", sql, _ -> layout);
    assertThat(mapping.source()).isEqualTo("w");
    assertThat(mapping.rules().getFirst().select().outputs())
        .containsExactly(new ColumnRef(0, 1), new ColumnRef(0, 0));
  }

  @Test
  void marksTheColumnsOfListedLabelsAndTargetColumns() {
    String sql =
        """
        SET KEYS BY VALUE FOR 'it''s';
        SET KEYS BY ROW;
        set keys by value for DOCUMENT."title", document.key;
        INSERT INTO b.document (id, key) SELECT MAKE_KEY('it''s', l.title), l.title FROM w.letter l;
        INSERT INTO b.document (id, title) SELECT MAKE_KEY('other', l.title), l.title FROM w.letter l
        """;
    assertThat(parseMapping(sql).rules().stream().map(Rule::valueKeyColumns))
        .containsExactly(Set.of(0, 3), Set.of(1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "`` | cannot list",
        "document.title, | cannot list",
        "title | cannot list",
        "b.document.title | cannot list",
        "'letter' | no rule makes",
        "document.year | no rule makes",
        "letter.title | no rule makes"
      })
  void refusesAMalformedOrUnusedValueKey(String entries, String message) {
    assertThatThrownBy(() -> parseMapping("SET KEYS BY VALUE FOR " + entries + ";" + COPY))
        .isInstanceOf(PeerQueryException.class)
        .hasMessageContaining(message);
  }

  @Test
  void lineEndingsDoNotChangeALiteral() {
    String sql = COPY + " WHERE l.title = 'two\nlines'";
    assertThat(parseMapping(sql.replace("\n", "\r\n"))).isEqualTo(parseMapping(sql));
    assertThat(parseMapping(sql.replace("\n", "\r"))).isEqualTo(parseMapping(sql));
  }

  @Test
  void refusesACommentThatSeemsToEndAtAUnicodeLineSeparator() {
    assertThatThrownBy(() -> parseMapping(COPY + " -- public\u2028WHERE l.year = 1"))
        .hasMessageContaining("line separator");
  }

  @Test
  void acceptsAUnicodeLineSeparatorAtTheEndOfAComment() {
    assertThat(parseMapping(COPY + " -- pasted\u2028 \u0085\nWHERE l.year = 1").rules())
        .isEqualTo(parseMapping(COPY + "\nWHERE l.year = 1").rules());
  }

  @Test
  void ordersOutputsByTargetColumn() {
    Mapping mapping =
        parseMapping(
            "-- first line\nINSERT INTO B.document (year, id, key) SELECT '1800', MAKE_KEY('letter', l.*), MAKE_KEY('sender', sender_id) FROM W.letter l");
    assertThat(mapping)
        .isEqualTo(
            new Mapping(
                "w_to_b",
                "w",
                "b",
                false,
                List.of(
                    new Rule(
                        0,
                        new Select(
                            List.of(new Select.From(0, false, Condition.TRUE)),
                            Condition.TRUE,
                            List.of(
                                new Expression.MakeKey(
                                    "letter", List.of(new Expression.WholeRow(0))),
                                NULL,
                                new Expression.Literal(1800L),
                                new Expression.MakeKey("sender", List.of(new ColumnRef(0, 3)))),
                            false),
                        2))));
  }

  @Test
  void appliesOnlyToItsOwnBranchWhereverItStands() {
    String sql =
        """
        set join scope network;
        INSERT INTO b.document (title) SELECT l.title FROM ONLY w.letter l
        UNION SELECT name FROM w.person
        UNION SELECT name FROM w.letter l JOIN ONLY w.person p ON p.id = l.sender_id
        UNION SELECT name FROM w.letter l, ONLY w.person p;
        INSERT INTO b.document (title) (SELECT name FROM w.person);
        """;
    Mapping mapping = parseMapping(sql);
    assertThat(mapping.networkScope()).isTrue();
    assertThat(mapping.rules())
        .extracting(rule -> rule.select().storedOnly())
        .containsExactly(true, false, true, true, false);
    assertThat(mapping.rules()).extracting(Rule::line).containsExactly(2, 3, 4, 5, 6);
    assertThat(MappingParser.readEndpoints(sql)).isEqualTo(new MappingParser.Endpoints("w", "b"));
  }

  @Test
  void readsAFileWithByteOrderMarkAndCarriageReturns() {
    String sql = "-- Letters\n" + COPY + "\n\n\n\nWHERE year = 1;\n" + COPY + "\n-- end";
    assertThat(parseMapping("\uFEFF" + sql.replace("\n", "\r\n"))).isEqualTo(parseMapping(sql));
    assertThat(parseMapping(sql.replace("\n", "\r"))).isEqualTo(parseMapping(sql));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
      INSERT INTO b.document (id) SELECT l.id FROM w.letter l                      ~ local column l.id of w cannot be copied to b.document.id
      INSERT INTO b.document (year) SELECT l.sender_id FROM w.letter l             ~ write MAKE_KEY('label', l.sender_id)
      INSERT INTO b.document (id) SELECT l.year FROM w.letter l                    ~ b.document.id accepts only MAKE_KEY, not l.year
      INSERT INTO b.document (id) SELECT 1 FROM w.letter l                         ~ accepts only MAKE_KEY
      INSERT INTO b.document (year) SELECT l.title FROM w.letter l                 ~ write CAST(l.title AS INTEGER)
      INSERT INTO b.document (id, key) SELECT MAKE_KEY('k', id), MAKE_KEY('k', year) FROM w.letter ~ takes (shared integer) here, but (local integer) on line 1
      INSERT INTO b.document (id, key) SELECT MAKE_KEY('k', l.*), MAKE_KEY('k', p.*) FROM w.letter l, w.person p ~ (row of person) here, but (row of letter)
      INSERT INTO b.document (id) SELECT MAKE_KEY(title, id) FROM w.letter         ~ needs a text literal as its label
      INSERT INTO b.document (title) SELECT RECORD_ID(l) FROM w.letter l ~ RECORD_ID is allowed only in queries
      INSERT INTO b.document (id) SELECT MAKE_KEY('a', MAKE_KEY('b', id)) FROM w.letter ~ only as a whole output
      INSERT INTO b.document (title, title) SELECT title, title FROM w.letter      ~ repeated
      INSERT INTO b.document (title) SELECT title, year FROM w.letter              ~ has 1 columns, but SELECT has 2
      INSERT INTO b.document (titel) SELECT title FROM w.letter                    ~ has no column 'titel'
      INSERT INTO b.document (title) SELECT title FROM letter                      ~ names no peer
      INSERT INTO b.document (title) SELECT title FROM x.letter                    ~ peer 'x' is not a member
      INSERT INTO b.document (title) SELECT title FROM b.document                  ~ both source and target
      INSERT INTO b.document (title) SELECT name FROM w.person, b.document         ~ does not name this mapping's source 'w'
      INSERT INTO b.document (title) SELECT name FROM w.person LIMIT 1             ~ not in rules
      INSERT INTO b.document (title) SELECT name FROM w.person WHERE name = ?      ~ cannot have parameters
      INSERT INTO b.document (title) SELECT name FROM w.person p RETURNING title   ~ 'RETURNING title' is not supported
      INSERT INTO b.document (title) SELECT name FROM w.person p WHERE name = 'a' ON CONFLICT DO NOTHING ~ 'CONFLICT'
      INSERT INTO b.document (title) VALUES ('a')                                  ~ has no SELECT
      INSERT INTO b.document (title) SELECT name FROM w.person p INSERT INTO b.document (title) SELECT name FROM w.person ~ end each statement with ';'
      INSERT INTO b.document (title) SELECT name FROM w.person; SET JOIN SCOPE NETWORK ~ one leading SET JOIN SCOPE NETWORK
      SET JOIN SCOPE NETWORK;                                                      ~ has no rule
      DELETE FROM b.document                                                       ~ cannot start with 'DELETE FROM'
      """)
  void refusesWithTheReason(String sql, String expectedMessage) {
    assertThatThrownBy(() -> parseMapping(sql))
        .isInstanceOfSatisfying(
            PeerQueryException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_MAPPING))
        .hasMessageStartingWith("mapping 'w_to_b', line 1: ")
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void limitsRulesAndDisjuncts() {
    assertThat(parseMapping((COPY + ";").repeat(SqlLimits.MAX_RULES)).rules())
        .hasSize(SqlLimits.MAX_RULES);
    assertThatThrownBy(() -> parseMapping((COPY + ";").repeat(SqlLimits.MAX_RULES + 1)))
        .hasMessageContaining("the number of rules exceeds");
    assertThat(
            parseMapping(COPY + " WHERE TRUE" + " AND (year = 1 OR year > 2)".repeat(20)).rules())
        .hasSize(1);
    assertThatThrownBy(
            () -> parseMapping(COPY + " WHERE TRUE" + " AND (year = 1 OR title = 'a')".repeat(9)))
        .hasMessageContaining("the number of alternatives");
  }
}
