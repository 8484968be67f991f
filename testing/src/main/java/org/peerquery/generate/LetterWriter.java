package org.peerquery.generate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.generate.FieldStorage.ChildTable;
import org.peerquery.generate.FieldStorage.LookupTable;
import org.peerquery.generate.FieldStorage.Role;

/** Turns letters into the rows of one peer's layout. */
final class LetterWriter<E extends Exception> {
  /** Past this size the cache is cleared, so a person may get a second row. No answer changes. */
  private static final int MAX_CACHED_LOOKUP_KEYS = 100_000;

  interface RowSink<E extends Exception> {
    /** Returns the new row's primary key. */
    Object insertRow(String table, Map<String, @Nullable Object> cells) throws E;
  }

  private final PeerSchema schema;
  private final RowSink<E> sink;
  private final List<Field> inlineFields = new ArrayList<>();
  private final List<Field> childFields = new ArrayList<>();
  private final Map<String, Object> lookupKeys = new HashMap<>();

  LetterWriter(PeerSchema schema, RowSink<E> sink) {
    this.schema = schema;
    this.sink = sink;
    for (Field field : Field.LETTER_FIELDS) {
      if (schema.hasField(field) && field.getJoinField() == field) {
        (schema.getStorage(field).child() == null ? inlineFields : childFields).add(field);
      }
    }
  }

  /** A layout without child rows for senders stores a letter once for each sender. */
  void insertLetter(Letter letter, boolean suppressed) throws E {
    Object key = null;
    for (Letter signed : letter.listBySender()) {
      if (key != null && schema.getStorage(Field.SENDER).child() != null) {
        insertChildRow(signed, Field.SENDER, key);
        continue;
      }
      Map<String, @Nullable Object> row = new HashMap<>();
      if (schema.suppressedColumn() != null) {
        row.put(schema.suppressedColumn(), suppressed ? 1 : 0);
      }
      for (Field field : inlineFields) {
        putField(row, signed, field);
      }
      key = sink.insertRow(schema.letterTable(), row);
      for (Field field : childFields) {
        insertChildRow(signed, field, key);
      }
    }
  }

  private void insertChildRow(Letter letter, Field field, Object letterKey) throws E {
    if (letter.getValue(field) == null) {
      return;
    }
    ChildTable child = Objects.requireNonNull(schema.getStorage(field).child());
    Map<String, @Nullable Object> row = new HashMap<>();
    row.put(child.letterColumn(), letterKey);
    Role role = child.role();
    if (role != null) {
      row.put(role.column(), role.code());
    }
    putField(row, letter, field);
    sink.insertRow(child.table(), row);
  }

  /** Sets the cells of {@code field} in {@code row}, or the reference to its lookup row. */
  private void putField(Map<String, @Nullable Object> row, Letter letter, Field field) throws E {
    LookupTable lookup = schema.getStorage(field).lookup();
    Object value = letter.getValue(field);
    if (lookup == null) {
      putCells(row, letter, field);
    } else if (value == null) {
      row.put(lookup.referenceColumn(), null);
    } else {
      String cacheKey = lookup.table() + " " + (field.isName() ? letter.getPerson(field) : value);
      Object key = lookupKeys.get(cacheKey);
      if (key == null) {
        Map<String, @Nullable Object> lookupRow = new HashMap<>();
        putCells(lookupRow, letter, field);
        // A second row would violate a natural key.
        if (lookupKeys.size() >= MAX_CACHED_LOOKUP_KEYS && !schema.isKeyedByAuthority()) {
          lookupKeys.clear();
        }
        key = sink.insertRow(lookup.table(), lookupRow);
        lookupKeys.put(cacheKey, key);
      }
      row.put(lookup.referenceColumn(), key);
    }
  }

  private void putCells(Map<String, @Nullable Object> row, Letter letter, Field field) {
    Object value = letter.getValue(field);
    List<String> columns = schema.getStorage(field).columns();
    List<Object> cells = value == null ? null : schema.conventions().encodeCells(field, value);
    for (int index = 0; index < columns.size(); index++) {
      row.put(columns.get(index), cells == null ? null : cells.get(index));
    }
    if (field.isName() && schema.hasField(field.getIdentifierField())) {
      putCells(row, letter, field.getIdentifierField());
    }
  }
}
