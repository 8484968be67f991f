package org.peerquery.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.Output;
import org.peerquery.logic.Subquery;
import org.peerquery.logic.Term;
import org.peerquery.model.BitSets;
import org.peerquery.model.Row;
import org.peerquery.wire.Messages;

/** The request for some columns of one table. Immutable. */
public final class TableScan {
  private final RecordSchema schema;
  private final int tableIndex;
  private final BitSet columns;

  TableScan(RecordSchema schema, int tableIndex, BitSet columns) {
    this.schema = schema;
    this.tableIndex = tableIndex;
    this.columns = columns;
  }

  public int getTableIndex() {
    return tableIndex;
  }

  /** Returns the subquery for all rows. */
  public EncodedSubquery encodeSubquery() {
    return encodeSubquery(List.of());
  }

  /**
   * Returns the subquery for the rows whose {@code column}, one of this scan's, is in {@code
   * domain}.
   */
  EncodedSubquery encodeLookup(int column, Domain domain) {
    Term variable = new Term.Variable(columns.get(0, column).cardinality());
    return encodeSubquery(List.of(new Constraint.Member(variable, domain)));
  }

  private EncodedSubquery encodeSubquery(List<Constraint> constraints) {
    int[] variables = new int[columns.length()];
    Arrays.fill(variables, Atom.UNUSED);
    int[] listed = BitSets.listIndexes(columns);
    for (int index = 0; index < listed.length; index++) {
      variables[listed[index]] = index;
    }
    Conjunction part =
        new Conjunction(
            List.of(new Atom(tableIndex, variables, /* storedOnly= */ false)),
            constraints,
            IntStream.range(0, listed.length)
                .mapToObj(index -> new Output(index, new Term.Variable(index), List.of()))
                .toList());
    return GoalCodec.encodeSubquery(
        new Subquery(
            schema.getLayoutFingerprint(),
            List.of(new Goal(listed.length, listed.length, part, List.of()))),
        schema.getLayout());
  }

  /** Requires all rows of the result. Throws {@code MALFORMED_MESSAGE} for those of another. */
  public TableCopy readCopy(List<Row> resultRows) {
    if (resultRows.size() > TableCopy.MAX_ROW_COUNT) {
      throw Messages.createError(
          "a scan has %d rows, above its limit".formatted(resultRows.size()));
    }
    return new TableCopy(tableIndex, columns, readRows(resultRows));
  }

  /** Moves the cells of {@code resultRows} to the indexes of their columns. */
  List<Row> readRows(List<Row> resultRows) {
    int[] listed = BitSets.listIndexes(columns);
    List<Row> rows = new ArrayList<>(resultRows.size());
    for (Row result : resultRows) {
      if (result.size() != listed.length) {
        throw Messages.createError(
            "a scanned row has %d cells, expected %d".formatted(result.size(), listed.length));
      }
      @Nullable Object[] cells = new Object[columns.length()];
      for (int index = 0; index < listed.length; index++) {
        cells[listed[index]] = result.get(index);
      }
      rows.add(new Row(cells));
    }
    return rows;
  }
}
