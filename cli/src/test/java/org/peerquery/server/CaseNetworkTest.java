package org.peerquery.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.TestPorts;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.cluster.ClusterInitializer;
import org.peerquery.cluster.RoleCounts;
import org.peerquery.cluster.TestCluster;
import org.peerquery.dispatch.DispatchMode;
import org.peerquery.export.Export;
import org.peerquery.model.Json;
import org.peerquery.reference.CaseFile;
import org.peerquery.reference.NetworkDirectory;

/**
 * Asks every external case's queries over HTTP, in two networks that each hold the peers of half of
 * the cases. A peer takes about 28 file descriptors, so all together would exceed 20,000.
 *
 * <p>The peers use real sockets and disks. They share this JVM, because hundreds of JVMs take
 * minutes to start on two cores. {@code -DpeerProcesses=true} gives each its own process.
 */
class CaseNetworkTest {
  @TempDir Path directory;
  private final List<Peer> peers = new ArrayList<>();
  private TestCluster cluster;

  @TestFactory
  Stream<DynamicTest> answersEachEvenCaseCompletely() throws Exception {
    return createCaseTests(0);
  }

  @TestFactory
  Stream<DynamicTest> answersEachOddCaseCompletely() throws Exception {
    return createCaseTests(1);
  }

  private Stream<DynamicTest> createCaseTests(int indexParity) throws Exception {
    List<CaseFile> allCases = CaseFile.readAllCases();
    List<CaseFile> cases =
        IntStream.range(0, allCases.size())
            .filter(index -> index % 2 == indexParity)
            .mapToObj(allCases::get)
            .toList();
    assertThat(cases.stream().mapToInt(caseFile -> caseFile.mappings().size()).sum())
        .as("the mappings, of which a coordinator needs 256 to prepare plans")
        .isGreaterThanOrEqualTo(256);
    cases.forEach(caseFile -> caseFile.writeNetwork(directory.resolve("network")));
    startCluster(NetworkDirectory.scanDirectory(directory.resolve("network")));
    return cases.stream()
        .map(
            caseFile ->
                DynamicTest.dynamicTest(
                    caseFile.name(),
                    () -> {
                      for (CaseFile.CaseQuery query : caseFile.queries()) {
                        JsonNode answer =
                            cluster.runQuery(query.peer(), query.sql(), query.params());
                        assertThat(answer.path("status").asText())
                            .as(
                                "%s: %s: %s",
                                caseFile,
                                query.sql(),
                                answer.path("unreached").findValuesAsText("reason"))
                            .isEqualTo("complete");
                        query.assertJsonRows(answer.path("rows"));
                        assertSources(query, answer);
                        assertExclusions(caseFile, query, answer);
                      }
                      CaseFile.CaseQuery first = caseFile.queries().getFirst();
                      first.assertJsonRows(exportRows(first));
                    }));
  }

  /** Reads at most three rows for each page. */
  private JsonNode exportRows(CaseFile.CaseQuery query) throws Exception {
    ObjectNode request = Json.MAPPER.createObjectNode().put("sql", query.sql());
    request.put("timeout_ms", 30_000).set("params", Json.MAPPER.valueToTree(query.params()));
    ArrayNode rows = Json.MAPPER.createArrayNode();
    try (Export export = new Export(cluster.getClient(query.peer()), request, 3, _ -> {})) {
      export.readPages();
      assertThat(export.visitRows(row -> rows.addArray().addAll(row)).path("unreached")).isEmpty();
    }
    return rows;
  }

  private static void assertSources(CaseFile.CaseQuery query, JsonNode answer) {
    if (query.sources() != null) {
      List<List<JsonNode>> actual = new ArrayList<>();
      List<List<JsonNode>> expected = new ArrayList<>();
      for (int index = 0; index < query.rows().size(); index++) {
        actual.add(List.of(answer.path("rows").get(index), answer.path("sources").get(index)));
        expected.add(
            List.of(
                CaseFile.JSON.valueToTree(query.rows().get(index)),
                CaseFile.JSON.valueToTree(query.sources().get(index))));
      }
      assertThat(actual.stream().map(Object::toString))
          .containsExactlyInAnyOrderElementsOf(expected.stream().map(Object::toString).toList());
    }
  }

  /** The network also holds the peers of other cases, from which no path leads here. */
  private static void assertExclusions(
      CaseFile caseFile, CaseFile.CaseQuery query, JsonNode answer) {
    List<String> listed = new ArrayList<>(answer.path("covered").findValuesAsText("peer"));
    List<CaseFile.Exclusion> exclusions = new ArrayList<>();
    for (JsonNode group : answer.path("excluded")) {
      List<String> names = new ArrayList<>();
      group.path("peers").forEach(name -> names.add(name.asText()));
      listed.addAll(names);
      names.retainAll(caseFile.peers().keySet());
      if (!names.isEmpty()) {
        exclusions.add(
            new CaseFile.Exclusion(
                group.path("reason").asText(), group.path("mapping").textValue(), names));
      }
    }
    assertThat(listed).doesNotHaveDuplicates().containsAll(caseFile.peers().keySet());
    if (query.excluded() != null) {
      assertThat(exclusions).containsExactlyInAnyOrderElementsOf(query.excluded());
    }
  }

  @AfterEach
  void stopCluster() {
    peers.reversed().parallelStream().forEach(Peer::close);
    if (cluster != null) {
      cluster.close();
    }
  }

  private void startCluster(NetworkDirectory network) throws Exception {
    Path state = directory.resolve("state");
    ClusterFile members =
        new ClusterInitializer(network, state, new RoleCounts(3, 4, 2))
            .initializeLoopback(TestPorts.allocatePorts(2 * network.peerConfigFiles().size()));
    cluster = new TestCluster(network, state);
    if (Boolean.getBoolean("peerProcesses")) {
      cluster.startAll();
      return;
    }
    for (ClusterFile.Peer member : members.peers()) {
      peers.add(
          new Peer(
              new StateDirectory(Path.of(member.stateDir())),
              network.getPeerConfigFile(member.name()),
              DispatchMode.AUTO));
    }
    waitUntil(
        "all peers are ready",
        () -> peers.stream().allMatch(peer -> peer.getPhase() == PeerPhase.READY));
  }
}
