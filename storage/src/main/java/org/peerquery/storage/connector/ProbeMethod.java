package org.peerquery.storage.connector;

import java.util.stream.Stream;
import org.peerquery.model.ValueType;
import org.peerquery.storage.catalog.Storage;

/** The conditions on a published column that its engine can test without losing a row. */
public enum ProbeMethod {
  NONE,
  TEXT_KEYS,
  TEXT_OR_NUMBER_KEYS,
  UUID,
  BINARY_KEYS,
  TEXT_LIKE,
  NOCASE_PREFIX,
  TEXT_RANGE,
  SQLITE_NUMBER,
  NUMBER,
  DATE_TEXT,
  DATE,
  TIMESTAMP,
  /** Any spelling of a period in a live database. */
  PERIOD,
  SNAPSHOT,
  /** Text in a snapshot, with a word index. */
  SNAPSHOT_WORDS;

  public static ProbeMethod findMethod(Storage storage, ValueType type) {
    if (type == ValueType.PERIOD && storage != Storage.SNAPSHOT) {
      return Stream.of(ValueType.TEXT, ValueType.DATE, ValueType.INTEGER)
              .anyMatch(
                  other ->
                      findMethod(storage, other).supportsPrefixes()
                          || findMethod(storage, other).supportsRanges())
          ? PERIOD
          : NONE;
    }
    boolean text = type == ValueType.TEXT;
    boolean numeric = type == ValueType.INTEGER || type == ValueType.DECIMAL;
    boolean date = type == ValueType.DATE;
    return switch (storage) {
      case SQLITE_TEXT -> text ? TEXT_RANGE : date ? DATE_TEXT : NONE;
      case SQLITE_NOCASE_TEXT -> text ? NOCASE_PREFIX : date ? DATE_TEXT : NONE;
      case SQLITE_NUMBER ->
          text ? TEXT_OR_NUMBER_KEYS : date ? DATE_TEXT : numeric ? SQLITE_NUMBER : NONE;
      case SQLITE_ANY -> text ? TEXT_OR_NUMBER_KEYS : date ? DATE_TEXT : NONE;
      case TEXT -> text ? TEXT_LIKE : NONE;
      case TEXT_WITHOUT_LIKE -> text ? TEXT_KEYS : NONE;
      case INTEGER, UNSIGNED_KEY, DECIMAL -> numeric ? NUMBER : NONE;
      case DATE -> date ? DATE : NONE;
      case TIMESTAMP -> date ? TIMESTAMP : NONE;
      case UUID -> text ? UUID : NONE;
      case BINARY_KEY -> text ? BINARY_KEYS : NONE;
      case SNAPSHOT -> SNAPSHOT;
      case FLOAT, OTHER -> NONE;
    };
  }

  public boolean supportsPrefixes() {
    return this == TEXT_LIKE || this == NOCASE_PREFIX || this == TEXT_RANGE || isSnapshot();
  }

  public boolean isSqliteText() {
    return this == TEXT_RANGE || this == NOCASE_PREFIX || this == TEXT_OR_NUMBER_KEYS;
  }

  public boolean isSnapshot() {
    return this == SNAPSHOT || this == SNAPSHOT_WORDS;
  }

  /** Returns whether the engine can test a pattern on each entry of a range. */
  public boolean supportsPatterns() {
    return this == NOCASE_PREFIX || this == TEXT_RANGE || this == SNAPSHOT_WORDS;
  }

  public boolean supportsRanges() {
    return switch (this) {
      case TEXT_RANGE,
          SQLITE_NUMBER,
          NUMBER,
          DATE_TEXT,
          DATE,
          TIMESTAMP,
          SNAPSHOT,
          SNAPSHOT_WORDS ->
          true;
      case NONE,
          TEXT_KEYS,
          TEXT_OR_NUMBER_KEYS,
          UUID,
          BINARY_KEYS,
          TEXT_LIKE,
          NOCASE_PREFIX,
          PERIOD ->
          false;
    };
  }
}
