package org.peerquery.sql;

import static org.peerquery.sql.SqlErrors.createError;
import static org.peerquery.sql.SqlErrors.createInvalid;
import static org.peerquery.sql.SqlErrors.quoteExcerpt;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Functions;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Expression;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/**
 * A bound expression with what type checking needs to know about it.
 *
 * @param local whether it is a bare local column
 * @param name the column, function or parameter, for error messages
 */
record Operand(
    Expression expression, ValueType type, boolean local, Origin origin, String name, int line) {
  enum Origin {
    LITERAL,
    PARAMETER,
    COLUMN,
    FUNCTION
  }

  static Operand createLiteral(@Nullable Object value, ValueType type, int line) {
    return new Operand(
        new Expression.Literal(value), type, false, Origin.LITERAL, "the literal", line);
  }

  /** Returns a literal if an argument is NULL or all arguments are literals. */
  static Operand createCall(
      String name, ValueFunction function, List<Expression> arguments, ValueType type, int line) {
    List<Object> constants = new ArrayList<>();
    for (Expression argument : arguments) {
      if (argument instanceof Expression.Literal literal) {
        Object value = literal.value();
        if (value == null) {
          return createLiteral(null, type, line);
        }
        constants.add(value);
      }
    }
    return constants.size() == arguments.size()
        ? createLiteral(Functions.applyFunction(function, constants), type, line)
        : new Operand(
            new Expression.Call(function, arguments), type, false, Origin.FUNCTION, name, line);
  }

  static Operand createCall(
      Syntax.Call call, ValueFunction function, List<Expression> arguments, ValueType type) {
    return createCall(
        Character.isLetter(call.name().charAt(0))
            ? call.name() + "(...)"
            : "(... " + call.name() + " ...)",
        function,
        arguments,
        type,
        call.line());
  }

  Operand withName(String newName) {
    return new Operand(expression, type, local, origin, newName, line);
  }

  boolean isConstant() {
    return expression instanceof Expression.Literal;
  }

  boolean isNull() {
    return expression instanceof Expression.Literal literal && literal.value() == null;
  }

  /** Returns whether this is a text parameter such as "10.0" or "1e1", as a form sends it. */
  boolean isParameterSpelledAsDecimal() {
    return origin == Origin.PARAMETER
        && expression instanceof Expression.Literal(String text)
        && ValueConverter.isNumberSpelling(text)
        && text.chars().anyMatch(character -> ".eE".indexOf(character) >= 0);
  }

  boolean isNumeric() {
    return type == ValueType.INTEGER || type == ValueType.DECIMAL;
  }

  /** Returns whether values of both operands can be equal without a conversion. */
  boolean isComparableWith(Operand other) {
    return type == other.type || (isNumeric() && other.isNumeric());
  }

  /** Returns this constant's value in {@code targetType}, the type of {@code targetName}. */
  @Nullable Object convertConstant(ValueType targetType, String targetName) {
    if (!(expression instanceof Expression.Literal literal)) {
      throw SqlErrors.createUnsupported(
          line,
          targetName
              + " needs a literal or a parameter here, not "
              + name
              + "; combine columns in a view in peer.yaml");
    }
    Object value = literal.value();
    if (value == null) {
      return null;
    }
    Object converted = ValueConverter.convertValue(value, targetType);
    if (converted == null) {
      String example =
          switch (targetType) {
            case TEXT -> "'text'";
            case INTEGER -> "1793 (64 bits)";
            case DECIMAL -> "12.5";
            case DATE -> "'1793-07-23'";
            case PERIOD -> "'1793', '1793-06', '1793-06-05', '1792/1793-06' or '1793/..'";
            case BOOLEAN -> "TRUE or FALSE";
          };
      throw createError(
          origin == Origin.PARAMETER ? ErrorCode.INVALID_PARAMETER : ErrorCode.INVALID_SQL,
          line,
          name
              + " "
              + quoteExcerpt(Values.formatValue(value))
              + " does not convert to "
              + targetType.getWireName()
              + ", the type of "
              + targetName
              + "; write a value such as "
              + example);
    }
    return converted;
  }

  Object requireConstant(ValueType targetType, String targetName) {
    Object value = convertConstant(targetType, targetName);
    if (value == null) {
      throw createInvalid(
          line, targetName + " cannot be NULL; write a value of type " + targetType.getWireName());
    }
    return value;
  }

  /** Returns this operand in {@code targetType}. Only constants and numbers convert implicitly. */
  Expression convertTo(ValueType targetType, String targetName) {
    if (isConstant()) {
      return new Expression.Literal(convertConstant(targetType, targetName));
    }
    // An integer has the same representation as a decimal, and a plain copy keeps keys.
    if (type == targetType || (type == ValueType.INTEGER && targetType == ValueType.DECIMAL)) {
      return expression;
    }
    if (type == ValueType.DECIMAL && targetType == ValueType.INTEGER) {
      return new Expression.Call(new ValueFunction.Cast(type, targetType), List.of(expression));
    }
    throw createTypeMismatch(targetType, targetName);
  }

  /** Returns this operand as text that {@code targetName} reads as a period. */
  Expression spellPeriod(String targetName) {
    if (isConstant()) {
      return convertTo(ValueType.PERIOD, targetName);
    }
    return switch (type) {
      case TEXT, PERIOD -> expression;
      case DATE, INTEGER -> castTo(ValueType.TEXT).expression;
      case DECIMAL, BOOLEAN ->
          throw createTypeError(targetName, "needs a period, a text, a date or an integer year");
    };
  }

  /** Returns {@code CAST(this AS targetType)}. */
  Operand castTo(ValueType targetType) {
    if (type == ValueType.PERIOD
        && targetType != ValueType.DECIMAL
        && targetType != ValueType.BOOLEAN) {
      // The canonical spelling 0950 is not that of an integer.
      Operand text =
          targetType == ValueType.INTEGER
              ? createCall(
                  "CAST(...)",
                  ValueFunction.PeriodFunction.WHOLE_YEAR,
                  List.of(expression),
                  ValueType.TEXT,
                  line)
              : new Operand(expression, ValueType.TEXT, local, origin, name, line);
      return text.castTo(targetType);
    }
    if (targetType == ValueType.PERIOD) {
      return createCall(
          "CAST(...)",
          ValueFunction.PeriodFunction.PERIOD,
          List.of(spellPeriod("CAST to PERIOD")),
          targetType,
          line);
    }
    // A value function turns a key into NULL, and does so even when the type stays the same.
    if (type == targetType && type == ValueType.DECIMAL) {
      return createCall(
          "CAST(...)",
          new ValueFunction.Arithmetic(ValueFunction.ArithmeticOperator.MULTIPLY, 1L, false, type),
          List.of(expression),
          type,
          line);
    }
    if (type == targetType) {
      return type == ValueType.TEXT
          ? createCall(
              "CAST(...)",
              new ValueFunction.FormatText(List.of("", "")),
              List.of(expression),
              type,
              line)
          : castTo(ValueType.TEXT).castTo(type);
    }
    boolean isNumericCast =
        isNumeric() && (targetType == ValueType.INTEGER || targetType == ValueType.DECIMAL);
    if (!isNumericCast && type != ValueType.TEXT && targetType != ValueType.TEXT) {
      throw SqlErrors.createUnsupported(
          line,
          name
              + " cannot be cast from "
              + type.getWireName()
              + " to "
              + targetType.getWireName()
              + "; use CASE, or cast to TEXT first");
    }
    return createCall(
        "CAST(...)",
        new ValueFunction.Cast(type, targetType),
        List.of(expression),
        targetType,
        line);
  }

  PeerQueryException createTypeMismatch(ValueType targetType, String targetName) {
    return createTypeError(
        targetName,
        "has type "
            + targetType.getWireName()
            + "; write CAST("
            + name
            + " AS "
            + targetType
            + ")");
  }

  private PeerQueryException createTypeError(String targetName, String requirement) {
    return createInvalid(
        line, name + " has type " + type.getWireName() + ", but " + targetName + " " + requirement);
  }
}
