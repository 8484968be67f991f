package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.model.Values;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.ProbePlanner;
import org.peerquery.storage.connector.Session;

/**
 * Finds two primary keys in one snapshot that differ only in Unicode normal form. One of them is
 * not in NFC, so it looks up only such keys, among those that its owner reads. Not thread-safe.
 */
public final class NormalFormMonitor {
  /** Returns the unconverted cells of one row. */
  public interface CellReader {
    @Nullable Object readValue(int column) throws SQLException;
  }

  /** Runs for each row of a lookup, and may throw to end it. */
  public interface RowListener {
    void countRow() throws SQLException;
  }

  private static final int SAMPLE_ROW_COUNT = 10_000;
  private static final long MAX_PENDING_BYTES = Runtime.getRuntime().maxMemory() / 32;
  private static final int BYTES_PER_CELL = 100;
  private static final int MAX_RANGE_COUNT = 1024;

  private final Schema schema;
  private final Session session;
  private final RowListener rowListener;
  private final Consumer<PublishedTable> collisionListener;

  /** The converted keys that await their lookup, by table index. */
  private final Map<Integer, Set<List<Object>>> pendingKeysByTable = new HashMap<>();

  private long pendingBytes;

  NormalFormMonitor(
      Schema schema,
      Session session,
      RowListener rowListener,
      Consumer<PublishedTable> collisionListener) {
    this.schema = schema;
    this.session = session;
    this.rowListener = rowListener;
    this.collisionListener = collisionListener;
  }

  /** Returns whether the layout of {@code schema} has the text key of {@code table}. */
  static boolean isMonitored(Schema schema, PublishedTable table) {
    return !table.textKey().isEmpty()
        && !schema.layout().tables().get(table.index()).primaryKey().isEmpty();
  }

  /** Verifies the keys of the first rows of the prepared {@code table}, as {@link #verifyKeys}. */
  void verifySample(PublishedTable table) throws SQLException {
    try (Cursor cursor = session.openSample(table, selectKeyColumns(table), SAMPLE_ROW_COUNT)) {
      for (int rowCount = 0; rowCount < SAMPLE_ROW_COUNT && cursor.advanceRow(); rowCount++) {
        addRow(table, cursor::readValue);
      }
    }
    verifyKeys();
  }

  /** {@code row} must have all columns of the table's text key. May run {@link #verifyKeys}. */
  public void addRow(PublishedTable table, CellReader row) throws SQLException {
    if (!isMonitored(schema, table) || isNormalized(table, row)) {
      return;
    }
    List<Object> key = convertKey(table, row);
    if (key != null
        && pendingKeysByTable.computeIfAbsent(table.index(), _ -> new HashSet<>()).add(key)) {
      for (Object cell : key) {
        pendingBytes += BYTES_PER_CELL + (cell instanceof String text ? 2L * text.length() : 0);
      }
      if (pendingBytes > MAX_PENDING_BYTES) {
        verifyKeys();
      }
    }
  }

  /**
   * Throws a {@link Session.RewrittenException} if another row shares the key of an added row. The
   * next snapshot then has a schema without that key.
   */
  public void verifyKeys() throws SQLException {
    for (Map.Entry<Integer, Set<List<Object>>> pending : pendingKeysByTable.entrySet()) {
      PublishedTable table = schema.tables().get(pending.getKey());
      if (hasCollision(table, pending.getValue())) {
        // Rows of two states prove no collision.
        session.checkSnapshot();
        collisionListener.accept(table);
        throw new Session.RewrittenException();
      }
    }
    pendingKeysByTable.clear();
    pendingBytes = 0;
  }

  private boolean hasCollision(PublishedTable table, Set<List<Object>> keys) throws SQLException {
    Map<List<Object>, List<@Nullable Object>> storedKeysByKey = new HashMap<>();
    for (Probe probe : planLookups(table, keys)) {
      try (Cursor cursor = session.openCursor(table, selectKeyColumns(table), probe)) {
        while (cursor.advanceRow()) {
          rowListener.countRow();
          List<Object> key = convertKey(table, cursor::readValue);
          if (key != null && keys.contains(key)) {
            List<@Nullable Object> storedKey = new ArrayList<>();
            for (int column : table.textKey()) {
              storedKey.add(cursor.readValue(column));
            }
            // Two probes can return the same row.
            if (!storedKeysByKey.computeIfAbsent(key, _ -> storedKey).equals(storedKey)) {
              return true;
            }
          }
        }
      }
    }
    return false;
  }

  /** Probes the indexed key column in which {@code keys} have the most values. */
  private static List<Probe> planLookups(PublishedTable table, Set<List<Object>> keys) {
    List<Probe> probes = List.of(Probe.SCAN);
    int maxValueCount = 0;
    for (int index = 0; index < table.textKey().size(); index++) {
      int column = table.textKey().get(index);
      Set<Object> values = new HashSet<>();
      for (List<Object> key : keys) {
        values.add(key.get(index));
      }
      if (table.columns().get(column).supportsLookups() && values.size() > maxValueCount) {
        maxValueCount = values.size();
        probes =
            ProbePlanner.planProbes(table.columns().get(column), column, Domain.ofPoints(values));
      }
    }
    // Keys with many spellings are found by a prefix, which all of them can share.
    List<Probe> parts =
        probes.stream().flatMap(probe -> probe.listParts().stream()).distinct().toList();
    return parts.stream().filter(part -> part.kind() != Probe.Kind.KEYS).count() > MAX_RANGE_COUNT
        ? List.of(Probe.SCAN)
        : parts;
  }

  private static boolean isNormalized(PublishedTable table, CellReader row) throws SQLException {
    for (int column : table.textKey()) {
      if (row.readValue(column) instanceof String text
          && !Values.normalizeText(text).equals(text)) {
        return false;
      }
    }
    return true;
  }

  /** Returns null for a key with NULL, which identifies no row. */
  private static @Nullable List<Object> convertKey(PublishedTable table, CellReader row)
      throws SQLException {
    List<Object> key = new ArrayList<>(table.textKey().size());
    for (int column : table.textKey()) {
      Object cell = table.columns().get(column).convertValue(row.readValue(column));
      if (cell == null) {
        return null;
      }
      key.add(cell);
    }
    return key;
  }

  private static BitSet selectKeyColumns(PublishedTable table) {
    BitSet columns = new BitSet();
    table.textKey().forEach(columns::set);
    return columns;
  }
}
