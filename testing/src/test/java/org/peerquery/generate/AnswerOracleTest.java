package org.peerquery.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerquery.generate.FieldCondition.Operator;
import org.peerquery.model.Row;
import org.peerquery.reference.NetworkData;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.reference.ReferenceAnswer;
import org.peerquery.reference.ReferenceEvaluator;

class AnswerOracleTest {
  @TempDir Path directory;
  private final List<Accession> accessions = new ArrayList<>();

  /** For a longer search: {@code -Dpeerquery.oracleSeeds=500}. */
  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("peerquery.oracleSeeds", 16));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void expectedAnswersEqualTheReferenceBeforeAndAfterAnEditAndCommits(int seed)
      throws IOException, SQLException {
    GeneratedNetwork network = createNetwork(seed);
    int peerCount = network.getSpec().peerCount();
    NetworkWriter writer = new NetworkWriter(network, directory);
    writer.writeDefinitions();
    writer.writeDatabases(IntStream.range(0, peerCount).boxed().toList(), 0, () -> {});
    AnswerOracle oracle = new AnswerOracle(network);
    Workload workload = new Workload(network, seed);
    Random random = new Random(seed);
    if (seed % 4 == 0 && network.getSpec().profile() != Profile.SIMPLE) {
      oracle = saveEdit(network, oracle, drawStoredOnlyMapping(network, random));
    }
    Reference reference = chaseNetwork();
    for (int round = 0; round < 2; round++) {
      int rowCount = 0;
      for (int asker = 0; asker < peerCount; asker++) {
        for (QueryKind kind : QueryKind.values()) {
          for (int repeat = kind == QueryKind.NEW_SHAPE || kind == QueryKind.COUNT ? 8 : 1;
              repeat > 0;
              repeat--) {
            rowCount +=
                assertSameAnswer(
                        network,
                        oracle,
                        reference,
                        workload.drawQuery(kind, asker, workload.drawPerson()))
                    .size();
          }
        }
      }
      assertThat(rowCount).isGreaterThan(peerCount);
      for (LetterQuery query : listExhaustiveQueries(network, workload)) {
        assertSameAnswer(network, oracle, reference, query);
      }
      if (round == 1) {
        break;
      }
      AnswerOracle.Edit edit = oracle.drawEdit(random);
      List<Row> rowsBefore = assertSameAnswer(network, oracle, reference, edit.affectedQuery());
      oracle = saveEdit(network, oracle, edit.mapping());
      reference = chaseNetwork();
      assertThat(assertSameAnswer(network, oracle, reference, edit.affectedQuery()))
          .isNotEqualTo(rowsBefore);
      for (int peer = 0; peer < peerCount; peer++) {
        commitAccession(network, peer, new Accession(network, peer, 0, 0));
        accessions.add(new Accession(network, peer, workload.drawPerson(), 1));
        commitAccession(network, peer, accessions.getLast());
      }
      reference = chaseNetwork();
    }
  }

  @Test
  void testedNetworksHaveEveryFeature() {
    List<GeneratedNetwork> networks =
        listSeeds().mapToObj(AnswerOracleTest::createNetwork).toList();
    assertThat(
            networks.stream()
                .flatMap(
                    network ->
                        IntStream.range(0, network.getSpec().peerCount())
                            .mapToObj(network::getSchema)))
        .anyMatch(PeerSchema::isKeyedByShelfmark)
        .anyMatch(PeerSchema::isKeyedByAuthority)
        .anyMatch(schema -> schema.letterKey() == null)
        .anyMatch(schema -> schema.suppressedColumn() != null)
        .anyMatch(schema -> !schema.hasField(Field.INSTITUTION))
        .anyMatch(schema -> schema.conventions().textDates())
        .anyMatch(schema -> schema.conventions().hasSplitNames())
        .anyMatch(schema -> schema.declarations().yaml().contains("code_tables"));
    assertThat(networks.stream().flatMap(network -> network.getMappings().stream()))
        .anyMatch(mapping -> mapping.filter() != null)
        .anyMatch(mapping -> mapping.fallbackFields() != 0)
        .anyMatch(MappingSpec::losesDraftCode);
  }

  /** Such mappings are too rare to occur in these networks by chance. */
  private static MappingSpec drawStoredOnlyMapping(GeneratedNetwork network, Random random) {
    return Stream.generate(() -> network.drawEdit(random))
        .filter(MappingSpec::storedRowsOnly)
        .findFirst()
        .orElseThrow();
  }

  private AnswerOracle saveEdit(GeneratedNetwork network, AnswerOracle oracle, MappingSpec edited)
      throws IOException {
    Files.writeString(
        directory.resolve("mappings").resolve(edited.name() + ".sql"),
        network.formatMapping(edited));
    return oracle.applyEdit(edited);
  }

  private void commitAccession(GeneratedNetwork network, int peer, Accession accession)
      throws SQLException {
    Path file = new NetworkWriter(network, directory).getDatabaseFile(peer);
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file.toUri());
        Statement statement = connection.createStatement()) {
      statement.executeUpdate(String.join("; ", Accession.formatDeletion(network, peer)));
      statement.executeUpdate(String.join("; ", accession.formatInsertion()));
    }
  }

  private static GeneratedNetwork createNetwork(int seed) {
    Profile profile = seed % 10 == 0 ? Profile.SIMPLE : Profile.EXTREME;
    return new GeneratedNetwork(
        new NetworkSpec(seed, 3 + seed % 2, profile, 6, 4, profile.getDefaultFunctionShare()));
  }

  /** Returns queries that show every letter, and date ranges that are known to match. */
  private static List<LetterQuery> listExhaustiveQueries(
      GeneratedNetwork network, Workload workload) {
    List<LetterQuery> queries = new ArrayList<>();
    for (int asker = 0; asker < network.getSpec().peerCount(); asker++) {
      for (int person = 0; person < network.getPersons().getCount(); person++) {
        queries.add(workload.createFullQuery(asker, person));
      }
      for (Letter letter : network.getCorpus().listLettersBySender(0)) {
        if (letter.getValue(Field.DATE) instanceof String date
            && LocalDate.parse(date).getDayOfMonth() >= Corpus.FIRST_RESERVED_DAY) {
          FieldCondition range =
              FieldCondition.createCondition(Field.DATE, Operator.BETWEEN, date, date);
          queries.add(
              new LetterQuery(
                  QueryKind.DATE_RANGE,
                  asker,
                  0,
                  queries.getLast().outputs(),
                  List.of(range),
                  false,
                  null,
                  asker));
        }
      }
    }
    return queries;
  }

  private record Reference(NetworkData data, ReferenceEvaluator evaluator) {}

  private Reference chaseNetwork() {
    NetworkData data = NetworkData.loadNetwork(NetworkDirectory.scanDirectory(directory));
    return new Reference(data, data.chaseStoredRows());
  }

  private List<Row> assertSameAnswer(
      GeneratedNetwork network, AnswerOracle oracle, Reference reference, LetterQuery query) {
    LetterQuery.Statement statement = query.formatStatement(network);
    String asker = network.getPeerNames().get(query.asker());
    ReferenceAnswer answer =
        reference
            .evaluator()
            .evaluateQuery(
                asker, reference.data().parseQuery(asker, statement.sql(), statement.params()));
    List<Row> referenceRows =
        answer.rows().stream()
            .map(
                row ->
                    new Row(
                        row.toList().stream()
                            .map(cell -> cell instanceof LocalDate ? cell.toString() : cell)
                            .toArray()))
            .toList();
    assertThat(answer.isFinal()).isTrue();
    assertThat(oracle.computeAnswer(query, accessions).listRows())
        .as("%s at %s", statement, asker)
        .isEqualTo(referenceRows);
    return referenceRows;
  }
}
