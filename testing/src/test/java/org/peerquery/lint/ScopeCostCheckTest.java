package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.conformance.LocalNetwork;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.MappingSpec;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.reference.CaseFile;
import org.peerquery.sql.MappingParser;

final class ScopeCostCheckTest {
  private final GeneratedNetwork network =
      new GeneratedNetwork(NetworkSpec.createDefault(165, 100));

  @ParameterizedTest
  @ValueSource(strings = {"boitz_to_lotal", "peberg_to_tifeld"})
  void refusesJoinsThatQueriesWouldAbandon(String mapping) {
    assertThatThrownBy(() -> saveWithNetworkScope(mapping))
        .hasMessageContainingAll(mapping, "remove SET JOIN SCOPE NETWORK");
  }

  @ParameterizedTest
  @ValueSource(strings = {"lalau_to_kufurt", "lufeld_to_difeld"})
  void acceptsJoinsThatQueriesFollow(String mapping) {
    assertThatCode(() -> saveWithNetworkScope(mapping)).doesNotThrowAnyException();
  }

  @Test
  void acceptsManyJoinsThatAskFewMembers(@TempDir Path directory) {
    assertThatCode(() -> saveManyJoins("map", directory)).doesNotThrowAnyException();
  }

  @Test
  void refusesManyJoinsThatAskAllMembers(@TempDir Path directory) {
    assertThatThrownBy(() -> saveManyJoins("letter", directory))
        .hasMessageContaining("remove SET JOIN SCOPE NETWORK");
  }

  /** Saves 34 joins of a hub's letters and persons, while 40 members fill its {@code table}. */
  private static void saveManyJoins(String table, Path directory) {
    CaseFile.Peer peer =
        new CaseFile.Peer(
            """
            CREATE TABLE letter (title TEXT, gnd TEXT);
            CREATE TABLE map (title TEXT, gnd TEXT);
            CREATE TABLE person (gnd TEXT, name TEXT);
            """,
            "tables: all");
    SortedMap<String, CaseFile.Peer> peers = new TreeMap<>();
    peers.put("hub", peer);
    peers.put(
        "asker",
        new CaseFile.Peer(
            "CREATE TABLE document (title TEXT, sender TEXT, genre TEXT)", "tables: all"));
    SortedMap<String, String> mappings = new TreeMap<>();
    for (int index = 0; index < 40; index++) {
      peers.put("p" + index, peer);
      mappings.put(
          "p" + index + "_to_hub",
          "INSERT INTO hub.%s SELECT title, gnd FROM p%d.%1$s".formatted(table, index));
    }
    StringBuilder sql = new StringBuilder("SET JOIN SCOPE NETWORK;");
    for (int index = 0; index < 34; index++) {
      sql.append(
          """
          INSERT INTO asker.document SELECT l.title, p.name, 'genre %1$d'
          FROM hub.letter l JOIN hub.person p ON p.gnd = l.gnd WHERE l.title LIKE '%1$d:%%';
          """
              .formatted(index));
    }
    try (LocalNetwork local =
        new LocalNetwork(
            new CaseFile("joins", null, peers, mappings, List.of()).writeNetwork(directory))) {
      checkSave(local.getGraph(), "hub_to_asker", sql.toString());
    }
  }

  private void saveWithNetworkScope(String name) {
    MappingSpec spec =
        network.getMappings().stream()
            .filter(each -> each.name().equals(name))
            .findFirst()
            .orElseThrow();
    checkSave(
        network.createGraph(), name, "SET JOIN SCOPE NETWORK;\n" + network.formatMapping(spec));
  }

  private static void checkSave(MappingGraph previous, String name, String sql) {
    MappingGraph graph =
        previous.replaceMapping(MappingParser.parseMapping(name, sql, previous::getLayout));
    ScopeCostCheck.checkMappings(graph, List.of(name), previous, Deadline.afterMillis(600_000));
  }
}
