package org.peerquery.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Row;

final class ByteReaderTest {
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
    List<Long> values =
        IntStream.range(0, Long.SIZE)
            .mapToObj(shift -> 1L << shift)
            .flatMap(power -> Stream.of(power - 1, power, -power))
            .toList();
    ByteWriter writer = new ByteWriter();
    writer.writeList(values, writer::writeLong);
    writer.writeList(values, writer::writeVarint);
    ByteReader reader = new ByteReader(writer.toByteArray());
    assertThat(reader.readList(reader::readLong)).isEqualTo(values);
    assertThat(reader.readList(reader::readVarint)).isEqualTo(values);
    assertThat(reader.hasRemaining()).isFalse();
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
    ByteWriter writer = new ByteWriter();
    writer.writeRows(rows);
    ByteReader reader = new ByteReader(writer.toByteArray());
    assertThat(reader.readList(reader::readRow)).isEqualTo(expected).isEqualTo(rows);
    assertThat(rows.getByteCount()).isEqualTo(writer.size() - 1);
  }

  @Test
  void readsValuesOfEveryType() {
    assertThat(new ByteReader(encodeRow()).readRow()).isEqualTo(ROW);
  }

  @Test
  void rejectsCountBeyondTheRemainingBytes() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarint(Integer.MAX_VALUE);
    assertThatThrownBy(new ByteReader(writer.toByteArray())::readRow)
        .hasMessageContaining("count 2147483647 exceeds the remaining bytes");
  }

  @Test
  void reportsDamagedRowsAsMalformed() {
    ByteFuzzer.fuzzDecoder(encodeRow(), bytes -> new ByteReader(bytes).readRow());
  }

  private static byte[] encodeRow() {
    ByteWriter writer = new ByteWriter();
    writer.writeRow(ROW);
    return writer.toByteArray();
  }
}
