package org.peerquery.importer.metadata;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The main table of an XML format. All have the same columns and heading tables, so that a row
 * passes through a member with another format without loss. Neighbours' mappings depend on these
 * names and types.
 */
public enum RecordTable {
  /** EAD. */
  UNIT,
  /** CMIF. */
  LETTER,
  /** MARCXML and Dublin Core. */
  RECORD;

  /** The text columns. A value that joins several elements has {@code separator} between them. */
  enum Field {
    IDENTIFIER,
    TITLE,
    KIND,
    DATE_TEXT,
    DESCRIPTION("\n"),
    EXTENT,
    LANGUAGE,
    COLLECTION,
    HOLDER,
    RIGHTS("\n"),
    URL;

    final String separator;

    Field() {
      this("; ");
    }

    Field(String separator) {
      this.separator = separator;
    }
  }

  /** Each kind has a table, with a row for each heading of a record. */
  enum HeadingKind {
    AGENT,
    PLACE,
    SUBJECT
  }

  /** The columns before the {@link Field}s. */
  static final int LEADING_COLUMN_COUNT = 4;

  public String getName() {
    return formatName(this);
  }

  /** Returns the name of the foreign key in the heading tables. */
  public String getReferenceName() {
    return getName() + "_id";
  }

  public List<String> listHeadingTables() {
    return Arrays.stream(HeadingKind.values()).map(this::getHeadingTable).toList();
  }

  /** Lists the main table, then its heading tables. */
  public List<String> listTables() {
    return Stream.concat(Stream.of(getName()), listHeadingTables().stream()).toList();
  }

  String getHeadingTable(HeadingKind kind) {
    return getName() + "_" + formatName(kind);
  }

  List<String> listCreateStatements() {
    String mainTable =
        "CREATE TABLE IF NOT EXISTS %s (id TEXT PRIMARY KEY NOT NULL, parent_id TEXT REFERENCES %1$s (id), position INTEGER, date PERIOD TEXT, %s)"
            .formatted(
                getName(),
                Arrays.stream(Field.values())
                    .map(field -> formatName(field) + " TEXT")
                    .collect(Collectors.joining(", ")));
    return Stream.concat(
            Stream.of(mainTable),
            listHeadingTables().stream()
                .map(
                    table ->
                        "CREATE TABLE IF NOT EXISTS %s (%s TEXT NOT NULL REFERENCES %s (id), role TEXT, name TEXT, authority TEXT)"
                            .formatted(table, getReferenceName(), getName())))
        .toList();
  }

  /** Lists the indexes that find the headings of a record. */
  List<String> listReferenceIndexStatements() {
    return listHeadingTables().stream()
        .map(table -> formatIndex(table, getReferenceName()))
        .toList();
  }

  /** Lists the indexes that find records by their values. */
  List<String> listValueIndexStatements() {
    return Stream.concat(
            Stream.of("parent_id", "identifier", "title")
                .map(column -> formatIndex(getName(), column)),
            listHeadingTables().stream()
                .flatMap(
                    table ->
                        Stream.of("name", "authority").map(column -> formatIndex(table, column))))
        .toList();
  }

  private static String formatIndex(String table, String column) {
    return "CREATE INDEX IF NOT EXISTS \"%1$s.%2$s\" ON %1$s (%2$s)".formatted(table, column);
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
