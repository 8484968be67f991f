package org.peerquery.storage.connector.server;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.operator.MemoryEstimates;

/**
 * Reads the small probes of several subqueries with one statement for each column, and keeps their
 * rows for one transaction (journal/server-statements.md).
 *
 * <p>The subqueries run speculatively: a probe whose rows are unknown is recorded and looks empty.
 * Each pass fetches what was recorded, and so gets one join further. The results of these passes
 * are discarded, and a probe that they missed later runs on its own.
 */
final class ProbeBatch {
  private static final int MAX_PASSES = 6;
  private static final int MAX_KEYS = 1024;
  private static final int MAX_RANGES = 128;
  private static final int MAX_STATEMENT_ROWS = 2048;
  private static final long MAX_BYTES = 4 << 20;

  interface StatementRunner {
    Cursor openRows(PublishedTable table, BitSet columns, Probe probe, int maxRowCount)
        throws SQLException;
  }

  /** Ends a speculative run at a probe that is not batched, since its rows decide what follows. */
  private static final class UnbatchedProbeException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    UnbatchedProbeException() {
      super(null, null, false, false);
    }
  }

  /** The probes that share a statement. A wide range must not spoil that of the keys. */
  private record Target(int tableIndex, int column, boolean hasKeys) {}

  /** {@code value} is one key, with bytes in a buffer, or the probe of one prefix or range. */
  private record Condition(Target target, Object value) {}

  private record Statement(PublishedTable table, BitSet columns, Set<Condition> conditions) {}

  private record Result(BitSet columns, List<@Nullable Object[]> rows) {}

  private final Map<Condition, Result> results = new HashMap<>();
  private final Map<Target, Statement> pendingStatements = new LinkedHashMap<>();
  private final Set<Condition> oversizedConditions = new HashSet<>();
  private boolean isRecording;
  private boolean hasMissingRows;
  private long byteCount;

  void prefetchRows(List<Session.RowReader> readers, StatementRunner runner) throws SQLException {
    List<Session.RowReader> unfinished = new ArrayList<>(readers);
    for (int pass = 0;
        pass < MAX_PASSES && !unfinished.isEmpty() && byteCount < MAX_BYTES;
        pass++) {
      for (Iterator<Session.RowReader> iterator = unfinished.iterator(); iterator.hasNext(); ) {
        if (!recordProbes(iterator.next())) {
          iterator.remove();
        }
      }
      for (Map.Entry<Target, Statement> entry : pendingStatements.entrySet()) {
        runStatement(entry.getKey(), entry.getValue(), runner);
      }
      pendingStatements.clear();
    }
  }

  /** Returns null if {@code probe} needs a statement of its own. */
  @Nullable Cursor findRows(PublishedTable table, BitSet columns, Probe probe) {
    if (!isRecording && results.isEmpty()) {
      return null;
    }
    List<Condition> conditions = listConditions(table, probe);
    List<Condition> missing = new ArrayList<>();
    List<@Nullable Object[]> rows = new ArrayList<>();
    // Conditions can overlap, also across statements. Each has all equal rows or none.
    Set<List<@Nullable Object>> earlierRows = new HashSet<>();
    for (Condition condition : conditions) {
      Result result = results.get(condition);
      if (result != null && containsAll(result.columns, columns)) {
        result.rows.stream()
            .filter(row -> !earlierRows.contains(Arrays.asList(row)))
            .forEach(rows::add);
        result.rows.forEach(row -> earlierRows.add(Arrays.asList(row)));
      } else {
        missing.add(condition);
      }
    }
    if (!conditions.isEmpty() && missing.isEmpty()) {
      return new ListCursor(rows);
    }
    if (!isRecording) {
      return null;
    }
    if (conditions.isEmpty() || missing.stream().anyMatch(oversizedConditions::contains)) {
      throw new UnbatchedProbeException();
    }
    recordConditions(table, columns, missing);
    return new ListCursor(List.of());
  }

  /** Returns whether {@code reader} lacked rows that the pending statements fetch. */
  private boolean recordProbes(Session.RowReader reader) throws SQLException {
    isRecording = true;
    hasMissingRows = false;
    try {
      reader.readRows();
      return hasMissingRows;
    } catch (UnbatchedProbeException e) {
      return hasMissingRows;
    } finally {
      isRecording = false;
    }
  }

  private void recordConditions(PublishedTable table, BitSet columns, List<Condition> conditions) {
    Target target = conditions.getFirst().target;
    Statement statement =
        pendingStatements.computeIfAbsent(
            target, _ -> new Statement(table, new BitSet(), new LinkedHashSet<>()));
    if (statement.conditions.size() < (target.hasKeys ? MAX_KEYS : MAX_RANGES)) {
      statement.columns.or(columns);
      statement.columns.set(target.column);
      statement.conditions.addAll(conditions);
    }
    hasMissingRows = true;
  }

  /** Returns none if {@code probe} is not batched. */
  private static List<Condition> listConditions(PublishedTable table, Probe probe) {
    Target target = new Target(table.index(), probe.column(), probe.kind() == Probe.Kind.KEYS);
    List<Condition> conditions = new ArrayList<>();
    // The probes of a period compare stored values, which distributeRows does not see.
    if (!probe.usesIndex(table)
        || probe.isOrdered()
        || table.columns().get(probe.column()).type() == ValueType.PERIOD) {
      return conditions;
    }
    if (target.hasKeys) {
      for (Object key : probe.parameters()) {
        conditions.add(
            new Condition(
                target,
                key instanceof byte[] bytes
                    ? ByteBuffer.wrap(bytes)
                    : Objects.requireNonNull(key)));
      }
    } else {
      probe.listParts().forEach(part -> conditions.add(new Condition(target, part)));
    }
    return conditions;
  }

  private void runStatement(Target target, Statement statement, StatementRunner runner)
      throws SQLException {
    List<@Nullable Object> parameters = new ArrayList<>();
    for (Condition condition : statement.conditions) {
      parameters.add(
          condition.value instanceof ByteBuffer bytes ? toBytes(bytes) : condition.value);
    }
    Probe probe =
        new Probe(target.hasKeys ? Probe.Kind.KEYS : Probe.Kind.UNION, target.column, parameters);
    List<@Nullable Object[]> rows = new ArrayList<>();
    long rowBytes = 0;
    try (Cursor cursor =
        runner.openRows(statement.table, statement.columns, probe, MAX_STATEMENT_ROWS)) {
      while (byteCount + rowBytes < MAX_BYTES && cursor.advanceRow()) {
        @Nullable Object[] cells = new Object[statement.columns.length()];
        for (int column : statement.columns.stream().toArray()) {
          Object cell = cursor.readValue(column);
          cells[column] = cell;
          rowBytes += cell == null ? 0 : MemoryEstimates.estimateValueBytes(cell);
        }
        rows.add(cells);
      }
    }
    if (rows.size() == MAX_STATEMENT_ROWS || byteCount + rowBytes >= MAX_BYTES) {
      oversizedConditions.addAll(statement.conditions);
    } else {
      byteCount += rowBytes;
      distributeRows(target, statement, rows);
    }
  }

  /** Gives each condition the rows that its caller needs, whatever else the collation matched. */
  private void distributeRows(Target target, Statement statement, List<@Nullable Object[]> rows) {
    PublishedColumn column = statement.table.columns().get(target.column);
    TreeMap<Object, List<@Nullable Object[]>> rowsByValue = new TreeMap<>(Values::compareValues);
    for (@Nullable Object[] row : rows) {
      // Prefixes and ranges of text are those of its stored spellings, and keys precede respelling.
      Object value =
          target.hasKeys || column.type() != ValueType.TEXT
              ? column.convertWithoutRespelling(row[target.column])
              : row[target.column] instanceof String text ? text : null;
      if (value != null) {
        rowsByValue.computeIfAbsent(value, _ -> new ArrayList<>(1)).add(row);
      }
    }
    for (Condition condition : statement.conditions) {
      List<@Nullable Object[]> matches =
          switch (condition.value) {
            case Probe part ->
                rowsByValue.entrySet().stream()
                    .filter(entry -> matchesPart(part, entry.getKey()))
                    .flatMap(entry -> entry.getValue().stream())
                    .toList();
            case ByteBuffer bytes ->
                rowsByValue.getOrDefault(HexFormat.of().formatHex(toBytes(bytes)), List.of());
            case String text -> rowsByValue.getOrDefault(Values.normalizeText(text), List.of());
            default -> rowsByValue.getOrDefault(condition.value, List.of());
          };
      results.put(condition, new Result(statement.columns, matches));
    }
  }

  private static boolean matchesPart(Probe part, Object value) {
    Object low = part.parameters().getFirst();
    if (part.kind() == Probe.Kind.PREFIX) {
      return value.toString().startsWith(String.valueOf(low));
    }
    Object high = part.parameters().get(1);
    return (low == null || Values.compareValues(low, value) <= 0)
        && (high == null || Values.compareValues(value, high) <= 0);
  }

  private static byte[] toBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.capacity()];
    buffer.get(0, bytes);
    return bytes;
  }

  private static boolean containsAll(BitSet superset, BitSet subset) {
    return subset.stream().allMatch(superset::get);
  }

  private static final class ListCursor implements Cursor {
    private final List<@Nullable Object[]> rows;
    private int rowIndex = -1;

    ListCursor(List<@Nullable Object[]> rows) {
      this.rows = rows;
    }

    @Override
    public boolean advanceRow() {
      return ++rowIndex < rows.size();
    }

    @Override
    public @Nullable Object readValue(int column) {
      return rows.get(rowIndex)[column];
    }

    @Override
    public void close() {}
  }
}
