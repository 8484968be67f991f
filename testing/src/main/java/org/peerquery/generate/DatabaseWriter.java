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
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.generate.FieldStorage.ChildTable;
import org.peerquery.generate.FieldStorage.LookupTable;
import org.peerquery.model.Table;

/** Writes one peer's SQLite catalog from the seed alone, in bounded memory. */
final class DatabaseWriter {
  private static final int SAMPLE_LETTER_COUNT = 1000;
  private static final int EXTRA_TABLE_ROW_COUNT = 5;

  /**
   * Past this size the cache is cleared, and a name may get a second lookup row. No answer changes.
   */
  private static final int MAX_CACHED_LOOKUP_KEYS = 100_000;

  private final Connection connection;
  private final Corpus corpus;
  private final int peer;
  private final int sharedLetterCount;
  private final PeerSchema schema;
  private final Map<String, TableWriter> tables = new LinkedHashMap<>();
  private final Map<String, Object> lookupKeys = new HashMap<>();

  private DatabaseWriter(Connection connection, GeneratedNetwork network, int peer)
      throws SQLException {
    this.connection = connection;
    this.peer = peer;
    corpus = network.getCorpus();
    sharedLetterCount = network.getSpec().sharedLetterCount();
    schema = network.getSchema(peer);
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
        writer.insertLetter(number);
      }
      return (writer.flushAndMeasureBytes() - emptyBytes) / SAMPLE_LETTER_COUNT;
    }
  }

  private void writeRows(long minBytes, long bytesPerLetter) throws SQLException {
    insertBiographies();
    insertExtraRows();
    long rowCount = Math.max(sharedLetterCount, minBytes / bytesPerLetter);
    // Shared letters are spread over the table, so that lookups in a large file touch all of it.
    long stride = rowCount / sharedLetterCount;
    for (long row = 0; row < rowCount; row++) {
      insertLetter(
          row % stride == 0 && row / stride < sharedLetterCount
              ? row / stride
              : sharedLetterCount + row);
    }
    for (long bytes = flushAndMeasureBytes(); bytes < minBytes; bytes = flushAndMeasureBytes()) {
      for (long remaining = 100 + (minBytes - bytes) / bytesPerLetter; remaining > 0; remaining--) {
        insertLetter(sharedLetterCount + rowCount++);
      }
    }
    try (Statement statement = connection.createStatement()) {
      statement.execute("ANALYZE");
    }
    connection.commit();
  }

  private void insertLetter(long number) throws SQLException {
    Letter letter = corpus.getLetter(peer, number);
    Map<String, @Nullable Object> letterRow = new HashMap<>();
    Map<ChildTable, Map<String, @Nullable Object>> childRows = new LinkedHashMap<>();
    for (Field field : Field.LETTER_FIELDS) {
      FieldStorage storage = schema.getStorage(field);
      ChildTable child = storage.child();
      LookupTable lookup = storage.lookup();
      Object value = schema.conventions().encodeValue(field, letter.getValue(field));
      if ((child != null && value == null)
          || (lookup != null && field == Field.SENDER_IDENTIFIER)) {
        continue;
      }
      Map<String, @Nullable Object> row =
          child == null ? letterRow : childRows.computeIfAbsent(child, _ -> new HashMap<>());
      if (lookup == null) {
        row.put(storage.column(), value);
      } else {
        row.put(
            lookup.referenceColumn(),
            value == null ? null : findOrInsertLookupRow(letter, field, lookup, value));
      }
    }
    Object key = getTable(schema.letterTable()).insertRow(letterRow);
    for (var entry : childRows.entrySet()) {
      ChildTable child = entry.getKey();
      entry.getValue().put(child.letterColumn(), key);
      entry.getValue().put(child.roleColumn(), child.role());
      getTable(child.table()).insertRow(entry.getValue());
    }
  }

  private Object findOrInsertLookupRow(Letter letter, Field field, LookupTable lookup, Object value)
      throws SQLException {
    String cacheKey = lookup.table() + " " + value;
    Object key = lookupKeys.get(cacheKey);
    if (key != null) {
      return key;
    }
    Map<String, @Nullable Object> row = new HashMap<>();
    row.put(schema.getStorage(field).column(), value);
    if (field == Field.SENDER || field == Field.RECIPIENT) {
      String identifier =
          corpus.findStoredIdentifier(
              peer, field == Field.SENDER ? letter.getSender() : letter.getRecipient());
      row.put(
          schema.getStorage(Field.SENDER_IDENTIFIER).column(),
          schema.conventions().encodeValue(Field.SENDER_IDENTIFIER, identifier));
    }
    if (lookupKeys.size() >= MAX_CACHED_LOOKUP_KEYS) {
      lookupKeys.clear();
    }
    key = getTable(lookup.table()).insertRow(row);
    lookupKeys.put(cacheKey, key);
    return key;
  }

  private void insertBiographies() throws SQLException {
    for (int person = 0; person < corpus.getPersonCount(); person++) {
      if (corpus.getBiographyPeer(person) == peer) {
        Map<String, @Nullable Object> row = new HashMap<>();
        row.put(
            schema.biographyIdentifier(),
            schema
                .conventions()
                .encodeValue(Field.SENDER_IDENTIFIER, corpus.getIdentifier(person)));
        row.put(schema.getStorage(Field.BIOGRAPHY).column(), corpus.getBiography(person));
        row.put(schema.getStorage(Field.BIRTH_YEAR).column(), corpus.getBirthYear(person));
        getTable(schema.biographyTable()).insertRow(row);
      }
    }
  }

  private void insertExtraRows() throws SQLException {
    Set<String> extraTables = new LinkedHashSet<>(tables.keySet());
    extraTables.remove(schema.letterTable());
    extraTables.remove(schema.biographyTable());
    for (FieldStorage storage : schema.storages().values()) {
      if (storage.child() != null) {
        extraTables.remove(storage.child().table());
      }
      if (storage.lookup() != null) {
        extraTables.remove(storage.lookup().table());
      }
    }
    for (String table : extraTables) {
      for (int row = 0; row < EXTRA_TABLE_ROW_COUNT; row++) {
        getTable(table).insertRow(new HashMap<>());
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

  private TableWriter getTable(String name) {
    return Objects.requireNonNull(tables.get(name));
  }
}
