package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.model.ValueType;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.scheduler.WorkBudget;

/**
 * Holds the {@link WordDictionary dictionaries} of one state of a live SQLite file, which has no
 * word index. The first {@code MATCH} on a column after a commit builds one, in place of the scan
 * that it would need. Thread-safe.
 */
public final class WordDictionaries {
  private static final int MAX_TOTAL_BYTES = 16 << 20;
  private static final int MAX_DICTIONARY_BYTES = MAX_TOTAL_BYTES / 2;

  /** Bounds the statements of one lookup. */
  private static final int MAX_KEY_COUNT = 16 * Probe.MAX_KEYS;

  /** {@code tableSql} tells the equal columns of two tables apart. */
  private record ColumnKey(String tableSql, PublishedColumn column) {}

  private final Map<ColumnKey, WordDictionary> dictionaries = new HashMap<>();
  private final Set<ColumnKey> oversizedColumns = new HashSet<>();
  private long stateId;

  /** Returns the values of {@code domain} that the open snapshot has, or else {@code domain}. */
  Domain narrowDomain(
      Session session, PublishedTable table, int columnIndex, Domain domain, WorkBudget budget)
      throws SQLException {
    if (domain.listRequiredWords().isEmpty()
        || columnIndex >= table.columns().size()
        || !session.isEmbedded()
        || !session.hasStableStateId()
        || table.isVolatile()) {
      return domain;
    }
    PublishedColumn column = table.columns().get(columnIndex);
    ColumnKey key = new ColumnKey(table.fromSql(), column);
    if (column.probeMethod().isSnapshot() || column.type() != ValueType.TEXT || isOversized(key)) {
      return domain;
    }
    WordDictionary dictionary = findDictionary(session.getStateId(), key);
    if (dictionary == null) {
      dictionary = readDictionary(session, table, columnIndex, budget);
      session.checkSnapshot();
      addDictionary(session.getStateId(), key, dictionary);
    }
    List<String> texts = dictionary == null ? null : dictionary.findTexts(domain, MAX_KEY_COUNT);
    return texts == null ? domain : Domain.ofPoints(texts);
  }

  /** Returns null if the column's texts exceed {@link #MAX_DICTIONARY_BYTES}. */
  private static @Nullable WordDictionary readDictionary(
      Session session, PublishedTable table, int columnIndex, WorkBudget budget)
      throws SQLException {
    PublishedColumn column = table.columns().get(columnIndex);
    BitSet columns = new BitSet();
    columns.set(columnIndex);
    WordDictionary.Builder builder = new WordDictionary.Builder();
    try (Cursor cursor =
        session.openCursor(
            table, columns, new Probe(Probe.Kind.DISTINCT, columnIndex, List.of()))) {
      while (cursor.advanceRow()) {
        budget.chargeRows(1);
        if (column.convertValue(cursor.readValue(columnIndex)) instanceof String text) {
          builder.addText(text);
        }
        if (builder.getByteCount() > MAX_DICTIONARY_BYTES) {
          return null;
        }
      }
    }
    return builder.buildDictionary();
  }

  private synchronized boolean isOversized(ColumnKey key) {
    return oversizedColumns.contains(key);
  }

  private synchronized @Nullable WordDictionary findDictionary(long readStateId, ColumnKey key) {
    return readStateId == stateId ? dictionaries.get(key) : null;
  }

  private synchronized void addDictionary(
      long readStateId, ColumnKey key, @Nullable WordDictionary dictionary) {
    if (dictionary == null) {
      oversizedColumns.add(key);
      return;
    }
    long usedBytes = dictionaries.values().stream().mapToLong(WordDictionary::getByteCount).sum();
    if (readStateId != stateId || usedBytes + dictionary.getByteCount() > MAX_TOTAL_BYTES) {
      dictionaries.clear();
      stateId = readStateId;
    }
    dictionaries.put(key, dictionary);
  }
}
