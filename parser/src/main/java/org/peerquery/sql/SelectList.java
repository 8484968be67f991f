package org.peerquery.sql;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The names and bound outputs of a {@code SELECT}, to which {@code GROUP BY} and {@code ORDER BY}
 * refer.
 */
record SelectList(List<String> names, List<?> outputs) {
  /**
   * Returns the index of the output whose number or name {@code key} is, or -1 if it is neither.
   */
  int findOutput(Syntax key, String clause) {
    if (key instanceof Syntax.Constant(Long position, var _, int line)) {
      if (position < 1 || position > outputs.size()) {
        throw SqlErrors.createInvalid(
            line,
            clause + " " + position + " names no selected column; use 1 to " + outputs.size());
      }
      return position.intValue() - 1;
    }
    if (!(key instanceof Syntax.ColumnName name) || name.table() != null) {
      return -1;
    }
    List<Integer> matches =
        IntStream.range(0, names.size())
            .filter(index -> name.column().matchesName(names.get(index)))
            .boxed()
            .toList();
    if (matches.stream().map(outputs::get).distinct().count() > 1) {
      throw SqlErrors.createInvalid(
          key.line(),
          clause
              + " "
              + name.column().text()
              + " matches several selected columns; write alias.column, or the column's number");
    }
    return matches.isEmpty() ? -1 : matches.getFirst();
  }
}
