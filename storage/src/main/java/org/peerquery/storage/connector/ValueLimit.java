package org.peerquery.storage.connector;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.MemoryBudget;
import org.peerquery.storage.catalog.Storage;
import org.peerquery.storage.catalog.StoredColumn;
import org.peerquery.storage.catalog.StoredValues;

/**
 * The limit on the size of one value that is read from a database.
 *
 * <p>A server's driver holds a whole row before it returns a value, so the server applies the
 * limit, in the select list. It sends a tag before each value, another tag for NULL, and SQL NULL
 * for a value over the limit. MariaDB's own NULL for text over {@code max_allowed_packet} is thus
 * an error too.
 */
public final class ValueLimit {
  public static final int MAX_BYTES = (int) MemoryBudget.STORED_VALUE.getBytes();

  private static final char NULL_TAG = '-';
  private static final char VALUE_TAG = '=';
  private static final char INVALID_TAG = '!';

  private ValueLimit() {}

  /**
   * Returns the expression that reads {@code textSql} from a server, or NULL under {@code
   * nullConditionSql}. Its result needs {@link #decodeValue} if {@link #isTagged} holds.
   */
  public static String formatReadSql(Storage storage, String nullConditionSql, String textSql) {
    return isTagged(storage)
        ? "CASE WHEN %s THEN '%s' WHEN octet_length(%s) <= %s THEN concat('%s', %s) END"
            .formatted(nullConditionSql, NULL_TAG, textSql, MAX_BYTES, VALUE_TAG, textSql)
        : textSql;
  }

  /**
   * Returns the tagged {@code readSql}, except that a value is invalid under {@code conditionSql}.
   */
  public static String formatInvalidSql(String conditionSql, String readSql) {
    return "CASE WHEN %s THEN '%s' ELSE %s END".formatted(conditionSql, INVALID_TAG, readSql);
  }

  /** Returns the tagged expression for binary data, which is invalid for every type. */
  public static String formatBinarySql(String valueSql) {
    return formatInvalidSql(valueSql + " IS NOT NULL", "'" + NULL_TAG + "'");
  }

  /** Numbers, dates and UUIDs cannot reach the limit. */
  public static boolean isTagged(Storage storage) {
    return storage == Storage.TEXT
        || storage == Storage.TEXT_WITHOUT_LIKE
        || storage == Storage.BINARY_KEY
        || storage == Storage.OTHER;
  }

  public static @Nullable Object decodeValue(StoredColumn column, @Nullable String taggedValue)
      throws SQLException {
    if (taggedValue == null) {
      throw new SQLException(
          "a value of column "
              + column.name()
              + " exceeds "
              + MAX_BYTES
              + " bytes or the server's packet limit; publish a view without it");
    }
    return switch (taggedValue.charAt(0)) {
      case NULL_TAG -> null;
      case INVALID_TAG -> StoredValues.INVALID;
      default -> taggedValue.substring(1);
    };
  }
}
