package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.model.Deadline;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.ValueType;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.DistinctValues;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.ProbePlanner;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.scheduler.WorkBudget;

/**
 * Holds the {@link WordDictionary dictionaries} of a live database, which has no word index. The
 * first {@code MATCH} on a column after a commit builds one, in place of the scan that it would
 * need. Thread-safe.
 */
public final class WordDictionaries {
  private static final long MAX_TOTAL_BYTES = MemoryBudget.WORD_DICTIONARIES.getBytes();
  private static final long MAX_DICTIONARY_BYTES = MAX_TOTAL_BYTES / 2;

  /** A read that each search's deadline cuts short would be repeated without end. */
  private static final long SERVER_READ_TIMEOUT_MILLIS = 5_000;

  private static final long FILE_READ_TIMEOUT_MILLIS = 30_000;

  /** Bounds the statements of one lookup. */
  private static final int MAX_KEY_COUNT = 16 * Probe.MAX_KEYS;

  private static final int MAX_ROW_ID_COUNT = 1 << 16;

  /** {@code tableSql} tells the equal columns of two tables apart. */
  private record ColumnKey(String tableSql, PublishedColumn column) {}

  private record Entry(long stateId, WordDictionary dictionary) {}

  private final Map<ColumnKey, Entry> entries = new HashMap<>();
  private final Set<ColumnKey> oversizedColumns = new HashSet<>();

  /** How long a server has last needed, at least, to send each column. */
  private final Map<ColumnKey, Long> readNanos = new ConcurrentHashMap<>();

  /** Returns the probes for the rows in {@code domain}, or null if no dictionary finds them. */
  @Nullable List<Probe> planProbes(
      Session session, PublishedTable table, int columnIndex, Domain domain, WorkBudget budget)
      throws SQLException {
    if (domain.listRequiredWords().isEmpty() || columnIndex >= table.columns().size()) {
      return null;
    }
    PublishedColumn column = table.columns().get(columnIndex);
    ColumnKey key = new ColumnKey(table.fromSql(), column);
    if (column.probeMethod().isSnapshot() || column.type() != ValueType.TEXT || isOversized(key)) {
      return null;
    }
    long readStateId = session.findStableStateId(table);
    if (readStateId == 0) {
      return null;
    }
    Entry entry = findEntry(key);
    WordDictionary dictionary = entry == null ? null : entry.dictionary;
    if (entry == null || entry.stateId != readStateId) {
      // After a commit, each waiting search would otherwise use up a time slice of the quick queue.
      budget.requireSlice(session.isEmbedded() ? 0 : readNanos.getOrDefault(key, 0L));
      if (session.findVersion() != null) {
        budget.setSharedWorkDeadline(
            Deadline.afterMillis(
                session.isEmbedded() ? FILE_READ_TIMEOUT_MILLIS : SERVER_READ_TIMEOUT_MILLIS));
      }
      long startNanos = System.nanoTime();
      try {
        dictionary = readDictionary(session, table, columnIndex, dictionary, budget);
        readNanos.remove(key);
      } finally {
        budget.setSharedWorkDeadline(null);
        readNanos.merge(key, System.nanoTime() - startNanos, Math::max);
      }
      session.checkSnapshot();
      addDictionary(readStateId, key, dictionary);
    }
    if (dictionary == null) {
      return null;
    }
    List<Object> keys =
        dictionary.findKeys(
            domain, dictionary.hasRowIds() ? MAX_ROW_ID_COUNT : MAX_KEY_COUNT, budget);
    if (keys == null) {
      return null;
    }
    // One probe returns each of several equal rows once, so that they get their own records.
    return dictionary.hasRowIds() && !keys.isEmpty()
        ? List.of(new Probe(Probe.Kind.ROW_IDS, columnIndex, List.of(keys.toString())))
        : ProbePlanner.planProbes(column, columnIndex, Domain.ofPoints(keys));
  }

  /** Returns null if the column's texts exceed {@link #MAX_DICTIONARY_BYTES}. */
  private static @Nullable WordDictionary readDictionary(
      Session session,
      PublishedTable table,
      int columnIndex,
      @Nullable WordDictionary previous,
      WorkBudget budget)
      throws SQLException {
    boolean needsRowIds =
        !table.columns().get(columnIndex).supportsLookups() && session.hasRowIds(table);
    WordDictionary.Builder builder = new WordDictionary.Builder(previous, needsRowIds);
    boolean isComplete =
        needsRowIds
            ? addRows(session, table, columnIndex, budget, builder)
            : DistinctValues.visitValues(
                session, table, columnIndex, budget, value -> addValue(builder, value, 0));
    WordDictionary built = isComplete ? builder.buildDictionary() : null;
    return built != null && built.getByteCount() <= MAX_DICTIONARY_BYTES ? built : null;
  }

  private static boolean addRows(
      Session session,
      PublishedTable table,
      int columnIndex,
      WorkBudget budget,
      WordDictionary.Builder builder)
      throws SQLException {
    PublishedColumn column = table.columns().get(columnIndex);
    BitSet columns = new BitSet();
    int rowIdColumn = table.columns().size();
    columns.set(columnIndex);
    columns.set(rowIdColumn);
    try (Cursor cursor = session.openCursor(table, columns, Probe.SCAN_WITH_ROW_IDS)) {
      while (cursor.advanceRow()) {
        budget.chargeRows(1);
        Object stored = cursor.readValue(columnIndex);
        budget.chargeValue(stored);
        long rowId = (Long) Objects.requireNonNull(cursor.readValue(rowIdColumn));
        if (!addValue(builder, column.convertValue(stored), rowId)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns false once the dictionary is too large. */
  private static boolean addValue(
      WordDictionary.Builder builder, @Nullable Object value, long rowId) {
    if (value instanceof String text) {
      builder.addText(text, rowId);
    }
    return builder.getByteCount() <= MAX_DICTIONARY_BYTES;
  }

  private synchronized boolean isOversized(ColumnKey key) {
    return oversizedColumns.contains(key);
  }

  private synchronized @Nullable Entry findEntry(ColumnKey key) {
    return entries.get(key);
  }

  private synchronized void addDictionary(
      long readStateId, ColumnKey key, @Nullable WordDictionary dictionary) {
    entries.remove(key);
    if (dictionary == null) {
      oversizedColumns.add(key);
      return;
    }
    long usedBytes =
        entries.values().stream().mapToLong(entry -> entry.dictionary.getByteCount()).sum();
    if (usedBytes + dictionary.getByteCount() > MAX_TOTAL_BYTES) {
      entries.clear();
    }
    entries.put(key, new Entry(readStateId, dictionary));
  }
}
