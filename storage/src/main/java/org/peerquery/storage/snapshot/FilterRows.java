package org.peerquery.storage.snapshot;

import static org.peerquery.wire.Messages.checkIndex;

import com.google.protobuf.ByteString;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.ValueType;
import org.peerquery.proto.SummaryProto;
import org.peerquery.proto.SummaryProto.FilterDefinition.Projection;
import org.peerquery.proto.SummaryProto.FilterDefinition.Step;
import org.peerquery.record.FilterDefinition;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.summary.RequestedFilterBuilder;
import org.peerquery.wire.Messages;
import org.peerquery.wire.PackedValues;

/** Reads the rows of a {@link FilterDefinition} from a snapshot's file. Used by one thread. */
final class FilterRows implements RequestedFilterBuilder.RowReader, AutoCloseable {
  private static final int MAX_STEP_COUNT = 8;
  private static final int MAX_COLUMN_COUNT = 4;

  private final Layout layout;
  private final List<@Nullable Object> parameters = new ArrayList<>();
  private final List<String> selectedColumns = new ArrayList<>();
  private final List<ValueType> types = new ArrayList<>();
  private final int valueCount;
  private final Cursor cursor;
  private long remainingRowCount;

  /**
   * Throws {@code MALFORMED_MESSAGE} if {@code definition} is not for {@code layout}. Reading more
   * than {@code maxRowCount} rows fails.
   */
  FilterRows(
      StoreConnection connection, Layout layout, FilterDefinition definition, long maxRowCount)
      throws SQLException {
    this.layout = layout;
    remainingRowCount = maxRowCount;
    SummaryProto.FilterDefinition parsed = definition.toProto();
    valueCount = parsed.getValues().getColumnsCount();
    String source =
        switch (definition.kind()) {
          case VALUES, WORD_PAIRS -> formatSemiJoin(parsed.getValues());
          case DATES -> formatSemiJoin(parsed.getDates());
          case DATED_VALUES -> formatJoin(parsed.getValues(), parsed.getDates());
        };
    // A repeated value only costs time, and a repeated date would also cost space.
    String select =
        definition.kind() == FilterDefinition.Kind.DATES ? "SELECT DISTINCT " : "SELECT ";
    cursor =
        connection.openCursor(
            select + String.join(", ", selectedColumns) + " FROM " + source, parameters.toArray());
  }

  @Override
  public boolean advanceRow() throws SQLException {
    if (remainingRowCount-- < 0) {
      throw new SQLException("the joins of a filter multiply its rows");
    }
    return cursor.advanceRow();
  }

  @Override
  public List<Object> readValues() throws SQLException {
    return readCells(0, valueCount);
  }

  @Override
  public List<Object> readDates() throws SQLException {
    return readCells(valueCount, types.size());
  }

  @Override
  public void close() throws SQLException {
    cursor.close();
  }

  private List<Object> readCells(int start, int end) throws SQLException {
    List<Object> cells = new ArrayList<>(end - start);
    for (int index = start; index < end; index++) {
      Object cell = cursor.readValue(index);
      if (cell == null) {
        return List.of();
      }
      cells.add(StoredCells.decodeValue(cell, types.get(index)));
    }
    return cells;
  }

  /** Selects the rows of the last step that lead to an anchor row. */
  private String formatSemiJoin(Projection projection) {
    int last = selectColumns(projection, "v");
    String source = formatTable(projection, "v", last) + " WHERE " + formatPresence(projection);
    return last == 0
        ? source
        : source + " AND EXISTS (SELECT 1 FROM (SELECT 1)" + formatJoinsToAnchor(projection) + ")";
  }

  /** Selects each value with each date of its anchor rows, or with NULL. */
  private String formatJoin(Projection values, Projection dates) {
    StringBuilder sql = new StringBuilder(formatTable(values, "v", selectColumns(values, "v")));
    selectColumns(dates, "d");
    if (dates.getSteps(0).getTableIndex() != values.getSteps(0).getTableIndex()) {
      throw Messages.createError("the values and dates of a filter have different anchors");
    }
    sql.append(formatJoinsToAnchor(values));
    for (int index = 1; index < dates.getStepsCount(); index++) {
      sql.append(" LEFT JOIN ")
          .append(formatTable(dates, "d", index))
          .append(" ON ")
          .append(formatEqualities(dates, "d", index))
          .append(formatConditions(dates, "d", index));
    }
    return sql + " WHERE " + formatPresence(values);
  }

  /** {@code CROSS JOIN} fixes the order, since the file has no statistics. */
  private String formatJoinsToAnchor(Projection projection) {
    StringBuilder sql = new StringBuilder();
    for (int index = projection.getStepsCount() - 2; index >= 0; index--) {
      sql.append(" CROSS JOIN ")
          .append(formatTable(projection, "v", index))
          .append(" ON ")
          .append(formatEqualities(projection, "v", index + 1))
          .append(formatConditions(projection, "v", index));
    }
    return sql.toString();
  }

  /** Tests the row of the last step. */
  private String formatPresence(Projection projection) {
    return selectedColumns.stream()
            .limit(projection.getColumnsCount())
            .map(column -> column + " IS NOT NULL")
            .collect(Collectors.joining(" AND "))
        + formatConditions(projection, "v", projection.getStepsCount() - 1);
  }

  /** Adds the columns of {@code projection} to the result, and returns the index of their step. */
  private int selectColumns(Projection projection, String prefix) {
    int last = checkIndex(projection.getStepsCount() - 1, MAX_STEP_COUNT);
    checkIndex(projection.getColumnsCount() - 1, MAX_COLUMN_COUNT);
    for (int column : projection.getColumnsList()) {
      types.add(getType(projection.getSteps(last), column));
      selectedColumns.add(formatColumn(projection, prefix, last, column));
    }
    return last;
  }

  private String formatEqualities(Projection projection, String prefix, int stepIndex) {
    Step step = projection.getSteps(stepIndex);
    if (step.getColumnsCount() == 0 || step.getColumnsCount() != step.getParentColumnsCount()) {
      throw Messages.createError("a step of a filter has no equalities with its parent");
    }
    return IntStream.range(0, step.getColumnsCount())
        .mapToObj(
            index ->
                formatColumn(projection, prefix, stepIndex, step.getColumns(index))
                    + " = "
                    + formatColumn(projection, prefix, stepIndex - 1, step.getParentColumns(index)))
        .collect(Collectors.joining(" AND "));
  }

  /** The unary plus keeps SQLite from using the index of a code, which selects many rows. */
  private String formatConditions(Projection projection, String prefix, int stepIndex) {
    Step step = projection.getSteps(stepIndex);
    StringBuilder sql = new StringBuilder();
    for (SummaryProto.FilterDefinition.Condition condition : step.getConditionsList()) {
      ValueType type = getType(step, condition.getColumn());
      for (ByteString value : condition.getValuesList()) {
        parameters.add(StoredCells.encodeValue(PackedValues.unpackValue(value), type));
      }
      sql.append(" AND +")
          .append(formatColumn(projection, prefix, stepIndex, condition.getColumn()))
          .append(" IN (")
          .append(String.join(", ", Collections.nCopies(condition.getValuesCount(), "?")))
          .append(')');
    }
    return sql.toString();
  }

  private String formatTable(Projection projection, String prefix, int stepIndex) {
    int tableIndex =
        checkIndex(projection.getSteps(stepIndex).getTableIndex(), layout.tables().size());
    return StoreSchema.formatTableName(tableIndex) + " " + formatAlias(prefix, stepIndex);
  }

  private String formatColumn(Projection projection, String prefix, int stepIndex, int column) {
    var _ = getType(projection.getSteps(stepIndex), column);
    return formatAlias(prefix, stepIndex) + "." + StoreSchema.formatColumnName(column);
  }

  /** The values and the dates share their anchor. */
  private static String formatAlias(String prefix, int stepIndex) {
    return stepIndex == 0 ? "anchor" : prefix + stepIndex;
  }

  private ValueType getType(Step step, int column) {
    List<Column> columns =
        layout.tables().get(checkIndex(step.getTableIndex(), layout.tables().size())).columns();
    return columns.get(checkIndex(column, columns.size())).type();
  }
}
