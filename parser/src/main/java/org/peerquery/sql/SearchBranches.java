package org.peerquery.sql;

import java.util.ArrayList;
import java.util.List;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Select;

/** Splits a {@code SELECT} into branches in which each {@code SEARCH} is a conjunct of WHERE. */
final class SearchBranches {
  private SearchBranches() {}

  static List<Select> splitSelect(Select select, int line) {
    List<Select.From> from = new ArrayList<>();
    List<Condition> conditions = new ArrayList<>(List.of(select.where()));
    for (Select.From entry : select.from()) {
      boolean isMoved = hasSearch(entry.on());
      if (isMoved && entry.optional()) {
        throw SqlErrors.createUnsupported(
            line,
            "SEARCH is not supported in the ON of a LEFT JOIN; move it to WHERE, or use MATCH");
      }
      from.add(isMoved ? new Select.From(entry.tableIndex(), false, Condition.TRUE) : entry);
      conditions.add(isMoved ? entry.on() : Condition.TRUE);
    }
    Condition where = new Condition.And(conditions);
    return hasSearch(where)
        ? listAlternatives(where, line).stream()
            .map(each -> new Select(from, each, select.outputs(), select.storedOnly()))
            .toList()
        : List.of(select);
  }

  static boolean hasSearch(Condition condition) {
    return Conditions.listComparisons(condition).stream()
        .anyMatch(Condition.Search.class::isInstance);
  }

  private static List<Condition> listAlternatives(Condition condition, int line) {
    if (condition instanceof Condition.Or or && hasSearch(or)) {
      return or.operands().stream().flatMap(each -> listAlternatives(each, line).stream()).toList();
    }
    if (!(condition instanceof Condition.And and && hasSearch(and))) {
      return List.of(condition);
    }
    List<Condition> product = List.of(Condition.TRUE);
    for (Condition operand : and.operands()) {
      List<Condition> extended = new ArrayList<>();
      for (Condition right : listAlternatives(operand, line)) {
        product.forEach(left -> extended.add(new Condition.And(List.of(left, right))));
      }
      if (extended.size() > SqlLimits.MAX_BRANCHES) {
        throw SqlErrors.createLimitExceeded(
            line,
            "the number of alternatives of the OR conditions around SEARCH",
            SqlLimits.MAX_BRANCHES,
            "write OR in the text of one SEARCH");
      }
      product = extended;
    }
    return product;
  }
}
