package org.peerquery.sql;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Condition;
import org.peerquery.model.Expression;
import org.peerquery.model.Mapping;
import org.peerquery.model.Select;

/**
 * Bounds the disjunctive normal form of a rule without building it. The planner enforces the same
 * limit, but a mapping has to be refused when it is saved, not when a query reaches it.
 */
public final class Disjuncts {
  private static final int OVERFLOW = SqlLimits.MAX_DISJUNCTS + 1;

  private Disjuncts() {}

  /**
   * Returns the number of rules without {@code OR} into which the planner compiles {@code mapping}.
   */
  public static int countAlternatives(Mapping mapping) {
    return mapping.rules().stream().mapToInt(rule -> countSelect(rule.select())).sum();
  }

  private static int countSelect(Select select) {
    List<Condition> conditions = new ArrayList<>(List.of(select.where()));
    select.from().forEach(from -> conditions.add(from.on()));
    return countDisjuncts(new Condition.And(conditions), false);
  }

  static void checkLimit(Select select, int line) {
    if (countSelect(select) > SqlLimits.MAX_DISJUNCTS) {
      throw SqlErrors.createLimitExceeded(
          line,
          "the number of alternatives that the OR conditions and joins on peer_scoped keys multiply to",
          SqlLimits.MAX_DISJUNCTS,
          "use IN, or filter in a view in peer.yaml");
    }
  }

  private static int countDisjuncts(Condition condition, boolean negated) {
    return switch (condition) {
      case Condition.And and -> countOperands(and.operands(), negated, !negated);
      case Condition.Or or -> countOperands(or.operands(), negated, negated);
      case Condition.Not not -> countDisjuncts(not.operand(), !negated);
      case Condition.Equal _,
          Condition.NotNull _,
          Condition.Compare _,
          Condition.In _,
          Condition.Like _,
          Condition.Match _,
          Condition.Search _,
          Condition.Overlaps _ ->
          1;
    };
  }

  private static int countOperands(List<Condition> operands, boolean negated, boolean conjunctive) {
    int count = conjunctive ? 1 : 0;
    Set<Expression> boundedExpressions = new HashSet<>();
    for (Condition operand : operands) {
      Expression bounded = findBoundedExpression(operand);
      int operandCount = countDisjuncts(operand, negated);
      if (conjunctive) {
        count *= operandCount;
      } else if (bounded == null || boundedExpressions.add(bounded)) {
        count += operandCount;
      }
      count = Math.min(count, OVERFLOW);
    }
    return Math.max(count, 1);
  }

  /** Returns the one expression that {@code condition} compares with values. Such ranges merge. */
  private static @Nullable Expression findBoundedExpression(Condition condition) {
    return switch (condition) {
      case Condition.Compare compare -> compare.operand();
      case Condition.In in -> in.operand();
      case Condition.Not not -> findBoundedExpression(not.operand());
      case Condition.And and -> findCommonExpression(and.operands());
      case Condition.Or or -> findCommonExpression(or.operands());
      case Condition.Equal _,
          Condition.NotNull _,
          Condition.Like _,
          Condition.Match _,
          Condition.Search _,
          Condition.Overlaps _ ->
          null;
    };
  }

  private static @Nullable Expression findCommonExpression(List<Condition> operands) {
    Expression common = null;
    for (Condition operand : operands) {
      Expression bounded = findBoundedExpression(operand);
      if (bounded == null || (common != null && !common.equals(bounded))) {
        return null;
      }
      common = bounded;
    }
    return common;
  }
}
