package org.peerquery.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

class SearchWarningsTest {
  private static final Layout LAYOUT =
      new Layout(
          List.of(new Table("letter", List.of(createColumn("title"), createColumn("note")))));

  private static Column createColumn(String name) {
    return new Column(name, ValueType.TEXT, false, false, false, null);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          MATCH(title, 'kf -moritz')                   | '-' is no operator
          NOT MATCH(title, 'moritz OR georg')          | 'OR' is no operator
          MATCH(title, '"neue welt"')                  | '"' is no operator
          MATCH(title, 'soemmering~')                  | '~' is no operator
          MATCH(title, 'Droste-Hülshoff - ORT or 1790 -1800 geo*') |
          SEARCH(title, 'moritz AND georg')            | 'AND' is searched as a word
          SEARCH(title, 'kf -moritz OR "and" georg~') ORDER BY RELEVANCE |
          SEARCH(note, 'georg') ORDER BY RELEVANCE     | select the columns of SEARCH
          """)
  void warnsOnlyOfAProbableMistake(String condition, @Nullable String expectedWarning) {
    List<String> warnings =
        SearchWarnings.listWarnings(
            new QueryParser()
                .parseQuery("SELECT title FROM letter WHERE " + condition, List.of(), "a", LAYOUT));
    if (expectedWarning == null) {
      assertThat(warnings).isEmpty();
    } else {
      assertThat(warnings).singleElement().asString().contains(expectedWarning);
    }
  }
}
