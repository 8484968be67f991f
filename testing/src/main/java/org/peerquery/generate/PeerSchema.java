package org.peerquery.generate;

import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;

/**
 * One peer's tables, and where they store each field.
 *
 * @param letterKey the primary key of {@code letterTable}, which an imported spreadsheet lacks
 * @param suppressedColumn a column of {@code letterTable} that is 1 for letters that are not public
 * @param biography null if the peer has no such table
 * @param fieldMask the bits of the keys of {@code storages}
 */
record PeerSchema(
    String peer,
    Layout layout,
    Declarations declarations,
    String letterTable,
    @Nullable String letterKey,
    @Nullable String suppressedColumn,
    @Nullable BiographyTable biography,
    Map<Field, FieldStorage> storages,
    int fieldMask,
    Conventions conventions) {
  /** A free text column of every letter table, which no mapping reads. */
  static final String REMARKS_COLUMN = "remarks";

  record BiographyTable(String table, String identifierColumn) {}

  /**
   * Where the keys of {@code layout} are declared.
   *
   * @param inDatabase whether the database has the foreign keys and the natural primary keys
   * @param yaml the text of peer.yaml
   */
  record Declarations(boolean inDatabase, String yaml) {}

  boolean hasField(Field field) {
    return field.isIn(fieldMask);
  }

  FieldStorage getStorage(Field field) {
    return Objects.requireNonNull(storages.get(field));
  }

  BiographyTable getBiography() {
    return Objects.requireNonNull(biography);
  }

  boolean isKeyedByShelfmark() {
    return getStorage(Field.SHELFMARK).columns().getFirst().equals(letterKey);
  }

  boolean isKeyedByAuthority() {
    FieldStorage.LookupTable lookup = getStorage(Field.SENDER).lookup();
    return lookup != null && lookup.authorityKeyed();
  }

  boolean hasChildTables() {
    return storages.values().stream().anyMatch(storage -> storage.child() != null);
  }

  /** Returns the institution that holds all letters of a peer without that field. */
  String getHolder() {
    return "Sammlung " + Vocabulary.capitalizeWord(peer);
  }

  /** Returns the tables that hold the rows of letters. */
  Set<String> listLetterTables() {
    Set<String> tables = new TreeSet<>(Set.of(letterTable));
    storages.values().forEach(storage -> tables.addAll(storage.listTables()));
    return tables;
  }

  /** Returns the name of the single-column primary key of {@code tableName}, if it has one. */
  @Nullable String findPrimaryKey(String tableName) {
    Table table =
        layout.tables().stream().filter(each -> each.name().equals(tableName)).findAny().get();
    return table.primaryKey().isEmpty() ? null : table.columns().getFirst().name();
  }

  /** Converts a canonical value to what a query shows, which is the term of a code table. */
  Object encodeOutput(Field field, Object value) {
    return getStorage(field).codeTable() == null ? conventions.encodeValue(field, value) : value;
  }
}
