package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.reference.CaseFile;
import org.peerquery.searchbox.SearchBox;
import org.peerquery.storage.config.SearchBoxSettings;

/** Runs the search box's row query on a catalog of one record. */
final class SearchBoxAnswerTest {
  private static final CaseFile.Peer PEER =
      new CaseFile.Peer(
          """
          CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT, sender TEXT, shelfmark TEXT, date PERIOD);
          INSERT INTO letter VALUES (1, 'Briefe', 'Goethe, Johann Wolfgang', '572AP/21', '1797/1801');
          """,
          "tables: all\n");

  @TempDir Path directory;
  private LocalNetwork network;

  @BeforeEach
  void startNetwork() {
    network =
        new LocalNetwork(
            new CaseFile("box", null, new TreeMap<>(Map.of("a", PEER)), new TreeMap<>(), List.of())
                .writeNetwork(directory));
  }

  @AfterEach
  void closeNetwork() {
    network.close();
  }

  @Test
  void findsARangeOfYearsUnderItsFirstYear() {
    assertThat(searchRows("goethe", Map.of("year", "1797"))).hasSize(1);
    assertThat(searchRows("goethe", Map.of("year", "1796"))).isEmpty();
  }

  @Test
  @ExpectedToFail("the year filter compares only the first year of a range")
  void findsARangeOfYearsUnderALaterYear() {
    assertThat(searchRows("goethe", Map.of("year", "1799"))).hasSize(1);
  }

  @Test
  @ExpectedToFail("each word must occur as a whole word in a title or a name")
  void findsARecordByYearInitialsAlternativeOrShelfmark() {
    assertThat(List.of("goethe 1797", "J. W. Goethe", "goethe or schiller", "572AP/21"))
        .allSatisfy(text -> assertThat(searchRows(text, Map.of())).hasSize(1));
  }

  private List<Row> searchRows(String text, Map<String, String> filters) {
    SearchBox.Statement statement =
        new SearchBox(
                network.getGraph().getLayout("a"),
                SearchBoxSettings.DEFAULT,
                /* allowsRecordSearch= */ true)
            .createQueries(new SearchBox.Request(text, filters, List.of(), List.of()))
            .get("rows");
    Query query = network.parseQuery("a", statement.sql(), new ArrayList<>(statement.params()));
    return network.executeQuery("a", query, Map.of(), ExecutionLimits.DEFAULT).rows();
  }
}
