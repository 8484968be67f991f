package org.peerquery.sql;

import static org.peerquery.sql.Operand.createCall;
import static org.peerquery.sql.SqlErrors.createInvalid;
import static org.peerquery.sql.SqlErrors.createUnsupported;
import static org.peerquery.sql.SqlErrors.quoteExcerpt;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Expression;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.ArithmeticOperator;
import org.peerquery.model.ValueFunction.OneWay;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/** Resolves and type-checks value expressions, and evaluates those that read no column. */
final class ExpressionBinder {
  private final Scope scope;
  private final List<@Nullable Object> parameters;
  private final boolean isQuery;

  /**
   * {@code parameters} holds the result of {@link ValueConverter#normalizeParameter} or null for
   * each {@code ?}.
   */
  ExpressionBinder(Scope scope, List<@Nullable Object> parameters, boolean isQuery) {
    this.isQuery = isQuery;
    this.scope = scope;
    this.parameters = parameters;
  }

  Scope getScope() {
    return scope;
  }

  Operand bindValue(Syntax syntax) {
    return bindValue(syntax, null);
  }

  /**
   * Binds {@code syntax}. The results of a {@code CASE} convert to {@code expectedType}, if any.
   */
  Operand bindValue(Syntax syntax, @Nullable ValueType expectedType) {
    int line = syntax.line();
    return switch (syntax) {
      case Syntax.ColumnName name -> scope.resolveColumn(name);
      case Syntax.Constant constant ->
          Operand.createLiteral(constant.value(), constant.type(), line);
      case Syntax.Parameter parameter -> {
        Object value = parameters.get(parameter.index());
        yield new Operand(
            new Expression.Literal(
                value instanceof BigDecimal decimal ? Values.normalizeNumber(decimal) : value),
            value == null ? ValueType.TEXT : Values.getType(value),
            false,
            Operand.Origin.PARAMETER,
            "parameter " + (parameter.index() + 1),
            line);
      }
      case Syntax.Cast cast -> bindValue(cast.operand()).castTo(cast.type());
      case Syntax.Call call -> bindCall(call, expectedType);
      case Syntax.Star _ ->
          throw createInvalid(
              line,
              "* is not a value; name a column, or use it as a whole output or as MAKE_KEY('label', alias.*)");
    };
  }

  private Operand bindCall(Syntax.Call call, @Nullable ValueType expectedType) {
    TextFunctionBinder textFunctions = new TextFunctionBinder(this);
    ValueType text = ValueType.TEXT;
    ValueType integer = ValueType.INTEGER;
    return switch (call.name()) {
      case "CASE" -> bindCodeList(call, expectedType);
      case "NULLIF" -> bindNullIf(call);
      case "FORMAT_TEXT" -> textFunctions.bindFormatText(call);
      case "PARSE_TEXT" -> textFunctions.bindParseText(call);
      case "||" -> textFunctions.bindConcatenation(call);
      case "+" -> bindArithmetic(call, ArithmeticOperator.ADD);
      case "-" -> bindArithmetic(call, ArithmeticOperator.SUBTRACT);
      case "*" -> bindArithmetic(call, ArithmeticOperator.MULTIPLY);
      case "/" -> bindArithmetic(call, ArithmeticOperator.DIVIDE);
      case "LOWER", "UPPER", "TRIM" ->
          textFunctions.bindOneWay(call, OneWay.valueOf(call.name()), List.of(text), "(text)");
      case "SUBSTR", "SUBSTRING" ->
          textFunctions.bindOneWay(
              call,
              OneWay.SUBSTR,
              call.arguments().size() == 2
                  ? List.of(text, integer)
                  : List.of(text, integer, integer),
              "(text, start[, length])");
      case "SPLIT_PART" ->
          textFunctions.bindOneWay(
              call, OneWay.SPLIT_PART, List.of(text, text, integer), "(text, delimiter, index)");
      case "REPLACE" ->
          textFunctions.bindOneWay(
              call, OneWay.REPLACE, List.of(text, text, text), "(text, search, replacement)");
      case "RECORD_ID", "RECORD_PEER", "RECORD_URL" -> {
        requireQuery(call.name(), call.line(), "a rule passes each row's record on by itself");
        yield RecordFunctionBinder.bindCall(call, scope);
      }
      case "PERIOD" -> new PeriodBinder(this).bindPair(call);
      case "PERIOD_START", "PERIOD_END" -> new PeriodBinder(this).bindDay(call);
      case "YEAR" -> bindYear(call);
      case "COUNT", AggregationBinder.COUNT_DISTINCT, "MIN", "MAX" -> {
        requireQuery(call.name(), call.line(), "use a view in peer.yaml");
        throw createUnsupported(
            call.line(),
            call.name() + " is allowed only as a whole output or in ORDER BY; select it by itself");
      }
      case "MATCH", "SEARCH" ->
          throw createUnsupported(
              call.line(),
              "%1$s is a condition, not a value; write WHERE %1$s(column, 'words')"
                  .formatted(call.name()));
      case "WITHIN" ->
          throw createUnsupported(
              call.line(),
              "WITHIN must be a condition that AND joins to the others, in WHERE or an inner join's ON; write alternatives as a UNION");
      case "OVERLAPS" ->
          throw createUnsupported(
              call.line(),
              "OVERLAPS is a condition, not a value; write WHERE OVERLAPS(column, '1793')");
      case "MAKE_KEY" ->
          throw createUnsupported(
              call.line(),
              "MAKE_KEY is allowed only as a whole output of a mapping rule; use its arguments here");
      default ->
          throw createUnsupported(
              call.line(),
              quoteExcerpt(call.name())
                  + " is not a value function; use CASE, NULLIF, FORMAT_TEXT, PARSE_TEXT, CAST, ||, + - * /, LOWER, UPPER, TRIM, SUBSTR, SPLIT_PART, REPLACE, YEAR, PERIOD, PERIOD_START or PERIOD_END, or a view in peer.yaml");
    };
  }

  /** Refuses {@code construct} in a mapping's rule. */
  void requireQuery(String construct, int line, String remedy) {
    if (!isQuery) {
      throw createUnsupported(line, construct + " is allowed only in queries; " + remedy);
    }
  }

  private Operand bindYear(Syntax.Call call) {
    call.requireArgumentCount(1, "(date or period)");
    Operand operand = bindValue(call.arguments().getFirst());
    if (operand.type() == ValueType.PERIOD) {
      return createCall(call, OneWay.PERIOD_YEAR, List.of(operand.expression()), ValueType.INTEGER);
    }
    requireQuery(
        "YEAR",
        call.line(),
        "write CAST(PARSE_TEXT('{}-{}-{}', CAST(date AS TEXT), 1) AS INTEGER)");
    Expression date = operand.convertTo(ValueType.DATE, "the argument of YEAR");
    return createCall(call, OneWay.YEAR, List.of(date), ValueType.INTEGER);
  }

  private Operand bindCodeList(Syntax.Call call, @Nullable ValueType expectedType) {
    List<Operand> arguments = call.arguments().stream().map(this::bindValue).toList();
    Operand operand = arguments.getFirst();
    List<Operand> results = new ArrayList<>();
    for (int index = 2; index < arguments.size(); index += 2) {
      results.add(arguments.get(index));
    }
    results.add(arguments.getLast());
    ValueType type = expectedType == null ? inferResultType(results) : expectedType;
    Map<Object, ValueFunction.Code> codes = new LinkedHashMap<>();
    for (int index = 1; index + 1 < arguments.size(); index += 2) {
      Object input =
          arguments.get(index).requireConstant(operand.type(), "WHEN of CASE " + operand.name());
      codes.putIfAbsent(
          input,
          new ValueFunction.Code(
              input, arguments.get(index + 1).convertConstant(type, "the result of CASE")));
    }
    Object otherwise = arguments.getLast().convertConstant(type, "the result of CASE");
    return createCall(
        "CASE ... END",
        new ValueFunction.CodeList(List.copyOf(codes.values()), otherwise),
        List.of(operand.expression()),
        type,
        call.line());
  }

  private static ValueType inferResultType(List<Operand> results) {
    List<ValueType> types =
        results.stream().filter(result -> !result.isNull()).map(Operand::type).toList();
    if (types.isEmpty() || types.contains(ValueType.TEXT)) {
      return ValueType.TEXT;
    }
    return types.contains(ValueType.DECIMAL) ? ValueType.DECIMAL : types.getFirst();
  }

  private Operand bindNullIf(Syntax.Call call) {
    call.requireArgumentCount(2, "(column, literal)");
    Operand operand = bindValue(call.arguments().getFirst());
    Object value =
        bindValue(call.arguments().get(1))
            .convertConstant(operand.type(), "NULLIF of " + operand.name());
    return value == null
        ? Operand.createLiteral(null, operand.type(), call.line())
        : createCall(
            call, new ValueFunction.NullIf(value), List.of(operand.expression()), operand.type());
  }

  private Operand bindArithmetic(Syntax.Call call, ArithmeticOperator operator) {
    Operand left = bindValue(call.arguments().getFirst());
    Operand right = bindValue(call.arguments().getLast());
    boolean constantFirst = !right.isConstant();
    Operand constant = constantFirst ? left : right;
    Operand variable = constantFirst ? right : left;
    Object value = constant.convertConstant(ValueType.DECIMAL, "the operator " + call.name());
    if (value == null || variable.isNull()) {
      return Operand.createLiteral(null, ValueType.INTEGER, call.line());
    }
    Expression argument = variable.convertTo(ValueType.DECIMAL, "an operand of " + call.name());
    boolean isInteger =
        variable.type() == ValueType.INTEGER
            && constant.type() != ValueType.DECIMAL
            && !constant.isParameterSpelledAsDecimal()
            && value instanceof Long;
    ValueType type = isInteger ? ValueType.INTEGER : ValueType.DECIMAL;
    return createCall(
        call,
        new ValueFunction.Arithmetic(operator, value, constantFirst, type),
        List.of(argument),
        type);
  }
}
