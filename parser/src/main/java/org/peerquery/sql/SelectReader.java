package org.peerquery.sql;

import static org.peerquery.sql.ExpressionReader.readExpression;
import static org.peerquery.sql.Identifier.parseIdentifier;
import static org.peerquery.sql.ParserNodes.findLine;
import static org.peerquery.sql.ParserNodes.requireSameSql;
import static org.peerquery.sql.SqlErrors.createInvalid;
import static org.peerquery.sql.SqlErrors.createLimitExceeded;
import static org.peerquery.sql.SqlErrors.createUnsupported;
import static org.peerquery.sql.SqlErrors.quoteExcerpt;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import net.sf.jsqlparser.expression.Alias;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.operators.relational.ExpressionList;
import net.sf.jsqlparser.schema.Table;
import net.sf.jsqlparser.statement.select.Distinct;
import net.sf.jsqlparser.statement.select.FromItem;
import net.sf.jsqlparser.statement.select.GroupByElement;
import net.sf.jsqlparser.statement.select.Join;
import net.sf.jsqlparser.statement.select.Limit;
import net.sf.jsqlparser.statement.select.Offset;
import net.sf.jsqlparser.statement.select.OrderByElement;
import net.sf.jsqlparser.statement.select.ParenthesedSelect;
import net.sf.jsqlparser.statement.select.PlainSelect;
import net.sf.jsqlparser.statement.select.Select;
import net.sf.jsqlparser.statement.select.SelectItem;
import net.sf.jsqlparser.statement.select.SetOperation;
import net.sf.jsqlparser.statement.select.SetOperationList;
import org.jspecify.annotations.Nullable;

/**
 * Translates JSqlParser's {@code SELECT} to {@link SelectSyntax}, and refuses every other clause.
 */
final class SelectReader {
  private static final String SELECT_FORM =
      "SELECT ... FROM ... [WHERE ...] [UNION ...], and in a query [GROUP BY ...] [ORDER BY ...] [LIMIT n] [OFFSET n] once, at the end";

  private final TokenScreen screen;
  private final List<SelectSyntax.Branch> branches = new ArrayList<>();

  private SelectReader(TokenScreen screen) {
    this.screen = screen;
  }

  /**
   * Reads {@code select}, a part of the statement that {@code screen} saw, and removes its ordering
   * and limits.
   */
  static SelectSyntax readSelect(Select select, TokenScreen screen) {
    int line = screen.getSelectLine(0);
    liftTrailingClauses(select);
    List<SelectSyntax.Order> orderBy = new ArrayList<>();
    for (OrderByElement element :
        Objects.requireNonNullElse(select.getOrderByElements(), List.<OrderByElement>of())) {
      orderBy.add(readOrder(element, line));
    }
    if (orderBy.size() > SqlLimits.MAX_OUTPUTS) {
      throw createLimitExceeded(
          line, "the number of ORDER BY columns", SqlLimits.MAX_OUTPUTS, "list each column once");
    }
    Limit limit = select.getLimit();
    if (limit != null) {
      requireSameSql(
          limit,
          new Limit().withRowCount(limit.getRowCount()),
          findLine(limit, line),
          "LIMIT n OFFSET m");
    }
    Offset offset = select.getOffset();
    select.setOrderByElements(null);
    select.setLimit(null);
    select.setOffset(null);
    SelectReader reader = new SelectReader(screen);
    reader.readBranches(select);
    return new SelectSyntax(
        List.copyOf(reader.branches),
        List.copyOf(orderBy),
        limit == null ? null : readExpression(limit.getRowCount(), line),
        offset == null ? null : readExpression(offset.getOffset(), line));
  }

  /** Without ORDER BY, JSqlParser gives a union's LIMIT and OFFSET to its last branch. */
  private static void liftTrailingClauses(Select select) {
    if (select instanceof SetOperationList union) {
      Select last = union.getSelects().getLast();
      if (union.getLimit() == null) {
        union.setLimit(last.getLimit());
        last.setLimit(null);
      }
      if (union.getOffset() == null) {
        union.setOffset(last.getOffset());
        last.setOffset(null);
      }
    }
  }

  static SelectSyntax.TableName readTableName(
      Table table, @Nullable Alias alias, int enclosingLine) {
    int line = findLine(table, enclosingLine);
    String peer = table.getSchemaName();
    requireSameSql(
        table,
        (peer == null ? "" : peer + ".") + table.getName() + Objects.toString(alias, ""),
        line,
        "table or peer.table");
    return new SelectSyntax.TableName(
        peer == null ? null : parseIdentifier(peer), parseIdentifier(table.getName()), line);
  }

  private static SelectSyntax.Order readOrder(OrderByElement element, int enclosingLine) {
    int line = findLine(element.getExpression(), enclosingLine);
    String direction = element.isAsc() ? (element.isAscDescPresent() ? " ASC" : "") : " DESC";
    requireSameSql(
        element,
        element.getExpression()
            + direction
            + (element.getNullOrdering() == null ? "" : " NULLS LAST"),
        line,
        "ORDER BY column [ASC | DESC]; NULL always sorts last");
    return new SelectSyntax.Order(
        readExpression(element.getExpression(), line), !element.isAsc(), !direction.isEmpty());
  }

  private void readBranches(Select select) {
    int line = screen.getSelectLine(branches.size());
    switch (select) {
      case PlainSelect plain -> branches.add(readBranch(plain, line));
      case ParenthesedSelect parenthesized -> {
        readBranches(parenthesized.getSelect());
        requireSameSql(select, "(" + parenthesized.getSelect() + ")", line, SELECT_FORM);
      }
      case SetOperationList union -> {
        for (int index = 0; index < union.getSelects().size(); index++) {
          if (index > 0) {
            checkUnion(union.getOperation(index - 1));
          }
          readBranches(union.getSelect(index));
        }
        requireSameSql(
            select,
            new SetOperationList()
                .withSelects(union.getSelects())
                .withOperations(union.getOperations()),
            line,
            SELECT_FORM);
      }
      default ->
          throw createUnsupported(
              line, quoteExcerpt(select) + " is not supported; write " + SELECT_FORM);
    }
  }

  private void checkUnion(SetOperation operation) {
    String name = operation.toString().strip();
    if (!name.equals("UNION") && !name.equals("UNION DISTINCT")) {
      throw createUnsupported(
          screen.getSelectLine(branches.size()),
          name
              + " is not supported; write "
              + (name.startsWith("UNION")
                  ? "UNION, because an answer has no duplicate rows"
                  : "a JOIN or a UNION"));
    }
  }

  private SelectSyntax.Branch readBranch(PlainSelect select, int line) {
    List<SelectSyntax.Item> items = new ArrayList<>();
    for (SelectItem<?> item : select.getSelectItems()) {
      items.add(
          new SelectSyntax.Item(
              readExpression(item.getExpression(), line), readAlias(item.getAlias(), line)));
    }
    if (select.getFromItem() == null) {
      throw createInvalid(line, "SELECT has no FROM clause; name a table");
    }
    List<SelectSyntax.Source> from =
        new ArrayList<>(List.of(readSource(select.getFromItem(), false, null, line)));
    for (Join join : Objects.requireNonNullElse(select.getJoins(), List.<Join>of())) {
      from.add(readJoin(join, line));
    }
    if (from.size() > SqlLimits.MAX_TABLES) {
      throw createLimitExceeded(
          line,
          "the number of tables in one SELECT",
          SqlLimits.MAX_TABLES,
          "join some of them in a view in peer.yaml");
    }
    Syntax where = select.getWhere() == null ? null : readExpression(select.getWhere(), line);
    // The condition is checked already, and printing it would recurse once for each operator.
    select.setWhere(null);
    List<Syntax> groupBy = readGroupBy(select.getGroupBy(), line);
    select.setGroupByElement(null);
    PlainSelect supportedCopy =
        new PlainSelect()
            .withSelectItems(select.getSelectItems())
            .withFromItem(select.getFromItem())
            .withJoins(select.getJoins())
            .withDistinct(select.getDistinct() == null ? null : new Distinct());
    requireSameSql(select, supportedCopy, line, SELECT_FORM);
    return new SelectSyntax.Branch(
        List.copyOf(items),
        List.copyOf(from),
        where,
        groupBy,
        select.getDistinct() != null,
        screen.isStoredOnly(branches.size()),
        line);
  }

  private static List<Syntax> readGroupBy(@Nullable GroupByElement clause, int line) {
    if (clause == null) {
      return List.of();
    }
    ExpressionList<?> values = clause.getGroupByExpressionList();
    requireSameSql(clause, "GROUP BY " + values, line, "GROUP BY value, ...");
    if (values.size() > SqlLimits.MAX_OUTPUTS) {
      throw createLimitExceeded(
          line, "the number of GROUP BY values", SqlLimits.MAX_OUTPUTS, "list each value once");
    }
    if (values.isEmpty()) {
      throw createInvalid(line, "GROUP BY has no value; name one, or remove the clause");
    }
    return values.stream().map(value -> readExpression(value, line)).toList();
  }

  private static SelectSyntax.Source readJoin(Join join, int enclosingLine) {
    int line = findLine(join.getFromItem(), enclosingLine);
    Expression on = join.getOnExpressions().stream().findFirst().orElse(null);
    boolean needsCondition = !join.isSimple() && !join.isCross();
    SelectSyntax.Source source = readSource(join.getFromItem(), join.isLeft(), on, line);
    String keywords =
        join.isSimple()
            ? ""
            : join.isCross()
                ? "CROSS JOIN "
                : join.isLeft()
                    ? (join.isOuter() ? "LEFT OUTER JOIN " : "LEFT JOIN ")
                    : join.toString().startsWith("INNER") ? "INNER JOIN " : "JOIN ";
    requireSameSql(
        join,
        keywords + join.getFromItem() + (on == null || !needsCondition ? "" : " ON " + on),
        line,
        "JOIN table ON condition, or LEFT JOIN table ON condition");
    if (needsCondition != (on != null)) {
      throw createInvalid(
          line,
          "the join of "
              + quoteExcerpt(join.getFromItem())
              + " needs both JOIN and ON; write JOIN table ON condition, or a comma without ON");
    }
    return source;
  }

  private static SelectSyntax.Source readSource(
      FromItem item, boolean optional, @Nullable Expression on, int line) {
    if (!(item instanceof Table table)) {
      throw createUnsupported(
          findLine(item, line),
          quoteExcerpt(item)
              + " is not a table; join tables directly, or publish the subquery as a view in peer.yaml");
    }
    return new SelectSyntax.Source(
        readTableName(table, table.getAlias(), line),
        readAlias(table.getAlias(), line),
        optional,
        on == null ? null : readExpression(on, line));
  }

  private static @Nullable Identifier readAlias(@Nullable Alias alias, int line) {
    if (alias == null) {
      return null;
    }
    if (alias.getAliasColumns() != null
        || alias.getName() == null
        || alias.getName().startsWith("'")) {
      throw createUnsupported(
          line,
          "the alias "
              + quoteExcerpt(alias.toString().strip())
              + " is not supported; write AS name or AS \"name\", and check for a missing comma");
    }
    return parseIdentifier(alias.getName());
  }
}
