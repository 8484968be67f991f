package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.lint.MappingChecker;
import org.peerquery.model.Row;
import org.peerquery.reference.NetworkDirectory;

/** Runs the mappings of examples/letters on letters with an unusual sender, or without one. */
final class LettersMappingsTest {
  /** The loader gives these rows to portal, spreadsheet and cards, in that order. */
  private static final String LETTERS =
      """
      letter_id,sender,sender_ref,addressee,addressee_ref,date_when
      1,Novalis,,"Schlegel, Friedrich",,1797-05-03
      2,"Gleim, Johann, der Jüngere",,"Schlegel, Friedrich",,1797-05-04
      3,Voltaire,,"Schlegel, Friedrich",,1777-05-05
      """;

  @TempDir static Path directory;
  private static LocalNetwork network;

  @BeforeAll
  static void buildNetwork() throws Exception {
    Path csvDirectory = Files.createDirectory(directory.resolve("csv"));
    Files.writeString(csvDirectory.resolve("named.csv"), LETTERS);
    NetworkDirectory built =
        ExampleNetworks.buildNetwork(
            "BuildLettersNetwork", csvDirectory, directory.resolve("network"));
    executeUpdate(built, "portal", "INSERT INTO letter (reference) VALUES ('unsigned/portal')");
    executeUpdate(built, "agents", "INSERT INTO item (identifier) VALUES ('unsigned/agents')");
    network = new LocalNetwork(built);
  }

  @AfterAll
  static void closeNetwork() {
    network.close();
  }

  @ParameterizedTest
  @CsvSource({
    "portal, letter, reference",
    "spreadsheet, correspondence, signature",
    "cards, card, number",
    "agents, item, identifier",
    "library, record, call_number",
    "properties, resource, slug",
    "fonds, unit, code"
  })
  void lettersWithoutASenderArrive(String peer, String table, String column) {
    assertThat(listCells(peer, "SELECT %s FROM %s".formatted(column, table)))
        .contains("unsigned/portal", "unsigned/agents");
  }

  @ParameterizedTest
  @CsvSource({"spreadsheet, correspondence, author", "cards, card, unsplit_name"})
  void namesThatDoNotSplitReachAndLeaveTheCards(String peer, String table, String column) {
    assertThat(listCells(peer, "SELECT %s FROM %s".formatted(column, table)))
        .containsExactlyInAnyOrder("Novalis", "Gleim, Johann, der Jüngere", "Voltaire");
  }

  @Test
  void noCycleIsUnbounded() {
    assertThat(
            MappingChecker.findUnboundedCycles(
                network.getGraph(), network.getGraph().mappings().keySet()))
        .isEmpty();
  }

  private static List<Object> listCells(String peer, String sql) {
    Answer answer =
        network.executeQuery(
            peer, network.parseQuery(peer, sql, List.of()), Map.of(), ExecutionLimits.DEFAULT);
    assertThat(answer.unreached()).isEmpty();
    return answer.rows().stream().map(Row::toList).<Object>flatMap(List::stream).toList();
  }

  private static void executeUpdate(NetworkDirectory built, String peer, String sql)
      throws SQLException {
    Path file = built.root().resolve("peers").resolve(peer).resolve("catalog.db");
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file);
        Statement statement = connection.createStatement()) {
      statement.executeUpdate(sql);
    }
  }
}
