package org.peerquery.storage.snapshot;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.peerquery.logic.Words;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.storage.catalog.Storage;
import org.peerquery.storage.catalog.StoredColumn;
import org.peerquery.storage.connector.ProbeMethod;

/**
 * Names the objects in a snapshot's file, and describes them to the evaluator. The table at index 3
 * is {@code t3}, with the columns {@code c0}, {@code c1} and so on, so no name of the member's
 * reaches SQL. Every column has an index.
 */
final class StoreSchema {
  static final int FORMAT_VERSION = 1;

  /** See {@code SnapshotMetadata.file_revision}. */
  static final int FILE_REVISION = 3;

  static final int SCRUBBED_REVISION = 2;
  static final int CHECKED_DELETION_REVISION = 3;

  /** The index of a long text column holds this many bytes of each value. */
  static final int INDEXED_PREFIX_BYTES = 48;

  private StoreSchema() {}

  static String formatTableName(int tableIndex) {
    return "t" + tableIndex;
  }

  static String formatColumnName(int column) {
    return "c" + column;
  }

  /** Returns the names of the first {@code columnCount} columns, separated by commas. */
  static String formatColumnList(int columnCount) {
    return IntStream.range(0, columnCount)
        .mapToObj(StoreSchema::formatColumnName)
        .collect(Collectors.joining(", "));
  }

  /** Returns the query for whether the table at {@code tableIndex} has a row without a key. */
  static String formatKeylessRowQuery(Layout layout, int tableIndex) {
    List<Integer> key = layout.tables().get(tableIndex).getRecordKey();
    return "SELECT 1 FROM %s WHERE %s LIMIT 1"
        .formatted(
            formatTableName(tableIndex),
            key.isEmpty()
                ? "1"
                : key.stream()
                    .map(column -> formatColumnName(column) + " IS NULL")
                    .collect(Collectors.joining(" OR ")));
  }

  /** Returns the query for whether a column has a NULL. */
  static String formatNullQuery(int tableIndex, int column) {
    return "SELECT 1 FROM %s WHERE %s IS NULL LIMIT 1"
        .formatted(formatTableName(tableIndex), formatColumnName(column));
  }

  /** Returns the index key of {@code operand}. It never descends as the value ascends. */
  static String formatIndexKey(String operand, ValueType type, boolean isLongText) {
    if (isLongText) {
      // SQLite's substr gives NULL for an empty blob. Appending a zero byte keeps the order.
      return formatPrefix(operand + " || x'00'");
    }
    return type == ValueType.DECIMAL ? "CAST(" + operand + " AS REAL)" : operand;
  }

  /** Returns whether the index key of an empty text is NULL, as in a file of revision 0. */
  static boolean omitsEmptyText(StoredColumn column) {
    return column.probeSql().equals(formatPrefix(column.readSql()));
  }

  private static String formatPrefix(String operand) {
    return "substr(CAST(%s AS BLOB), 1, %d)".formatted(operand, INDEXED_PREFIX_BYTES);
  }

  /** Returns whether a snapshot of {@code base} can take a diff to one of {@code layout}. */
  static boolean hasSameColumns(Layout base, Layout layout) {
    return listColumnTypes(base).equals(listColumnTypes(layout));
  }

  private static List<List<ValueType>> listColumnTypes(Layout layout) {
    return IntStream.range(0, layout.tables().size())
        .mapToObj(index -> listTypes(layout, index))
        .toList();
  }

  static List<ValueType> listTypes(Layout layout, int tableIndex) {
    return layout.tables().get(tableIndex).columns().stream().map(Column::type).toList();
  }

  static List<Integer> listTextColumns(List<ValueType> types) {
    return IntStream.range(0, types.size())
        .filter(column -> types.get(column) == ValueType.TEXT)
        .boxed()
        .toList();
  }

  static String formatValuesQuery(int tableIndex, int column) {
    return "SELECT DISTINCT %1$s FROM %2$s WHERE %1$s IS NOT NULL"
        .formatted(formatColumnName(column), formatTableName(tableIndex));
  }

  /** The schema lists no code table, since its rows cannot change. */
  static Schema createSchema(Layout layout, SnapshotProto.SnapshotMetadata metadata) {
    boolean hasWordIndexes = metadata.getTokenizerVersion().equals(Words.VERSION);
    List<PublishedTable> tables = new ArrayList<>();
    for (Table table : layout.tables()) {
      List<Integer> longTextColumns = metadata.getTables(tables.size()).getLongTextColumnsList();
      List<PublishedColumn> columns = new ArrayList<>();
      for (Column column : table.columns()) {
        String name = formatColumnName(columns.size());
        boolean isLongText = longTextColumns.contains(columns.size());
        UnaryOperator<String> keyFormatter =
            isLongText && metadata.getFileRevision() == 0
                ? StoreSchema::formatPrefix
                : operand -> formatIndexKey(operand, column.type(), isLongText);
        StoredColumn stored =
            new StoredColumn(
                column.name(),
                column.type(),
                Storage.SNAPSHOT,
                name,
                keyFormatter.apply(name),
                keyFormatter.apply("?"),
                /* indexed= */ true,
                column.unique());
        columns.add(
            new PublishedColumn(
                stored,
                column.type(),
                Set.of(),
                hasWordIndexes && column.type() == ValueType.TEXT
                    ? ProbeMethod.SNAPSHOT_WORDS
                    : ProbeMethod.SNAPSHOT));
      }
      tables.add(
          new PublishedTable(
              tables.size(),
              /* isVolatile= */ false,
              formatTableName(tables.size()),
              List.copyOf(columns),
              List.of()));
    }
    return new Schema(
        metadata.getSnapshotId(),
        layout,
        layout.computeFingerprint(),
        List.copyOf(tables),
        List.of(),
        List.of(),
        Schema.UNKNOWN.omissions());
  }
}
