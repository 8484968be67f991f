package org.peerquery.postgres.catalog;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.peerquery.postgres.syntax.Token;

/** Translates the expressions of one {@link Scope}, with a method for each precedence level. */
final class ExpressionTranslator {
  private static final int MAX_NUMBER_LENGTH = 100;
  private static final Set<String> OTHER_OPERATORS =
      CatalogTranslator.splitWords("|| ~ !~ ~* !~* ~~ !~~ ~~* !~~* operator");
  private static final Set<String> FUNCTION_KEYWORDS =
      CatalogTranslator.splitWords("current_catalog current_schema current_user session_user");
  private static final Set<String> CODE_POINT_COLLATIONS = Set.of("default", "C", "POSIX");

  private final CatalogTranslator queries;
  private final TokenCursor cursor;
  private final Scope scope;

  ExpressionTranslator(CatalogTranslator queries, Scope scope) {
    this.queries = queries;
    this.cursor = queries.cursor;
    this.scope = scope;
  }

  Operand readExpression() {
    return cursor.readNested(
        () -> readJunction("or", () -> readJunction("and", this::readNegation)));
  }

  Operand readCondition() {
    return readExpression().convertTo(CatalogType.BOOLEAN);
  }

  List<Operand> readParenthesizedList() {
    return cursor.readParenthesized(() -> cursor.readList(this::readExpression));
  }

  private Operand readJunction(String keyword, Supplier<Operand> operandReader) {
    List<Operand> operands = new ArrayList<>();
    do {
      operands.add(operandReader.get());
    } while (cursor.skipKeywords(keyword));
    return operands.size() == 1
        ? operands.getFirst()
        : new Operand(
            operands.stream()
                .map(operand -> operand.convertTo(CatalogType.BOOLEAN).sql())
                .collect(Collectors.joining(" " + keyword + " ", "(", ")")),
            CatalogType.BOOLEAN);
  }

  private Operand readNegation() {
    return cursor.skipKeywords("not")
        ? Operators.negateCondition(cursor.readNested(this::readNegation))
        : readTest();
  }

  private Operand readTest() {
    Operand value = readComparison();
    while (Set.of("is", "isnull", "notnull").contains(cursor.getKeyword())) {
      String keyword = cursor.readToken().value();
      boolean isIs = keyword.equals("is");
      boolean isNegated = isIs ? cursor.skipKeywords("not") : keyword.equals("notnull");
      if (!isIs || cursor.skipKeywords("null")) {
        value = new Operand("(" + value.sql() + " IS NULL)", CatalogType.BOOLEAN);
      } else if (cursor.skipKeywords("distinct", "from")) {
        value = Operators.compareOperands("(%s IS NOT %s)", List.of(value, readComparison()));
      } else if (cursor.hasKeywords("true") || cursor.hasKeywords("false")) {
        value = Operators.compareOperands("(%s IS %s)", List.of(value, readPrimary()));
      } else {
        throw cursor.createSyntaxError();
      }
      value = isNegated ? Operators.negateCondition(value) : value;
    }
    return value;
  }

  private Operand readComparison() {
    Operand left = readPredicate();
    return Operators.COMPARISONS.contains(cursor.getKeyword())
        ? readRightSide(left, cursor.readToken().value(), this::readPredicate)
        : left;
  }

  private Operand readRightSide(Operand left, String symbol, Supplier<Operand> operandReader) {
    boolean isNegated = symbol.equals("<>") || symbol.equals("!=");
    if (!(isNegated
        ? cursor.skipKeywords("all")
        : symbol.equals("=") && cursor.skipKeywords("any"))) {
      return Operators.applyOperator(symbol, left, operandReader.get());
    }
    Operand test =
        queries.hasSubquery()
            ? readRowTest(left)
            : Operators.testArray(left, cursor.readParenthesized(this::readExpression));
    return isNegated ? Operators.negateCondition(test) : test;
  }

  private Operand readPredicate() {
    Operand value = readOtherOperators();
    boolean isNegated = cursor.skipKeywords("not");
    Operand test;
    if (cursor.skipKeywords("in")) {
      test =
          queries.hasSubquery()
              ? readRowTest(value)
              : Operators.testList(value, readParenthesizedList());
    } else if (cursor.skipKeywords("between")) {
      Operand low = readOtherOperators();
      cursor.requireKeywords("and");
      test =
          Operators.compareOperands(
              "(%s BETWEEN %s AND %s)", List.of(value, low, readOtherOperators()));
    } else if (cursor.hasKeywords("like") || cursor.hasKeywords("ilike")) {
      String symbol = cursor.readToken().value().equals("like") ? "~~" : "~~*";
      Operand pattern = readOtherOperators();
      if (cursor.skipKeywords("escape")) {
        pattern =
            queries.functions.createCall("like_escape", List.of(pattern, readOtherOperators()));
      }
      test = Operators.applyOperator(symbol, value, pattern);
    } else if (isNegated) {
      throw cursor.createSyntaxError();
    } else {
      return value;
    }
    return isNegated ? Operators.negateCondition(test) : test;
  }

  private Operand readRowTest(Operand value) {
    CatalogTranslator.Query query = readColumnQuery();
    return Operators.testRows(value, query.columns().getFirst(), query.sql());
  }

  /** Any {@code OPERATOR()} has the precedence of {@code ||}. */
  private Operand readOtherOperators() {
    Operand left = readSum();
    while (OTHER_OPERATORS.contains(cursor.getKeyword())) {
      Token operator =
          cursor.skipKeywords("operator")
              ? cursor.readParenthesized(cursor::readToken)
              : cursor.readToken();
      left = readRightSide(left, operator.getKeyword(), this::readSum);
    }
    return left;
  }

  private Operand readSum() {
    return readChain(Set.of("+", "-"), () -> readChain(Set.of("*", "/", "%"), this::readSigned));
  }

  private Operand readChain(Set<String> symbols, Supplier<Operand> operandReader) {
    Operand left = operandReader.get();
    while (symbols.contains(cursor.getKeyword())) {
      left = Operators.applyOperator(cursor.readToken().value(), left, operandReader.get());
    }
    return left;
  }

  private Operand readSigned() {
    if (!cursor.hasKeywords("-") && !cursor.hasKeywords("+")) {
      return readSuffixes(readPrimary());
    }
    String symbol = cursor.readToken().value();
    Operand value = cursor.readNested(this::readSigned).resolveLiteral();
    return Operators.applyOperator(symbol, new Operand("0", CatalogType.INTEGER), value);
  }

  private Operand readSuffixes(Operand primary) {
    Operand value = primary;
    while (true) {
      if (cursor.skipKeywords("::")) {
        value = readCast(value);
      } else if (cursor.skipKeywords("[")) {
        CatalogType type =
            value.type() == CatalogType.NULL ? value.type() : value.type().getElementType();
        Operand index = readExpression().convertTo(CatalogType.BIGINT);
        cursor.requireKeywords("]");
        value =
            Operand.createCall(ValueFunctions.ELEMENT, type, value, index).withName(value.name());
      } else if (cursor.skipKeywords("collate")) {
        String collation = cursor.readName();
        if (!CODE_POINT_COLLATIONS.contains(collation)) {
          throw SystemCatalog.createUnsupported("no such collation: " + collation);
        }
      } else {
        return value;
      }
    }
  }

  private Operand readCast(Operand value) {
    // Without quotes, CHAR is a type that pads with spaces.
    if (cursor.hasKeywords("char")) {
      throw SystemCatalog.createUnsupported("no such type: char");
    }
    String typeName = cursor.skipKeywords("character", "varying") ? "varchar" : cursor.readName();
    CatalogType type = CatalogType.parseName(typeName);
    Operand result = value.castTo(cursor.skipKeywords("[", "]") ? type.getArrayType() : type);
    if (typeName.equals("varchar") && cursor.hasKeywords("(")) {
      Operand length = cursor.readParenthesized(this::readExpression);
      result =
          queries.functions.createCall(
              "substr", List.of(result, new Operand("1", CatalogType.INTEGER), length));
    }
    return result.withName(value.name().equals(Operand.DEFAULT_NAME) ? typeName : value.name());
  }

  private Operand readPrimary() {
    if (queries.hasSubquery()) {
      CatalogTranslator.Query query = readColumnQuery();
      Operand column = query.columns().getFirst();
      return new Operand(
          "(SELECT %s(count(*), max(%s)) FROM (%s))"
              .formatted(ValueFunctions.SINGLE_VALUE, column.sql(), query.sql()),
          column.type(),
          column.name());
    }
    if (cursor.hasKeywords("(")) {
      return cursor.readParenthesized(this::readExpression);
    }
    if (cursor.getToken().kind() == Token.Kind.SYMBOL
        || cursor.getToken().kind() == Token.Kind.END) {
      throw cursor.createSyntaxError();
    }
    Token token = cursor.readToken();
    return switch (token.kind()) {
      case STRING -> new Operand(token.quoteValue("'"), CatalogType.UNKNOWN);
      case NUMBER -> translateNumber(token.value());
      case PARAMETER -> translateParameter(Integer.parseInt(token.value()));
      default -> readAfterName(token);
    };
  }

  private Operand readAfterName(Token name) {
    return switch (name.getKeyword()) {
      case "null" -> new Operand("NULL", CatalogType.NULL);
      case "true" -> new Operand("1", CatalogType.BOOLEAN);
      case "false" -> new Operand("0", CatalogType.BOOLEAN);
      case "case" -> readCase();
      case "array" -> readArray().withName("array");
      case "exists" ->
          new Operand(
              "(EXISTS (" + queries.readSubquery(scope).sql() + "))",
              CatalogType.BOOLEAN,
              "exists");
      case "cast" ->
          cursor.readParenthesized(
              () -> {
                Operand value = readExpression();
                cursor.requireKeywords("as");
                return readCast(value);
              });
      default -> {
        if (cursor.hasKeywords("(")) {
          yield new CallTranslator(queries, this).readCall(name.value()).withName(name.value());
        }
        if (FUNCTION_KEYWORDS.contains(name.getKeyword())) {
          yield queries.functions.createCall(name.value(), List.of()).withName(name.value());
        }
        yield readColumn(name.value());
      }
    };
  }

  private Operand readColumn(String firstName) {
    if (!cursor.skipKeywords(".")) {
      return scope.getColumn(null, firstName);
    }
    String secondName = cursor.readName();
    return firstName.equals("information_schema") && cursor.skipKeywords(".")
        ? scope.getColumn(secondName, cursor.readName())
        : scope.getColumn(firstName, secondName);
  }

  private static Operand translateNumber(String text) {
    if (text.length() > MAX_NUMBER_LENGTH || !text.matches("[\\d.]+")) {
      throw SystemCatalog.createUnsupported(
          "a number can have " + MAX_NUMBER_LENGTH + " digits, and no exponent");
    }
    BigDecimal number = new BigDecimal(text);
    int bitCount = text.contains(".") ? Long.SIZE : number.toBigInteger().bitLength();
    return bitCount < Long.SIZE
        ? new Operand(
            number.toPlainString(),
            bitCount < Integer.SIZE ? CatalogType.INTEGER : CatalogType.BIGINT)
        : new Operand("'" + number.toPlainString() + "'", CatalogType.NUMERIC);
  }

  private Operand translateParameter(int number) {
    return new Operand(
        "?" + number,
        switch (queries.parameters.get(number - 1)) {
          case null -> CatalogType.NULL;
          case Boolean _ -> CatalogType.BOOLEAN;
          case Long value -> value == value.intValue() ? CatalogType.INTEGER : CatalogType.BIGINT;
          case Number _ -> CatalogType.NUMERIC;
          default -> CatalogType.UNKNOWN;
        });
  }

  private Operand readCase() {
    List<Operand> tests = new ArrayList<>();
    boolean hasSubject = !cursor.hasKeywords("when");
    if (hasSubject) {
      tests.add(readExpression().resolveLiteral());
    }
    List<Operand> results = new ArrayList<>();
    do {
      cursor.requireKeywords("when");
      tests.add(hasSubject ? readExpression() : readCondition());
      cursor.requireKeywords("then");
      results.add(readExpression());
    } while (cursor.hasKeywords("when"));
    Operand fallback =
        cursor.skipKeywords("else") ? readExpression() : new Operand("NULL", CatalogType.NULL);
    results.add(fallback);
    cursor.requireKeywords("end");
    tests = Operators.convertForComparison(tests);
    results = Operand.convertToCommonType(results);
    StringBuilder sql = new StringBuilder("CASE ").append(hasSubject ? tests.getFirst().sql() : "");
    for (int index = 0; index < results.size() - 1; index++) {
      sql.append(" WHEN ").append(tests.get(hasSubject ? index + 1 : index).sql());
      sql.append(" THEN ").append(results.get(index).sql());
    }
    return new Operand(
        sql + " ELSE " + results.getLast().sql() + " END",
        results.getLast().type(),
        fallback.name().equals(Operand.DEFAULT_NAME) ? "case" : fallback.name());
  }

  private Operand readArray() {
    if (cursor.skipKeywords("[", "]")) {
      return new Operand("'{}'", CatalogType.UNKNOWN);
    }
    if (cursor.skipKeywords("[")) {
      List<Operand> elements = cursor.readList(() -> readExpression().resolveLiteral());
      // PostgreSQL would convert each element by the cast that may follow the array.
      if (elements.stream().map(Operand::type).filter(type -> !type.isUntyped()).distinct().count()
          > 1) {
        throw SystemCatalog.createUnsupported("the elements of ARRAY must have one type");
      }
      elements = Operand.convertToCommonType(elements);
      cursor.requireKeywords("]");
      return new Operand(
          "json_array(" + Operand.joinSql(elements) + ")", getArrayType(elements.getFirst()));
    }
    CatalogTranslator.Query query = readColumnQuery();
    Operand column = query.columns().getFirst();
    return new Operand(
        "(SELECT json_group_array(" + column.sql() + ") FROM (" + query.sql() + "))",
        getArrayType(column));
  }

  private static CatalogType getArrayType(Operand element) {
    return element.type().isUntyped() ? CatalogType.TEXT_ARRAY : element.type().getArrayType();
  }

  private CatalogTranslator.Query readColumnQuery() {
    CatalogTranslator.Query query = queries.readSubquery(scope);
    if (query.columns().size() != 1) {
      throw SystemCatalog.createUnsupported("the subquery must have one column");
    }
    return query;
  }
}
