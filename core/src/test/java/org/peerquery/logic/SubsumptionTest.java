package org.peerquery.logic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.model.Row;

final class SubsumptionTest {
  /** The sizes and the numbers of NULL patterns select each of the three algorithms. */
  @ParameterizedTest
  @CsvSource({"300, 3, 8", "3000, 2, 900", "3000, 5, 9", "1500, 9, 3", "3000, 9, 3"})
  void keepsInOrderTheRowsThatNoOtherRowSubsumes(int rowCount, int columnCount, int valueCount) {
    Random random = new Random(rowCount + columnCount);
    List<Row> rows = new ArrayList<>(List.of(new Row(new Object[columnCount])));
    while (rows.size() < rowCount) {
      @Nullable Object[] cells = new Object[columnCount];
      for (int column = 0; column < columnCount; column++) {
        // The two prefixes have equal hash codes.
        String prefix = random.nextBoolean() ? "Aa" : "BB";
        cells[column] = random.nextInt(3) == 0 ? null : prefix + random.nextInt(valueCount);
      }
      rows.add(new Row(cells));
    }
    List<Row> expected =
        rows.stream()
            .distinct()
            .filter(row -> row.toList().stream().anyMatch(Objects::nonNull))
            .filter(
                row ->
                    rows.stream()
                        .noneMatch(
                            other -> Subsumption.hasKnownCellsOf(other, row) && !other.equals(row)))
            .toList();
    assertThat(Subsumption.removeSubsumed(rows)).isEqualTo(expected);
  }
}
