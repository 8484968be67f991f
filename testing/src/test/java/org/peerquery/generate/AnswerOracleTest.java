package org.peerquery.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.model.Row;
import org.peerquery.reference.NetworkData;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.reference.ReferenceAnswer;
import org.peerquery.reference.ReferenceEvaluator;

class AnswerOracleTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"1, 4, 0", "2, 5, 0", "3, 6, 0.3", "4, 7, 0", "5, 6, 0.5", "6, 10, 0", "7, 12, 0.1"})
  void expectedAnswersEqualTheReferenceBeforeAndAfterEdits(
      long seed, int peerCount, double functionShare) throws IOException {
    GeneratedNetwork network =
        new GeneratedNetwork(new NetworkSpec(seed, peerCount, Profile.HARD, 4, 6, functionShare));
    NetworkWriter writer = new NetworkWriter(network, directory);
    writer.writeDefinitions();
    writer.writeDatabases(IntStream.range(0, peerCount).boxed().toList(), 0, () -> {});
    AnswerOracle oracle = new AnswerOracle(network);
    Workload workload = new Workload(network, seed);
    Random random = new Random(seed);
    Reference reference = chaseNetwork();
    for (int round = 0; round < 3; round++) {
      int rowCount = 0;
      for (int asker = 0; asker < peerCount; asker++) {
        for (QueryKind kind : QueryKind.values()) {
          for (int repeat = kind == QueryKind.NEW_SHAPE ? 8 : 1; repeat > 0; repeat--) {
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
      assertThat(rowCount).isGreaterThan(10 * peerCount);
      AnswerOracle.Edit edit = oracle.drawEdit(random);
      List<Row> rowsBefore = assertSameAnswer(network, oracle, reference, edit.affectedQuery());
      Files.writeString(
          directory.resolve("mappings").resolve(edit.mapping().name() + ".sql"),
          network.formatMapping(edit.mapping()));
      oracle = oracle.applyEdit(edit.mapping());
      reference = chaseNetwork();
      assertThat(assertSameAnswer(network, oracle, reference, edit.affectedQuery()))
          .isNotEqualTo(rowsBefore);
    }
  }

  private record Reference(NetworkData data, ReferenceEvaluator evaluator) {}

  private Reference chaseNetwork() {
    NetworkData data = NetworkData.loadNetwork(NetworkDirectory.scanDirectory(directory));
    return new Reference(data, data.chaseStoredRows());
  }

  private static List<Row> assertSameAnswer(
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
    assertThat(oracle.computeAnswer(query).listRows())
        .as("%s at %s", statement, asker)
        .isEqualTo(referenceRows);
    return referenceRows;
  }
}
