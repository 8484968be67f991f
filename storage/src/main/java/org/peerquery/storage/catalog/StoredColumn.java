package org.peerquery.storage.catalog;

import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;

/**
 * A column as the database describes it.
 *
 * @param type null if the database reports no type
 * @param readSql the expression that reads it
 * @param probeSql the expression to compare so that its index applies
 * @param parameterSql the placeholder for a value that is compared with {@code probeSql}
 */
public record StoredColumn(
    String name,
    @Nullable ValueType type,
    Storage storage,
    String readSql,
    String probeSql,
    String parameterSql,
    boolean indexed,
    boolean unique) {
  /** Returns this column as {@code sql} reads it, without its index unless {@code keepsIndex}. */
  public StoredColumn withReadSql(Storage readStorage, String sql, boolean keepsIndex) {
    return new StoredColumn(
        name, type, readStorage, sql, probeSql, parameterSql, indexed && keepsIndex, unique);
  }

  public StoredColumn withIndex(boolean uniqueIndex) {
    return new StoredColumn(
        name, type, storage, readSql, probeSql, parameterSql, true, uniqueIndex);
  }
}
