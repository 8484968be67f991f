package org.peerquery.keys;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Select;

/** Follows the joins of a {@link Select} along primary keys. */
public final class RowDependencies {
  private RowDependencies() {}

  /** Lists the {@code FROM} entries in which {@code references} lead to one row. */
  public static List<Integer> listDeterminedEntries(
      List<Expression> references, Select select, Layout layout) {
    Set<Expression> known = new HashSet<>(references);
    int knownCount;
    do {
      knownCount = known.size();
      for (int index = 0; index < select.from().size(); index++) {
        int fromIndex = index;
        List<Integer> primaryKey =
            layout.tables().get(select.from().get(fromIndex).tableIndex()).primaryKey();
        if (!primaryKey.isEmpty()
            && primaryKey.stream()
                .allMatch(column -> known.contains(new ColumnRef(fromIndex, column)))) {
          known.add(new Expression.WholeRow(fromIndex));
        }
      }
      for (Condition conjunct : Conditions.listConjuncts(select)) {
        if (conjunct instanceof Condition.Equal(ColumnRef left, ColumnRef right)
            && (isKnown(left, known) || isKnown(right, known))) {
          known.addAll(List.of(left, right));
        }
      }
    } while (known.size() > knownCount);
    return known.stream()
        .filter(Expression.WholeRow.class::isInstance)
        .map(Expressions::getFromIndex)
        .toList();
  }

  /** Returns {@code columns}, and those that the joins of {@code select} equate with them. */
  static Set<Expression> collectEqualColumns(List<Expression> columns, Select select) {
    Set<Expression> equal = new HashSet<>(columns);
    for (int count = 0; count < equal.size(); ) {
      count = equal.size();
      for (Condition conjunct : Conditions.listConjuncts(select)) {
        if (conjunct instanceof Condition.Equal(ColumnRef left, ColumnRef right)
            && (equal.contains(left) || equal.contains(right))) {
          equal.addAll(List.of(left, right));
        }
      }
    }
    return equal;
  }

  private static boolean isKnown(ColumnRef column, Set<Expression> known) {
    return known.contains(column) || known.contains(new Expression.WholeRow(column.fromIndex()));
  }
}
