package org.peerquery.sql;

import static org.peerquery.sql.ParserNodes.createUnsupportedNode;
import static org.peerquery.sql.ParserNodes.findLine;
import static org.peerquery.sql.ParserNodes.requireSameSql;
import static org.peerquery.sql.SqlErrors.createUncertain;
import static org.peerquery.sql.SqlErrors.createUnsupported;
import static org.peerquery.sql.SqlErrors.quoteExcerpt;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.CaseExpression;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.DoubleValue;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.HexValue;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.NullValue;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.TrimFunction;
import net.sf.jsqlparser.expression.WhenClause;
import net.sf.jsqlparser.expression.operators.arithmetic.Concat;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.LikeExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.expression.operators.relational.SupportsOldOracleJoinSyntax;
import net.sf.jsqlparser.statement.select.Select;
import org.peerquery.model.ValueType;

/**
 * Translates JSqlParser's expressions to {@link Syntax}, and refuses every other node or modifier.
 */
final class ExpressionReader {
  private static final Set<String> BINARY_OPERATORS =
      Set.of("AND", "OR", "||", "+", "-", "*", "/", "=", "<>", "!=", "<", "<=", ">", ">=");
  private static final Set<String> UNCERTAIN_FUNCTIONS =
      Set.of(
          "COALESCE",
          "IFNULL",
          "NVL",
          "ISNULL",
          "SUM",
          "AVG",
          "TOTAL",
          "GROUP_CONCAT",
          "STRING_AGG",
          "ARRAY_AGG");

  private int depth;

  private ExpressionReader() {}

  static Syntax readExpression(Expression node, int enclosingLine) {
    return new ExpressionReader().readOperand(node, enclosingLine);
  }

  private Syntax readOperand(Expression node, int enclosingLine) {
    int line = findLine(node, enclosingLine);
    if (++depth > SqlLimits.MAX_EXPRESSION_DEPTH) {
      throw SqlErrors.createLimitExceeded(
          line, "the depth of the expression", SqlLimits.MAX_EXPRESSION_DEPTH, "simplify it");
    }
    Syntax syntax = readNode(node, line);
    depth--;
    return syntax;
  }

  private Syntax readNode(Expression node, int line) {
    if (node instanceof SupportsOldOracleJoinSyntax oracle
        && (oracle.getOldOracleJoinSyntax() != 0 || oracle.getOraclePriorPosition() != 0)) {
      throw createUnsupportedNode(node, line);
    }
    return switch (node) {
      case SignedExpression signed -> readSigned(signed, line);
      case ParenthesedExpressionList<?> list when list.size() == 1 ->
          readOperand(list.getFirst(), line);
      case Function function -> readFunction(function, line);
      case TrimFunction trim
          when trim.getTrimSpecification() == null
              && trim.getFromExpression() == null
              && trim.getExpression() != null ->
          createCall("TRIM", List.of(trim.getExpression()), line);
      case CastExpression cast -> readCast(cast, line);
      case CaseExpression codeList -> readCase(codeList, line);
      case NotExpression not -> createCall("NOT", List.of(not.getExpression()), line);
      case IsNullExpression test -> {
        if (!test.isNot() && !test.isUseNotNull()) {
          throw createUncertain(findLine(test.getLeftExpression(), line), "IS NULL");
        }
        yield createCall(
            "IS NOT NULL",
            List.of(test.getLeftExpression()),
            findLine(test.getLeftExpression(), line));
      }
      case Between range when !range.isUsingSymmetric() ->
          negateIf(
              range.isNot(),
              createCall(
                  "BETWEEN",
                  List.of(
                      range.getLeftExpression(),
                      range.getBetweenExpressionStart(),
                      range.getBetweenExpressionEnd()),
                  findLine(range.getLeftExpression(), line)));
      case InExpression in when !in.isGlobal() -> readIn(in, line);
      case LikeExpression like -> readLike(like, line);
      case BinaryExpression binary when BINARY_OPERATORS.contains(binary.getStringExpression()) ->
          readOperatorChain(binary, line);
      case Select _ ->
          throw createUnsupported(
              line, "subqueries are not supported; write a JOIN, or a view in peer.yaml");
      case HexValue _ ->
          throw SqlErrors.createInvalid(line, "ESCAPE must follow the pattern of LIKE or ILIKE");
      default -> LeafReader.readLeaf(node, line);
    };
  }

  private Syntax createCall(String name, List<? extends Expression> arguments, int line) {
    List<Syntax> operands = new ArrayList<>(arguments.size());
    for (Expression argument : arguments) {
      operands.add(readOperand(argument, line));
    }
    return new Syntax.Call(name, List.copyOf(operands), line);
  }

  private static Syntax negateIf(boolean negated, Syntax condition) {
    return negated ? new Syntax.Call("NOT", List.of(condition), condition.line()) : condition;
  }

  /** Reads a left-deep chain of one associative operator as one call. */
  private Syntax readOperatorChain(BinaryExpression binary, int line) {
    String operator = binary.getStringExpression();
    boolean isAssociative =
        operator.equals("AND") || operator.equals("OR") || operator.equals("||");
    List<Expression> operands = new ArrayList<>(List.of(binary.getRightExpression()));
    Expression left = binary.getLeftExpression();
    while (isAssociative
        && left instanceof BinaryExpression inner
        && inner.getStringExpression().equals(operator)) {
      operands.add(inner.getRightExpression());
      left = inner.getLeftExpression();
    }
    operands.add(left);
    return createCall(operator.equals("!=") ? "<>" : operator, operands.reversed(), line);
  }

  private Syntax readSigned(SignedExpression signed, int line) {
    Expression operand = signed.getExpression();
    String sign = String.valueOf(signed.getSign());
    return operand instanceof LongValue || operand instanceof DoubleValue
        ? LeafReader.readNumber(operand, sign, line)
        : new Syntax.Call(
            sign,
            List.of(new Syntax.Constant(0L, ValueType.INTEGER, line), readOperand(operand, line)),
            line);
  }

  private Syntax readFunction(Function function, int line) {
    String name = function.getName().toUpperCase(Locale.ROOT);
    if (UNCERTAIN_FUNCTIONS.contains(name)) {
      throw createUncertain(line, name);
    }
    List<? extends Expression> arguments =
        function.getParameters() == null ? List.of() : function.getParameters();
    boolean countsDistinct = name.equals("COUNT") && function.isDistinct();
    requireSameSql(
        function,
        new Function()
            .withName(function.getName())
            .withParameters(function.getParameters())
            .withDistinct(countsDistinct),
        line,
        name + "(argument, ...)");
    if (name.equals("SEARCH")
        && arguments.size() >= 2
        && arguments.getFirst() instanceof ParenthesedExpressionList<?> columns) {
      List<Syntax> operands = new ArrayList<>();
      operands.add(createCall(ConditionBinder.COLUMN_LIST, columns, line));
      arguments.stream().skip(1).forEach(argument -> operands.add(readOperand(argument, line)));
      return new Syntax.Call(name, operands, line);
    }
    return createCall(countsDistinct ? AggregationBinder.COUNT_DISTINCT : name, arguments, line);
  }

  private Syntax readCast(CastExpression cast, int line) {
    if (cast.getColDataType() == null) {
      throw createUnsupportedNode(cast, line);
    }
    String typeName = cast.getColDataType().toString();
    ValueType type = CastTypes.findType(typeName);
    if (type == null) {
      throw createUnsupported(
          line,
          "the type "
              + quoteExcerpt(typeName)
              + " is not supported; cast to TEXT, INTEGER, DECIMAL, DATE, PERIOD or BOOLEAN, without a length or precision");
    }
    if (cast.getFormat() != null
        || (cast.keyword != null
            && !cast.keyword.isEmpty()
            && !cast.keyword.equalsIgnoreCase("CAST"))) {
      throw createUnsupportedNode(cast, line);
    }
    return new Syntax.Cast(readOperand(cast.getLeftExpression(), line), type, line);
  }

  private Syntax readCase(CaseExpression codeList, int line) {
    if (codeList.getSwitchExpression() == null) {
      throw createUnsupported(
          line,
          "CASE WHEN condition is not supported; write CASE column WHEN literal THEN literal ... END, or one rule for each condition");
    }
    List<Expression> operands = new ArrayList<>(List.of(codeList.getSwitchExpression()));
    for (WhenClause clause : codeList.getWhenClauses()) {
      operands.add(clause.getWhenExpression());
      operands.add(clause.getThenExpression());
    }
    operands.add(
        codeList.getElseExpression() == null ? new NullValue() : codeList.getElseExpression());
    return createCall("CASE", operands, line);
  }

  private Syntax readIn(InExpression in, int line) {
    if (in.getRightExpression() instanceof Select && in.isNot()) {
      throw createUncertain(line, "NOT IN with a subquery");
    }
    if (!(in.getRightExpression() instanceof ParenthesedExpressionList<?> values)
        || values.isEmpty()) {
      throw createUnsupported(
          line,
          "IN needs a list of literals or parameters, not "
              + quoteExcerpt(in.getRightExpression())
              + "; write a subquery as a JOIN");
    }
    List<Expression> operands = new ArrayList<>(List.of(in.getLeftExpression()));
    operands.addAll(values);
    return negateIf(in.isNot(), createCall("IN", operands, line));
  }

  private Syntax readLike(LikeExpression like, int line) {
    String keyword = like.getLikeKeyWord().name();
    if (like.isUseBinary() || !(keyword.equals("LIKE") || keyword.equals("ILIKE"))) {
      throw createUnsupportedNode(like, line);
    }
    List<Expression> operands =
        new ArrayList<>(List.of(like.getLeftExpression(), like.getRightExpression()));
    if (like.getEscape() != null) {
      operands.add(like.getEscape());
    } else {
      // TokenScreen rewrites ESCAPE to a hexadecimal operand of a left-deep concatenation.
      Expression remaining = like.getRightExpression();
      Expression escape = null;
      while (remaining instanceof Concat concat) {
        remaining = concat.getLeftExpression();
        Expression operand = concat.getRightExpression();
        if (operand instanceof HexValue && escape != null) {
          operands.set(1, remaining);
          operands.add(escape);
          break;
        }
        escape = escape == null ? operand : new Concat(operand, escape);
      }
    }
    return negateIf(like.isNot(), createCall(keyword, operands, line));
  }
}
