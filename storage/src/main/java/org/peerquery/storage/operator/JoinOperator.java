package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Domain;
import org.peerquery.logic.DomainPushdown;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.Row;
import org.peerquery.storage.lookup.Lookup;
import org.peerquery.storage.operator.JoinSequence.JoinKey;

/**
 * A block hash join with one atom. It hashes a block of bindings by join key and streams the
 * table's rows past them, so memory is bounded by the block, and a table without a usable index is
 * read once for each block.
 */
final class JoinOperator extends BlockOperator {
  /**
   * The fewest useless rows for which an existence test drops its matched keys and probes again.
   */
  private static final int MIN_SKIPPED_ROWS = 16;

  /** More rows for each of many equal keys would make a product, which buckets avoid. */
  private static final int MAX_SHARED_ROWS_PER_KEY = 4;

  private final JoinSequence.Step step;

  /** For each join key, the atom's column that holds it unconverted, or -1. */
  private final int[] keyColumns;

  private final @Nullable Domain[] variableDomains;
  private final @Nullable Object[] rowBinding;
  private final Set<Row> joinedRows = new HashSet<>();
  private long joinedRowBytes;

  JoinOperator(
      BlockJoin join, JoinSequence.Step step, @Nullable Domain[] variableDomains, Operator next) {
    super(join, next);
    this.step = step;
    this.variableDomains = variableDomains;
    this.rowBinding = new Object[variableDomains.length];
    this.keyColumns = new int[step.keys().size()];
    Arrays.setAll(keyColumns, index -> findColumn(step.atom(), step.keys().get(index).rowTerm()));
  }

  private static int findColumn(Atom atom, Term term) {
    return term instanceof Term.Variable variable ? atom.findColumn(variable.index()) : -1;
  }

  @Override
  void processBlock(List<@Nullable Object[]> bindings) throws SQLException {
    Map<Object, List<@Nullable Object[]>> buckets = new HashMap<>();
    for (@Nullable Object[] binding : bindings) {
      Object key = computeKey(binding, true);
      if (key != null && !joinSharedRows(binding, key)) {
        buckets.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(binding);
      }
    }
    for (boolean finished = false; !finished && !buckets.isEmpty(); ) {
      AccessPath path = choosePath(buckets.keySet());
      try (RowStream rows =
          join.getFetcher()
              .openRows(
                  step.atom().getTableIndex(),
                  path,
                  computeReadAheadBytes(path, buckets.size(), bindings.size()))) {
        finished =
            joinRows(rows, buckets, path != null && path.usesIndex() && path.isFromRequest());
      }
    }
    forgetJoinedRows();
  }

  /** Joins {@code binding} without a bucket and returns true, if the task has the rows it needs. */
  private boolean joinSharedRows(@Nullable Object[] binding, Object key) throws SQLException {
    SharedRows sharedRows = join.getFetcher().getSharedRows();
    for (int index = 0; index < keyColumns.length; index++) {
      if (keyColumns[index] < 0) {
        continue;
      }
      Lookup lookup =
          new Lookup(step.atom().getTableIndex(), keyColumns[index], getKeyValue(key, index));
      List<Row> rows = sharedRows.findRows(lookup);
      if (rows != null && rows.size() <= MAX_SHARED_ROWS_PER_KEY) {
        for (Row row : rows) {
          if (joinRow(binding, key, row) && step.existential()) {
            break;
          }
        }
        return true;
      }
    }
    return false;
  }

  private boolean joinRow(@Nullable Object[] binding, Object key, Row row) throws SQLException {
    return bindRow(row) && key.equals(computeKey(rowBinding, false)) && emitBinding(binding);
  }

  private static Object getKeyValue(Object key, int keyIndex) {
    return key instanceof Row row ? Objects.requireNonNull(row.get(keyIndex)) : key;
  }

  /** A probe with more bindings than its row limit mostly ends before the next goal. */
  private int computeReadAheadBytes(@Nullable AccessPath path, int keyCount, int blockSize) {
    boolean sharesRows =
        path != null && path.isFromRequest() && 2L * blockSize < join.getFirstBlockSize();
    return Math.max(
        step.existential() ? 0 : RowStream.READ_AHEAD_BYTES,
        sharesRows ? join.getFetcher().computeSharedBytes(keyCount) : 0);
  }

  /**
   * Joins the first atom of a goal with the only binding. Returns false if rows can remain after
   * {@code maxRowCount}.
   */
  boolean joinStartRows(RowStream rows, @Nullable Object[] binding, long maxRowCount)
      throws SQLException {
    for (long count = 0; count < maxRowCount; count++) {
      Row row = rows.readRow();
      if (row == null || (bindRow(row) && emitBinding(binding) && step.existential())) {
        return true;
      }
    }
    return false;
  }

  /** Returns false if the keys that remain in {@code buckets} should be probed again. */
  private boolean joinRows(
      RowStream rows, Map<Object, List<@Nullable Object[]>> buckets, boolean probesKeys)
      throws SQLException {
    int initialKeyCount = buckets.size();
    long skippedRowCount = 0;
    while (!buckets.isEmpty()) {
      Row row = rows.readRow();
      if (row == null) {
        break;
      }
      Object key = bindRow(row) ? computeKey(rowBinding, false) : null;
      List<@Nullable Object[]> bucket = key == null ? null : buckets.get(key);
      if (bucket == null) {
        if (probesKeys
            && buckets.size() < initialKeyCount
            && ++skippedRowCount > MIN_SKIPPED_ROWS + buckets.size()) {
          return false;
        }
      } else if (bucket.size() == 1 || isNewRow()) {
        joinBucket(bucket);
        if (bucket.isEmpty()) {
          buckets.remove(key);
        }
      }
    }
    return true;
  }

  /** An existential step removes each binding that has matched. */
  private void joinBucket(List<@Nullable Object[]> bucket) throws SQLException {
    int keptCount = 0;
    for (int index = 0; index < bucket.size(); index++) {
      @Nullable Object[] binding = bucket.get(index);
      if (!emitBinding(binding) || !step.existential()) {
        bucket.set(keptCount++, binding);
      }
    }
    while (bucket.size() > keptCount) {
      bucket.removeLast();
    }
  }

  private boolean emitBinding(@Nullable Object[] binding) throws SQLException {
    @Nullable Object[] extended = copyBinding(binding);
    for (int variable : step.retainedVariables()) {
      extended[variable] = rowBinding[variable];
    }
    return join.projectBinding(step.projection(), extended, next);
  }

  /** Loads {@code row} into {@code rowBinding}, and tests what depends on that row alone. */
  private boolean bindRow(Row row) {
    Atom atom = step.atom();
    int width = atom.getWidth();
    for (int column = 0; column < width; column++) {
      if (atom.getVariable(column) != Atom.UNUSED) {
        rowBinding[atom.getVariable(column)] = row.get(column);
      }
    }
    for (int column : step.repeatedColumns()) {
      Object value = row.get(column);
      if (value == null || !value.equals(rowBinding[atom.getVariable(column)])) {
        return false;
      }
    }
    return BlockJoin.testConstraints(step.rowConstraints(), rowBinding);
  }

  /** Rows that agree on the retained variables would multiply a bucket into equal bindings. */
  private boolean isNewRow() {
    @Nullable Object[] cells = new Object[step.retainedVariables().length];
    for (int index = 0; index < cells.length; index++) {
      cells[index] = rowBinding[step.retainedVariables()[index]];
    }
    if (joinedRowBytes > join.getBlockBytes()) {
      forgetJoinedRows();
    }
    Row row = new Row(cells);
    boolean added = joinedRows.add(row);
    joinedRowBytes += added ? MemoryEstimates.estimateBytes(row) : 0;
    return added;
  }

  private void forgetJoinedRows() {
    joinedRows.clear();
    joinedRowBytes = 0;
  }

  /**
   * Returns the one key value, a {@link Row} of any other number of them, or null if one is NULL.
   */
  private @Nullable Object computeKey(@Nullable Object[] binding, boolean bindingSide) {
    List<JoinKey> keys = step.keys();
    @Nullable Object[] values = new Object[keys.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] =
          Terms.evaluateTerm(
              bindingSide ? keys.get(index).bindingTerm() : keys.get(index).rowTerm(), binding);
      if (values[index] == null) {
        return null;
      }
    }
    return values.length == 1 ? values[0] : new Row(values);
  }

  private @Nullable AccessPath choosePath(Set<Object> keyValues) {
    @Nullable Domain[] keyDomains = new Domain[variableDomains.length];
    for (int index = 0; index < step.keys().size(); index++) {
      List<Object> values = new ArrayList<>(keyValues.size());
      for (Object key : keyValues) {
        values.add(getKeyValue(key, index));
      }
      DomainPushdown.pushDomain(
          step.keys().get(index).rowTerm(), Domain.ofPoints(values), keyDomains);
    }
    Atom atom = step.atom();
    AccessPath best = null;
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      Domain domain =
          variable == Atom.UNUSED
              ? null
              : keyDomains[variable] != null ? keyDomains[variable] : variableDomains[variable];
      if (domain != null) {
        AccessPath path =
            AccessPath.estimatePath(
                0,
                column,
                join.getFetcher().getColumn(atom.getTableIndex(), column),
                domain,
                keyDomains[variable] != null);
        best = path.readsFasterThan(best) ? path : best;
      }
    }
    return best;
  }
}
