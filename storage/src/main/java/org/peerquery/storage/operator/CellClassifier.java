package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Domain;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.model.IndexedSet;
import org.peerquery.model.Row;
import org.peerquery.storage.operator.CountObservations.CellGroup;
import org.peerquery.storage.operator.CountObservations.Observation;
import org.peerquery.storage.scheduler.WorkBudget;
import org.peerquery.storage.snapshot.RowArray;

/**
 * Numbers the rows of an atom by the observations of one {@link CellGroup}. It reads the cells from
 * their {@linkplain RowArray arrays}, or from the rows if a column has too many values for one.
 */
final class CellClassifier {
  private final Atom atom;
  private final CellGroup group;
  private final int[] columns;
  private final List<Observation> observations;
  private final TreeBinding binding;
  private final WorkBudget budget;
  private final IndexedSet<Row> classes = new IndexedSet<>();
  private RowArray[] arrays = {};
  private boolean testsPresence;

  /** For a single column, the class of each code plus 1, or 0 until it is known. */
  private int[] classesByCode = {};

  private long byteCount;

  CellClassifier(MergedSubquery subquery, Atom atom, CellGroup group, WorkBudget budget) {
    this.atom = atom;
    this.group = group;
    this.budget = budget;
    columns = group.columns().stream().toArray();
    observations = List.copyOf(group.observations());
    binding = new TreeBinding(subquery.expressions());
  }

  /** Returns whether the observations are the same if {@code column} is in {@code domain}. */
  boolean isDecidedBy(int column, Domain domain) {
    return observations.stream()
        .allMatch(
            each ->
                each.expression() == atom.getVariable(column)
                    && each.domain() != null
                    && each.domain().containsAll(domain));
  }

  /** Requests all arrays from {@code finder}, and returns whether it has them. */
  boolean loadArrays(Function<RowArray.Key, @Nullable RowArray> finder) {
    testsPresence = isDecidedBy(columns[0], Domain.VALUES);
    RowArray.Kind kind = testsPresence ? RowArray.Kind.PRESENCE : RowArray.Kind.CELLS;
    arrays = new RowArray[columns.length];
    boolean hasAll = true;
    for (int index = 0; index < columns.length; index++) {
      RowArray array = finder.apply(new RowArray.Key(kind, atom.getTableIndex(), columns[index]));
      hasAll &= array != null;
      arrays[index] = array == null ? RowArray.INAPPLICABLE : array;
    }
    return hasAll;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the class of each of {@code rowIds}. Requires {@link #loadArrays}. */
  int[] classifyRows(int[] rowIds, TableReader reader) throws SQLException {
    int[] result = new int[rowIds.length];
    if (!Arrays.stream(arrays).allMatch(RowArray::isApplicable)) {
      int[] count = {0};
      reader.visitRows(
          atom.getTableIndex(),
          rowIds,
          group.columns(),
          row -> result[count[0]++] = classifyCells(index -> row.get(columns[index])));
      return result;
    }
    if (classesByCode.length == 0) {
      classesByCode = new int[arrays[0].values().size() + 1];
    }
    for (int position = 0; position < rowIds.length; position++) {
      int rowId = rowIds[position];
      int code = arrays[0].getCode(rowId);
      if (testsPresence) {
        result[position] = code;
      } else if (columns.length == 1 && classesByCode[code] > 0) {
        result[position] = classesByCode[code] - 1;
      } else {
        result[position] =
            classifyCells(index -> arrays[index].findValue(arrays[index].getCode(rowId)));
        classesByCode[code] = result[position] + 1;
      }
    }
    return result;
  }

  /** {@code cells} gives the cell for each index of {@link #columns}. */
  private int classifyCells(IntFunction<@Nullable Object> cells) {
    budget.chargeRows(1);
    binding.clearVariables();
    for (int index = 0; index < columns.length; index++) {
      binding.bindVariable(atom.getVariable(columns[index]), cells.apply(index));
    }
    @Nullable Object[] results = new Object[observations.size()];
    for (int index = 0; index < results.length; index++) {
      Domain domain = observations.get(index).domain();
      Object value = binding.evaluateExpression(observations.get(index).expression());
      results[index] = domain == null ? value : (Object) domain.contains(value);
    }
    Row row = new Row(results);
    int previousCount = classes.size();
    int result = classes.addElement(row);
    byteCount += result < previousCount ? 0 : MemoryEstimates.estimateBytes(row);
    return result;
  }
}
