package org.peerquery.storage.snapshot;

import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Layout;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.sqlite.SqliteStatement;

/**
 * Writes the word index of one table: an FTS5 table of the rows by word, and a vocabulary, whose
 * scan finds the words that contain a substring (journal/snapshot-store.md). Used by one thread.
 *
 * <p>Each word is stored after its column's tag. A word above {@link #MAX_WORD_LENGTH} is stored as
 * the tag alone, which every probe includes. So is a text that takes its row past {@link
 * #MAX_DOCUMENT_LENGTH}.
 */
final class WordIndex {
  static final int MAX_WORD_LENGTH = 256;

  /** Bounds the heap that the words of one row take. */
  static final int MAX_DOCUMENT_LENGTH = 1 << 20;

  private static final int BUFFER_BYTES = 8 << 20;
  private static final long UNUSED_ROW_ID = 0;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final StoreConnection connection;
  private final String postings;
  private final String vocabulary;
  private final List<Integer> textColumns;
  private final byte[][] columnTags;
  private final String selectSql;
  private final WordDocument document = new WordDocument();

  /** The rows from which the running update deletes a word. */
  private final BitSet reducedRowIds = new BitSet();

  /** {@code textColumns} must not be empty. */
  WordIndex(StoreConnection connection, int tableIndex, List<Integer> textColumns) {
    this.connection = connection;
    this.postings = formatPostingsName(tableIndex);
    this.vocabulary = formatVocabularyName(tableIndex);
    this.textColumns = textColumns;
    this.columnTags =
        textColumns.stream()
            .map(column -> formatColumnTag(column).getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new);
    this.selectSql =
        "SELECT id, %s FROM %s"
            .formatted(
                textColumns.stream()
                    .map(StoreSchema::formatColumnName)
                    .collect(Collectors.joining(", ")),
                StoreSchema.formatTableName(tableIndex));
  }

  static String formatPostingsName(int tableIndex) {
    return "postings" + tableIndex;
  }

  static String formatVocabularyName(int tableIndex) {
    return "vocabulary" + tableIndex;
  }

  /** Returns one character that FTS5's {@code ascii} tokenizer keeps as it is. */
  static String formatColumnTag(int column) {
    return Character.toString(column < 26 ? 'a' + column : 0x100 + column);
  }

  /** FTS5 raises its format version to 5 at the first {@code secure-delete}. */
  static boolean hasDeletedInPlace(StoreConnection connection, Layout layout) throws SQLException {
    for (int index = 0; index < layout.tables().size(); index++) {
      if (!StoreSchema.listTextColumns(StoreSchema.listTypes(layout, index)).isEmpty()
          && connection.queryNumber(
                  "SELECT v >= 5 FROM %s_config WHERE k = 'version'"
                      .formatted(formatPostingsName(index)))
              != 0) {
        return true;
      }
    }
    return false;
  }

  /** Creates the empty tables, which a {@link TableLoader} fills. */
  void createTables() throws SQLException {
    connection.executeSql(
        "CREATE VIRTUAL TABLE %s USING fts5(words, content = '', columnsize = 0, detail = none, tokenize = ascii)"
            .formatted(postings));
    connection.executeSql(
        "CREATE TABLE %s (word TEXT PRIMARY KEY) WITHOUT ROWID".formatted(vocabulary));
  }

  /** Inserts the remaining {@code blocks} of the loaded segment, by their ids. */
  void finishTables(Map<Long, byte[]> blocks) throws SQLException {
    for (Map.Entry<Long, byte[]> block : blocks.entrySet()) {
      connection.executeUpdate(
          "INSERT INTO " + postings + "_data VALUES (?, ?)", block.getKey(), block.getValue());
    }
    setOption("automerge", 0);
    setOption("hashsize", BUFFER_BYTES);
    setOption("secure-delete", 1);
  }

  /**
   * Returns whether the postings are those of the stored rows, and the vocabulary has their words.
   * It skips the rows above {@link #MAX_DOCUMENT_LENGTH}, which release 0.2.0 indexed whole.
   */
  boolean verifyIndex() throws SQLException {
    Set<Long> skippedRowIds = new HashSet<>();
    long hashDifference = 0;
    try (SqliteStatement rows = connection.openCursor(selectSql)) {
      while (rows.advanceRow()) {
        long rowId = (Long) Objects.requireNonNull(rows.readValue(0));
        loadDocument(rows);
        if (!document.isTruncated()) {
          for (String word : document.listDistinctWords()) {
            hashDifference += hashPosting(word, rowId);
          }
        } else {
          skippedRowIds.add(rowId);
        }
      }
    }
    String instances = "temp.instances_" + postings;
    String terms = "temp.terms_" + postings;
    String createSql = "CREATE VIRTUAL TABLE %s USING fts5vocab(main, %s, %s)";
    connection.executeSql(createSql.formatted(instances, postings, "instance"));
    connection.executeSql(createSql.formatted(terms, postings, "row"));
    try (Cursor entries = connection.openCursor("SELECT term, doc FROM " + instances)) {
      while (entries.advanceRow()) {
        if (entries.readValue(0) instanceof String word
            && entries.readValue(1) instanceof Long rowId
            && !skippedRowIds.contains(rowId)) {
          hashDifference -= hashPosting(word, rowId);
        }
      }
    }
    return hashDifference == 0
        && connection.queryNumber(
                "SELECT count(*) FROM %s WHERE NOT EXISTS (SELECT 1 FROM %s WHERE word = term)"
                    .formatted(terms, vocabulary))
            == 0;
  }

  private static long hashPosting(String word, long rowId) {
    long hash = rowId;
    for (int index = 0; index < word.length(); index++) {
      hash =
          (Long.rotateLeft(hash * HASH_MULTIPLIER, Integer.SIZE) ^ word.charAt(index))
              * HASH_MULTIPLIER;
    }
    return hash;
  }

  /**
   * Collects the words in which two versions of a row differ. Each has the cells of {@link
   * StoredRows}, or is null if the row is absent. Needs {@link #finishUpdate}.
   */
  void updateRow(
      long rowId, @Nullable Object @Nullable [] oldCells, @Nullable Object @Nullable [] newCells)
      throws SQLException {
    Set<String> oldWords = listWords(oldCells);
    Set<String> newWords = listWords(newCells);
    if (oldWords.equals(newWords)) {
      return;
    }
    // FTS5 counts rows and words, and refuses to delete more than were inserted.
    if (!oldWords.isEmpty()) {
      collectWords(rowId, oldWords, newWords, "temp.deleted_postings", "temp.deleted_words");
    }
    if (!newWords.containsAll(oldWords)) {
      reducedRowIds.set(Math.toIntExact(rowId));
    }
    if (!newWords.isEmpty()) {
      collectWords(rowId, newWords, oldWords, "temp.inserted_postings", vocabulary);
    }
  }

  void beginUpdate() throws SQLException {
    connection.executeSql("CREATE TEMP TABLE deleted_words (word TEXT PRIMARY KEY) WITHOUT ROWID");
    connection.executeSql("CREATE TEMP TABLE deleted_postings (id INTEGER PRIMARY KEY, words)");
    connection.executeSql("CREATE TEMP TABLE inserted_postings (id INTEGER PRIMARY KEY, words)");
  }

  /**
   * Writes the collected postings, and erases the words that only deleted rows had. Deletions come
   * first, since insertions can create doclist indexes that the check has not seen. If they cannot
   * be made in place, they are written as delete markers, and a merge of all segments applies them.
   */
  void finishUpdate() throws SQLException {
    boolean deletesInPlace =
        reducedRowIds.isEmpty()
            || DoclistIndexes.survivesDeletion(connection, postings, reducedRowIds);
    if (!deletesInPlace) {
      setOption("secure-delete", 0);
    }
    writePostings("temp.deleted_postings", formatDeleteSql());
    writePostings("temp.inserted_postings", formatInsertSql());
    if (!deletesInPlace) {
      setOption("secure-delete", 1);
      rewriteSegments();
    }
    connection.executeSql(
        """
        DELETE FROM %2$s WHERE word IN (SELECT word FROM temp.deleted_words
        WHERE NOT EXISTS (SELECT 1 FROM %1$s WHERE %1$s MATCH '"' || word || '"'))"""
            .formatted(postings, vocabulary));
    if (connection.queryNumber("SELECT changes()") > 0 && !replaceSeparators()) {
      rewriteSegments();
    }
    connection.executeSql("DROP TABLE temp.deleted_words");
  }

  /** Drops {@code postingTable}. FTS5 writes a segment whenever the row id descends. */
  private void writePostings(String postingTable, String postingsSql) throws SQLException {
    try (Cursor rows =
        connection.openCursor("SELECT id, words FROM " + postingTable + " ORDER BY id")) {
      while (rows.advanceRow()) {
        connection.executeUpdate(postingsSql, rows.readValue(0), rows.readValue(1));
      }
    }
    connection.executeSql("INSERT INTO %1$s (%1$s) VALUES ('flush')".formatted(postings));
    connection.executeSql("DROP TABLE " + postingTable);
  }

  /**
   * FTS5's {@code secure-delete} leaves the separator keys of a segment, each a prefix of the word
   * that began a leaf page. This replaces a key that begins no remaining word by the next word,
   * which separates the same pages. Returns false if that word belongs to a later page.
   *
   * <p>See https://sqlite.org/fts5.html#segment_b_tree_format. A key starts with the byte {@code
   * 0}.
   */
  private boolean replaceSeparators() throws SQLException {
    connection.executeSql(
        """
        CREATE TEMP TABLE separators AS
        SELECT segid, term, next_term,
          (SELECT min(term) FROM %1$s_idx WHERE segid = k.segid AND term > k.term) AS limit_term
        FROM (SELECT segid, term, (SELECT CAST('0' || min(word) AS BLOB) FROM %2$s
            WHERE word >= CAST(substr(term, 2) AS TEXT)) AS next_term
          FROM %1$s_idx WHERE length(term) > 0) k
        WHERE next_term IS NULL OR substr(next_term, 1, length(term)) <> term"""
            .formatted(postings, vocabulary));
    boolean isPossible =
        connection.queryNumber(
                "SELECT count(*) FROM temp.separators WHERE next_term IS NULL OR next_term >= limit_term")
            == 0;
    if (isPossible) {
      connection.executeSql(
          """
          UPDATE %s_idx AS k SET term = s.next_term FROM temp.separators s
          WHERE k.segid = s.segid AND k.term = s.term"""
              .formatted(postings));
    }
    connection.executeSql("DROP TABLE temp.separators");
    return isPossible;
  }

  /**
   * A merge writes new separator keys. It skips a single segment, so a temporary document without a
   * word adds a second.
   */
  private void rewriteSegments() throws SQLException {
    connection.executeUpdate(formatInsertSql(), UNUSED_ROW_ID, columnTags[0]);
    mergeSegments();
    connection.executeUpdate(formatDeleteSql(), UNUSED_ROW_ID, columnTags[0]);
  }

  private void mergeSegments() throws SQLException {
    connection.executeSql("INSERT INTO %1$s (%1$s) VALUES ('optimize')".formatted(postings));
  }

  private String formatDeleteSql() {
    return "INSERT INTO " + postings + " (" + postings + ", rowid, words) VALUES ('delete', ?, ?)";
  }

  private String formatInsertSql() {
    return "INSERT INTO " + postings + " (rowid, words) VALUES (?, ?)";
  }

  private void setOption(String name, int value) throws SQLException {
    connection.executeSql(
        "INSERT INTO %1$s (%1$s, rank) VALUES ('%2$s', %3$d)".formatted(postings, name, value));
  }

  /** Adds the {@code words} that are not kept to both tables. */
  private void collectWords(
      long rowId, Set<String> words, Set<String> keptWords, String postingTable, String wordTable)
      throws SQLException {
    List<String> changedWords = words.stream().filter(word -> !keptWords.contains(word)).toList();
    connection.executeUpdate(
        "INSERT INTO " + postingTable + " VALUES (?, ?)", rowId, String.join(" ", changedWords));
    for (String word : changedWords) {
      connection.executeUpdate("INSERT OR IGNORE INTO " + wordTable + " VALUES (?)", word);
    }
  }

  private Set<String> listWords(@Nullable Object @Nullable [] cells) {
    document.clear();
    for (int index = 0; cells != null && index < columnTags.length; index++) {
      if (cells[textColumns.get(index)] instanceof byte[] text) {
        document.addText(columnTags[index], text);
      }
    }
    return document.listDistinctWords();
  }

  private void loadDocument(SqliteStatement row) throws SQLException {
    document.clear();
    for (int index = 0; index < columnTags.length; index++) {
      byte[] text = row.readBytes(index + 1);
      if (text != null) {
        document.addText(columnTags[index], text);
      }
    }
  }
}
