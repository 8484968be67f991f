package org.peerquery.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.model.Condition;
import org.peerquery.model.Condition.ComparisonOperator;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Query;
import org.peerquery.model.Select;
import org.peerquery.model.SortKey;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueType;

class QueryParserTest {
  static final Layout LAYOUT =
      TestLayouts.parseLayout(
          "letter: id, title, year integer, sender_id person, sent date, price decimal, public boolean",
          "person: id, name",
          "Order: group, Mixed, MIXED, end, a\"b");
  private static final ColumnRef TITLE = new ColumnRef(0, 1);
  private static final ColumnRef YEAR = new ColumnRef(0, 2);

  private final QueryParser parser = new QueryParser();

  private Query parseQuery(String sql, @Nullable Object... params) {
    return parser.parseQuery(sql, Arrays.<@Nullable Object>asList(params), "bonn", LAYOUT);
  }

  private Condition parseFilter(String condition, @Nullable Object... params) {
    return parseQuery("SELECT title FROM letter WHERE " + condition, params)
        .branches()
        .getFirst()
        .where();
  }

  private Expression parseOutput(String expression) {
    return parseQuery("SELECT " + expression + " FROM letter")
        .branches()
        .getFirst()
        .outputs()
        .getFirst();
  }

  @Test
  void readsAQuotedNameWithAnAtSignAsOneName() {
    Layout layout = TestLayouts.parseLayout("item@1.x: title, @id");
    for (String sql :
        List.of(
            "SELECT \"@id\" FROM \"item@1.x\"",
            "SELECT \"item@1.x\".\"@id\" FROM bonn.\"item@1.x\"",
            "SELECT \"a@\".\"@id\" FROM \"item@1.x\" \"a@\" ORDER BY \"@id\"")) {
      Query query = parser.parseQuery(sql, List.of(), "bonn", layout);
      assertThat(query.branches().getFirst().outputs()).containsExactly(new ColumnRef(0, 1));
      assertThat(query.columnNames()).containsExactly("@id");
    }
    assertThatThrownBy(() -> parseQuery("SELECT title FROM \"letter@bonn\""))
        .hasMessageContaining("letter@bonn");
  }

  @Test
  void readsAQuotedNameWithADotAsOneName() {
    Layout layout = TestLayouts.parseLayout("dc.item: title, dc.title");
    for (String sql :
        List.of(
            "SELECT \"dc.title\" FROM \"dc.item\"",
            "SELECT \"dc.title\" FROM \"dc.item\" dc",
            "SELECT \"dc.item\".\"dc.title\" FROM bonn.\"dc.item\"",
            "SELECT \"a.b\".\"dc.title\" FROM \"dc.item\" \"a.b\" ORDER BY \"dc.title\"")) {
      Query query = parser.parseQuery(sql, List.of(), "bonn", layout);
      assertThat(query.branches().getFirst().outputs()).containsExactly(new ColumnRef(0, 1));
      assertThat(query.columnNames()).containsExactly("dc.title");
    }
    assertThatThrownBy(() -> parseQuery("SELECT \"letter.title\" FROM letter"))
        .hasMessageContaining("letter.title");
  }

  @Test
  void compilesEveryClause() {
    assertThat(
            parseQuery(
                "SELECT DISTINCT l.title, p.name AS sender FROM letter l LEFT JOIN person p ON p.id = l.sender_id WHERE 1800 > l.year ORDER BY sender DESC, l.title LIMIT ? OFFSET 2",
                5L))
        .isEqualTo(
            new Query(
                List.of("title", "sender"),
                List.of(
                    new Select(
                        List.of(
                            new Select.From(0, false, Condition.TRUE),
                            new Select.From(
                                1,
                                true,
                                new Condition.Equal(new ColumnRef(1, 0), new ColumnRef(0, 3)))),
                        new Condition.Compare(YEAR, ComparisonOperator.LESS, 1800L),
                        List.of(TITLE, new ColumnRef(1, 1)),
                        false)),
                List.of(new SortKey(1, true), new SortKey(0, false)),
                OptionalLong.of(5),
                2));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
      select TITLE from BONN.Letter;;                                        ~ SELECT letter.title FROM letter
      SELECT /*+ hint */ "title" /* ; */ FROM "letter" -- ?                  ~ SELECT title FROM letter
      SELECT * FROM person p, person q                                       ~ SELECT p.id, p.name, q.* FROM person p CROSS JOIN person q
      SELECT p.name FROM letter l INNER JOIN person AS p ON (p.id = l.id)    ~ SELECT name FROM letter l JOIN person p ON p.id = l.id
      SELECT p.name FROM letter l LEFT OUTER JOIN person p ON TRUE           ~ SELECT name FROM letter l LEFT JOIN person p ON 1 = 1
      (SELECT title FROM letter) UNION (SELECT name FROM person) LIMIT 1     ~ SELECT title FROM letter UNION DISTINCT SELECT name FROM person LIMIT 1
      SELECT title, year FROM letter ORDER BY 2 ASC NULLS LAST OFFSET 1 ROWS ~ SELECT title, year FROM letter ORDER BY letter.year OFFSET 1
      SELECT title FROM letter WHERE year NOT BETWEEN 1 AND 2                ~ SELECT title FROM letter WHERE NOT (year >= 1 AND year <= 2)
      SELECT title FROM letter WHERE year IN (1) AND year != 2 OR year = 3   ~ SELECT title FROM letter WHERE ((year IN (1)) AND (year <> 2)) OR (year = 3)
      SELECT title FROM letter WHERE NOT year = 1 AND year = 2               ~ SELECT title FROM letter WHERE (NOT (year = 1)) AND year = 2
      SELECT title FROM letter WHERE title LIKE 'a' AND NOT title LIKE 'b'   ~ SELECT title FROM letter WHERE (title LIKE 'a') AND (title NOT LIKE 'b')
      SELECT title FROM letter WHERE title LIKE 'a' ESCAPE '!' OR year = 1   ~ SELECT title FROM letter WHERE (title LIKE 'a') OR (year = 1)
      SELECT title FROM letter l WHERE l.public AND sent = DATE '1793-07-23' ~ SELECT title FROM letter l WHERE l.public = TRUE AND sent = '1793-07-23'
      SELECT year::text, 2 + 3 * -4, year - 1 - 2 FROM letter                ~ SELECT CAST(year AS TEXT), -10, (year - 1) - 2 FROM letter
      SELECT 'a' || 'b' || year || 'c' FROM letter                           ~ SELECT FORMAT_TEXT('ab{}c', year) FROM letter
      SELECT ((title || 'a')) FROM letter WHERE ((year + 1) * 2) = 4         ~ SELECT title || 'a' FROM letter WHERE (year + 1) * 2 = 4
      SELECT o.group, o.end FROM bonn.order o                                ~ SELECT "group", "end" FROM "Order"
      """)
  void readsEquivalentSpellingsAlike(String sql, String equivalent) {
    assertThat(parseQuery(sql)).isEqualTo(parseQuery(equivalent));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
      SELECT title FROM letter WHERE year IS NULL                         ~ IS NULL has no certain answer
      SELECT title FROM letter WHERE NOT (year IS NOT NULL)               ~ NOT around IS NOT NULL
      SELECT title FROM letter WHERE NOT (year = price OR year = 1)       ~ NOT around letter.year = letter.price
      SELECT COALESCE(title, 'x') FROM letter                             ~ COALESCE has no certain answer
      SELECT RECORD_ID(l.title) FROM letter l ~ write RECORD_ID(alias)
      SELECT SUM(year) FROM letter                                        ~ SUM has no certain answer
      SELECT COUNT(*) FROM letter, person                                 ~ write COUNT(alias.*)
      SELECT COUNT(title) FROM letter                                     ~ or COUNT(DISTINCT value)
      SELECT COUNT(DISTINCT title, year) FROM letter                      ~ give it one value
      SELECT COUNT(l.*), COUNT(p.*) FROM letter l, person p               ~ names two tables
      SELECT COUNT(*) + 1 FROM letter                                     ~ only as a whole output
      SELECT title FROM letter WHERE MIN(year) = 1                        ~ only as a whole output
      SELECT MAX(id + 1) FROM letter                                      ~ local column letter.id
      SELECT COUNT(*) FROM letter GROUP BY sender_id                      ~ local column letter.sender_id
      SELECT title, COUNT(*) FROM letter                                  ~ add it to GROUP BY
      SELECT COUNT(*) FROM letter GROUP BY 1                              ~ names an aggregate
      SELECT title FROM letter GROUP BY 2                                 ~ GROUP BY 2 names no selected column
      SELECT title FROM letter GROUP BY title ORDER BY COUNT(*)           ~ not selected
      SELECT title FROM letter GROUP BY title HAVING COUNT(*) > 1         ~ HAVING is not supported
      SELECT title FROM letter GROUP BY title WITH ROLLUP                 ~ line 1
      SELECT COUNT(*) FROM letter UNION SELECT year FROM letter           ~ cannot be combined with UNION
      SELECT title FROM letter WHERE OVERLAPS(sent, 'Easter 1793')        ~ does not convert to period
      SELECT title FROM letter WHERE OVERLAPS(price, '1793')              ~ needs a period, a text, a date or an integer year
      SELECT title FROM letter WHERE OVERLAPS('1793', sent)               ~ needs a literal or a parameter
      SELECT title FROM letter WHERE OVERLAPS(sent, PERIOD(1794, 1793))   ~ is after the second
      SELECT title FROM letter WHERE CAST(title AS PERIOD) <= '1793'      ~ write OVERLAPS(
      SELECT title FROM letter WHERE PERIOD(sent, sent) = sent            ~ write CAST(
      SELECT OVERLAPS(sent, '1793') FROM letter                           ~ is a condition, not a value
      SELECT PERIOD(sent) FROM letter                                     ~ PERIOD(not_before, not_after)
      SELECT YEAR(title) FROM letter                                      ~ write CAST(letter.title AS DATE)
      SELECT title FROM letter WHERE MATCH(year, 'a')                     ~ write CAST(letter.year AS TEXT)
      SELECT title FROM letter WHERE SEARCH((title, year), 'a')           ~ write CAST(letter.year AS TEXT)
      SELECT title FROM letter WHERE SEARCH((title, 'a'), 'a')            ~ SEARCH needs columns
      SELECT title FROM letter WHERE NOT SEARCH(title, 'a')               ~ as -word
      SELECT name FROM person LEFT JOIN letter ON SEARCH(title, 'a')      ~ move it to WHERE
      SELECT u.title FROM letter u, letter f WHERE WITHIN(u, f)           ~ hierarchies: {letter: parent_id}
      SELECT title FROM letter, person WHERE WITHIN(letter, person)       ~ two different tables
      SELECT u.title FROM letter u, letter f WHERE NOT WITHIN(u, f)       ~ write alternatives as a UNION
      SELECT title FROM letter ORDER BY RELEVANCE                         ~ needs a SEARCH
      SELECT title FROM letter WHERE SEARCH(title, 'a') ORDER BY RELEVANCE ASC ~ remove ASC
      SELECT title FROM letter WHERE MATCH('a', title)                    ~ needs a literal or a parameter
      SELECT title FROM letter WHERE NOT EXISTS (SELECT 1 FROM person)    ~ NOT EXISTS has no certain answer
      SELECT title FROM letter EXCEPT SELECT name FROM person             ~ EXCEPT has no certain answer
      SELECT title FROM letter INTERSECT SELECT name FROM person          ~ INTERSECT is not supported
      SELECT title FROM letter UNION ALL SELECT name FROM person          ~ write UNION
      SELECT title FROM letter UNION SELECT id, name FROM person          ~ selects 2 columns
      SELECT title FROM letter UNION SELECT year FROM letter              ~ write CAST(letter.year AS TEXT)
      (SELECT title FROM letter LIMIT 1) UNION SELECT name FROM person    ~ SELECT is repeated or misplaced
      SELECT title FROM letter UNION (SELECT name FROM person LIMIT 1)    ~ 'LIMIT 1' is not supported
      SELECT title FROM letter LIMIT 1 LIMIT 2                            ~ LIMIT is repeated or misplaced
      SELECT title FROM letter LIMIT 1 ORDER BY title                     ~ ORDER is repeated or misplaced
      SELECT title FROM letter WHERE year = 1 WHERE year = 2              ~ syntax error
      SELECT title FROM letter FROM person                                ~ syntax error
      SELECT title FROM letter JOIN person ON name = title ON year = 1    ~ 'ON year = 1' is not supported
      SELECT title FROM letter WHERE title LIKE 'a' ESCAPE '!' ESCAPE '#' ~ syntax error
      SELECT title FROM letter ORDER BY 1 UNION SELECT name FROM person   ~ line 1
      SELECT title FROM letter RIGHT JOIN person ON name = title          ~ 'RIGHT JOIN
      SELECT title FROM letter FULL JOIN person ON name = title           ~ 'FULL JOIN
      SELECT title FROM letter NATURAL JOIN person                        ~ 'NATURAL JOIN
      SELECT title FROM letter JOIN person USING (id)                     ~ 'USING (id)' is not supported
      SELECT title FROM letter JOIN person                                ~ needs both JOIN and ON
      SELECT title FROM letter WHERE id IN (SELECT id FROM person)        ~ write a subquery as a JOIN
      SELECT title FROM (SELECT title FROM letter) x                      ~ is not a table
      WITH x AS (SELECT title FROM letter) SELECT title FROM x            ~ cannot start with 'WITH'
      SELECT DISTINCT ON (year) title FROM letter                         ~ 'ON (year)
      SELECT TOP 3 title FROM letter                                      ~ 'TOP 3
      SELECT title INTO copy FROM letter                                  ~ 'INTO copy
      SELECT title FROM letter FETCH FIRST 3 ROWS ONLY                    ~ 'FETCH FIRST
      SELECT title FROM letter FOR UPDATE                                 ~ FOR is not supported
      SELECT title FROM letter TABLESAMPLE SYSTEM (1)                     ~ TABLESAMPLE is not
      SELECT title FROM letter LIMIT 1, 2                                 ~ write LIMIT n OFFSET m
      SELECT title FROM letter LIMIT -1                                   ~ is negative
      SELECT title FROM letter ORDER BY title NULLS FIRST                 ~ NULL always sorts last
      SELECT title FROM letter ORDER BY year                              ~ letter.year, which is not selected
      SELECT title FROM letter ORDER BY title COLLATE nocase              ~ is not supported
      SELECT LOWER(DISTINCT title) FROM letter                            ~ is not supported
      SELECT TRIM(LEADING 'x' FROM title) FROM letter                     ~ syntax error
      SELECT CAST(title AS VARCHAR(3)) FROM letter                        ~ without a length
      SELECT TRY_CAST(title AS INTEGER) FROM letter                       ~ is not supported
      SELECT CASE WHEN year = 1 THEN 'a' END FROM letter                  ~ write CASE column WHEN
      SELECT CASE year WHEN 1 THEN 'a' ELSE title END FROM letter         ~ needs a literal
      SELECT year + price FROM letter                                     ~ needs a literal
      SELECT PARSE_TEXT('{}, {}', title, 3) FROM letter                   ~ use 1 to 2
      SELECT FORMAT_TEXT('{}, {}', title) FROM letter                     ~ has 2 arguments but needs 3
      SELECT MAKE_KEY('a', id) FROM letter                                ~ only as a whole output of a mapping rule
      SELECT title FROM ONLY letter                                       ~ ONLY is allowed in mapping rules
      SELECT title FROM letter WHERE year < price                         ~ compared only with =
      SELECT title FROM letter WHERE id = year                            ~ local column letter.id cannot be equated with the shared letter.year
      SELECT title FROM letter WHERE title = year                         ~ write CAST(letter.title AS INTEGER)
      SELECT title FROM letter WHERE year LIKE '17%'                      ~ write CAST(letter.year AS TEXT)
      SELECT title FROM letter WHERE title LIKE 'a!' ESCAPE '!'           ~ ends with its escape character
      SELECT title FROM letter WHERE title SIMILAR TO 'a'                 ~ is not supported
      SELECT title FROM letter WHERE sent = '1830-00-00'                  ~ does not convert to date
      SELECT title FROM letter WHERE title = E'a'                         ~ is not supported
      SELECT title FROM letter WHERE title = $1                           ~ is not supported
      SELECT title FROM letter WHERE year = 4 // 2                        ~ is not an SQL comment
      SELECT title FROM letter WHERE title = 'open                        ~ unterminated quote
      SELECT title FROM\u00A0letter                                       ~ column 18 has the invisible character U+00A0
      SELECT title FROM letter /* WHERE year = 1                          ~ line 1
      SELECT title FROM letter WHERE                                      ~ line 1
      SELECT title FROM letter; DROP TABLE letter                         ~ a second statement starts with 'DROP'
      SELECT "TITLE" FROM letter                                          ~ no table in scope has a column 'TITLE'
      SELECT id FROM letter, person                                       ~ write letter.id or person.id
      SELECT title FROM letter, letter                                    ~ occurs twice
      SELECT title FROM letters                                           ~ use one of: letter, person, Order
      SELECT title FROM weimar.letter                                     ~ is not a table of peer 'bonn'
      SELECT l.title FROM letter l JOIN person p ON q.id = l.id, person q ~ no table or alias 'q' is in scope
      ;                                                                   ~ the query is empty
      """)
  void refusesWithTheReason(String sql, String expectedMessage) {
    assertThatThrownBy(() -> parseQuery(sql))
        .isInstanceOfSatisfying(
            PeerQueryException.class,
            error -> assertThat(error.getCode().getHttpStatus()).isEqualTo(400))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void reportsTheLineOfTheNameAtFault() {
    assertThatThrownBy(
            () ->
                parseQuery(
                    "\uFEFFSELECT title\r\n\r\n\r\n\r\nFROM letter l\r\nWHERE year = 1\r\n AND l.titel = 'a'"))
        .hasMessageStartingWith(
            "line 7: table 'letter' has no column 'titel'; use one of: id, title");
  }

  @Test
  void prefersTheExactSpellingOfAName() {
    assertThat(parseQuery("SELECT \"MIXED\", Mixed, \"a\"\"b\" FROM \"Order\"").columnNames())
        .containsExactly("MIXED", "Mixed", "a\"b");
  }

  @Test
  void readsBackslashesAndQuotesAsStandardSql() {
    assertThat(parseFilter("title IN ('a\\', 'b\\''c', '''', '', '--;\n\n\n?', 'Mu\u0308ller')"))
        .isEqualTo(
            new Condition.In(TITLE, List.of("a\\", "b\\'c", "'", "", "--;\n\n\n?", "M\u00fcller")));
    assertThat(parseFilter("title ILIKE 'a\\%'"))
        .isEqualTo(new Condition.Like(TITLE, "a\\\\%", true));
    assertThat(parseFilter("title LIKE 'a!%!!_' ESCAPE '!'"))
        .isEqualTo(new Condition.Like(TITLE, "a\\%!_", false));
  }

  @Test
  void convertsParametersToTheColumnType() {
    assertThat(
            parseFilter(
                "year = ? AND title = ? AND price = ? AND sent = ? AND letter.public = ? AND title LIKE ? || '%'",
                "10", 12L, new BigDecimal("2.50"), "1582-10-10", 1L, "u\u0308"))
        .isEqualTo(
            parseFilter(
                "year = 10 AND title = '12' AND price = 2.5 AND sent = '1582-10-10' AND letter.public AND title LIKE '\u00fc%'"));
    assertThat(parseFilter("year = ?", new BigDecimal("1.0E1")))
        .isEqualTo(new Condition.Compare(YEAR, ComparisonOperator.EQUAL, 10L));
    assertThat(parseFilter("year = ?", Long.MIN_VALUE))
        .isEqualTo(parseFilter("year = -9223372036854775808"));
    for (Object invalid :
        List.of(
            "ten",
            new BigDecimal("1.5"),
            true,
            "9223372036854775808",
            "1e999999",
            "\ud800",
            List.of())) {
      assertThatThrownBy(() -> parseFilter("year = ?", invalid))
          .isInstanceOfSatisfying(
              PeerQueryException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_PARAMETER))
          .hasMessageContaining("parameter 1");
    }
    assertThatThrownBy(() -> parseFilter("year = ?", 1L, 2L))
        .hasMessageContaining("1 parameters (?), but params has 2");
  }

  @Test
  void numbersParametersInTextOrder() {
    assertThat(
            parseQuery(
                "SELECT ? || title FROM letter JOIN person ON (name = ?) WHERE (year IN (?, ?) OR LOWER(?) = title) OFFSET ? LIMIT ?",
                "a",
                "b",
                1L,
                2L,
                "C",
                3L,
                4L))
        .isEqualTo(
            parseQuery(
                "SELECT 'a' || title FROM letter JOIN person ON name = 'b' WHERE year IN (1, 2) OR title = 'c' LIMIT 4 OFFSET 3"));
  }

  @Test
  void comparisonWithNullIsNeverTrue() {
    assertThat(parseFilter("year = ?", (Object) null)).isEqualTo(new Condition.Or(List.of()));
    assertThat(parseFilter("NOT year = NULL")).isEqualTo(new Condition.Not(Condition.TRUE));
    assertThat(parseFilter("year NOT IN (1, NULL)")).isEqualTo(new Condition.Not(Condition.TRUE));
    assertThat(parseFilter("year IN (1, NULL)")).isEqualTo(new Condition.In(YEAR, List.of(1L)));
  }

  @Test
  void typesValueFunctions() {
    assertThat(parseOutput("year / 2"))
        .isEqualTo(
            new Expression.Call(
                new ValueFunction.Arithmetic(
                    ValueFunction.ArithmeticOperator.DIVIDE, 2L, false, ValueType.INTEGER),
                List.of(YEAR)));
    assertThat(parseOutput("2.0 / year"))
        .isEqualTo(
            new Expression.Call(
                new ValueFunction.Arithmetic(
                    ValueFunction.ArithmeticOperator.DIVIDE, 2L, true, ValueType.DECIMAL),
                List.of(YEAR)));
    assertThat(parseOutput("title || '-' || title"))
        .isEqualTo(
            new Expression.Call(
                ValueFunction.OneWay.CONCAT, List.of(TITLE, new Expression.Literal("-"), TITLE)));
    assertThat(parseOutput("CASE year WHEN 1 THEN 'a' WHEN '1' THEN 'b' ELSE 'c' END"))
        .isEqualTo(
            new Expression.Call(
                new ValueFunction.CodeList(List.of(new ValueFunction.Code(1L, "a")), "c"),
                List.of(YEAR)));
    assertThat(parseOutput("title || NULL")).isEqualTo(new Expression.Literal(null));
  }

  @Test
  void acceptsTextAtTheLimitsOnASmallStack() throws InterruptedException {
    List<Query> queries = new ArrayList<>();
    Thread.ofPlatform()
        .stackSize(256 * 1024)
        .start(
            () -> {
              queries.add(
                  parseQuery(
                      "SELECT title FROM letter WHERE year = 0"
                          + " OR year = 1".repeat(SqlLimits.MAX_OPERATORS)));
              queries.add(
                  parseQuery(
                      "SELECT "
                          + "LOWER(".repeat(SqlLimits.MAX_NESTING_DEPTH)
                          + "title"
                          + ")".repeat(SqlLimits.MAX_NESTING_DEPTH)
                          + " FROM letter"));
              queries.add(
                  parseQuery(
                      "SELECT title FROM letter WHERE year IN (0" + ", -1".repeat(20_000) + ")"));
            })
        .join();
    assertThat(queries).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[", " q'[a'", " ?", ".f()", " ESCAPE ?", " ESCAPE (?)"})
  void refusesLongChainsBeforeTheyAreParsed(String link) {
    assertTooLarge("SELECT a" + link.repeat(20_000) + " FROM letter");
  }

  @Test
  void refusesALongPatternOfFewDistinctWords() {
    assertTooLarge("SELECT title FROM letter WHERE MATCH(title, '" + "\uFDFA".repeat(5000) + "')");
  }

  @Test
  void refusesTextPastTheLimits() {
    String select = "SELECT title FROM letter";
    for (String sql :
        List.of(
            select + " ".repeat(SqlLimits.MAX_TEXT_LENGTH),
            select + " WHERE " + "(".repeat(10_000),
            "SELECT " + "a.".repeat(1000) + "a FROM letter",
            "SELECT a" + " . ".repeat(1000) + "a FROM letter",
            select + " ORDER BY 1" + ", 1".repeat(SqlLimits.MAX_OUTPUTS),
            "SELECT "
                + "REPLACE(".repeat(9)
                + "'a'"
                + ", 'a', 'aaaaaaaaaa')".repeat(9)
                + " FROM letter",
            select + " WHERE year = 0" + " OR year = 1".repeat(SqlLimits.MAX_OPERATORS + 1),
            "SELECT year" + " + 1".repeat(100) + " FROM letter",
            select + " WHERE " + "NOT ".repeat(300) + "year = 1",
            select + " WHERE " + "(end + CASE ".repeat(1000),
            select + (" UNION " + select).repeat(SqlLimits.MAX_BRANCHES),
            select + ", person".repeat(SqlLimits.MAX_TABLES),
            "SELECT *" + ", *".repeat(100) + " FROM letter")) {
      assertTooLarge(sql);
    }
  }

  private void assertTooLarge(String sql) {
    assertThatThrownBy(() -> parseQuery(sql), "%.60s", sql)
        .isInstanceOfSatisfying(
            PeerQueryException.class,
            error ->
                assertThat(error.getCode()).as(error.getMessage()).isEqualTo(ErrorCode.TOO_LARGE));
  }
}
