package org.peerquery.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Term;
import org.peerquery.model.Row;

/**
 * The copied tables of one state of a member. They answer a fetch without a request, whatever its
 * values. See journal/table-copies.md. Thread-safe; only the tables' indexes change.
 */
public final class MemberCopy {
  public static final MemberCopy EMPTY = new MemberCopy(null, new TableCopy[0]);

  /** A locator's joins may pass through this many rows for each record, as with roles. */
  private static final int ROWS_PER_RECORD = 4;

  /** A condition of a locator, on the rows of {@code table}. */
  private record Condition(TableCopy table, Term term, Domain domain) {}

  private final @Nullable RecordSchema schema;
  private final @Nullable TableCopy[] tables;

  /** The part of a {@linkplain RecordSchema shape} for the columns of {@code tables}. */
  private final BitSet columnIds = new BitSet();

  private MemberCopy(@Nullable RecordSchema schema, @Nullable TableCopy[] tables) {
    this.schema = schema;
    this.tables = tables;
    for (TableCopy table : tables) {
      if (table != null && schema != null) {
        int firstId = schema.getColumnId(table.getTableIndex(), 0);
        table.getColumns().stream().forEach(column -> columnIds.set(firstId + column));
      }
    }
  }

  /** Returns a copy with {@code table}, the result of one of the scans for {@code fetch}. */
  public MemberCopy withTable(RecordFetch fetch, TableCopy table) {
    @Nullable TableCopy[] all =
        Arrays.copyOf(
            hasLayout(fetch) ? tables : EMPTY.tables,
            fetch.getSchema().getLayout().tables().size());
    all[table.getTableIndex()] = table;
    return new MemberCopy(fetch.getSchema(), all);
  }

  MemberCopy omitTables(Set<Integer> tableIndexes) {
    @Nullable TableCopy[] kept = new TableCopy[tables.length];
    Arrays.setAll(kept, index -> tableIndexes.contains(index) ? null : tables[index]);
    return new MemberCopy(schema, kept);
  }

  /**
   * Returns the copy of the state after {@code changesByTable}, without the tables that need a
   * scan.
   *
   * @param reader returns all rows of a subquery in that state, or null if it cannot
   */
  public MemberCopy applyChanges(
      Map<Integer, TableChanges> changesByTable,
      Function<EncodedSubquery, @Nullable List<Row>> reader) {
    @Nullable TableCopy[] updated = tables.clone();
    for (int index = 0; index < tables.length; index++) {
      TableCopy table = tables[index];
      TableChanges changes = changesByTable.get(index);
      if (schema != null && table != null && changes != null) {
        updated[index] = CopyUpdate.updateTable(schema, table, changes, reader);
      }
    }
    return new MemberCopy(schema, updated);
  }

  public long getByteCount() {
    return Arrays.stream(tables).mapToLong(table -> table == null ? 0 : table.getByteCount()).sum();
  }

  /** Lists the tables that {@code fetch} needs, with the columns that any fetch has needed. */
  public List<TableScan> listMissingTables(RecordFetch fetch) {
    RecordSchema fetchSchema = fetch.getSchema();
    BitSet missingIds = fetch.getShape().get(0, fetchSchema.getFirstPathId());
    if (hasLayout(fetch)) {
      missingIds.andNot(columnIds);
    }
    return fetchSchema.listScans(missingIds, fetch.getShape());
  }

  /** Returns whether {@link #buildIndexes} has work for {@code fetch}, which misses no table. */
  public boolean lacksIndex(RecordFetch fetch) {
    return listConditions(fetch).stream()
        .anyMatch(condition -> condition.table.lacksIndex(condition.term, condition.domain));
  }

  /** Builds the indexes for {@code fetch}, which must miss no table. */
  public void buildIndexes(RecordFetch fetch) {
    for (JoinPath path : fetch.getSchema().listPaths(fetch.getShape())) {
      if (!path.getJoins().isEmpty()) {
        var _ =
            getTable(path.getTableIndex())
                .getKeyIndex(path.getStep().equalities().getFirst().column());
      }
    }
    for (Locator.Branch branch : fetch.getLocator().structure().branches()) {
      for (JoinPath.Step step : branch.path().getJoins()) {
        var _ = getParentIndex(step);
      }
    }
    listConditions(fetch)
        .forEach(condition -> condition.table.buildIndex(condition.term, condition.domain));
  }

  /**
   * Returns at least the records of {@code fetch}: {@link CopiedRecords}, or the empty set. Returns
   * null if a table or an index is missing, or if they may be more than {@code maxRecordCount}.
   */
  public @Nullable RecordSource findRecords(RecordFetch fetch, int maxRecordCount) {
    if (!hasColumns(fetch)) {
      return null;
    }
    BitSet anchors = null;
    Iterator<Domain> domains = fetch.getLocator().domains().iterator();
    for (Locator.Branch branch : fetch.getLocator().structure().branches()) {
      TableCopy table = getTable(branch.path().getTableIndex());
      BitSet rows = null;
      for (Term term : branch.terms()) {
        Domain domain = domains.next();
        RowIndex.Kind kind = RowIndex.selectKind(domain);
        RowIndex index = kind == null ? null : table.findIndex(kind, term);
        if (index == null && table.lacksIndex(term, domain)) {
          return null;
        }
        rows = intersectRows(rows, index == null ? null : index.findRows(domain));
      }
      anchors = intersectRows(anchors, findAnchors(branch.path(), rows, maxRecordCount));
      if (anchors != null && anchors.isEmpty()) {
        return RecordSet.EMPTY;
      }
    }
    return anchors == null || anchors.cardinality() > maxRecordCount
        ? null
        : new CopiedRecords(tables, anchors);
  }

  /** Follows {@code path} back from {@code endRows}. Null stands for too many rows. */
  private @Nullable BitSet findAnchors(
      JoinPath path, @Nullable BitSet endRows, int maxRecordCount) {
    BitSet rows = endRows;
    for (JoinPath.Step step : path.getJoins().reversed()) {
      if (rows == null || rows.cardinality() > ROWS_PER_RECORD * maxRecordCount) {
        return null;
      }
      TableCopy table = getTable(step.tableIndex());
      RowIndex.Keys parentIndex = getParentIndex(step);
      BitSet parents = new BitSet();
      for (int index = rows.nextSetBit(0); index >= 0; index = rows.nextSetBit(index + 1)) {
        Row row = table.readRow(index);
        Object key = row.get(step.equalities().getFirst().column());
        if (key != null && step.acceptsRow(row)) {
          parentIndex.visitRows(key, parents::set);
        }
      }
      rows = parents;
    }
    return rows;
  }

  /** Null stands for all rows. Modifies {@code left}. */
  private static @Nullable BitSet intersectRows(@Nullable BitSet left, @Nullable BitSet right) {
    if (left != null && right != null) {
      left.and(right);
    }
    return left == null ? right : left;
  }

  private List<Condition> listConditions(RecordFetch fetch) {
    List<Condition> conditions = new ArrayList<>(2);
    Iterator<Domain> domains = fetch.getLocator().domains().iterator();
    for (Locator.Branch branch : fetch.getLocator().structure().branches()) {
      for (Term term : branch.terms()) {
        conditions.add(
            new Condition(getTable(branch.path().getTableIndex()), term, domains.next()));
      }
    }
    return conditions;
  }

  private boolean hasColumns(RecordFetch fetch) {
    if (!hasLayout(fetch)) {
      return false;
    }
    BitSet shape = fetch.getShape();
    int endId = fetch.getSchema().getFirstPathId();
    for (int id = shape.nextSetBit(0); id >= 0 && id < endId; id = shape.nextSetBit(id + 1)) {
      if (!columnIds.get(id)) {
        return false;
      }
    }
    return true;
  }

  private boolean hasLayout(RecordFetch fetch) {
    return schema != null
        && schema.getLayoutFingerprint() == fetch.getSchema().getLayoutFingerprint();
  }

  private RowIndex.Keys getParentIndex(JoinPath.Step step) {
    return getTable(Objects.requireNonNull(step.parent()).getTableIndex())
        .getKeyIndex(step.equalities().getFirst().parentColumn());
  }

  private TableCopy getTable(int tableIndex) {
    return Objects.requireNonNull(tables[tableIndex]);
  }
}
