package org.peerquery.export;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.model.Json;
import org.peerquery.model.SortKey;

class RowSpoolTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void keepsExactlyTheRowsThatNoOtherSubsumes(int seed) throws Exception {
    Random random = new Random(seed);
    List<JsonNode> rows = drawRows(random, 1500, 2 + seed, 2 + random.nextInt(12));
    List<String> expected =
        rows.stream()
            .filter(row -> row.valueStream().anyMatch(cell -> !cell.isNull()))
            .filter(row -> rows.stream().noneMatch(other -> isSubsumed(row, other)))
            .map(JsonNode::toString)
            .distinct()
            .toList();
    assertThat(spoolRows(rows, List.of()).stream().map(JsonNode::toString))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  /** The timeout only ends a run that compares all pairs of patterns, which takes hours. */
  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void rowsWithManyPatternsOfNullsAreWritten() throws Exception {
    assertThat(spoolRows(drawRows(new Random(1), 60_000, 30, 1_000_000), List.of()))
        .hasSize(60_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decimalsSortByTheirExactValue(boolean isDescending) throws Exception {
    Random random = new Random(1);
    TreeSet<BigDecimal> values =
        new TreeSet<>(
            isDescending ? Comparator.<BigDecimal>reverseOrder() : Comparator.naturalOrder());
    List<JsonNode> rows = new ArrayList<>();
    for (int index = 0; index < 3000; index++) {
      BigDecimal value =
          BigDecimal.valueOf(random.nextInt(-200, 200), random.nextInt(-2, 3))
              .add(BigDecimal.valueOf(random.nextInt(-1, 2), 25))
              .stripTrailingZeros();
      values.add(value);
      rows.add(Json.MAPPER.readTree("[" + value.toPlainString() + ", 1]"));
    }
    rows.add(Json.MAPPER.readTree("[null, 2]"));
    List<JsonNode> sorted = spoolRows(rows, List.of(new SortKey(0, isDescending)));

    assertThat(sorted.removeLast().get(0).isNull()).isTrue();
    assertThat(sorted.stream().map(row -> row.get(0).decimalValue().stripTrailingZeros()))
        .containsExactlyElementsOf(values);
  }

  private static boolean isSubsumed(JsonNode row, JsonNode other) {
    return !row.equals(other)
        && IntStream.range(0, row.size())
            .allMatch(index -> row.get(index).isNull() || row.get(index).equals(other.get(index)));
  }

  private static List<JsonNode> drawRows(
      Random random, int rowCount, int columnCount, int valueCount) {
    List<JsonNode> rows = new ArrayList<>();
    while (rows.size() < rowCount) {
      ArrayNode row = Json.MAPPER.createArrayNode();
      for (int column = 0; column < columnCount; column++) {
        long value = random.nextInt(valueCount);
        var _ =
            random.nextBoolean()
                ? row.addNull()
                : column % 2 == 0 ? row.add(value) : row.add("v" + value);
      }
      rows.add(row);
    }
    return rows;
  }

  private static List<JsonNode> spoolRows(List<JsonNode> rows, List<SortKey> order)
      throws Exception {
    List<JsonNode> result = new ArrayList<>();
    try (RowSpool spool = new RowSpool(rows.getFirst().size())) {
      for (JsonNode row : rows) {
        spool.addRow(row, List.of("bonn"));
      }
      spool.deleteSubsumedRows();
      spool.visitSortedRows(order, row -> result.add(Json.MAPPER.createArrayNode().addAll(row)));
    }
    return result;
  }
}
