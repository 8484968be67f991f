package org.peerquery.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.logic.RowOrder;

class SortKeysTest {
  private static final int[] CODE_POINTS = {0, '1', '2', '~', 0x7F, 0xE4, 0xFFFD, 0x20000};

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keysNeverDecreaseAlongTheSortOrder(boolean isDescending) {
    List<Supplier<Object>> generators =
        List.of(
            this::createText,
            () -> random.nextLong() >> random.nextInt(Long.SIZE),
            () -> LocalDate.ofEpochDay(random.nextInt(-100_000, 100_000)));
    for (Supplier<Object> generator : generators) {
      List<@Nullable Object> values =
          new ArrayList<>(Stream.generate(generator).limit(5_000).toList());
      values.add(null);
      values.sort((left, right) -> RowOrder.compareCells(left, right, isDescending));

      List<Long> keys =
          values.stream().map(value -> SortKeys.computeKey(value, isDescending)).toList();

      assertThat(keys).isSorted().doesNotContain(SortKeys.UNKNOWN);
      assertThat(keys.stream().distinct().count()).isGreaterThan(100);
    }
  }

  private String createText() {
    StringBuilder text = new StringBuilder();
    for (int count = random.nextInt(12); count > 0; count--) {
      text.appendCodePoint(CODE_POINTS[random.nextInt(1 + random.nextInt(CODE_POINTS.length))]);
    }
    return text.toString();
  }
}
