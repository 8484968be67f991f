package org.peerquery.postgres.catalog;

import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.postgres.protocol.Field;
import org.peerquery.postgres.protocol.PostgresException;
import org.peerquery.postgres.protocol.PostgresType;
import org.peerquery.postgres.protocol.SqlState;
import org.peerquery.postgres.syntax.TokenList;
import org.slf4j.LoggerFactory;
import org.sqlite.ProgressHandler;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteJDBCLoader;
import org.sqlite.core.Codes;

/**
 * Answers queries on {@code pg_catalog} and {@code information_schema}. Clients and their versions
 * each send other SQL for one listing, so SQLite evaluates it; see journal/postgres-protocol.md.
 * Thread-safe: it runs one query at a time.
 */
public final class SystemCatalog implements AutoCloseable {
  private static final long TIMEOUT_MILLIS = 2000;
  private static final int MAX_TOKEN_COUNT = 4096;
  private static final int MAX_RESULT_BYTES = 16 << 20;
  private static final int CELL_OVERHEAD_BYTES = 48;
  private static final int INSTRUCTIONS_PER_CHECK = 100;

  private final String peer;

  /** First in, first out, so that one session's queries cannot starve another's. */
  private final ExecutorService worker = DaemonThreads.startFixedPool("postgres-catalog-", 1);

  private @Nullable Instance instance;

  private record Instance(
      Layout layout,
      CatalogFunctions functions,
      SQLiteConnection database,
      Map<String, List<Operand>> columnsByTable) {}

  public SystemCatalog(String peer) {
    this.peer = peer;
    loadNativeLibrary();
  }

  /** The driver tries this only once, so it must not coincide with a lack of file descriptors. */
  private static void loadNativeLibrary() {
    try {
      SQLiteJDBCLoader.initialize();
    } catch (Exception exception) {
      LoggerFactory.getLogger(SystemCatalog.class)
          .warn("Queries on the system catalogs will fail: {}", exception.toString());
    }
  }

  /** Returns whether the query reads a system catalog. A table of {@code layout} hides one. */
  public static boolean readsCatalog(TokenList tokens, Layout layout) {
    return tokens.findTableIndexes().stream()
        .map(index -> tokens.getToken(index).value())
        .filter(name -> name.startsWith("pg_") || name.equals("information_schema"))
        .anyMatch(
            name ->
                layout.tables().stream().noneMatch(table -> table.name().equalsIgnoreCase(name)));
  }

  /**
   * Runs the {@code SELECT} in {@code query}, with the {@code settings} of its session. Cancelling
   * the future stops it.
   */
  public CompletableFuture<CatalogResult> submitQuery(
      TokenList query,
      List<@Nullable Object> parameters,
      Layout layout,
      Map<String, String> settings,
      int processId) {
    if (query.tokens().size() > MAX_TOKEN_COUNT) {
      throw createLimitExceeded(MAX_TOKEN_COUNT + " tokens");
    }
    CompletableFuture<CatalogResult> result = new CompletableFuture<>();
    return result.completeAsync(
        () -> {
          synchronized (this) {
            Instance current = getInstance(layout);
            Deadline deadline = Deadline.afterMillis(TIMEOUT_MILLIS);
            var _ = result.whenComplete((_, _) -> deadline.cancel());
            current.functions().setContext(settings, processId, deadline);
            return evaluateQuery(current, query, parameters, deadline);
          }
        },
        worker);
  }

  @Override
  public void close() throws SQLException {
    worker.shutdownNow();
    closeInstance();
  }

  private synchronized void closeInstance() throws SQLException {
    if (instance != null) {
      instance.database().close();
      instance = null;
    }
  }

  static PostgresException createUnsupported(String cause) {
    return SqlState.FEATURE_NOT_SUPPORTED.createError(
        cause
            + "; a peer has only the part of PostgreSQL's catalogs that lists tables and columns");
  }

  private Instance getInstance(Layout layout) {
    if (instance != null && instance.layout().equals(layout)) {
      return instance;
    }
    try {
      closeInstance();
      CatalogFunctions functions = new CatalogFunctions(peer, layout);
      SQLiteConnection database = CatalogDatabase.openDatabase(layout, functions);
      instance = new Instance(layout, functions, database, CatalogDatabase.readColumns(database));
      return instance;
    } catch (SQLException exception) {
      throw new IllegalStateException("cannot build the system catalogs", exception);
    }
  }

  private static CatalogResult evaluateQuery(
      Instance instance, TokenList tokens, List<@Nullable Object> parameters, Deadline deadline) {
    CatalogTranslator.Query query =
        new CatalogTranslator(tokens, parameters, instance.columnsByTable(), instance.functions())
            .translateStatement();
    try {
      ProgressHandler.setHandler(
          instance.database(),
          INSTRUCTIONS_PER_CHECK,
          new ProgressHandler() {
            @Override
            protected int progress() {
              return deadline.isExpired() ? 1 : 0;
            }
          });
      try (PreparedStatement statement = instance.database().prepareStatement(query.sql())) {
        for (int number = statement.getParameterMetaData().getParameterCount();
            number > 0;
            number--) {
          Object value = parameters.get(number - 1);
          statement.setObject(
              number, value instanceof BigDecimal decimal ? decimal.toPlainString() : value);
        }
        return readResult(statement.executeQuery(), query.columns());
      }
    } catch (SQLException exception) {
      if (exception.getErrorCode() == Codes.SQLITE_NOMEM) {
        throw createLimitExceeded(CatalogDatabase.MAX_INSTRUCTION_COUNT + " instructions");
      }
      if (String.valueOf(exception.getMessage()).contains(ValueFunctions.DIVISION_BY_ZERO)) {
        throw SqlState.DIVISION_BY_ZERO.createError(ValueFunctions.DIVISION_BY_ZERO);
      }
      throw deadline.isExpired()
          ? createLimitExceeded(TIMEOUT_MILLIS + " ms")
          : createUnsupported(
              String.valueOf(exception.getMessage()).replaceFirst("(?s)^\\[.*?\\((.*)\\)$", "$1"));
    }
  }

  private static CatalogResult readResult(ResultSet results, List<Operand> columns)
      throws SQLException {
    List<Field> fields =
        columns.stream()
            .map(column -> new Field(column.name(), column.type().getResultType()))
            .toList();
    List<List<@Nullable String>> rows = new ArrayList<>();
    long byteCount = 0;
    while (results.next()) {
      List<@Nullable String> row = new ArrayList<>(fields.size());
      for (Field field : fields) {
        String cell = results.getString(row.size() + 1);
        byteCount += CELL_OVERHEAD_BYTES + (cell == null ? 0L : cell.length());
        boolean isBoolean = cell != null && field.type() == PostgresType.BOOL;
        row.add(isBoolean ? ("0".equals(cell) ? "f" : "t") : cell);
      }
      if (byteCount > MAX_RESULT_BYTES) {
        throw createLimitExceeded((MAX_RESULT_BYTES >> 20) + " MiB");
      }
      rows.add(row);
    }
    return new CatalogResult(fields, rows, byteCount);
  }

  static PostgresException createLimitExceeded(String limit) {
    return SqlState.LIMIT_EXCEEDED.createError(
        "a query on the system catalogs exceeds the limit of " + limit);
  }
}
