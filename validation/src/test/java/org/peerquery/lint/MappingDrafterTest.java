package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.peerquery.model.MappingGraph;

class MappingDrafterTest {
  private final TestGraph graph =
      new TestGraph()
          .addPeers("flat", "letters: id, title, SenderName, year, holder")
          .addPeers(
              "normal",
              "letter: id, title, sender_id person, year integer, repository_id repository, note",
              "person: id, name",
              "repository: id, name")
          .addPeers("odd", "se\"lect\n;: null, a'b, --x, order");

  private String draftMapping(String source, String target) {
    MappingGraph version = graph.getGraph();
    return MappingDrafter.draftMapping(
        source, version.getLayout(source), target, version.getLayout(target));
  }

  @Test
  void fillsInKeysAndKeepsLiteralsInOnlyRules() {
    String outward = draftMapping("flat", "normal");
    assertThat(outward)
        .contains(
            "MAKE_KEY('letters', s.id), -- id",
            "CAST(s.year AS INTEGER)",
            "INSERT INTO normal.person (id, name)",
            "NULL -- note: fill in",
            "'flat' -- name\nFROM ONLY flat.letters s;");
    String back = draftMapping("normal", "flat");
    assertThat(back)
        .contains("LEFT JOIN normal.person j1 ON j1.id = s.sender_id", "j1.name, -- SenderName");
    assertThat(graph.saveMapping(outward)).isEmpty();
    assertThat(graph.saveMapping(back)).isEmpty();
  }

  @Test
  void convertsPeriodsToAndFromDatesAndYears() {
    graph.addPeers("exact", "letter: sent date, year integer");
    graph.addPeers("uncertain", "letter: sent period, year period");
    String outward = draftMapping("exact", "uncertain");
    assertThat(outward).contains("CAST(s.sent AS PERIOD)", "CAST(s.year AS PERIOD)");
    assertThat(draftMapping("uncertain", "exact"))
        .contains("CAST(s.sent AS DATE)", "CAST(s.year AS INTEGER)");
    assertThat(graph.saveMapping(outward)).isEmpty();
    assertThat(graph.saveMapping(draftMapping("uncertain", "exact"))).isEmpty();
  }

  @Test
  void quotesNamesAndDraftsASkeletonWhenNothingMatches() {
    assertThat(graph.saveMapping(draftMapping("odd", "flat"))).isEmpty();
    assertThat(graph.saveMapping(draftMapping("normal", "odd"))).isEmpty();
  }
}
