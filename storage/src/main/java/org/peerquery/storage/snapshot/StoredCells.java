package org.peerquery.storage.snapshot;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.summary.SummaryBuilder;
import org.peerquery.wire.Messages;
import org.peerquery.wire.PackedValues;

/**
 * Converts between canonical values and the cells of a snapshot's file. Text is text, in NFC, and
 * so is a period. An integral number, a date's epoch day and a boolean are integers, and any other
 * number is its canonical spelling.
 */
public final class StoredCells {
  private StoredCells() {}

  /**
   * Returns a {@link String} or a {@link Long}, or null if a column of {@code type} cannot hold
   * {@code value}.
   */
  static @Nullable Object encodeValue(Object value, ValueType type) {
    return switch (type) {
      case TEXT, PERIOD -> value instanceof String ? value : null;
      // An unsigned key above 2^63 is a BigDecimal in an integer column.
      case INTEGER, DECIMAL ->
          value instanceof Long
              ? value
              : value instanceof BigDecimal ? Values.formatValue(value) : null;
      case DATE -> value instanceof LocalDate date ? (Object) date.toEpochDay() : null;
      case BOOLEAN -> value instanceof Boolean flag ? (Object) (flag ? 1L : 0L) : null;
    };
  }

  /** Returns the cells of {@code packedRow} as {@link StoredRows} has them. */
  static @Nullable Object[] encodeRow(ByteString packedRow, List<ValueType> types) {
    @Nullable Object[] cells = PackedValues.unpackUndecodedCells(packedRow);
    if (cells.length != types.size()) {
      throw Messages.createError("a row has " + cells.length + " cells, not " + types.size());
    }
    for (int column = 0; column < cells.length; column++) {
      Object value = cells[column];
      ValueType type = types.get(column);
      if (value == null
          || (value instanceof byte[] && (type == ValueType.TEXT || type == ValueType.PERIOD))) {
        continue;
      }
      Object cell = encodeValue(value, type);
      if (cell == null) {
        throw Messages.createError("a cell is not of the type " + type);
      }
      cells[column] = cell instanceof String text ? text.getBytes(StandardCharsets.UTF_8) : cell;
    }
    return cells;
  }

  /** The inverse of {@link #encodeRow}. */
  static Row decodeRow(@Nullable Object[] cells, List<ValueType> types) {
    @Nullable Object[] values = new Object[cells.length];
    for (int column = 0; column < cells.length; column++) {
      Object cell = decodeText(cells[column]);
      values[column] = cell == null ? null : decodeValue(cell, types.get(column));
    }
    return new Row(values);
  }

  /** Returns a cell of {@link StoredRows} with its text as a string. */
  static @Nullable Object decodeText(@Nullable Object cell) {
    return cell instanceof byte[] text ? new String(text, StandardCharsets.UTF_8) : cell;
  }

  /** The first column of {@code cursor} must have no NULL. */
  static SummaryBuilder.ValueReader readValues(Cursor cursor, ValueType type) {
    return () ->
        cursor.advanceRow() ? decodeValue(Objects.requireNonNull(cursor.readValue(0)), type) : null;
  }

  public static Object decodeValue(Object cell, ValueType type) {
    return switch (type) {
      case TEXT, PERIOD -> cell;
      case INTEGER, DECIMAL ->
          cell instanceof String text
              ? Objects.requireNonNull(Values.parseCanonical(ValueType.DECIMAL, text))
              : cell;
      case DATE -> LocalDate.ofEpochDay((Long) cell);
      case BOOLEAN -> (Long) cell != 0;
    };
  }
}
