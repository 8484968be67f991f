package org.peerquery.sql;

import static org.peerquery.sql.SqlErrors.createInvalid;
import static org.peerquery.sql.SqlErrors.createUncertain;
import static org.peerquery.sql.SqlErrors.createUnsupported;
import static org.peerquery.sql.SqlErrors.quoteExcerpt;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.peerquery.logic.SearchPattern;
import org.peerquery.logic.WordPattern;
import org.peerquery.model.Column;
import org.peerquery.model.Condition;
import org.peerquery.model.Condition.ComparisonOperator;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.Expression;
import org.peerquery.model.Expressions;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/** Resolves and type-checks the conditions of {@code ON} and {@code WHERE}. */
final class ConditionBinder {
  /** The name of the {@link Syntax.Call} for the parenthesized columns of {@code SEARCH}. */
  static final String COLUMN_LIST = "(...)";

  private static final Condition FALSE = new Condition.Or(List.of());

  private final ExpressionBinder expressions;
  private int negationDepth;

  ConditionBinder(ExpressionBinder expressions) {
    this.expressions = expressions;
  }

  Condition bindCondition(Syntax syntax) {
    if (!(syntax instanceof Syntax.Call call)) {
      return bindBooleanValue(syntax);
    }
    List<Syntax> arguments = call.arguments();
    return switch (call.name()) {
      case "AND" -> new Condition.And(arguments.stream().map(this::bindCondition).toList());
      case "OR" -> new Condition.Or(arguments.stream().map(this::bindCondition).toList());
      case "NOT" -> {
        negationDepth++;
        Condition operand = bindCondition(arguments.getFirst());
        negationDepth--;
        yield new Condition.Not(operand);
      }
      case "IS NOT NULL" -> bindNotNull(call);
      case "=", "<>", "<", "<=", ">", ">=" ->
          bindComparison(arguments.getFirst(), call.name(), arguments.getLast());
      case "BETWEEN" ->
          new Condition.And(
              List.of(
                  bindComparison(arguments.getFirst(), ">=", arguments.get(1)),
                  bindComparison(arguments.getFirst(), "<=", arguments.getLast())));
      case "MATCH" -> bindMatch(call);
      case "SEARCH" -> bindSearch(call);
      case "OVERLAPS" -> bindOverlaps(call);
      case "IN" -> bindIn(arguments);
      case "LIKE", "ILIKE" -> bindLike(call);
      default -> bindBooleanValue(call);
    };
  }

  /**
   * Returns a stand-in for a comparison with NULL. Only true rows are kept, so unknown acts as
   * false under an even number of negations and as true under an odd number.
   */
  private Condition createUnknown() {
    return negationDepth % 2 == 0 ? FALSE : Condition.TRUE;
  }

  private Condition bindBooleanValue(Syntax syntax) {
    Operand operand = expressions.bindValue(syntax);
    if (operand.type() != ValueType.BOOLEAN && !operand.isNull()) {
      throw createInvalid(
          syntax.line(), operand.name() + " is not a condition; compare it with a value");
    }
    return compareWithConstant(
        operand,
        ComparisonOperator.EQUAL,
        Operand.createLiteral(true, ValueType.BOOLEAN, syntax.line()));
  }

  private Condition bindNotNull(Syntax.Call call) {
    if (negationDepth > 0) {
      throw createUncertain(call.line(), "NOT around IS NOT NULL");
    }
    Operand operand = expressions.bindValue(call.arguments().getFirst());
    return operand.isNull()
        ? FALSE
        : operand.isConstant() ? Condition.TRUE : new Condition.NotNull(operand.expression());
  }

  private Condition bindComparison(Syntax leftSyntax, String symbol, Syntax rightSyntax) {
    Operand left = expressions.bindValue(leftSyntax);
    Operand right = expressions.bindValue(rightSyntax);
    if (!left.isConstant() && !right.isConstant()) {
      return bindEquality(left, symbol, right);
    }
    boolean swapped = !right.isConstant();
    ComparisonOperator operator =
        switch (symbol) {
          case "=" -> ComparisonOperator.EQUAL;
          case "<>" -> ComparisonOperator.NOT_EQUAL;
          case "<" -> swapped ? ComparisonOperator.GREATER : ComparisonOperator.LESS;
          case "<=" ->
              swapped ? ComparisonOperator.GREATER_OR_EQUAL : ComparisonOperator.LESS_OR_EQUAL;
          case ">" -> swapped ? ComparisonOperator.LESS : ComparisonOperator.GREATER;
          default ->
              swapped ? ComparisonOperator.LESS_OR_EQUAL : ComparisonOperator.GREATER_OR_EQUAL;
        };
    return swapped
        ? compareWithConstant(right, operator, left)
        : compareWithConstant(left, operator, right);
  }

  private Condition compareWithConstant(
      Operand operand, ComparisonOperator operator, Operand constant) {
    if (operand.isNull() || constant.isNull()) {
      return createUnknown();
    }
    if (operator != ComparisonOperator.EQUAL
        && operator != ComparisonOperator.NOT_EQUAL
        && (operand.type() == ValueType.PERIOD || constant.type() == ValueType.PERIOD)) {
      throw createUnsupported(
          operand.line(),
          "a period cannot be compared with <, > or BETWEEN; write OVERLAPS("
              + operand.name()
              + ", '1793/1795') for the rows that can lie in a period, or compare PERIOD_START or PERIOD_END with a date");
    }
    if (!operand.isConstant()) {
      return new Condition.Compare(
          operand.expression(), operator, constant.requireConstant(operand.type(), operand.name()));
    }
    ValueType type =
        operand.isNumeric() || constant.isNumeric()
            ? ValueType.DECIMAL
            : operand.type() == ValueType.TEXT ? constant.type() : operand.type();
    int order =
        Values.compareValues(
            operand.requireConstant(type, constant.name()),
            constant.requireConstant(type, operand.name()));
    boolean holds =
        switch (operator) {
          case EQUAL -> order == 0;
          case NOT_EQUAL -> order != 0;
          case LESS -> order < 0;
          case LESS_OR_EQUAL -> order <= 0;
          case GREATER -> order > 0;
          case GREATER_OR_EQUAL -> order >= 0;
        };
    return holds ? Condition.TRUE : FALSE;
  }

  private Condition bindEquality(Operand left, String symbol, Operand right) {
    int line = left.line();
    String comparison = left.name() + " " + symbol + " " + right.name();
    if (!symbol.equals("=")) {
      throw createUnsupported(
          line,
          comparison
              + " is not supported: two columns can be compared only with =; compare with a literal, or use a view in peer.yaml");
    }
    if (negationDepth > 0) {
      throw createUncertain(line, "NOT around " + comparison);
    }
    if (left.local() != right.local()) {
      throw createInvalid(
          line,
          "the local column "
              + (left.local() ? left : right).name()
              + " cannot be equated with the shared "
              + (left.local() ? right : left).name()
              + ", because a surrogate key means nothing outside its database; join on two local or two shared columns, or correct 'local' or 'shared' in peer.yaml");
    }
    if (!left.isComparableWith(right)) {
      throw left.createTypeMismatch(right.type(), right.name());
    }
    return new Condition.Equal(left.expression(), right.expression());
  }

  private Condition bindIn(List<Syntax> arguments) {
    Operand operand = expressions.bindValue(arguments.getFirst());
    List<Syntax> candidates = arguments.subList(1, arguments.size());
    if (operand.isConstant()) {
      return new Condition.Or(
          candidates.stream()
              .map(
                  candidate ->
                      compareWithConstant(
                          expressions.bindValue(candidate), ComparisonOperator.EQUAL, operand))
              .toList());
    }
    Set<Object> values = new LinkedHashSet<>();
    boolean hasNull = false;
    for (Syntax candidate : candidates) {
      Object value =
          expressions.bindValue(candidate).convertConstant(operand.type(), operand.name());
      if (value == null) {
        hasNull = true;
      } else {
        values.add(value);
      }
    }
    // With a NULL in the list, IN is never false.
    return hasNull && (values.isEmpty() || negationDepth % 2 == 1)
        ? createUnknown()
        : new Condition.In(operand.expression(), List.copyOf(values));
  }

  private Condition bindMatch(Syntax.Call call) {
    expressions.requireQuery("MATCH", call.line(), "use LIKE or ILIKE");
    call.requireArgumentCount(2, "(column, 'words')");
    Operand operand = expressions.bindValue(call.arguments().getFirst());
    String pattern =
        (String)
            expressions
                .bindValue(call.arguments().getLast())
                .convertConstant(ValueType.TEXT, "the pattern of MATCH");
    if (pattern == null || operand.isNull()) {
      return createUnknown();
    }
    if (operand.isConstant()) {
      throw createUnsupported(
          call.line(), "MATCH needs a column as its first argument; write MATCH(column, 'words')");
    }
    checkPatternSize(
        call, pattern, text -> WordPattern.parsePattern(text, /* negated= */ false).words().size());
    return new Condition.Match(
        operand.convertTo(ValueType.TEXT, "the first argument of MATCH"), pattern);
  }

  private Condition bindSearch(Syntax.Call call) {
    expressions.requireQuery("SEARCH", call.line(), "use LIKE or ILIKE");
    boolean isRecordScoped = call.arguments().size() == 3;
    if (!isRecordScoped) {
      call.requireArgumentCount(2, "((column, ...), 'words')");
    }
    if (negationDepth > 0) {
      throw createUnsupported(
          call.line(), "NOT around SEARCH is not supported; exclude a word in its text, as -word");
    }
    Syntax first = call.arguments().getFirst();
    Set<Expression> operands = new LinkedHashSet<>();
    for (Syntax column :
        first instanceof Syntax.Call list && list.name().equals(COLUMN_LIST)
            ? list.arguments()
            : List.of(first)) {
      Operand operand = expressions.bindValue(column);
      if (operand.isConstant()) {
        throw createUnsupported(
            call.line(),
            "SEARCH needs columns as its first argument; write SEARCH((column, ...), 'words')");
      }
      operands.add(operand.convertTo(ValueType.TEXT, "a column of SEARCH"));
    }
    if (operands.isEmpty()) {
      throw createInvalid(
          call.line(), "SEARCH has no column; write SEARCH((column, ...), 'words')");
    }
    if (operands.size() > SqlLimits.MAX_SEARCHED_COLUMNS) {
      throw SqlErrors.createLimitExceeded(
          call.line(),
          "the number of columns of SEARCH",
          SqlLimits.MAX_SEARCHED_COLUMNS,
          "list fewer");
    }
    Object value =
        expressions
            .bindValue(call.arguments().get(1))
            .convertConstant(ValueType.TEXT, "the pattern of SEARCH");
    String text = value == null ? "" : (String) value;
    checkPatternSize(call, text, each -> SearchPattern.parsePattern(each).countWords());
    List<Expression> columns = List.copyOf(operands);
    Scope scope = expressions.getScope();
    List<Expression> records = new ArrayList<>();
    List<Expression> distinguishingCells = new ArrayList<>();
    if (isRecordScoped) {
      if (!(call.arguments().getLast() instanceof Syntax.ColumnName alias)
          || alias.table() != null
          || scope.findFromIndex(alias.column(), call.line()) != 0) {
        throw createInvalid(
            call.line(),
            "the third argument of SEARCH must be the name or alias of the first table in FROM, whose records it searches");
      }
      records.add(RecordFunctionBinder.createRecordColumn(scope, 0));
    } else if (columns.size() > 1 && SearchPattern.parsePattern(text).hasExclusions()) {
      for (int fromIndex : Expressions.listFromIndexes(columns)) {
        records.add(RecordFunctionBinder.createRecordColumn(scope, fromIndex));
        distinguishingCells.addAll(listDistinguishingCells(scope.getTable(fromIndex), fromIndex));
      }
      distinguishingCells.removeAll(columns);
    }
    return new Condition.Search(
        columns,
        records,
        distinguishingCells,
        text,
        isRecordScoped ? Condition.Search.Mode.RECORD : Condition.Search.Mode.ROW);
  }

  /**
   * Lists the shared columns of a table whose rows are parts of a record, such as its persons. In
   * another table, a differing cell more likely shows a path that converts it.
   */
  private static List<Expression> listDistinguishingCells(Table table, int fromIndex) {
    boolean holdsParts =
        table.primaryKey().size() > 1
            || !table.getRecordKey().equals(table.primaryKey())
            || (table.primaryKey().isEmpty() && table.columns().stream().anyMatch(Column::local));
    return IntStream.range(0, holdsParts ? table.columns().size() : 0)
        .filter(index -> !table.columns().get(index).local())
        .<Expression>mapToObj(index -> new Expression.ColumnRef(fromIndex, index))
        .toList();
  }

  private static void checkPatternSize(
      Syntax.Call call, String pattern, ToIntFunction<String> wordCounter) {
    if (pattern.length() > SqlLimits.MAX_WORD_PATTERN_LENGTH) {
      throw SqlErrors.createLimitExceeded(
          call.line(),
          "the length of the pattern of " + call.name(),
          SqlLimits.MAX_WORD_PATTERN_LENGTH,
          "search for fewer words");
    }
    if (wordCounter.applyAsInt(pattern) > SqlLimits.MAX_PATTERN_WORDS) {
      throw SqlErrors.createLimitExceeded(
          call.line(),
          "the number of words in the pattern of " + call.name(),
          SqlLimits.MAX_PATTERN_WORDS,
          "search for fewer");
    }
  }

  private Condition bindOverlaps(Syntax.Call call) {
    expressions.requireQuery(
        "OVERLAPS", call.line(), "compare PERIOD_START or PERIOD_END with a date");
    call.requireArgumentCount(2, "(column, '1793')");
    Operand operand = expressions.bindValue(call.arguments().getFirst());
    Object spelling =
        expressions
            .bindValue(call.arguments().getLast())
            .convertConstant(ValueType.PERIOD, "the second argument of OVERLAPS");
    if (spelling == null || operand.isNull()) {
      return createUnknown();
    }
    if (operand.isConstant()) {
      throw createUnsupported(
          call.line(),
          "OVERLAPS needs a column as its first argument; write OVERLAPS(column, '1793')");
    }
    DatePeriod period = Objects.requireNonNull(DatePeriod.parsePeriod((String) spelling));
    if (operand.type() != ValueType.DATE && operand.type() != ValueType.INTEGER) {
      return new Condition.Overlaps(operand.spellPeriod("the first argument of OVERLAPS"), period);
    }
    List<Condition> bounds = new ArrayList<>();
    Object low = period.findLowBound(operand.type());
    if (low != null) {
      bounds.add(
          new Condition.Compare(operand.expression(), ComparisonOperator.GREATER_OR_EQUAL, low));
    }
    Object high = period.findHighBound(operand.type());
    if (high != null) {
      bounds.add(
          new Condition.Compare(operand.expression(), ComparisonOperator.LESS_OR_EQUAL, high));
    }
    return operand.type() == ValueType.INTEGER
        ? restrictToYears(operand.expression(), bounds)
        : new Condition.And(bounds);
  }

  /** Returns the conjunction of {@code bounds}, which is unknown for an integer that is no year. */
  private Condition restrictToYears(Expression year, List<Condition> bounds) {
    Condition isYear =
        new Condition.And(
            List.of(
                new Condition.Compare(year, ComparisonOperator.GREATER_OR_EQUAL, 1L),
                new Condition.Compare(year, ComparisonOperator.LESS_OR_EQUAL, 9999L)));
    return createUnknown().equals(FALSE)
        ? new Condition.And(List.of(isYear, new Condition.And(bounds)))
        : new Condition.Or(List.of(new Condition.Not(isYear), new Condition.And(bounds)));
  }

  private Condition bindLike(Syntax.Call call) {
    List<Operand> arguments = call.arguments().stream().map(expressions::bindValue).toList();
    Operand operand = arguments.getFirst();
    Object pattern =
        arguments.get(1).convertConstant(ValueType.TEXT, "the pattern of " + call.name());
    if (pattern == null || operand.isNull()) {
      return createUnknown();
    }
    if (operand.isConstant()) {
      throw createUnsupported(
          call.line(),
          call.name() + " needs a column on its left; write column " + call.name() + " pattern");
    }
    int escape = -1;
    if (arguments.size() == 3) {
      String text = (String) arguments.getLast().requireConstant(ValueType.TEXT, "ESCAPE");
      if (text.codePointCount(0, text.length()) != 1) {
        throw createInvalid(
            call.line(),
            "ESCAPE "
                + quoteExcerpt(text)
                + " is not one character; write, for example, ESCAPE '!'");
      }
      escape = text.codePointAt(0);
    }
    return new Condition.Like(
        operand.convertTo(ValueType.TEXT, "the operand of " + call.name()),
        rewritePattern((String) pattern, escape, call.line()),
        call.name().equals("ILIKE"));
  }

  /** Rewrites {@code pattern} from the code point {@code escape} (-1 for none) to a backslash. */
  private static String rewritePattern(String pattern, int escape, int line) {
    StringBuilder rewritten = new StringBuilder();
    boolean escaped = false;
    for (int codePoint : pattern.codePoints().toArray()) {
      if (!escaped && codePoint == escape) {
        escaped = true;
        continue;
      }
      if (codePoint == '\\' || (escaped && (codePoint == '%' || codePoint == '_'))) {
        rewritten.append('\\');
      }
      rewritten.appendCodePoint(codePoint);
      escaped = false;
    }
    if (escaped) {
      throw createInvalid(
          line,
          "the pattern "
              + quoteExcerpt(pattern)
              + " ends with its escape character; double that character to match it");
    }
    return rewritten.toString();
  }
}
