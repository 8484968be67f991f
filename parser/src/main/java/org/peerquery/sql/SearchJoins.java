package org.peerquery.sql;

import java.util.ArrayList;
import java.util.List;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expressions;
import org.peerquery.model.SearchScopes;
import org.peerquery.model.Select;

/**
 * Completes the keys of each {@code SEARCH} with an exclusion in several tables, so that two joined
 * rows are not taken for copies because they share a person.
 */
final class SearchJoins {
  private SearchJoins() {}

  static Select addJoinRecords(Select select, Scope scope) {
    List<Select.From> from =
        select.from().stream()
            .map(
                entry ->
                    new Select.From(
                        entry.tableIndex(),
                        entry.optional(),
                        addJoinRecords(entry.on(), select, scope)))
            .toList();
    return new Select(
        from, addJoinRecords(select.where(), select, scope), select.outputs(), select.storedOnly());
  }

  private static Condition addJoinRecords(Condition condition, Select select, Scope scope) {
    return Conditions.mapComparisons(
        condition,
        each ->
            each instanceof Condition.Search search && search.records().size() > 1
                ? extendKeys(search, select, scope)
                : each);
  }

  /**
   * Adds the records of the tables between the searched ones. Where no other table determines the
   * row of a table, its record also becomes a distinguishing cell.
   */
  private static Condition extendKeys(Condition.Search search, Select select, Scope scope) {
    List<Integer> fromIndexes =
        SearchScopes.listConnectedEntries(select, Expressions.listFromIndexes(search.operands()));
    List<Expression> records = new ArrayList<>();
    List<Expression> distinguishingCells = new ArrayList<>(search.distinguishingCells());
    for (int fromIndex : fromIndexes) {
      // The tables that WITHIN adds come last, and are not in the scope.
      if (fromIndex < scope.getTableCount()) {
        records.add(RecordFunctionBinder.createRecordColumn(scope, fromIndex));
        if (!isJoinedByPrimaryKey(select, scope, fromIndex, fromIndexes)) {
          distinguishingCells.add(records.getLast());
        }
      }
    }
    return new Condition.Search(
        search.operands(), records, distinguishingCells, search.text(), search.mode());
  }

  private static boolean isJoinedByPrimaryKey(
      Select select, Scope scope, int fromIndex, List<Integer> joinedIndexes) {
    List<Expression> joinedCells = new ArrayList<>();
    for (Condition conjunct : Conditions.listConjuncts(select)) {
      List<Expression> operands = Conditions.listOperands(conjunct);
      List<Integer> readIndexes = Expressions.listFromIndexes(operands);
      if (readIndexes.size() > 1 && joinedIndexes.containsAll(readIndexes)) {
        joinedCells.addAll(operands);
      }
    }
    List<Integer> primaryKey = scope.getTable(fromIndex).primaryKey();
    return !primaryKey.isEmpty()
        && primaryKey.stream()
            .allMatch(column -> joinedCells.contains(new Expression.ColumnRef(fromIndex, column)));
  }
}
