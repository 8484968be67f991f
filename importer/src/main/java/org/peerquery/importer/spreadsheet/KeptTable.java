package org.peerquery.importer.spreadsheet;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;
import org.peerquery.storage.connector.Jdbc;

/**
 * A table of the last catalog, and what it was read from. That is a comment in its {@code CREATE
 * TABLE} statement, which is replaced together with the rows and is never published.
 *
 * @param origin null if the table has no such comment, as in the catalog of an earlier release
 * @param filledColumns the names of the columns that have a valid cell, if the origin is a sheet
 */
public record KeptTable(
    String name,
    @Nullable Origin origin,
    List<Column> columns,
    Set<String> filledColumns,
    long rowCount) {
  private static final String COMMENT_START = "/* source: ";
  private static final String COMMENT_END = " */";

  /** {@code sheet} is empty for a CSV file. */
  record Origin(String fileName, String sheet) {}

  /**
   * One column.
   *
   * @param header null if the table has no origin
   * @param formats the {@link CellFormat#option} of each format that has read all cells so far
   * @param isDeclared whether the member chose the type, so that no cell counts as an identifier
   */
  record Column(
      String name,
      ValueType type,
      @Nullable String header,
      List<String> formats,
      boolean isDeclared) {}

  public static KeptTable readTable(Connection connection, String name) throws SQLException {
    JsonNode source =
        parseComment(
            Jdbc.queryColumn(connection, "SELECT sql FROM sqlite_schema WHERE name = ?", name)
                .getFirst());
    List<Column> columns = new ArrayList<>();
    Set<String> filledColumns = new HashSet<>();
    for (String[] row :
        Jdbc.queryRows(
            connection, "SELECT name, type FROM pragma_table_info(?) ORDER BY cid", name)) {
      JsonNode column = source.path("columns").path(row[0]);
      List<String> formats = new ArrayList<>();
      column.path("formats").forEach(format -> formats.add(format.asText()));
      columns.add(
          new Column(
              row[0],
              parseType(row[1]),
              column.path("header").textValue(),
              formats,
              column.path("declared").asBoolean()));
      String cellSql =
          "SELECT 1 FROM %s WHERE typeof(%s) NOT IN ('null', 'blob') LIMIT 1"
              .formatted(Jdbc.quoteIdentifier(name), Jdbc.quoteIdentifier(row[0]));
      if (!source.path("sheet").asText().isEmpty()
          && !Jdbc.queryColumn(connection, cellSql).isEmpty()) {
        filledColumns.add(row[0]);
      }
    }
    return new KeptTable(
        name,
        source.isMissingNode()
            ? null
            : new Origin(source.path("file").asText(), source.path("sheet").asText()),
        columns,
        filledColumns,
        Long.parseLong(
            Jdbc.queryColumn(connection, "SELECT COUNT(*) FROM " + Jdbc.quoteIdentifier(name))
                .getFirst()));
  }

  private static JsonNode parseComment(String sql) throws SQLException {
    int startIndex = sql.indexOf(COMMENT_START);
    if (startIndex < 0) {
      return MissingNode.getInstance();
    }
    try {
      return new ObjectMapper()
          .readTree(
              sql.substring(
                  startIndex + COMMENT_START.length(), sql.indexOf(COMMENT_END, startIndex)));
    } catch (JsonProcessingException e) {
      throw new SQLException("the comment of a table is damaged: " + e.getOriginalMessage(), e);
    }
  }

  static String formatComment(Origin origin, List<Column> columns) {
    ObjectNode source = JsonNodeFactory.instance.objectNode();
    ObjectNode columnsByName =
        source.put("file", origin.fileName()).put("sheet", origin.sheet()).putObject("columns");
    for (Column column : columns) {
      ArrayNode formats =
          columnsByName
              .putObject(column.name())
              .put("header", column.header())
              .put("declared", column.isDeclared())
              .putArray("formats");
      column.formats().forEach(formats::add);
    }
    // With each slash escaped, no header can end the comment.
    return COMMENT_START + source.toString().replace("/", "\\/") + COMMENT_END;
  }

  private static ValueType parseType(String declaration) {
    for (ValueType type : ValueType.values()) {
      if (declaration.startsWith(type.name())) {
        return type;
      }
    }
    return ValueType.TEXT;
  }
}
