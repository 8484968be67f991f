package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.text.Normalizer;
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
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.TextNormalizer;
import org.peerquery.model.Values;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.ProbePlanner;
import org.peerquery.storage.connector.Session;

/**
 * Finds two primary keys in one snapshot that differ only in Unicode normal form. One of them is
 * not in NFC, so it looks up only such keys, among those that its owner reads. The lookup of a key
 * in NFD finds its NFC form. A key in neither form is looked up in all spellings, so the reader of
 * that row finds the other. Not thread-safe.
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
  private static final long MAX_PENDING_BYTES = MemoryBudget.NORMAL_FORM_SAMPLES.getBytes();
  private static final int BYTES_PER_CELL = 100;
  private static final int MAX_RANGE_COUNT = 1024;
  private static final int MAX_FILTERED_LOOKUP_COUNT = 64;

  private final Schema schema;
  private final Session session;
  private final RowListener rowListener;
  private final Consumer<PublishedTable> collisionListener;

  /** The keys of one table that are stored in NFD, or those that are not. */
  private record KeyGroup(int tableIndex, boolean isDecomposed) {}

  private record Lookup(Probe probe, @Nullable Probe filter) {}

  /** The converted keys that await their lookup. */
  private final Map<KeyGroup, Set<List<Object>>> pendingKeysByGroup = new HashMap<>();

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
    if (!isMonitored(schema, table) || isNormalized(table, row, Normalizer.Form.NFC)) {
      return;
    }
    List<Object> key = convertKey(table, row);
    KeyGroup group = new KeyGroup(table.index(), isNormalized(table, row, Normalizer.Form.NFD));
    if (key != null && pendingKeysByGroup.computeIfAbsent(group, _ -> new HashSet<>()).add(key)) {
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
    for (Map.Entry<KeyGroup, Set<List<Object>>> pending : pendingKeysByGroup.entrySet()) {
      PublishedTable table = schema.tables().get(pending.getKey().tableIndex());
      if (hasCollision(table, pending.getValue(), pending.getKey().isDecomposed())) {
        // Rows of two states prove no collision.
        session.checkSnapshot();
        collisionListener.accept(table);
        throw new Session.RewrittenException();
      }
    }
    pendingKeysByGroup.clear();
    pendingBytes = 0;
  }

  private boolean hasCollision(PublishedTable table, Set<List<Object>> keys, boolean areDecomposed)
      throws SQLException {
    Map<List<Object>, List<@Nullable Object>> storedKeysByKey = new HashMap<>();
    for (Lookup lookup : selectLookups(table, keys, areDecomposed)) {
      try (Cursor cursor = openLookup(table, lookup)) {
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

  private Cursor openLookup(PublishedTable table, Lookup lookup) throws SQLException {
    BitSet columns =
        session.requiresFullScans(table)
            ? TableScan.selectAllColumns(table)
            : selectKeyColumns(table);
    return lookup.filter() == null
        ? session.openCursor(table, columns, lookup.probe())
        : session.openFilteredCursor(table, columns, lookup.probe(), lookup.filter());
  }

  private List<Lookup> selectLookups(
      PublishedTable table, Set<List<Object>> keys, boolean areDecomposed) {
    if (session.requiresFullScans(table)) {
      return List.of(new Lookup(Probe.SCAN, null));
    }
    List<Probe> probes = planLookups(table, keys, areDecomposed);
    List<Lookup> filteredLookups =
        consistsOfKeys(probes)
            ? planFilteredLookups(table, keys, probes.getFirst().column(), areDecomposed)
            : List.of();
    return filteredLookups.isEmpty()
        ? probes.stream().map(probe -> new Lookup(probe, null)).toList()
        : filteredLookups;
  }

  /**
   * Many rows of a composite key can share a value of {@code indexedColumn}, so the engine also
   * gets the values of the last other key column. Returns no lookups if that takes too many.
   */
  private static List<Lookup> planFilteredLookups(
      PublishedTable table, Set<List<Object>> keys, int indexedColumn, boolean areDecomposed) {
    List<Integer> keyColumns = table.textKey();
    int probeIndex = keyColumns.indexOf(indexedColumn);
    int filterIndex = keyColumns.size() - (keyColumns.getLast() == indexedColumn ? 2 : 1);
    if (filterIndex < 0) {
      return List.of();
    }
    Map<Object, Set<Object>> filterValuesByValue = new HashMap<>();
    for (List<Object> key : keys) {
      filterValuesByValue
          .computeIfAbsent(key.get(probeIndex), _ -> new HashSet<>())
          .add(key.get(filterIndex));
    }
    List<Lookup> lookups = new ArrayList<>();
    for (Map.Entry<Object, Set<Object>> values : filterValuesByValue.entrySet()) {
      List<Probe> probes = planProbes(table, indexedColumn, Set.of(values.getKey()), areDecomposed);
      List<Probe> filters =
          planProbes(table, keyColumns.get(filterIndex), values.getValue(), areDecomposed);
      if (!consistsOfKeys(probes)
          || !consistsOfKeys(filters)
          || lookups.size() + probes.size() * filters.size() > MAX_FILTERED_LOOKUP_COUNT) {
        return List.of();
      }
      probes.forEach(probe -> filters.forEach(filter -> lookups.add(new Lookup(probe, filter))));
    }
    return lookups;
  }

  private static boolean consistsOfKeys(List<Probe> probes) {
    return !probes.isEmpty() && probes.stream().allMatch(probe -> probe.kind() == Probe.Kind.KEYS);
  }

  private static List<Probe> planProbes(
      PublishedTable table, int column, Set<Object> values, boolean areDecomposed) {
    return ProbePlanner.planProbes(
        table.columns().get(column),
        column,
        Domain.ofPoints(values),
        /* needsMixedSpellings= */ !areDecomposed);
  }

  /** Probes the indexed key column in which {@code keys} have the most values. */
  private static List<Probe> planLookups(
      PublishedTable table, Set<List<Object>> keys, boolean areDecomposed) {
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
        probes = planProbes(table, column, values, areDecomposed);
      }
    }
    // Keys with many spellings are found by a prefix, which all of them can share.
    List<Probe> parts =
        probes.stream().flatMap(probe -> probe.listParts().stream()).distinct().toList();
    return parts.stream().filter(part -> part.kind() != Probe.Kind.KEYS).count() > MAX_RANGE_COUNT
        ? List.of(Probe.SCAN)
        : parts;
  }

  private static boolean isNormalized(PublishedTable table, CellReader row, Normalizer.Form form)
      throws SQLException {
    for (int column : table.textKey()) {
      if (row.readValue(column) instanceof String text
          && !(form == Normalizer.Form.NFC && Values.isBelowCombiningMarks(text))
          && !TextNormalizer.normalizeText(text, form).equals(text)) {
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
