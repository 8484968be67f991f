package org.peerquery.logic;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.Fraction;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.Arithmetic;
import org.peerquery.model.ValueFunction.ArithmeticOperator;
import org.peerquery.model.ValueFunction.Cast;
import org.peerquery.model.ValueFunction.Code;
import org.peerquery.model.ValueFunction.CodeList;
import org.peerquery.model.ValueFunction.FormatText;
import org.peerquery.model.ValueFunction.NullIf;
import org.peerquery.model.ValueFunction.OneWay;
import org.peerquery.model.ValueFunction.ParseText;
import org.peerquery.model.ValueFunction.PeriodFunction;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/** Evaluates and inverts value functions. */
public final class Functions {
  private Functions() {}

  /** Applies {@code function} to values. An argument of the wrong type makes the result NULL. */
  public static @Nullable Object applyFunction(ValueFunction function, List<Object> arguments) {
    Object first = arguments.get(0);
    return switch (function) {
      case CodeList codeList -> lookUpCode(codeList, first);
      case NullIf nullIf -> first.equals(nullIf.value()) ? null : first;
      case FormatText format -> Templates.formatText(format.segments(), arguments);
      case ParseText parse -> {
        String text = Values.formatValue(first);
        EvaluationMeter.getCurrent().chargeText(text.length());
        yield Templates.parsePart(parse.segments(), text, parse.placeholderIndex());
      }
      case Cast cast ->
          first instanceof Fraction
              ? null
              : Values.parseCanonical(cast.to(), Values.formatValue(first));
      case Arithmetic arithmetic ->
          first instanceof Number ? evaluateArithmetic(arithmetic, first) : null;
      case PeriodFunction period -> PeriodFunctions.applyFunction(period, arguments);
      case OneWay oneWay -> OneWayFunctions.applyFunction(oneWay, arguments);
    };
  }

  /**
   * Returns exactly the arguments that the unary {@code function} maps into {@code domain}, or null
   * if no domain of about that size describes them.
   */
  public static @Nullable Domain findPreimage(ValueFunction function, Domain domain) {
    if (function instanceof CodeList codeList) {
      return findCodePreimage(codeList, domain);
    }
    if (function instanceof NullIf nullIf) {
      return domain.intersectDomain(Domain.ofPoints(List.of(nullIf.value())).complementValues());
    }
    if (isTotal(function) && domain.containsAll(Domain.VALUES)) {
      return Domain.VALUES;
    }
    List<Object> points = domain.getPoints();
    // An unsigned key is an integer that can exceed the range of a cast to INTEGER.
    ValueFunction inverse =
        function instanceof Cast cast && cast.from() == ValueType.INTEGER
            ? new Cast(cast.to(), ValueType.DECIMAL)
            : getInverse(function);
    if (points == null
        || inverse == null
        || (inverse instanceof FormatText format
            && !Templates.fitsGrowthLimit(format.segments(), points.size()))
        || (function instanceof FormatText(List<String> segments)
            && points.stream()
                .anyMatch(
                    point ->
                        point instanceof String text
                            && TemplateComposition.canBeComposed(segments, text, false)))) {
      return null;
    }
    List<Object> arguments = new ArrayList<>(points.size());
    for (Object point : points) {
      Object argument = applyFunction(inverse, List.of(point));
      if (argument != null
          && hasArgumentType(function, argument)
          && point.equals(applyFunction(function, List.of(argument)))) {
        arguments.add(argument);
      }
    }
    return Domain.ofPoints(arguments);
  }

  private static boolean hasArgumentType(ValueFunction function, Object argument) {
    return !(function instanceof Cast cast
            && cast.from() == ValueType.INTEGER
            && argument instanceof BigDecimal number)
        || (number.signum() > 0
            && number.scale() <= 0
            && number.toBigInteger().bitLength() <= Long.SIZE);
  }

  /** Returns the function that undoes the unary {@code function} wherever that is not NULL. */
  public static @Nullable ValueFunction getInverse(ValueFunction function) {
    return switch (function) {
      case FormatText format ->
          format.segments().size() == 2 ? new ParseText(format.segments(), 0) : null;
      case ParseText parse ->
          parse.segments().size() == 2 ? new FormatText(parse.segments()) : null;
      case Cast cast -> new Cast(cast.to(), cast.from());
      case Arithmetic arithmetic -> invertArithmetic(arithmetic);
      case CodeList _, NullIf _, PeriodFunction _, OneWay _ -> null;
    };
  }

  /**
   * Returns whether the unary {@code function} has a result for every value. A {@link Fraction} has
   * no text.
   */
  public static boolean isTotal(ValueFunction function) {
    return (function instanceof FormatText format && format.segments().size() == 2)
        || (function instanceof Cast cast
            && ((cast.to() == ValueType.TEXT && cast.from() != ValueType.DECIMAL)
                || (cast.from() == ValueType.INTEGER && cast.to() == ValueType.DECIMAL)));
  }

  /** Returns whether {@code arithmetic} maps some terminating decimal to a {@link Fraction}. */
  static boolean canYieldFraction(Arithmetic arithmetic) {
    return arithmetic.resultType() == ValueType.DECIMAL
        && ((arithmetic.operator() == ArithmeticOperator.DIVIDE && arithmetic.operandFirst())
            || evaluateArithmetic(arithmetic, 1L) instanceof Fraction);
  }

  private static @Nullable Object lookUpCode(CodeList codeList, Object input) {
    for (int codeIndex = 0; codeIndex < codeList.codes().size(); codeIndex++) {
      Code code = codeList.codes().get(codeIndex);
      if (code.input().equals(input)) {
        return code.output();
      }
    }
    return codeList.otherwise();
  }

  private static Domain findCodePreimage(CodeList codeList, Domain domain) {
    boolean includesUnlisted = domain.contains(codeList.otherwise());
    List<Object> exceptions = new ArrayList<>();
    for (int codeIndex = 0; codeIndex < codeList.codes().size(); codeIndex++) {
      Code code = codeList.codes().get(codeIndex);
      if (domain.contains(code.output()) != includesUnlisted) {
        exceptions.add(code.input());
      }
    }
    Domain listed = Domain.ofPoints(exceptions);
    return includesUnlisted ? listed.complementValues() : listed;
  }

  private static @Nullable Arithmetic invertArithmetic(Arithmetic arithmetic) {
    ArithmeticOperator operator = arithmetic.operator();
    boolean scales =
        operator == ArithmeticOperator.MULTIPLY || operator == ArithmeticOperator.DIVIDE;
    if (scales && arithmetic.operand().equals(0L)) {
      return null;
    }
    boolean selfInverse =
        arithmetic.operandFirst()
            && (operator == ArithmeticOperator.SUBTRACT || operator == ArithmeticOperator.DIVIDE);
    ArithmeticOperator opposite =
        switch (operator) {
          case ADD -> ArithmeticOperator.SUBTRACT;
          case SUBTRACT -> ArithmeticOperator.ADD;
          case MULTIPLY -> ArithmeticOperator.DIVIDE;
          case DIVIDE -> ArithmeticOperator.MULTIPLY;
        };
    return new Arithmetic(
        selfInverse ? operator : opposite, arithmetic.operand(), selfInverse, ValueType.DECIMAL);
  }

  private static @Nullable Object evaluateArithmetic(Arithmetic arithmetic, Object argument) {
    Object result = FractionalMap.ofArithmetic(arithmetic).mapNumber(argument);
    return arithmetic.resultType() == ValueType.DECIMAL || result instanceof Long ? result : null;
  }
}
