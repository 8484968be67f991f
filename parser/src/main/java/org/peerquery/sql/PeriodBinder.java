package org.peerquery.sql;

import static org.peerquery.sql.Operand.createCall;
import static org.peerquery.sql.SqlErrors.createInvalid;

import java.util.List;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.Expression;
import org.peerquery.model.ValueFunction.PeriodFunction;
import org.peerquery.model.ValueType;

/** Type-checks the functions of periods. They read text, dates and integer years as periods. */
final class PeriodBinder {
  /** These stand for an open bound, since {@code PERIOD} reads only one end of each argument. */
  private static final List<String> OPEN_ARGUMENTS = List.of("../9999-12-31", "0001-01-01/..");

  private final ExpressionBinder expressions;

  /** {@code expressions} binds the arguments. */
  PeriodBinder(ExpressionBinder expressions) {
    this.expressions = expressions;
  }

  Operand bindPair(Syntax.Call call) {
    call.requireArgumentCount(2, "(not_before, not_after)");
    List<Expression> bounds = List.of(bindBound(call, 0), bindBound(call, 1));
    Operand result = createCall(call, PeriodFunction.PERIOD, bounds, ValueType.PERIOD);
    if (result.isNull() && !bounds.contains(Expression.NULL)) {
      throw createInvalid(
          call.line(),
          "the first argument of PERIOD is after the second, or both are open; write PERIOD(not_before, not_after)");
    }
    return result;
  }

  /** Binds {@code PERIOD_START} or {@code PERIOD_END}. */
  Operand bindDay(Syntax.Call call) {
    call.requireArgumentCount(1, "(period)");
    Expression period =
        expressions
            .bindValue(call.arguments().getFirst())
            .spellPeriod("the argument of " + call.name());
    return createCall(call, PeriodFunction.valueOf(call.name()), List.of(period), ValueType.TEXT)
        .castTo(ValueType.DATE)
        .withName(call.name() + "(...)");
  }

  private Expression bindBound(Syntax.Call call, int index) {
    Operand bound = expressions.bindValue(call.arguments().get(index));
    return bound.expression() instanceof Expression.Literal(String text)
            && DatePeriod.isOpenBound(text)
        ? new Expression.Literal(OPEN_ARGUMENTS.get(index))
        : bound.spellPeriod("argument " + (index + 1) + " of PERIOD");
  }
}
