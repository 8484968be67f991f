package org.peerquery.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SyntaxDiagnosisTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
      SELECT title FORM letter                                  ~ 'FORM' (column 14); did you mean FROM?
      SELECT * form letter                                      ~ 'form' (column 10); did you mean FROM?
      SELECT form FORM letter                                   ~ 'FORM' (column 13); did you mean FROM?
      SELECT title FORM letter l WHER year = 1                  ~ 'FORM' (column 14); did you mean FROM?
      SELECT title FORM letter WHER year = 1 ODER BY title      ~ 'FORM' (column 14); did you mean FROM?
      SELECT title FROM letter WHER year = 1                    ~ 'WHER' (column 26); did you mean WHERE?
      SELECT title FROM letter l WHER l.year = 1                ~ 'WHER' (column 28); did you mean WHERE?
      SELECT title FROM letter ODER BY title                    ~ 'ODER' (column 26); did you mean ORDER?
      SELECT title FROM letter WHERE year = 1 ODER BY title     ~ 'ODER' (column 41); did you mean ORDER?
      SELECT year FROM letter GRUOP BY year                     ~ 'GRUOP' (column 25); did you mean GROUP?
      SELECT title FROM letter JION person p ON p.id = sender   ~ 'JION' (column 26); did you mean JOIN?
      SELECT title FROM letter WHERE title LIEK 'a'             ~ 'LIEK' (column 38); did you mean LIKE?
      SELECT title FROM letter WHERE year BETWEEN 1 ADN 2       ~ 'ADN' (column 47); did you mean AND?
      SELECT title FROM letter LIMITT 5                         ~ 'LIMITT' (column 26); did you mean LIMIT?
      SELECT title, year, FROM letter                           ~ ',' (column 19); remove this comma
      SELECT title FROM letter ORDER BY title,                  ~ ',' (column 40); remove this comma
      SELECT LOWER(title FROM letter                            ~ '(' (column 13); this parenthesis is unmatched
      SELECT title FROM letter WHERE year = 1)                  ~ ')' (column 40); this parenthesis is unmatched
      SELECT title FROM letter WHERE year = 1 title = 'a'       ~ 'title' (column 41); a comma, an operator or a keyword
      SELECT title form year FROM letter                        ~ 'year' (column 19); a comma, an operator or a keyword
      SELECT title FROM letter WHERE join = 1                   ~ if it is a name, put it in double quotes
      SELECT title FROM letter WHERE year =                     ~ ends early, after '='
      SELECT title FROM letter WHERE                            ~ ends early, after 'WHERE'
      INSERT INTO a.b (c) SELECT d FROM e.f INSERT INTO a.g (c) ~ end each statement with ';'
      """)
  void namesTheTokenAtFault(String sql, String expectedMessage) {
    assertThatThrownBy(() -> parseStatement(sql)).hasMessageContaining(expectedMessage);
  }

  @Test
  void readsParameterBeforeConcatenationWithoutSpaces() {
    assertThat(parseStatement("SELECT a FROM b WHERE a ILIKE '%'||?||'%'"))
        .isEqualTo(parseStatement("SELECT a FROM b WHERE a ILIKE '%' || ? || '%'"));
    assertThatThrownBy(() -> parseStatement("SELECT a FROM b WHERE a = ?||'%' ODER BY a"))
        .hasMessageContaining("'ODER' (column 34)");
  }

  private static String parseStatement(String sql) {
    return Objects.requireNonNull(new SqlLexer(sql).readStatement())
        .parseStatement()
        .statement()
        .toString();
  }
}
