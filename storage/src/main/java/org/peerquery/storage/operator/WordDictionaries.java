package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.model.Deadline;
import org.peerquery.model.ValueType;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.connector.DistinctValues;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.scheduler.WorkBudget;

/**
 * Holds the {@link WordDictionary dictionaries} of one state of a live database, which has no word
 * index. The first {@code MATCH} on a column after a commit builds one, in place of the scan that
 * it would need. Thread-safe.
 */
public final class WordDictionaries {
  private static final int MAX_TOTAL_BYTES = 16 << 20;
  private static final int MAX_DICTIONARY_BYTES = MAX_TOTAL_BYTES / 2;

  /** A read that each search's deadline cuts short would be repeated without end. */
  private static final long SERVER_READ_TIMEOUT_MILLIS = 5_000;

  /** Bounds the statements of one lookup. */
  private static final int MAX_KEY_COUNT = 16 * Probe.MAX_KEYS;

  /** {@code tableSql} tells the equal columns of two tables apart. */
  private record ColumnKey(String tableSql, PublishedColumn column) {}

  private final Map<ColumnKey, WordDictionary> dictionaries = new HashMap<>();
  private final Set<ColumnKey> oversizedColumns = new HashSet<>();

  /** How long a server has last needed, at least, to send each column. */
  private final Map<ColumnKey, Long> readNanos = new ConcurrentHashMap<>();

  private long stateId;

  /** Returns the values of {@code domain} that the open snapshot has, or else {@code domain}. */
  Domain narrowDomain(
      Session session, PublishedTable table, int columnIndex, Domain domain, WorkBudget budget)
      throws SQLException {
    if (domain.listRequiredWords().isEmpty() || columnIndex >= table.columns().size()) {
      return domain;
    }
    PublishedColumn column = table.columns().get(columnIndex);
    ColumnKey key = new ColumnKey(table.fromSql(), column);
    if (column.probeMethod().isSnapshot() || column.type() != ValueType.TEXT || isOversized(key)) {
      return domain;
    }
    long readStateId = session.findStableStateId(table);
    if (readStateId == 0) {
      return domain;
    }
    WordDictionary dictionary = findDictionary(readStateId, key);
    if (dictionary == null) {
      // After a commit, each waiting search would otherwise use up a time slice of the quick queue.
      budget.requireSlice(session.isEmbedded() ? 0 : readNanos.getOrDefault(key, 0L));
      if (!session.isEmbedded() && session.findVersion() != null) {
        budget.setSharedWorkDeadline(Deadline.afterMillis(SERVER_READ_TIMEOUT_MILLIS));
      }
      long startNanos = System.nanoTime();
      try {
        dictionary = readDictionary(session, table, columnIndex, budget);
        readNanos.remove(key);
      } finally {
        budget.setSharedWorkDeadline(null);
        readNanos.merge(key, System.nanoTime() - startNanos, Math::max);
      }
      session.checkSnapshot();
      addDictionary(readStateId, key, dictionary);
    }
    List<String> texts = dictionary == null ? null : dictionary.findTexts(domain, MAX_KEY_COUNT);
    return texts == null ? domain : Domain.ofPoints(texts);
  }

  /** Returns null if the column's texts exceed {@link #MAX_DICTIONARY_BYTES}. */
  private static @Nullable WordDictionary readDictionary(
      Session session, PublishedTable table, int columnIndex, WorkBudget budget)
      throws SQLException {
    WordDictionary.Builder builder = new WordDictionary.Builder();
    boolean isComplete =
        DistinctValues.visitValues(
            session,
            table,
            columnIndex,
            budget,
            value -> {
              if (value instanceof String text) {
                builder.addText(text);
              }
              return builder.getByteCount() <= MAX_DICTIONARY_BYTES;
            });
    return isComplete ? builder.buildDictionary() : null;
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
