package org.peerquery.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Row;

final class PackedValuesTest {
  private static final Row ROW =
      new Row(
          new Object[] {
            null,
            "",
            "Göttingen \uD83D\uDCDC",
            Long.MIN_VALUE,
            Long.MAX_VALUE,
            new BigDecimal("-0.125"),
            LocalDate.of(1, 1, 1),
            LocalDate.of(9999, 12, 31),
            true
          });

  @Test
  void readsIntegersOfEveryWidth() {
    Row row =
        new Row(
            IntStream.range(0, Long.SIZE)
                .mapToObj(shift -> 1L << shift)
                .flatMap(power -> Stream.of(power - 1, power, -power))
                .toArray());
    assertThat(PackedValues.unpackRow(PackedValues.packRow(row))).isEqualTo(row);
  }

  @Test
  void encodedRowsAreDistinctAndReadLikeAnyList() {
    List<Row> expected =
        List.of(
            ROW,
            new Row(new Object[] {"1", null}),
            new Row(new Object[] {1L, null}),
            new Row(new Object[] {"1", ""}),
            new Row(new Object[] {"", "1"}));
    EncodedRows rows = new EncodedRows();
    assertThat(expected)
        .noneMatch(rows::containsRow)
        .allMatch(rows::addRow)
        .allMatch(rows::containsRow)
        .noneMatch(rows::addRow);
    ByteString packed = PackedValues.packRows(rows);
    assertThat(PackedValues.unpackRows(packed)).isEqualTo(expected).isEqualTo(rows);
    assertThat(rows.getByteCount()).isEqualTo(packed.size() - 1);
  }

  @Test
  void readsValuesOfEveryType() {
    assertThat(PackedValues.unpackRow(PackedValues.packRow(ROW))).isEqualTo(ROW);
  }

  /** Layouts in the registry's log hold this format, and other releases read it. */
  @Test
  void formatIsStable() {
    Row row =
        new Row(
            new Object[] {null, "a", -2L, new BigDecimal("0.5"), LocalDate.ofEpochDay(3), true});
    assertThat(HexFormat.of().formatHex(PackedValues.packRows(List.of(row)).toByteArray()))
        .isEqualTo("01060001016102030303302e3504060501");
  }

  @Test
  void rejectsCountBeyondTheRemainingBytes() {
    assertThatThrownBy(() -> PackedValues.unpackRow(ByteString.fromHex("ffffffff07")))
        .hasMessageContaining("count 2147483647 exceeds the remaining bytes");
  }

  @Test
  void reportsDamagedRowsAsMalformed() {
    ByteFuzzer.fuzzDecoder(
        PackedValues.packRow(ROW).toByteArray(),
        bytes -> PackedValues.unpackRow(Messages.wrapBytes(bytes)));
  }
}
