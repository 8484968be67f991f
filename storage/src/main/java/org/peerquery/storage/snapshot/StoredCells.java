package org.peerquery.storage.snapshot;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.summary.SummaryBuilder;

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
