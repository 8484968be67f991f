import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes the members' databases. */
final class Catalogs {
  static final String CATALOG_FILE = "catalog.db";

  private Catalogs() {}

  /**
   * Loads {@code rows} into the temporary tables input_row and input_person, and runs {@code
   * script}.
   */
  static void loadRows(Path database, List<LetterRow> rows, String defaultHolder, String script)
      throws SQLException {
    try (Connection catalog = openCatalog(database);
        Statement statement = catalog.createStatement()) {
      catalog.setAutoCommit(false);
      statement.executeUpdate(
          "CREATE TEMP TABLE input_row (reference, date_from, date_to, sent, holder, sender_id, addressee_id);"
              + "CREATE TEMP TABLE input_person (id INTEGER PRIMARY KEY, name, surname, forename, gnd)");
      Map<LetterRow.Person, Integer> personIds = new LinkedHashMap<>();
      try (PreparedStatement insert = prepareInsert(catalog, "input_row", 7)) {
        for (LetterRow row : rows) {
          personIds.putIfAbsent(row.sender(), personIds.size() + 1);
          personIds.putIfAbsent(row.addressee(), personIds.size() + 1);
          addRow(
              insert,
              row.reference(),
              row.dateFrom(),
              row.dateTo(),
              Objects.toString(row.sent(), null),
              Objects.requireNonNullElse(row.holder(), defaultHolder),
              personIds.get(row.sender()),
              personIds.get(row.addressee()));
        }
        insert.executeBatch();
      }
      try (PreparedStatement insert = prepareInsert(catalog, "input_person", 5)) {
        for (Map.Entry<LetterRow.Person, Integer> entry : personIds.entrySet()) {
          LetterRow.Person person = entry.getKey();
          addRow(
              insert,
              entry.getValue(),
              person.formatName(),
              person.surname(),
              person.forename(),
              person.gnd());
        }
        insert.executeBatch();
      }
      statement.executeUpdate(script);
      catalog.commit();
    }
  }

  /**
   * Copies the catalog to a server and points peer.yaml there. It fails if one of its tables
   * exists.
   */
  static void moveToServer(Path peerDirectory, String url, String user, String passwordVariable)
      throws SQLException, IOException {
    String password = System.getenv(passwordVariable);
    try (Connection catalog = openCatalog(peerDirectory.resolve(CATALOG_FILE));
        Connection server = DriverManager.getConnection(url, user, password);
        Statement listing = catalog.createStatement();
        Statement definition = server.createStatement();
        ResultSet objects =
            listing.executeQuery("SELECT type, name, sql FROM sqlite_master ORDER BY rowid")) {
      server.setAutoCommit(false);
      while (objects.next()) {
        definition.executeUpdate(objects.getString("sql"));
        if (objects.getString("type").equals("table")) {
          copyTable(catalog, server, objects.getString("name"));
        }
      }
      server.commit();
    }
    Files.writeString(
        peerDirectory.resolve("peer.yaml"),
        "database: %s\ndatabase_user: %s\n%s"
            .formatted(
                quoteYaml(url),
                quoteYaml(user),
                password == null ? "" : "database_password_env: " + passwordVariable + "\n"),
        StandardOpenOption.APPEND);
    Files.delete(peerDirectory.resolve(CATALOG_FILE));
  }

  private static void copyTable(Connection catalog, Connection server, String table)
      throws SQLException {
    try (Statement scan = catalog.createStatement();
        ResultSet rows = scan.executeQuery("SELECT * FROM " + table);
        PreparedStatement insert =
            prepareInsert(server, table, rows.getMetaData().getColumnCount())) {
      while (rows.next()) {
        @Nullable Object[] cells = new Object[rows.getMetaData().getColumnCount()];
        for (int column = 1; column <= cells.length; column++) {
          Object cell = rows.getObject(column);
          cells[column - 1] =
              cell != null && rows.getMetaData().getColumnTypeName(column).equals("DATE")
                  ? LocalDate.parse((String) cell)
                  : cell;
        }
        addRow(insert, cells);
      }
      insert.executeBatch();
    }
  }

  private static Connection openCatalog(Path database) throws SQLException {
    return DriverManager.getConnection("jdbc:sqlite:" + database.toUri());
  }

  private static PreparedStatement prepareInsert(
      Connection connection, String table, int columnCount) throws SQLException {
    return connection.prepareStatement(
        "INSERT INTO "
            + table
            + " VALUES ("
            + String.join(", ", Collections.nCopies(columnCount, "?"))
            + ")");
  }

  private static void addRow(PreparedStatement insert, @Nullable Object... cells)
      throws SQLException {
    for (int column = 0; column < cells.length; column++) {
      insert.setObject(column + 1, cells[column]);
    }
    insert.addBatch();
  }

  private static String quoteYaml(String text) {
    return "'" + text.replace("'", "''") + "'";
  }
}
