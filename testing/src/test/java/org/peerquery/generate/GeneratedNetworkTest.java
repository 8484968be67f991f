package org.peerquery.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;

class GeneratedNetworkTest {
  private static final GeneratedNetwork LARGE_NETWORK =
      new GeneratedNetwork(NetworkSpec.createForSize(1, 800, 10_000_000, 0));

  @TempDir Path directory;

  @Test
  void largeNetworkHasHubsDistinctLayoutsAndLossyMappings() {
    List<MappingSpec> mappings = LARGE_NETWORK.getMappings();
    assertThat(mappings.stream().map(MappingSpec::name).distinct()).hasSize(3200);
    assertThat(mappings.stream().filter(mapping -> mapping.filter() != null).count())
        .isBetween(416L, 544L);
    assertThat(mappings.stream().filter(mapping -> mapping.lostField() != null).count())
        .isBetween(256L, 384L);
    int hub = LARGE_NETWORK.listPeersByLinkCount().getFirst();
    assertThat(mappings.stream().filter(mapping -> mapping.target() == hub).count())
        .isGreaterThan(30);
    List<Layout> layouts = IntStream.range(0, 800).mapToObj(LARGE_NETWORK::getLayout).toList();
    assertThat(layouts)
        .doesNotHaveDuplicates()
        .allSatisfy(layout -> assertThat(layout.tables()).hasSizeBetween(4, 60));
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 12, 100, 1000})
  void allPeersAreConnectedAndSomeAreSixHopsApart(int peerCount) {
    List<Topology.Link> links = Topology.drawLinks(peerCount, new Random(peerCount));
    Set<Integer> reached = new HashSet<>(Set.of(peerCount - 1));
    int hopCount = 0;
    for (; reached.size() < peerCount && hopCount < peerCount; hopCount++) {
      reached.addAll(
          links.stream()
              .filter(link -> reached.contains(link.first()) || reached.contains(link.second()))
              .flatMap(link -> Stream.of(link.first(), link.second()))
              .toList());
    }
    assertThat(reached).hasSize(peerCount);
    assertThat(hopCount).isGreaterThanOrEqualTo(6);
    assertThat(links).hasSize(peerCount == 10 ? 15 : 2 * peerCount);
  }

  @Test
  void functionShareSetsTheShareOfMappingsWithConversions() {
    GeneratedNetwork network =
        new GeneratedNetwork(NetworkSpec.createForSize(1, 800, 10_000_000, 0.1));
    assertThat(
            network.getMappings().stream()
                .map(network::formatMapping)
                .filter(sql -> sql.contains("_TEXT(") || sql.contains("||"))
                .count())
        .isBetween(320L, 420L);
  }

  @Test
  void workloadHasTheStatedMixSkewAndAnswerSize() {
    Workload workload = new Workload(LARGE_NETWORK, 1);
    List<LetterQuery> queries = Stream.generate(workload::drawQuery).limit(20_000).toList();
    assertThat(queries.stream().filter(query -> query.kind() == QueryKind.BY_PERSON).count())
        .isBetween(10_700L, 11_300L);
    // The busiest of 800 askers has a share of 1 / H(800) = 13.8%.
    assertThat(
            Collections.max(
                queries.stream()
                    .collect(Collectors.groupingBy(LetterQuery::asker, Collectors.counting()))
                    .values()))
        .isBetween(2550L, 2950L);
    assertThat(
            queries.stream()
                .filter(query -> query.kind() == QueryKind.NEW_SHAPE)
                .map(query -> query.withAsker(0).formatStatement(LARGE_NETWORK).sql()))
        .doesNotHaveDuplicates();
    AnswerOracle oracle = new AnswerOracle(LARGE_NETWORK);
    assertThat(
            queries.stream()
                .limit(1000)
                .mapToInt(query -> oracle.computeAnswer(query).listRows().size())
                .average()
                .orElseThrow())
        .isGreaterThanOrEqualTo(50);
  }

  @Test
  void databasesReachTheirSizeAndHoldTheSameSharedLettersAtAnySize() throws IOException {
    GeneratedNetwork network = new GeneratedNetwork(new NetworkSpec(3, 10, 50, 10, 0));
    NetworkWriter writer = new NetworkWriter(network, directory);
    writer.writeDefinitions();
    writer.writeDatabases(IntStream.range(0, 10).boxed().toList(), 600_000, () -> {});
    Set<Object> requestedNames =
        IntStream.range(0, network.getCorpus().getPersonCount())
            .mapToObj(network.getCorpus()::getName)
            .collect(Collectors.toSet());
    for (int peer = 0; peer < 10; peer++) {
      Path peerDirectory = directory.resolve("peers").resolve(network.getPeerNames().get(peer));
      assertThat(Files.size(peerDirectory.resolve("catalog.db"))).isGreaterThanOrEqualTo(600_000);
      Catalog catalog =
          Catalog.openCatalog(PeerConfig.loadFile(peerDirectory.resolve("peer.yaml")));
      assertThat(catalog.getLayout().tables())
          .containsExactlyInAnyOrderElementsOf(network.getLayout(peer).tables());
      Set<Object> cells = new HashSet<>();
      catalog.scanTable(
          catalog.getLayout().tables().stream()
              .map(Table::name)
              .toList()
              .indexOf(network.getSchema(peer).letterTable()),
          row -> cells.addAll(row.toList()));
      assertThat(network.listLettersAtPeer(peer, List.of(Field.SHELFMARK)))
          .hasSize(50)
          .allMatch(row -> cells.contains(row.get(0)));
      for (int number = 50; number < 2000; number++) {
        assertThat(
                requestedNames.contains(
                    network.getCorpus().getLetter(peer, number).getValue(Field.SENDER)))
            .isFalse();
      }
    }
  }

  @Test
  void refusesToOverwriteAnotherNetwork() throws IOException {
    Files.writeString(directory.resolve("notes.txt"), "content");
    NetworkWriter writer =
        new NetworkWriter(new GeneratedNetwork(new NetworkSpec(1, 3, 1, 1, 0)), directory);
    assertThatThrownBy(writer::writeDefinitions).hasMessageContaining("is not empty");
    assertThat(directory.resolve("peers")).doesNotExist();
  }
}
