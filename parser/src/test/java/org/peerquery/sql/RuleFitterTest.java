package org.peerquery.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Rule;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

class RuleFitterTest {
  private static final Layout SOURCE =
      new Layout(
          List.of(createTable("sheet", "box", "title", "sender"), createTable("person", "name")));
  private static final Layout TARGET =
      new Layout(
          List.of(
              createTable("letter", "code", "title"),
              createTable("party", "code", "name"),
              createTable("person", "name")));

  private static Table createTable(String name, String... columns) {
    return new Table(
        name,
        Arrays.stream(columns)
            .map(column -> new Column(column, ValueType.TEXT, false, false, false, null))
            .toList(),
        name.equals("letter") ? List.of(0) : List.of(),
        List.of(),
        null,
        null);
  }

  private static FittedMapping fitMapping(String sql) {
    return MappingParser.fitMapping(
        "link", sql, new MappingParser.Endpoints("a", "b"), Map.of("a", SOURCE, "b", TARGET)::get);
  }

  @Test
  void breaksOnlyTheBranchThatReadsTheMissingColumn() {
    FittedMapping fitted =
        fitMapping(
            """
        INSERT INTO b.person (name) SELECT p.name FROM a.person p
        UNION SELECT s.addressee FROM a.sheet s;
        INSERT INTO b.party (name) SELECT s.sender FROM a.sheet s;
        """);
    assertThat(fitted.mapping().rules()).extracting(Rule::line).containsExactly(1, 3);
    assertThat(fitted.broken().targetTables()).containsExactly(2);
    assertThat(fitted.broken().problem()).contains("line 2", "addressee");
  }

  @Test
  void breaksRulesThatWouldGroupByValueWithoutTheirParentRule() {
    String sql =
        """
        INSERT INTO b.letter (code, title) SELECT MAKE_KEY('box', s.box), s.subject FROM a.sheet s;
        INSERT INTO b.party (code, name) SELECT MAKE_KEY('box', s.box), s.sender FROM a.sheet s;
        INSERT INTO b.person (name) SELECT p.name FROM a.person p;
        """;
    FittedMapping fitted = fitMapping(sql);
    assertThat(fitted.mapping().rules()).extracting(Rule::line).containsExactly(3);
    assertThat(fitted.broken().targetTables()).containsExactlyInAnyOrder(0, 1);
    assertThat(fitted.broken().problem())
        .contains("line 2: the rule shares a key with the broken rule on line 1");
    assertThat(fitMapping("SET KEYS BY VALUE; " + sql).mapping().rules()).hasSize(2);
  }

  @Test
  void suspectsEveryUnwrittenTableIfTheTargetTableIsMissing() {
    FittedMapping fitted =
        fitMapping(
            """
        INSERT INTO b.document (title) SELECT s.title FROM a.sheet s;
        INSERT INTO b.person (name) SELECT p.name FROM a.person p;
        """);
    assertThat(fitted.broken().targetTables()).containsExactlyInAnyOrder(0, 1);
  }
}
