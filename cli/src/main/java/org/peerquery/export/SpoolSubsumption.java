package org.peerquery.export;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Subsumption;
import org.peerquery.model.Row;

/**
 * Deletes subsumed rows of a {@link RowSpool} that know one column. Such a row shares that cell
 * with the row that subsumes it. So the rows that repeat a value are sorted by it, and each batch
 * of candidates is compared in memory with the rows of its range (journal/export.md). Used once.
 */
record SpoolSubsumption(Connection connection, int columnCount, int column) {
  private static final long BATCH_BYTES = 16 << 20;
  private static final int CELL_BYTES = 40;

  /** The candidates are the rows with a NULL whose pattern matches {@code patternGlob}. */
  void deleteRows(String patternGlob) throws SQLException {
    String condition = "(pattern GLOB '%s' AND instr(pattern, '0'))".formatted(patternGlob);
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE TABLE repeated AS SELECT *, rowid AS id, %2$s AS is_candidate FROM spool WHERE c%1$d IN (
            SELECT c%1$d FROM spool WHERE c%1$d IN (SELECT c%1$d FROM spool WHERE %2$s)
            GROUP BY 1 HAVING COUNT(*) > 1)"""
              .formatted(column, condition));
      statement.execute("CREATE INDEX repeated_value ON repeated (c%d)".formatted(column));
      try (ResultSet candidates =
          statement.executeQuery("SELECT * FROM repeated WHERE is_candidate ORDER BY c" + column)) {
        List<Long> rowIds = new ArrayList<>();
        for (List<Row> batch = readBatch(candidates, rowIds);
            !batch.isEmpty();
            batch = readBatch(candidates, rowIds)) {
          deleteBatch(batch, rowIds);
        }
      }
      statement.execute("DROP TABLE repeated");
    }
  }

  private void deleteBatch(List<Row> batch, List<Long> rowIds) throws SQLException {
    Set<Row> kept = new HashSet<>(batch);
    try (PreparedStatement select =
            connection.prepareStatement(
                "SELECT * FROM repeated WHERE c%d BETWEEN ? AND ?".formatted(column));
        PreparedStatement delete =
            connection.prepareStatement("DELETE FROM spool WHERE rowid = ?")) {
      select.setObject(1, batch.getFirst().get(column));
      select.setObject(2, batch.getLast().get(column));
      try (ResultSet range = select.executeQuery()) {
        for (List<Row> others = readBatch(range, new ArrayList<>());
            !others.isEmpty() && !kept.isEmpty();
            others = readBatch(range, new ArrayList<>())) {
          others.addAll(kept);
          kept.retainAll(new HashSet<>(Subsumption.removeSubsumed(others)));
        }
      }
      for (int index = 0; index < batch.size(); index++) {
        if (!kept.contains(batch.get(index))) {
          delete.setLong(1, rowIds.get(index));
          delete.executeUpdate();
        }
      }
    }
  }

  /** Replaces the content of {@code rowIds} by the ids of the returned rows. */
  private List<Row> readBatch(ResultSet rows, List<Long> rowIds) throws SQLException {
    List<Row> batch = new ArrayList<>();
    rowIds.clear();
    for (long byteCount = 0; byteCount < BATCH_BYTES && rows.next(); ) {
      @Nullable Object[] cells = new Object[columnCount];
      for (int index = 0; index < columnCount; index++) {
        Object cell = rows.getObject(index + 1);
        cells[index] = cell instanceof Number number ? (Object) number.longValue() : cell;
        byteCount += CELL_BYTES + (cell instanceof String text ? 2L * text.length() : 0);
      }
      batch.add(new Row(cells));
      rowIds.add(rows.getLong("id"));
    }
    return batch;
  }
}
