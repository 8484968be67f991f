package org.peerquery.sql;

import static org.peerquery.sql.Operand.createCall;
import static org.peerquery.sql.SqlErrors.createInvalid;
import static org.peerquery.sql.SqlErrors.quoteExcerpt;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.peerquery.model.Expression;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.OneWay;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/** Type-checks the functions that return text: templates, concatenation and one-way functions. */
final class TextFunctionBinder {
  private final ExpressionBinder expressions;

  /** {@code expressions} binds the arguments. */
  TextFunctionBinder(ExpressionBinder expressions) {
    this.expressions = expressions;
  }

  Operand bindFormatText(Syntax.Call call) {
    List<String> segments = bindTemplate(call);
    call.requireArgumentCount(segments.size(), "(template, one value for each {})");
    return createCall(
        call,
        new ValueFunction.FormatText(segments),
        call.arguments().stream().skip(1).map(this::bindAsText).toList(),
        ValueType.TEXT);
  }

  Operand bindParseText(Syntax.Call call) {
    call.requireArgumentCount(3, "(template, text, index)");
    List<String> segments = bindTemplate(call);
    Expression text =
        expressions
            .bindValue(call.arguments().get(1))
            .convertTo(ValueType.TEXT, "argument 2 of PARSE_TEXT");
    long index =
        (Long)
            expressions
                .bindValue(call.arguments().get(2))
                .requireConstant(ValueType.INTEGER, "the index of PARSE_TEXT");
    if (index < 1 || index >= segments.size()) {
      throw createInvalid(
          call.line(),
          "the index "
              + index
              + " of PARSE_TEXT names no placeholder; use 1 to "
              + (segments.size() - 1));
    }
    return createCall(
        call,
        new ValueFunction.ParseText(segments, (int) index - 1),
        List.of(text),
        ValueType.TEXT);
  }

  Operand bindConcatenation(Syntax.Call call) {
    List<Expression> parts = call.arguments().stream().map(this::bindAsText).toList();
    List<Expression> variables =
        parts.stream().filter(part -> !(part instanceof Expression.Literal(String _))).toList();
    if (variables.size() != 1) {
      return createCall(call, OneWay.CONCAT, parts, ValueType.TEXT);
    }
    int variableIndex = parts.indexOf(variables.getFirst());
    List<String> segments =
        List.of(
            joinLiterals(parts.subList(0, variableIndex)),
            joinLiterals(parts.subList(variableIndex + 1, parts.size())));
    return createCall(call, new ValueFunction.FormatText(segments), variables, ValueType.TEXT);
  }

  Operand bindOneWay(
      Syntax.Call call, OneWay function, List<ValueType> argumentTypes, String signature) {
    call.requireArgumentCount(argumentTypes.size(), signature);
    List<Expression> arguments = new ArrayList<>();
    for (int index = 0; index < argumentTypes.size(); index++) {
      arguments.add(
          expressions
              .bindValue(call.arguments().get(index))
              .convertTo(
                  argumentTypes.get(index), "argument " + (index + 1) + " of " + call.name()));
    }
    Operand result = createCall(call, function, arguments, ValueType.TEXT);
    if (function == OneWay.REPLACE
        && result.expression() instanceof Expression.Literal(String replaced)
        && arguments.getFirst() instanceof Expression.Literal(String original)
        && replaced.length() > Math.max(original.length(), SqlLimits.MAX_REPLACED_LITERAL_LENGTH)) {
      throw SqlErrors.createLimitExceeded(
          call.line(),
          "the length to which REPLACE grows a literal",
          SqlLimits.MAX_REPLACED_LITERAL_LENGTH,
          "write the resulting text");
    }
    return result;
  }

  private Expression bindAsText(Syntax syntax) {
    Operand operand = expressions.bindValue(syntax);
    return (operand.type() == ValueType.TEXT ? operand : operand.castTo(ValueType.TEXT))
        .expression();
  }

  private List<String> bindTemplate(Syntax.Call call) {
    String template =
        call.arguments().isEmpty()
            ? ""
            : (String)
                expressions
                    .bindValue(call.arguments().getFirst())
                    .requireConstant(ValueType.TEXT, "the template of " + call.name());
    List<String> segments = List.of(template.split("\\{}", -1));
    if (segments.size() < 2) {
      throw createInvalid(
          call.line(),
          "the template "
              + quoteExcerpt(template)
              + " of "
              + call.name()
              + " has no placeholder; write {} for each part, as in '{}, {}'");
    }
    return segments;
  }

  private static String joinLiterals(List<Expression> literals) {
    return Values.normalizeText(
        literals.stream()
            .map(part -> String.valueOf(((Expression.Literal) part).value()))
            .collect(Collectors.joining()));
  }
}
