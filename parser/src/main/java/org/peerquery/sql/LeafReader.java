package org.peerquery.sql;

import static org.peerquery.sql.Identifier.parseIdentifier;
import static org.peerquery.sql.ParserNodes.createUnsupportedNode;
import static org.peerquery.sql.ParserNodes.requireSameSql;
import static org.peerquery.sql.SqlErrors.createInvalid;
import static org.peerquery.sql.SqlErrors.quoteExcerpt;

import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.DateTimeLiteralExpression;
import net.sf.jsqlparser.expression.DoubleValue;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.JdbcParameter;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NullValue;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.schema.Table;
import net.sf.jsqlparser.statement.select.AllColumns;
import net.sf.jsqlparser.statement.select.AllTableColumns;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/** Translates JSqlParser's expressions without operands: names, literals and parameters. */
final class LeafReader {
  private LeafReader() {}

  static Syntax readLeaf(Expression node, int line) {
    return switch (node) {
      case Column column -> readColumn(column, line);
      case AllColumns star -> readStar(star, line);
      case StringValue text when text.getPrefix() == null ->
          new Syntax.Constant(
              SqlStatement.unquoteToken("'" + text.getValue() + "'"), ValueType.TEXT, line);
      case LongValue _, DoubleValue _ -> readNumber(node, "", line);
      case BooleanValue truth -> new Syntax.Constant(truth.getValue(), ValueType.BOOLEAN, line);
      case NullValue _ -> new Syntax.Constant(null, ValueType.TEXT, line);
      case DateTimeLiteralExpression date
          when date.getType() == DateTimeLiteralExpression.DateTime.DATE
              && date.getValue().startsWith("'") ->
          readDate(SqlStatement.unquoteToken(date.getValue()), line);
      case JdbcParameter parameter when !parameter.isUseFixedIndex() ->
          new Syntax.Parameter(parameter.getIndex() - 1, line);
      default -> throw createUnsupportedNode(node, line);
    };
  }

  private static Syntax readColumn(Column column, int line) {
    Table table = column.getTable();
    String qualifier = table == null ? null : table.getName();
    requireSameSql(
        column,
        (qualifier == null ? "" : qualifier + ".") + column.getColumnName(),
        line,
        "column or alias.column");
    return new Syntax.ColumnName(
        qualifier == null ? null : parseIdentifier(qualifier),
        parseIdentifier(column.getColumnName()),
        line);
  }

  private static Syntax readStar(AllColumns star, int line) {
    String qualifier =
        star instanceof AllTableColumns qualified ? qualified.getTable().getName() : null;
    requireSameSql(star, qualifier == null ? "*" : qualifier + ".*", line, "* or alias.*");
    return new Syntax.Star(qualifier == null ? null : parseIdentifier(qualifier), line);
  }

  static Syntax readNumber(Expression literal, String sign, int line) {
    Object value = ValueConverter.convertValue(sign + literal, ValueType.DECIMAL);
    if (value == null) {
      throw createInvalid(
          line,
          "the number "
              + quoteExcerpt(literal)
              + " is out of range; use at most "
              + Values.MAX_DECIMAL_DIGITS
              + " digits on either side of the point");
    }
    return new Syntax.Constant(
        value, literal instanceof LongValue ? Values.getType(value) : ValueType.DECIMAL, line);
  }

  private static Syntax readDate(String text, int line) {
    Object date = Values.parseCanonical(ValueType.DATE, text);
    if (date == null) {
      throw createInvalid(line, quoteExcerpt(text) + " is not a date; write it as '1793-07-23'");
    }
    return new Syntax.Constant(date, ValueType.DATE, line);
  }
}
