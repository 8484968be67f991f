package org.peerquery.storage.catalog;

import org.jspecify.annotations.Nullable;
import org.peerquery.model.IndexUse;
import org.peerquery.model.ValueType;

/**
 * A column as the database describes it.
 *
 * @param type null if the database reports no type
 * @param readSql the expression that reads it
 * @param probeSql the expression to compare so that its index applies
 * @param parameterSql the placeholder for a value that is compared with {@code probeSql}
 * @param indexLimit the most that its indexes serve, by their kind and collation
 * @param textOrder null unless it is text that a server can compare by code point
 * @param maxKeyLength the length in code points above which its index can miss an equal key
 */
public record StoredColumn(
    String name,
    @Nullable ValueType type,
    Storage storage,
    String readSql,
    String probeSql,
    String parameterSql,
    boolean indexed,
    boolean unique,
    IndexUse indexLimit,
    @Nullable TextOrder textOrder,
    int maxKeyLength) {
  /**
   * The {@code probeSql} of a column on which a condition is slower than a scan, or misses rows.
   */
  public static final String NO_PROBE = "";

  /**
   * How a server compares text by code point, whatever the column's collation.
   *
   * @param usesPatternOperators whether that takes the operators of PostgreSQL's {@code
   *     text_pattern_ops}
   */
  public record TextOrder(String operandSql, String parameterSql, boolean usesPatternOperators) {}

  public StoredColumn(
      String name,
      @Nullable ValueType type,
      Storage storage,
      String readSql,
      String probeSql,
      String parameterSql,
      boolean indexed,
      boolean unique) {
    this(
        name,
        type,
        storage,
        readSql,
        probeSql,
        parameterSql,
        indexed,
        unique,
        IndexUse.ORDER,
        null,
        Integer.MAX_VALUE);
  }

  /** Returns this column as {@code sql} reads it, without its index unless {@code keepsIndex}. */
  public StoredColumn withReadSql(Storage readStorage, String sql, boolean keepsIndex) {
    return new StoredColumn(
        name,
        type,
        readStorage,
        sql,
        probeSql,
        parameterSql,
        indexed && keepsIndex,
        unique,
        indexLimit,
        null,
        maxKeyLength);
  }

  public StoredColumn withIndex(boolean uniqueIndex) {
    return new StoredColumn(
        name,
        type,
        storage,
        readSql,
        probeSql,
        parameterSql,
        true,
        uniqueIndex,
        indexLimit,
        textOrder,
        maxKeyLength);
  }

  public StoredColumn withComparison(String operandSql, IndexUse limit, @Nullable TextOrder order) {
    return new StoredColumn(
        name,
        type,
        storage,
        readSql,
        operandSql,
        parameterSql,
        indexed,
        unique,
        limit,
        order,
        maxKeyLength);
  }

  public StoredColumn withMaxKeyLength(int length) {
    return new StoredColumn(
        name,
        type,
        storage,
        readSql,
        probeSql,
        parameterSql,
        indexed,
        unique,
        indexLimit,
        textOrder,
        length);
  }
}
