package org.peerquery.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;

class GeneratedNetworkTest {
  private static final GeneratedNetwork LARGE_NETWORK =
      new GeneratedNetwork(NetworkSpec.createDefault(1, 800));

  @TempDir Path directory;

  @Test
  void largeNetworkHasHubsDistinctLayoutsAndEveryFeature() {
    List<MappingSpec> mappings = LARGE_NETWORK.getMappings();
    assertThat(LARGE_NETWORK.createGraph().mappings()).hasSize(3200);
    int hub = LARGE_NETWORK.listPeersByLinkCount().getFirst();
    assertThat(mappings.stream().filter(mapping -> mapping.target() == hub).count())
        .isGreaterThan(30);
    assertThat(IntStream.range(0, 800).mapToObj(LARGE_NETWORK::getLayout))
        .doesNotHaveDuplicates()
        .allSatisfy(layout -> assertThat(layout.tables()).hasSizeBetween(4, 60));
    List<String> texts = mappings.stream().map(LARGE_NETWORK::formatMapping).toList();
    for (String feature :
        List.of("SET KEYS", "ONLY", "UNION", "CAST(", "||", ".*)", "'party'", ".term", " = 0")) {
      assertThat(countMatches(texts, feature)).as(feature).isGreaterThan(30);
    }
    assertThat(countMatches(texts, "PARSE_TEXT('{}")).isGreaterThan(1600);
    List<String> settings =
        IntStream.range(0, 800)
            .mapToObj(peer -> LARGE_NETWORK.getSchema(peer).declarations().yaml())
            .toList();
    for (String field :
        List.of("peer_scoped", "code_tables", "defaults", "references", "primary_keys", "local")) {
      assertThat(countMatches(settings, field + ":")).as(field).isGreaterThan(15);
    }
  }

  /** Published figures name a profile and a seed. */
  @ParameterizedTest
  @CsvSource({"HARD, -1621024589", "EXTREME, -763940518"})
  void seedKeepsItsMappings(Profile profile, int expectedHash) {
    GeneratedNetwork network =
        new GeneratedNetwork(NetworkSpec.createForSize(1, 24, profile, Long.MAX_VALUE, 0.9));
    assertThat(network.getMappings().stream().map(network::formatMapping).toList().hashCode())
        .isEqualTo(expectedHash);
  }

  /** Without a parent rule, a key from the shelfmark would merge the letters of one box. */
  @Test
  void everyMappingIntoALayoutKeyedByShelfmarkWritesTheTitleBesideTheKey() {
    assertThat(LARGE_NETWORK.getMappings())
        .filteredOn(mapping -> LARGE_NETWORK.getSchema(mapping.target()).isKeyedByShelfmark())
        .isNotEmpty()
        .allMatch(mapping -> Field.TITLE.isIn(mapping.carriedFields()))
        .allMatch(
            mapping ->
                LARGE_NETWORK.getSchema(mapping.target()).getStorage(Field.TITLE).isInline());
  }

  @ParameterizedTest
  @ValueSource(ints = {17, 100, 1000})
  void allPeersAreConnectedAndSomeAreElevenHopsApart(int peerCount) {
    List<Topology.Link> links = Topology.drawLinks(peerCount, Profile.HARD, new Random(peerCount));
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
    assertThat(hopCount).isGreaterThanOrEqualTo(11);
    assertThat(links).hasSize(peerCount == 17 ? 31 : 2 * peerCount);
  }

  @Test
  void functionShareSetsTheShareOfMappingsWithConversions() {
    GeneratedNetwork network =
        new GeneratedNetwork(NetworkSpec.createForSize(1, 800, Profile.SIMPLE, 10_000, 0.1));
    assertThat(
            network.getMappings().stream()
                .map(network::formatMapping)
                .filter(sql -> Stream.of("_TEXT(", "||", "CAST(").anyMatch(sql::contains))
                .count())
        .isBetween(300L, 420L);
  }

  @Test
  void workloadHasTheStatedSkewShareOfNewTextsAndAnswerSize() {
    Workload workload = new Workload(LARGE_NETWORK, 1);
    List<LetterQuery> queries = Stream.generate(() -> workload.drawQuery()).limit(72_000).toList();
    Map<Integer, Long> countsByAsker =
        queries.stream().collect(Collectors.groupingBy(LetterQuery::asker, Collectors.counting()));
    assertThat(countsByAsker).hasSize(800);
    // The busiest of 800 askers has a share of 1 / H(800) = 13.8%.
    assertThat(Collections.max(countsByAsker.values()) / 72_000.0).isBetween(0.13, 0.145);
    long textCount =
        queries.stream()
            .map(query -> query.asker() + " " + query.formatStatement(LARGE_NETWORK).sql())
            .distinct()
            .count();
    assertThat(textCount / 72_000.0).isBetween(0.38, 0.43);
    AnswerOracle oracle = new AnswerOracle(LARGE_NETWORK);
    assertThat(
            queries.stream()
                .limit(1000)
                .mapToInt(query -> oracle.computeAnswer(query).listRows().size())
                .average()
                .orElseThrow())
        .isBetween(100.0, 200.0);
    List<Letter> famousLetters = LARGE_NETWORK.getCorpus().listLettersBySender(0);
    assertThat(famousLetters).hasSizeGreaterThan(2000);
    assertThat(famousLetters.stream().map(Letter::getPeer).distinct()).hasSizeGreaterThan(400);
  }

  @Test
  void databasesReachTheirSizeAndPublishTheGeneratedLayouts() throws IOException, SQLException {
    GeneratedNetwork network =
        new GeneratedNetwork(new NetworkSpec(3, 60, Profile.EXTREME, 5, 5, 0.9));
    NetworkWriter writer = new NetworkWriter(network, directory);
    writer.writeDefinitions();
    writer.writeDatabases(IntStream.range(0, 60).boxed().toList(), 400_000, () -> {});
    for (int peer = 0; peer < 60; peer++) {
      Path file = writer.getDatabaseFile(peer);
      assertThat(Files.size(file)).isGreaterThanOrEqualTo(400_000);
      Catalog catalog = Catalog.openCatalog(PeerConfig.loadFile(file.resolveSibling("peer.yaml")));
      assertThat(catalog.getLayout().tables())
          .containsExactlyInAnyOrderElementsOf(network.getLayout(peer).tables());
      try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file.toUri());
          Statement statement = connection.createStatement()) {
        assertThat(statement.executeUpdate(network.formatWrite(peer, 1))).isOne();
        assertThat(statement.executeQuery("PRAGMA journal_mode").getString(1)).isEqualTo("wal");
      }
    }
  }

  @Test
  void noQueryMatchesAFillerLetter() {
    for (int index = 0; index < 5000; index++) {
      Letter letter = LARGE_NETWORK.getCorpus().createFillerLetter(index % 800, index);
      assertThat(letter.getSender()).isGreaterThanOrEqualTo(LARGE_NETWORK.getPersons().getCount());
      if (letter.getValue(Field.DATE) instanceof String date) {
        assertThat(LocalDate.parse(date).getDayOfMonth()).isLessThan(Corpus.FIRST_RESERVED_DAY);
      }
    }
  }

  @Test
  void largeDatabaseHasFrequentAndManyRareNames() {
    Map<Object, Integer> countsByName = new HashMap<>();
    for (int index = 0; index < 20_000; index++) {
      Letter letter = LARGE_NETWORK.getCorpus().createFillerLetter(0, 100_000 + index);
      countsByName.merge(letter.getValue(Field.SENDER), 1, Integer::sum);
    }

    assertThat(countsByName.size()).isBetween(10_000, 15_000);
    assertThat(Collections.max(countsByName.values())).isBetween(500, 1_500);
    // The surnames that queries ask for start with a consonant.
    assertThat(countsByName.keySet()).allMatch(name -> name.toString().matches("[AEIOU].*"));
  }

  @Test
  void refusesToOverwriteAnotherNetwork() throws IOException {
    Files.writeString(directory.resolve("notes.txt"), "content");
    NetworkWriter writer =
        new NetworkWriter(new GeneratedNetwork(NetworkSpec.createDefault(1, 3)), directory);
    assertThatThrownBy(writer::writeDefinitions).hasMessageContaining("is not empty");
    assertThat(directory.resolve("peers")).doesNotExist();
  }

  private static long countMatches(List<String> texts, String part) {
    return texts.stream().filter(text -> text.contains(part)).count();
  }
}
