package org.peerquery.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.sql.TestLayouts.parseKeyedLayout;
import static org.peerquery.sql.TestLayouts.parseLayout;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.keys.KeyClassifier;
import org.peerquery.keys.KeyClause;
import org.peerquery.keys.MappingKey;
import org.peerquery.model.Layout;
import org.peerquery.model.Rule;

final class MappingBaselineTest {
  private static FittedMapping fitMapping(
      String sql, Layout oldSource, Layout source, Layout oldTarget, Layout target) {
    Map<String, Layout> baseline = Map.of("a", oldSource, "b", oldTarget);
    assertThat(MappingParser.parseMapping("link", sql, baseline::get).rules()).isNotEmpty();
    return MappingParser.fitMapping(
        "link",
        sql,
        new MappingParser.Endpoints("a", "b"),
        Map.of("a", source, "b", target)::get,
        baseline::get);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          (x, y, n) SELECT * FROM a.t            ~ y, x, n integer    ~ x, y, n integer ~ another value
          SELECT x, y, n FROM a.t                ~ x, y, n integer    ~ y, x, n integer ~ another value
          (x, y, n) SELECT * FROM a.t            ~ x, z, n integer    ~ x, y, n integer ~ another value
          (x) SELECT x FROM a.t WHERE n >= 1700  ~ x, y, n            ~ x, y, n integer ~ another type
          (n) SELECT n FROM a.t WHERE x = y      ~ x date, y date, n integer ~ x, y, n integer ~ another type
          (x, y) SELECT x, y FROM a.t WHERE n > 1 ~ z, Y, n decimal, x ~ y, z, x        ~
          (x, y, n) SELECT * FROM a.t            ~ x, y, n integer    ~ n integer, y, x ~
          """)
  void breaksARuleOnlyIfItsValuesOrComparisonsChange(
      String rule, String sourceColumns, String targetColumns, String expectedProblem) {
    Layout original = parseLayout("t: x, y, n integer");
    FittedMapping fitted =
        fitMapping(
            "INSERT INTO b.t " + rule,
            original,
            parseLayout("added: x", "t: " + sourceColumns),
            original,
            parseLayout("t: " + targetColumns));
    if (expectedProblem == null) {
      assertThat(fitted.broken()).isNull();
    } else {
      assertThat(fitted.mapping()).isNull();
      assertThat(fitted.broken().problem()).contains(expectedProblem, "save it again");
    }
  }

  @Test
  void breaksTheRulesOfAKeyThatWouldGetAnotherClause() {
    Layout source = parseLayout("letter: mark, title, sender");
    String[] tables = {"document: id, title", "creator: document_id document, name", "topic: name"};
    FittedMapping fitted =
        fitMapping(
            """
            INSERT INTO b.document SELECT MAKE_KEY('letter', mark), title FROM a.letter;
            INSERT INTO b.creator SELECT MAKE_KEY('letter', mark), sender FROM a.letter;
            INSERT INTO b.topic SELECT title FROM a.letter;
            """,
            source,
            source,
            parseKeyedLayout(tables),
            parseLayout(tables));
    assertThat(fitted.mapping().rules()).extracting(Rule::line).containsExactly(3);
    assertThat(fitted.broken().problem()).contains("clause 4 instead of clause 3");
  }

  @ParameterizedTest
  @CsvSource({"mark, mark, VALUE", "id, sheet_id, PRIMARY_KEY"})
  void keepsItsGroupingWithoutTheRuleOfAnotherTable(
      String sheetColumn, String imageColumn, KeyClause expectedClause) {
    String sheet = "sheet: id, mark, title, name";
    Layout source = parseKeyedLayout(sheet, "image: sheet_id sheet, mark, link");
    Layout target = parseKeyedLayout("document: id, title", "part: document_id document, name");
    FittedMapping fitted =
        fitMapping(
            """
            INSERT INTO b.document SELECT MAKE_KEY('letter', %1$s), title FROM a.sheet;
            INSERT INTO b.part SELECT MAKE_KEY('letter', %1$s), name FROM a.sheet;
            INSERT INTO b.part SELECT MAKE_KEY('letter', %2$s), url FROM a.image;
            """
                .formatted(sheetColumn, imageColumn),
            parseKeyedLayout(sheet, "image: sheet_id sheet, mark, url"),
            source,
            target,
            target);
    assertThat(fitted.mapping().rules()).extracting(Rule::line).containsExactly(1, 2);
    assertThat(KeyClassifier.classifyKeys(fitted.mapping(), source, target))
        .extracting(MappingKey::getClause)
        .containsExactly(expectedClause);
  }

  @ParameterizedTest
  @CsvSource({"code key, code unit.code, peer_scoped", "code scoped, code, link the same columns"})
  void breaksTheRulesThatLoseANaturalKeyOrItsScope(
      String key, String reference, String expectedProblem) {
    Layout original = parseKeyedLayout("unit: code scoped, title", "party: code unit.code, name");
    FittedMapping fitted =
        fitMapping(
            "INSERT INTO b.unit SELECT * FROM a.unit;\nINSERT INTO b.party SELECT * FROM a.party",
            original,
            original,
            original,
            parseKeyedLayout("unit: " + key + ", title", "party: " + reference + ", name"));
    assertThat(fitted.broken().problem()).contains(expectedProblem);
    assertThat(fitted.mapping()).isNull();
  }
}
