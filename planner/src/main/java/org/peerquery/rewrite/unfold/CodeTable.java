package org.peerquery.rewrite.unfold;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyedLayout;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Term;
import org.peerquery.model.Records;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.ValueFunction;

/** The stored rows of a code table, in the forms in which an unfolding uses them. Thread-safe. */
public final class CodeTable {
  /** The cells by extended column, then by row. */
  private final List<List<@Nullable Object>> columns = new ArrayList<>();

  private final List<@Nullable Domain> uniqueDomains = new ArrayList<>();
  private final CompiledRule[] rowRules;

  public CodeTable(String peer, KeyedLayout layout, int tableIndex) {
    Table table = layout.getExtendedLayout().tables().get(tableIndex);
    Table published = layout.getPublishedLayout().tables().get(tableIndex);
    Set<Row> distinctRows = new HashSet<>();
    List<Row> rows =
        Objects.requireNonNull(table.codeRows()).stream()
            .filter(row -> distinctRows.add(row) || Records.lacksKey(published, row))
            .toList();
    Records.RowNumbering numbering = Records.createNumbering();
    for (int column = 0; column < table.columns().size(); column++) {
      int storedColumn = layout.getStoredColumn(tableIndex, column);
      List<@Nullable Object> cells = new ArrayList<>();
      rows.forEach(
          row ->
              cells.add(
                  storedColumn < 0
                      ? Records.formatPrefix(peer)
                          + Records.formatOwnRecord(published, row, numbering)
                      : row.get(storedColumn)));
      columns.add(cells);
      List<Object> values = cells.stream().filter(Objects::nonNull).toList();
      uniqueDomains.add(
          Set.copyOf(values).size() == values.size() ? Domain.ofPoints(values) : null);
    }
    rowRules =
        IntStream.range(0, rows.size()).mapToObj(this::compileRow).toArray(CompiledRule[]::new);
  }

  /** Returns one rule for each row, in an array that the caller must not modify. */
  CompiledRule[] getRowRules() {
    return rowRules;
  }

  boolean isUnique(int column) {
    return uniqueDomains.get(column) != null;
  }

  /** Returns the values of a unique column. */
  Domain getDomain(int column) {
    return Objects.requireNonNull(uniqueDomains.get(column));
  }

  /** Returns the function from the unique {@code inputColumn} to {@code outputColumn}. */
  ValueFunction getCodeList(int inputColumn, int outputColumn) {
    List<ValueFunction.Code> codes = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < rowRules.length; rowIndex++) {
      Object input = columns.get(inputColumn).get(rowIndex);
      Object output = columns.get(outputColumn).get(rowIndex);
      if (input != null && output != null) {
        codes.add(new ValueFunction.Code(input, output));
      }
    }
    return new ValueFunction.CodeList(codes, null);
  }

  private CompiledRule compileRow(int rowIndex) {
    CompiledRule.@Nullable Head[] heads = new CompiledRule.Head[columns.size()];
    for (int column = 0; column < heads.length; column++) {
      Object cell = columns.get(column).get(rowIndex);
      heads[column] = cell == null ? null : CompiledRule.Head.ofTerm(new Term.Constant(cell), 0);
    }
    return CompiledRule.ofConstants(heads);
  }
}
