package org.peerquery.storage.connector.server;

import java.nio.charset.Charset;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;
import org.peerquery.storage.catalog.Storage;
import org.peerquery.storage.catalog.StoredColumn;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.ValueLimit;
import org.postgresql.Driver;
import org.postgresql.PGConnection;

/** PostgreSQL. An instance belongs to one session. */
final class PostgresDialect implements Dialect {
  private static final String USER_RELATION =
      "c.relkind IN ('r', 'p', 'v', 'm', 'f') AND c.relpersistence <> 't' AND n.nspname NOT IN ('pg_catalog', 'information_schema')";

  private @Nullable Charset serverCharset;
  private Storage textStorage = Storage.OTHER;

  @Override
  public @Nullable Connection openConnection(String url, Properties properties)
      throws SQLException {
    // An untyped text parameter takes its column's type, so the indexes of char(n), citext, uuid
    // and date apply.
    properties.setProperty("stringtype", "unspecified");
    properties.setProperty("ApplicationName", "peerquery");
    // One fetch of wide rows fails before it exhausts the heap.
    properties.setProperty("maxResultBuffer", "25percent");
    for (String timeout : List.of("connectTimeout", "socketTimeout", "cancelSignalTimeout")) {
      properties.setProperty(timeout, String.valueOf(CONNECT_TIMEOUT_SECONDS));
    }
    return new Driver().connect(url, properties);
  }

  @Override
  public void configureSession(Connection connection) throws SQLException {
    Jdbc.executeSql(
        connection,
        "SET TIME ZONE 'UTC'; SET lock_timeout = '"
            + LOCK_TIMEOUT_SECONDS
            + "s'; SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY");
    String[] settings =
        Jdbc.queryRows(
                connection,
                "SELECT current_setting('server_encoding'), EXISTS (SELECT FROM pg_collation WHERE NOT collisdeterministic)::int")
            .getFirst();
    serverCharset =
        Charset.forName(settings[0].replace("SQL_ASCII", "UTF8").replace("WIN", "windows-"), null);
    textStorage =
        serverCharset == null
            ? Storage.OTHER
            : settings[1].equals("1") ? Storage.TEXT_WITHOUT_LIKE : Storage.TEXT;
  }

  @Override
  public void abortConnection(Connection connection) throws SQLException {
    try {
      connection.unwrap(PGConnection.class).cancelQuery();
    } finally {
      connection.abort(Runnable::run);
    }
  }

  @Override
  public int getMaxFetchSize() {
    return 512;
  }

  @Override
  public boolean interleavesResults() {
    return true;
  }

  @Override
  public boolean acceptsText(String text) {
    return text.indexOf('\0') < 0
        && (serverCharset == null || serverCharset.newEncoder().canEncode(text));
  }

  @Override
  public boolean isLockConflict(SQLException failure) {
    return "55P03".equals(failure.getSQLState());
  }

  @Override
  public String quoteIdentifier(String name) {
    return Jdbc.quoteIdentifier(name);
  }

  @Override
  public String getSchemaDigestSql() {
    return """
        WITH relation AS (SELECT c.* FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE %s)
        SELECT concat_ws(',', c.relnamespace, c.relname, c.relkind, c.relhassubclass, has_table_privilege(c.oid, 'SELECT'), a.attnum, a.attname, a.atttypid, a.attcollation)
        FROM relation c JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0
        UNION ALL SELECT concat_ws(',', c.relname, i.indexrelid, i.indisvalid) FROM relation c JOIN pg_index i ON i.indrelid = c.oid
        UNION ALL SELECT concat_ws(',', c.relname, k.oid) FROM relation c JOIN pg_constraint k ON k.conrelid = c.oid
        ORDER BY 1
        """
        .formatted(USER_RELATION);
  }

  @Override
  public String getTablesSql() {
    return "SELECT c.relname, n.nspname, (c.relkind IN ('v', 'm'))::int FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE "
        + USER_RELATION
        + " AND pg_table_is_visible(c.oid) AND NOT c.relispartition AND has_table_privilege(c.oid, 'SELECT')";
  }

  /** A unique index does not cover the rows of inheriting tables. */
  @Override
  public String getIndexesSql() {
    return """
        SELECT a.attname, (i.indisunique AND i.indnkeyatts = 1 AND NOT (c.relhassubclass AND c.relkind = 'r'))::int
        FROM pg_index i JOIN pg_class c ON c.oid = i.indrelid JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = i.indkey[0]
        WHERE c.oid = quote_ident(?)::regclass AND i.indisvalid AND i.indpred IS NULL
        """;
  }

  @Override
  public StoredColumn describeColumn(
      Connection connection, String fromSql, String name, String typeName) {
    Storage storage =
        switch (typeName) {
          case "int2", "int4", "int8", "smallserial", "serial", "bigserial" -> Storage.INTEGER;
          case "numeric" -> Storage.DECIMAL;
          case "date" -> Storage.DATE;
          case "timestamp", "timestamptz" -> Storage.TIMESTAMP;
          case "uuid" -> Storage.UUID;
          case "text", "varchar", "bpchar", "citext" -> textStorage;
          default -> Storage.OTHER;
        };
    ValueType type =
        switch (typeName) {
          case "float4", "float8" -> ValueType.DECIMAL;
          case "bool" -> ValueType.BOOLEAN;
          default -> storage.getDefaultType();
        };
    String quoted = quoteIdentifier(name);
    String value =
        switch (typeName) {
          case "timestamptz" -> "(" + quoted + " AT TIME ZONE 'UTC')";
          case "bytea" -> "NULL";
          default -> quoted;
        };
    String readSql = ValueLimit.formatReadSql(storage, value + "::text", value + "::text");
    // Without an alias, ORDER BY would take the column's name to mean this text.
    return new StoredColumn(
        name, type, storage, readSql + " AS peerquery_text", quoted, "?", false, false);
  }
}
