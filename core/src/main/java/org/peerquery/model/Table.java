package org.peerquery.model;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A published table or view. Compiled forms address its columns by index.
 *
 * @param primaryKey the column indexes of the declared primary key, or none
 * @param recordColumns the column indexes of its {@code records} entry, or none
 * @param codeRows the stored rows of a code table, or null for any other table
 * @param linkTemplate its {@code links} entry
 */
public record Table(
    String name,
    List<Column> columns,
    List<Integer> primaryKey,
    List<Integer> recordColumns,
    @Nullable List<Row> codeRows,
    @Nullable String linkTemplate) {
  /** Matches a column name in {@code linkTemplate}, as group 1. */
  public static final Pattern LINK_PLACEHOLDER = Pattern.compile("\\{([^{}]*)}");

  public Table {
    columns = List.copyOf(columns);
    primaryKey = List.copyOf(primaryKey);
    recordColumns = List.copyOf(recordColumns);
    codeRows = codeRows == null ? null : List.copyOf(codeRows);
  }

  /** Creates a table without a primary key or other declarations. */
  public Table(String name, List<Column> columns) {
    this(name, columns, List.of(), List.of(), null, null);
  }

  public boolean isCodeTable() {
    return codeRows != null;
  }

  /** Returns the column indexes whose values name a row's record. */
  public List<Integer> getRecordKey() {
    return recordColumns.isEmpty() ? primaryKey : recordColumns;
  }
}
