package org.peerquery.record;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.Row;

/**
 * Decides which fetches of one member have the same records after some rows have changed. Used by
 * one thread.
 *
 * <p>A fetch is monotone, so its result changes only through a match that has a changed row:
 *
 * <ul>
 *   <li>A match with a deleted row was one of the earlier state, so the records have that row.
 *   <li>An anchor row that the locator did not select has an inserted row on one of the locator's
 *       branches. From there the branch leads to a row that passes its terms.
 *   <li>For any other anchor row, the first inserted row on a path joins a row of the records.
 * </ul>
 */
public final class ChangeImpact {
  private record Lookup(int tableIndex, int column, Set<Object> values) {}

  private final Map<Integer, TableChanges> changesByTable;
  private final Function<EncodedSubquery, @Nullable List<Row>> reader;
  private final Map<Lookup, Optional<List<Row>>> lookupResults = new HashMap<>();

  /** The values of a branch's terms in each row that it reaches from an inserted row, if known. */
  private final Map<Locator.Branch, Optional<List<Row>>> termValuesByBranch = new HashMap<>();

  /**
   * @param reader returns all rows of a subquery in the later state, or null if it cannot
   */
  public ChangeImpact(
      Map<Integer, TableChanges> changesByTable,
      Function<EncodedSubquery, @Nullable List<Row>> reader) {
    this.changesByTable = changesByTable;
    this.reader = reader;
  }

  /** Returns false only if {@code records} have no deleted row. */
  boolean mayLoseRow(RecordSet records) {
    for (Map.Entry<Integer, TableChanges> entry : changesByTable.entrySet()) {
      if (!entry.getValue().deletedRows().isEmpty()
          && records.getRows(entry.getKey()).stream().anyMatch(entry.getValue()::mayBeDeleted)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns false only if the fetch of {@code key}, which returned {@code records}, gains no row.
   */
  boolean mayGainRow(FetchKey key, RecordSet records) {
    return mayGainJoinedRow(key.getStructure().anchor(), records) || mayGainAnchorRow(key);
  }

  private boolean mayGainJoinedRow(JoinPath anchor, RecordSet records) {
    if (records.getRows(anchor.getTableIndex()).isEmpty()) {
      return false;
    }
    for (JoinPath path : anchor.getSchema().listPaths(records.getShape())) {
      if (!path.getJoins().isEmpty() && joinsInsertedRow(path.getJoins().getLast(), records)) {
        return true;
      }
    }
    return false;
  }

  private boolean joinsInsertedRow(JoinPath.Step step, RecordSet records) {
    JoinPath parent = Objects.requireNonNull(step.parent());
    if (joinsRecordColumn(step)) {
      return true;
    }
    JoinPath.ColumnPair pair = step.equalities().getFirst();
    for (Row inserted : listInsertedRows(step.tableIndex())) {
      Object key = inserted.get(pair.column());
      for (Row row : key == null ? List.<Row>of() : records.getRows(parent.getTableIndex())) {
        if (Objects.equals(key, row.get(pair.parentColumn()))) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean mayGainAnchorRow(FetchKey key) {
    int domainIndex = 0;
    for (Locator.Branch branch : key.getStructure().branches()) {
      Optional<List<Row>> termValues =
          termValuesByBranch.computeIfAbsent(branch, this::evaluateTerms);
      if (termValues.isEmpty()) {
        return true;
      }
      int endIndex = domainIndex + branch.terms().size();
      if (!termValues.get().isEmpty()) {
        List<Domain> domains = key.decodeLocator().domains().subList(domainIndex, endIndex);
        if (termValues.get().stream().anyMatch(values -> containsCells(domains, values))) {
          return true;
        }
      }
      domainIndex = endIndex;
    }
    return false;
  }

  private static boolean containsCells(List<Domain> domains, Row row) {
    return IntStream.range(0, domains.size())
        .allMatch(index -> domains.get(index).contains(row.get(index)));
  }

  private Optional<List<Row>> evaluateTerms(Locator.Branch branch) {
    if (readsRecordColumn(branch)) {
      return Optional.empty();
    }
    JoinPath path = branch.path();
    List<Row> rows = listInsertedRows(path.getAnchorTable());
    for (JoinPath.Step step : path.getJoins()) {
      JoinPath.ColumnPair pair = step.equalities().getFirst();
      Set<Object> keys = new HashSet<>();
      rows.stream().map(row -> row.get(pair.parentColumn())).forEach(keys::add);
      keys.remove(null);
      Optional<List<Row>> joined =
          keys.isEmpty()
              ? Optional.of(List.of())
              : lookupResults.computeIfAbsent(
                  new Lookup(step.tableIndex(), pair.column(), keys),
                  lookup ->
                      Optional.ofNullable(reader.apply(encodeLookup(lookup, path.getSchema()))));
      if (joined.isEmpty()) {
        return joined;
      }
      rows = new ArrayList<>(joined.get());
      rows.addAll(listInsertedRows(step.tableIndex()));
      rows.removeIf(row -> row.get(pair.column()) == null || !step.acceptsRow(row));
    }
    return Optional.of(rows.stream().map(row -> applyTerms(branch.terms(), row)).toList());
  }

  private static Row applyTerms(List<Term> terms, Row row) {
    @Nullable Object[] cells = row.toList().toArray();
    return new Row(terms.stream().map(term -> Terms.evaluateTerm(term, cells)).toArray());
  }

  /** A changed row comes without that column, which depends on other rows. */
  private static boolean readsRecordColumn(Locator.Branch branch) {
    JoinPath path = branch.path();
    Set<Integer> columns = new HashSet<>();
    branch.terms().forEach(term -> Terms.visitVariables(term, columns::add));
    return columns.contains(getRecordColumn(path.getSchema(), path.getTableIndex()))
        || path.getJoins().stream()
            .anyMatch(
                step ->
                    joinsRecordColumn(step)
                        || step.tests()
                            .containsKey(getRecordColumn(path.getSchema(), step.tableIndex())));
  }

  private static boolean joinsRecordColumn(JoinPath.Step step) {
    JoinPath parent = Objects.requireNonNull(step.parent());
    JoinPath.ColumnPair pair = step.equalities().getFirst();
    return pair.parentColumn() == getRecordColumn(parent.getSchema(), parent.getTableIndex())
        || pair.column() == getRecordColumn(parent.getSchema(), step.tableIndex());
  }

  private static int getRecordColumn(RecordSchema schema, int tableIndex) {
    return schema.getColumnCount(tableIndex) - 1;
  }

  private List<Row> listInsertedRows(int tableIndex) {
    TableChanges changes = changesByTable.get(tableIndex);
    return changes == null ? List.of() : changes.insertedRows();
  }

  /** Returns the subquery for all published columns of the rows of {@code lookup}. */
  private static EncodedSubquery encodeLookup(Lookup lookup, RecordSchema schema) {
    BitSet columns = new BitSet();
    columns.set(0, getRecordColumn(schema, lookup.tableIndex()));
    return new TableScan(schema, lookup.tableIndex(), columns)
        .encodeLookup(lookup.column(), Domain.ofPoints(lookup.values()));
  }
}
