package org.peerquery.importer.metadata;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.importer.metadata.CatalogRecord.Heading;
import org.peerquery.importer.metadata.RecordTable.Field;
import org.peerquery.importer.metadata.RecordTable.HeadingKind;
import org.peerquery.importer.xml.ImportNotes;
import org.peerquery.model.DatePeriod;

/** Writes records into one {@link RecordTable}. Closing the connection frees its statements. */
final class RecordWriter {
  private final Connection connection;
  private final RecordTable table;
  private final ImportNotes notes;
  private final PreparedStatement recordInsert;
  private final PreparedStatement repetitionUpdate;
  private final Map<HeadingKind, PreparedStatement> headingInserts =
      new EnumMap<>(HeadingKind.class);
  private final PreparedStatement recordDelete;
  private final List<PreparedStatement> headingDeletes = new ArrayList<>();
  private final RecordIdPlan plan;
  private final PreparedStatement entryLog;
  private boolean hasReferenceIndexes;
  private long entryCount;

  /** Creates the tables that are missing. */
  RecordWriter(Connection connection, RecordTable table, RecordIdPlan plan, ImportNotes notes)
      throws SQLException {
    this.plan = plan;
    this.entryLog = plan.createLog(connection);
    this.connection = connection;
    this.table = table;
    this.notes = notes;
    executeAll(table.listCreateStatements());
    executeAll(
        List.of(
            "CREATE TEMP TABLE repeated_%s (id TEXT PRIMARY KEY, count) WITHOUT ROWID"
                .formatted(table.getName())));
    repetitionUpdate =
        connection.prepareStatement(
            "INSERT INTO repeated_%s VALUES (?, 2) ON CONFLICT DO UPDATE SET count = count + 1 RETURNING count"
                .formatted(table.getName()));
    recordInsert =
        connection.prepareStatement(
            "INSERT OR IGNORE INTO %s VALUES (?%s)"
                .formatted(
                    table.getName(),
                    ", ?".repeat(RecordTable.LEADING_COLUMN_COUNT + Field.values().length - 1)));
    recordDelete = connection.prepareStatement("DELETE FROM " + table.getName() + " WHERE id = ?");
    for (HeadingKind kind : HeadingKind.values()) {
      String name = table.getHeadingTable(kind);
      headingInserts.put(
          kind, connection.prepareStatement("INSERT INTO " + name + " VALUES (?, ?, ?, ?)"));
      headingDeletes.add(
          connection.prepareStatement(
              "DELETE FROM %s WHERE %s = ?".formatted(name, table.getReferenceName())));
    }
  }

  /** Returns the stored id, which is {@code id} with a suffix such as {@code ~2} if it is taken. */
  String addRecord(String id, CatalogRecord record) throws SQLException {
    return addVersion(id, record, RecordVersion.NONE);
  }

  /** {@code record} is null for a deletion. Returns the stored id, which is empty if omitted. */
  String addVersion(String id, @Nullable CatalogRecord record, RecordVersion version)
      throws SQLException {
    entryCount++;
    String storedId = plan.takeId(id);
    if (record == null) {
      storedId = RecordIdPlan.OMITTED;
    } else if (storedId.equals(RecordIdPlan.OMITTED)) {
      notes.addNote("records that a later version replaces or deletes", "`" + id + "`");
    } else {
      storedId = insertNumberedRecord(id, storedId, record);
    }
    plan.logEntry(entryLog, id, storedId, version);
    return storedId;
  }

  /** Returns the number of records and deletions that were added. */
  long getEntryCount() {
    return entryCount;
  }

  private String insertNumberedRecord(String id, String plannedId, CatalogRecord record)
      throws SQLException {
    String storedId = plannedId;
    while (!insertRecord(storedId, record)) {
      repetitionUpdate.setString(1, id);
      try (ResultSet result = repetitionUpdate.executeQuery()) {
        result.next();
        storedId = id + "~" + result.getLong(1);
      }
    }
    if (!storedId.equals(id)) {
      notes.addNote(
          "records that repeat another's id or description, and are numbered",
          "`" + storedId + "`");
    }
    return storedId;
  }

  void replaceRecord(String id, CatalogRecord record) throws SQLException {
    if (!insertRecord(id, record)) {
      deleteRecord(id);
      insertRecord(id, record);
    }
  }

  void deleteRecord(String id) throws SQLException {
    recordDelete.setString(1, id);
    if (recordDelete.executeUpdate() == 0) {
      return;
    }
    createReferenceIndexes();
    for (PreparedStatement delete : headingDeletes) {
      delete.setString(1, id);
      delete.executeUpdate();
    }
  }

  void createIndexes() throws SQLException {
    createReferenceIndexes();
    executeAll(table.listValueIndexStatements());
  }

  /** Most imports delete nothing, and are faster without these. */
  private void createReferenceIndexes() throws SQLException {
    if (!hasReferenceIndexes) {
      executeAll(table.listReferenceIndexStatements());
      hasReferenceIndexes = true;
    }
  }

  /** Counts the records of {@code previous} whose id is neither stored nor deleted. */
  long countMissingRecords(Connection previous) throws SQLException {
    executeAll(
        List.of(
            "CREATE INDEX temp.entry_%1$s_source_id ON entry_%1$s (source_id)"
                .formatted(table.getName())));
    long missingCount = 0;
    try (Statement statement = previous.createStatement();
        ResultSet row = statement.executeQuery("SELECT id FROM " + table.getName());
        PreparedStatement lookup =
            connection.prepareStatement(
                "SELECT 1 FROM %1$s WHERE id = ?1 UNION ALL SELECT 1 FROM entry_%1$s WHERE source_id = ?1 AND status = 'DELETED'"
                    .formatted(table.getName()))) {
      while (row.next()) {
        lookup.setString(1, row.getString(1));
        try (ResultSet match = lookup.executeQuery()) {
          missingCount += match.next() ? 0 : 1;
        }
      }
    }
    return missingCount;
  }

  long countRows(String tableName) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT COUNT(*) FROM " + tableName)) {
      result.next();
      return result.getLong(1);
    }
  }

  /** Returns false, and writes nothing, if {@code id} is taken. */
  private boolean insertRecord(String id, CatalogRecord record) throws SQLException {
    DatePeriod date = record.getDate();
    recordInsert.setString(1, id);
    recordInsert.setString(2, record.parentId);
    recordInsert.setObject(3, record.position);
    recordInsert.setString(4, date == null ? null : date.formatPeriod());
    int parameterIndex = RecordTable.LEADING_COLUMN_COUNT;
    for (Field field : Field.values()) {
      bindText(recordInsert, ++parameterIndex, record.getField(field));
    }
    if (recordInsert.executeUpdate() == 0) {
      return false;
    }
    String dateText = record.getField(Field.DATE_TEXT);
    if (date == null && dateText.chars().anyMatch(Character::isDigit)) {
      notes.addNote("dates that are no period, and are only in date_text", "`" + dateText + "`");
    }
    for (Heading heading : record.headings) {
      PreparedStatement insert = Objects.requireNonNull(headingInserts.get(heading.kind()));
      insert.setString(1, id);
      bindText(insert, 2, heading.role());
      bindText(insert, 3, heading.name());
      bindText(insert, 4, heading.authority());
      insert.executeUpdate();
    }
    return true;
  }

  private static void bindText(PreparedStatement statement, int parameterIndex, String text)
      throws SQLException {
    statement.setString(parameterIndex, text.isEmpty() ? null : text);
  }

  private void executeAll(List<String> statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }
}
