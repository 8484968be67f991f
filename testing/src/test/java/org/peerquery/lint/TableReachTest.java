package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.reach.Reach;
import org.peerquery.reach.TableReach;
import org.peerquery.rewrite.Exclusion;
import org.peerquery.rewrite.Planner;
import org.peerquery.sql.QueryParser;

class TableReachTest {
  private static final String COPY_LETTERS =
      "INSERT INTO %s.letter (id, %s) SELECT MAKE_KEY('l', l.id), %2$s FROM %s.letter l";

  private final TestGraph graph =
      new TestGraph()
          .addPeers(
              "a b c d",
              "letter: id, title, sender, form_id form",
              "form: id, label",
              "biography: name, birthplace");

  private void copyLetters(String source, String target, String columns, String suffix) {
    graph.saveMapping(COPY_LETTERS.formatted(target, columns, source) + suffix);
  }

  private Reach planTable(String table, long timeoutMillis) {
    return TableReach.planTables(graph.getGraph(), "a", Deadline.afterMillis(timeoutMillis))
        .stream()
        .filter(each -> each.table().equals(table))
        .findAny()
        .orElseThrow()
        .reach();
  }

  private Reach planLetters() {
    return planTable("letter", 60_000);
  }

  private Reach planQuery(String sql) {
    MappingGraph version = graph.getGraph();
    Query query = new QueryParser().parseQuery(sql, List.of(), "a", version.getLayout("a"));
    return Reach.describePlan(
        new Planner().planQuery(version, "a", query, Deadline.afterMillis(60_000)),
        query.columnNames());
  }

  private static List<String> formatGroups(Reach reach) {
    return reach.reached().stream()
        .map(group -> group.peers() + " " + group.lostColumns())
        .toList();
  }

  private static String findDetail(Reach reach, String peer) {
    return reach.excluded().stream()
        .filter(exclusion -> exclusion.peers().contains(peer))
        .map(Exclusion::detail)
        .collect(Collectors.joining());
  }

  @Test
  void omitsTheColumnsThatOnlyASearchReads() {
    copyLetters("b", "a", "title", "");
    String sql = "SELECT title FROM letter WHERE SEARCH((title, sender), 'neue welt')";
    assertThat(formatGroups(planQuery(sql))).containsExactly("[a, b] []");
  }

  @Test
  void losesAColumnOnlyIfEveryPathDoes() {
    copyLetters("b", "a", "title", "");
    copyLetters("c", "b", "title, sender", "");
    assertThat(formatGroups(planLetters())).containsExactly("[a] []", "[b, c] [sender]");
    copyLetters("c", "a", "sender", "");
    assertThat(formatGroups(planLetters())).containsExactly("[a, c] []", "[b] [sender]");
    assertThat(findDetail(planLetters(), "d")).contains("no sequence of mappings");
    assertThat(findDetail(planTable("form", 60_000), "c")).endsWith("does not fill the table form");
  }

  @Test
  void followsNetworkScopedMappingsOnACycle() {
    String scoped = "SET JOIN SCOPE NETWORK;" + COPY_LETTERS;
    graph.saveMapping(scoped.formatted("a", "title, sender", "b"));
    graph.saveMapping(scoped.formatted("b", "title, sender", "a"));
    copyLetters("c", "b", "title", "");
    assertThat(formatGroups(planLetters())).containsExactly("[a, b] []", "[c] [sender]");
  }

  @Test
  void namesTheRuleThatNeedsWhatAMappingDoesNotFill() {
    copyLetters("c", "b", "title", "");
    copyLetters(
        "b",
        "a",
        "title",
        " WHERE l.sender <> '';\nINSERT INTO a.biography (name) SELECT sender FROM b.letter");
    assertThat(findDetail(planLetters(), "c"))
        .isEqualTo(
            "mapping 'c_to_b' does not fill the column letter.sender, which mapping 'b_to_a' needs in the rule on line 1");
    copyLetters("b", "a", "title", " JOIN b.form f ON f.id = l.form_id");
    assertThat(findDetail(planLetters(), "c")).contains("'c_to_b' does not fill", "form", "line 1");
    copyLetters("b", "a", "title", " WHERE l.id = 3");
    assertThat(findDetail(planLetters(), "c")).contains("local column letter.id", "line 1");
  }

  @Test
  void losesNoColumnThatAnotherMemberSuppliesToAJoin() {
    copyLetters("b", "a", "sender", "");
    graph.saveMapping("INSERT INTO a.biography (name) SELECT name FROM c.biography");
    for (String join : List.of("JOIN", "LEFT JOIN")) {
      assertThat(
              formatGroups(
                  planQuery(
                      "SELECT l.sender, l.title, p.birthplace FROM letter l "
                          + join
                          + " biography p ON p.name = l.sender")))
          .containsExactly("[a] []", "[b] [title]", "[c] [birthplace]");
    }
  }

  @Test
  void describesATableOfTwoHundredColumns() {
    List<String> columns = IntStream.range(0, 200).mapToObj(index -> "c" + index).toList();
    graph.addPeers("a b", "letter: id, " + String.join(", ", columns));
    copyLetters("b", "a", String.join(", ", columns.subList(0, 199)), "");
    assertThat(formatGroups(planLetters())).containsExactly("[a] []", "[b] [c199]");
  }

  @Test
  void reportsMembersAsUnplannedPastTheDeadline() {
    copyLetters("b", "a", "title", "");
    copyLetters("c", "a", "title", "");
    copyLetters("c", "b", "title", "");
    Reach reach = planTable("letter", 0);
    assertThat(reach.unplanned()).containsExactly("c");
    assertThat(formatGroups(reach)).containsExactly("[a] []", "[b] [sender]");
  }
}
