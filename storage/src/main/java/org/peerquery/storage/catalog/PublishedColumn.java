package org.peerquery.storage.catalog;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.IndexUse;
import org.peerquery.model.ValueType;
import org.peerquery.storage.connector.ProbeMethod;
import org.peerquery.storage.snapshot.StoredCells;

/** A stored column with its published type and the values that stand for NULL. */
public record PublishedColumn(
    StoredColumn stored,
    ValueType type,
    Set<Object> nullValues,
    ProbeMethod probeMethod,
    SpellingMap spellings) {
  public PublishedColumn(
      StoredColumn stored, ValueType type, Set<Object> nullValues, ProbeMethod probeMethod) {
    this(stored, type, nullValues, probeMethod, SpellingMap.EMPTY);
  }

  PublishedColumn withSpellings(SpellingMap map) {
    return new PublishedColumn(stored, type, nullValues, probeMethod, map);
  }

  /** Returns the cell for a value that a {@code Cursor} read. */
  public @Nullable Object convertValue(@Nullable Object storedValue) {
    Object value = convertWithoutRespelling(storedValue);
    return !spellings.isEmpty() && value instanceof String text
        ? spellings.getPublishedSpelling(text)
        : value;
  }

  /** Like {@link #convertValue}, before {@link #spellings} apply. */
  public @Nullable Object convertWithoutRespelling(@Nullable Object storedValue) {
    Object value = storedValue == null ? null : convertOrReject(storedValue);
    return value == null || (!nullValues.isEmpty() && nullValues.contains(value)) ? null : value;
  }

  /** Returns null if {@code storedValue} is invalid for the column's type. */
  @Nullable Object convertOrReject(Object storedValue) {
    if (stored.storage() == Storage.SNAPSHOT) {
      return StoredCells.decodeValue(storedValue, type);
    }
    if (storedValue instanceof String text) {
      if (stored.storage() == Storage.SQLITE_NUMBER && isNumeric()) {
        // SQLite has stored every numeral as a number, and a numeric probe finds no text.
        return null;
      }
      if (stored.storage() == Storage.UNSIGNED_KEY && isNumeric()) {
        return StoredValues.convertValue(text, ValueType.DECIMAL);
      }
      if (stored.storage() == Storage.FLOAT) {
        Object number =
            StoredValues.convertValue(
                Float.toString((float) Double.parseDouble(text)), ValueType.DECIMAL);
        return number == null ? null : StoredValues.convertNumber(number, type);
      }
      if (stored.storage() == Storage.TIMESTAMP
          && type != ValueType.PERIOD
          && text.contains("-00")) {
        // MariaDB can store a month or a day of zero.
        return null;
      }
      if (stored.storage() == Storage.TIMESTAMP && text.indexOf('.') >= 0) {
        // MariaDB pads fractional seconds and PostgreSQL does not.
        return StoredValues.convertValue(text.replaceFirst("\\.?0*$", ""), type);
      }
    }
    return StoredValues.convertValue(storedValue, type);
  }

  /**
   * Returns whether {@code storedValue} reads as NULL although it holds information: it is invalid
   * for the type, and neither blank, a zero date nor listed in {@code null_values}.
   */
  public boolean losesValue(Object storedValue) {
    return convertOrReject(storedValue) == null
        && !(storedValue instanceof String text
            && (text.isBlank() || text.startsWith("0000-00-00")))
        && !nullValues.contains(storedValue.toString());
  }

  /** Returns whether an index finds the rows with one value. */
  public boolean supportsLookups() {
    return stored.indexed() && probeMethod != ProbeMethod.NONE;
  }

  /** Returns whether the engine can test a range and sort by it, with or without an index. */
  public boolean supportsRanges() {
    return probeMethod.supportsRanges() || hasServerTextOrder();
  }

  public boolean hasServerTextOrder() {
    return type == ValueType.TEXT && stored.textOrder() != null;
  }

  public IndexUse getIndexUse() {
    if (!supportsLookups()) {
      return IndexUse.NONE;
    }
    IndexUse use =
        type == ValueType.TEXT && !probeMethod.supportsPrefixes()
            ? IndexUse.EQUALITY
            : supportsRanges() ? IndexUse.ORDER : IndexUse.PREFIX;
    return use.limitTo(stored.indexLimit());
  }

  public boolean isNumeric() {
    return type == ValueType.INTEGER || type == ValueType.DECIMAL;
  }

  /** Returns whether the stored values are unique and stay distinct after conversion. */
  public boolean isUnique() {
    return stored.unique()
        && switch (stored.storage()) {
          case SQLITE_NUMBER, INTEGER, UNSIGNED_KEY, DECIMAL -> isNumeric();
          case SNAPSHOT -> true;
          case DATE -> type == ValueType.DATE;
          case SQLITE_TEXT,
              SQLITE_NOCASE_TEXT,
              SQLITE_ANY,
              TEXT,
              TEXT_WITHOUT_LIKE,
              FLOAT,
              TIMESTAMP,
              UUID,
              BINARY_KEY,
              OTHER ->
              false;
        };
  }
}
