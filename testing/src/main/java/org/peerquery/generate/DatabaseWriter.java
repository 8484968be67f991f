package org.peerquery.generate;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;
import org.peerquery.model.Table;

/** Writes one peer's SQLite catalog from the seed alone, in bounded memory. */
final class DatabaseWriter {
  private static final int SAMPLE_LETTER_COUNT = 1000;
  private static final int EXTRA_TABLE_ROW_COUNT = 5;

  private final Connection connection;
  private final Corpus corpus;
  private final int peer;
  private final Persons persons;
  private final PeerSchema schema;
  private final Map<String, TableWriter> tables = new LinkedHashMap<>();
  private final LetterWriter<SQLException> letters;

  private DatabaseWriter(Connection connection, GeneratedNetwork network, int peer)
      throws SQLException {
    this.connection = connection;
    this.peer = peer;
    corpus = network.getCorpus();
    persons = network.getPersons();
    schema = network.getSchema(peer);
    letters = new LetterWriter<>(schema, this::insertRow);
    try (Statement statement = connection.createStatement()) {
      statement.execute("PRAGMA journal_mode = OFF");
      statement.execute("PRAGMA synchronous = OFF");
      statement.execute("PRAGMA cache_size = -32768");
    }
    connection.setAutoCommit(false);
    for (Table table : schema.layout().tables()) {
      tables.put(table.name(), new TableWriter(connection, table, schema));
    }
  }

  /**
   * Writes all shared letters, and as many others as make {@code file} at least {@code minBytes}
   * long.
   */
  static void writeDatabase(GeneratedNetwork network, int peer, Path file, long minBytes)
      throws IOException, SQLException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.deleteIfExists(temporaryFile);
    long bytesPerLetter = measureBytesPerLetter(network, peer);
    try (Connection connection =
        DriverManager.getConnection("jdbc:sqlite:" + temporaryFile.toUri())) {
      new DatabaseWriter(connection, network, peer).writeRows(minBytes, bytesPerLetter);
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static long measureBytesPerLetter(GeneratedNetwork network, int peer)
      throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite::memory:")) {
      DatabaseWriter writer = new DatabaseWriter(connection, network, peer);
      long emptyBytes = writer.flushAndMeasureBytes();
      for (int number = 0; number < SAMPLE_LETTER_COUNT; number++) {
        writer.letters.insertLetter(writer.corpus.createFillerLetter(peer, number), false);
      }
      return (writer.flushAndMeasureBytes() - emptyBytes) / SAMPLE_LETTER_COUNT;
    }
  }

  private void writeRows(long minBytes, long bytesPerLetter) throws SQLException {
    insertBiographies();
    insertExtraRows();
    List<Letter> sharedLetters = corpus.listLettersAtPeer(peer);
    for (int index = 0;
        schema.suppressedColumn() != null && index <= sharedLetters.size() / 10;
        index++) {
      letters.insertLetter(corpus.createSuppressedLetter(peer, index), true);
    }
    // Shared letters are spread over the table, so that lookups in a large file touch all of it.
    long stride = minBytes / bytesPerLetter / (sharedLetters.size() + 1);
    long fillerCount = 0;
    for (Letter letter : sharedLetters) {
      letters.insertLetter(letter, false);
      for (long remaining = stride - 1; remaining > 0; remaining--) {
        letters.insertLetter(corpus.createFillerLetter(peer, fillerCount++), false);
      }
    }
    for (long bytes = flushAndMeasureBytes(); bytes < minBytes; bytes = flushAndMeasureBytes()) {
      for (long remaining = 20 + (minBytes - bytes) / bytesPerLetter; remaining > 0; remaining--) {
        letters.insertLetter(corpus.createFillerLetter(peer, fillerCount++), false);
      }
    }
    try (Statement statement = connection.createStatement()) {
      statement.execute("ANALYZE");
      connection.setAutoCommit(true);
      statement.execute("PRAGMA journal_mode = WAL");
    }
  }

  private void insertBiographies() throws SQLException {
    for (int person = 0; person < persons.getCount(); person++) {
      if (corpus.getBiographyPeer(person) == peer) {
        Map<String, @Nullable Object> row = new HashMap<>();
        row.put(
            schema.getBiography().identifierColumn(),
            schema
                .conventions()
                .encodeValue(Field.SENDER_IDENTIFIER, persons.getIdentifier(person)));
        for (Field field : Field.BIOGRAPHICAL_FIELDS) {
          row.put(
              schema.getStorage(field).columns().getFirst(),
              persons.getBiographyValue(person, field));
        }
        getTable(schema.getBiography().table()).insertRow(row);
      }
    }
  }

  /** Fills the code tables, and the tables that have nothing to do with letters. */
  private void insertExtraRows() throws SQLException {
    Set<String> usedTables = schema.listLetterTables();
    if (schema.biography() != null) {
      usedTables.add(schema.getBiography().table());
    }
    for (Table table : schema.layout().tables()) {
      List<Row> codeRows = table.codeRows();
      if (codeRows != null) {
        for (Row codeRow : codeRows) {
          Map<String, @Nullable Object> row = new HashMap<>();
          row.put(FieldStorage.CODE_KEY_COLUMN, codeRow.get(0));
          row.put(FieldStorage.CODE_TERM_COLUMN, codeRow.get(1));
          getTable(table.name()).insertRow(row);
        }
      } else if (!usedTables.contains(table.name())) {
        for (int row = 0; row < EXTRA_TABLE_ROW_COUNT; row++) {
          getTable(table.name()).insertRow(new HashMap<>());
        }
      }
    }
  }

  private long flushAndMeasureBytes() throws SQLException {
    for (TableWriter table : tables.values()) {
      table.flushAndIndex();
    }
    try (Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT page_count * page_size FROM pragma_page_count(), pragma_page_size()")) {
      result.next();
      return result.getLong(1);
    }
  }

  private Object insertRow(String table, Map<String, @Nullable Object> cells) throws SQLException {
    return getTable(table).insertRow(cells);
  }

  private TableWriter getTable(String name) {
    return Objects.requireNonNull(tables.get(name));
  }
}
