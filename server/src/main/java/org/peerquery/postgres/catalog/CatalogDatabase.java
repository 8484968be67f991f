package org.peerquery.postgres.catalog;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.postgres.protocol.PostgresType;
import org.sqlite.Function;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteLimits;
import org.sqlite.core.Codes;

/** Builds the read-only, in-memory SQLite database that holds one layout's system catalogs. */
final class CatalogDatabase {
  static final int MAX_INSTRUCTION_COUNT = 100_000;
  static final int MAX_VALUE_BYTES = 16 << 10;

  private static final class FunctionAdapter extends Function {
    private final CatalogFunctions functions;
    private final String name;

    FunctionAdapter(CatalogFunctions functions, String name) {
      this.functions = functions;
      this.name = name;
    }

    @Override
    protected void xFunc() throws SQLException {
      List<@Nullable Object> arguments = new ArrayList<>();
      for (int index = 0; index < args(); index++) {
        switch (value_type(index)) {
          case Codes.SQLITE_NULL -> arguments.add(null);
          case Codes.SQLITE_INTEGER -> arguments.add(value_long(index));
          default -> arguments.add(value_text(index));
        }
      }
      try {
        switch (functions.callFunction(name, arguments)) {
          case null -> result();
          case Boolean flag -> result(flag ? 1 : 0);
          case Number number -> result(number.longValue());
          case Object value -> result(value.toString());
        }
      } catch (RuntimeException | StackOverflowError failure) {
        error("invalid argument: " + failure.getMessage());
      }
    }
  }

  private CatalogDatabase() {}

  static SQLiteConnection openDatabase(Layout layout, CatalogFunctions functions)
      throws SQLException {
    SQLiteConnection database =
        (SQLiteConnection) new SQLiteConfig().createConnection("jdbc:sqlite::memory:");
    try (Statement statement = database.createStatement()) {
      for (String name : functions.getNames()) {
        Function.create(database, name, new FunctionAdapter(functions, name));
      }
      insertLayout(database, layout);
      for (String sql : readScript().split("\n\n", -1)) {
        statement.executeUpdate(sql);
      }
      statement.execute("PRAGMA query_only = ON");
      database.setLimit(SQLiteLimits.SQLITE_LIMIT_LENGTH, MAX_VALUE_BYTES);
      database.setLimit(SQLiteLimits.SQLITE_LIMIT_ATTACHED, 0);
      database.setLimit(SQLiteLimits.SQLITE_LIMIT_VDBE_OP, MAX_INSTRUCTION_COUNT);
      return database;
    } catch (SQLException | RuntimeException failure) {
      database.close();
      throw failure;
    }
  }

  /** Returns the columns of each catalog, by the name that a query uses for it. */
  static Map<String, List<Operand>> readColumns(SQLiteConnection database) throws SQLException {
    Map<String, List<Operand>> columnsByTable = new HashMap<>();
    try (Statement statement = database.createStatement();
        ResultSet results =
            statement.executeQuery(
                """
                SELECT iif(t.schema = 'main', '', t.schema || '.') || t.name, c.name,
                  iif(c.type IN ('', 'BLOB'), 'text', lower(c.type))
                FROM pragma_table_list t, pragma_table_xinfo(t.name, t.schema) c
                WHERE substr(t.name, 1, 3) = 'pg_' OR (t.schema = 'information_schema' AND t.name <> 'sqlite_schema')
                ORDER BY c.cid
                """)) {
      while (results.next()) {
        String name = results.getString(2);
        columnsByTable
            .computeIfAbsent(results.getString(1), _ -> new ArrayList<>())
            .add(new Operand("`" + name + "`", CatalogType.parseName(results.getString(3)), name));
      }
    }
    return columnsByTable;
  }

  private static void insertLayout(SQLiteConnection database, Layout layout) throws SQLException {
    List<List<Object>> tables = new ArrayList<>();
    List<List<Object>> columns = new ArrayList<>();
    for (Table table : layout.tables()) {
      int oid = Casts.FIRST_TABLE_OID + tables.size();
      tables.add(List.of(oid, table.name(), table.columns().size()));
      int number = 0;
      for (Column column : table.columns()) {
        columns.add(
            List.of(
                oid, ++number, column.name(), PostgresType.ofValueType(column.type()).getOid()));
      }
    }
    List<List<Object>> types = new ArrayList<>();
    for (PostgresType type : PostgresType.values()) {
      String name = type.name().toLowerCase(Locale.ROOT);
      types.add(List.of(type.getOid(), name, type.getByteCount(), type.getCategory()));
    }
    createTable(database, "layout_table", List.of("oid", "name", "column_count"), tables);
    createTable(
        database, "layout_column", List.of("table_oid", "number", "name", "type_oid"), columns);
    createTable(database, "layout_type", List.of("oid", "name", "byte_count", "category"), types);
  }

  private static void createTable(
      SQLiteConnection database, String name, List<String> columnNames, List<List<Object>> rows)
      throws SQLException {
    try (Statement statement = database.createStatement()) {
      statement.execute("CREATE TABLE " + name + " (" + String.join(", ", columnNames) + ")");
    }
    try (PreparedStatement insert =
        database.prepareStatement(
            "INSERT INTO " + name + " VALUES (?" + ", ?".repeat(columnNames.size() - 1) + ")")) {
      for (List<Object> row : rows) {
        for (int index = 0; index < row.size(); index++) {
          insert.setObject(index + 1, row.get(index));
        }
        insert.executeUpdate();
      }
    }
  }

  private static String readScript() {
    try (InputStream input = CatalogDatabase.class.getResourceAsStream("/postgres/catalog.sql")) {
      return new String(Objects.requireNonNull(input).readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
