package org.peerquery.sql;

import static org.peerquery.sql.SqlErrors.createInvalid;
import static org.peerquery.sql.SqlErrors.createUnsupported;
import static org.peerquery.sql.SqlErrors.quoteExcerpt;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.sf.jsqlparser.statement.select.Select;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Query;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/**
 * Compiles queries. The syntax is cached by SQL text; names and parameters are bound on each call,
 * so one entry serves every layout. Thread-safe.
 */
public final class QueryParser {
  private static final int MAX_CACHED_CHARACTERS = 1 << 20;

  /** A column of a query's answer. */
  public record ResultColumn(String name, ValueType type) {}

  private record ParsedQuery(SelectSyntax select, int parameterCount) {}

  private final Cache<String, ParsedQuery> parsedQueries =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .weigher((String sql, ParsedQuery _) -> sql.length())
          .executor(Runnable::run)
          .build();

  /**
   * Compiles {@code sql} against {@code layout}, the layout of the asking {@code peer}.
   *
   * @param params a {@link String}, {@link Number}, {@link Boolean} or null for each {@code ?}
   * @throws PeerQueryException with the line, the name at fault and the remedy
   */
  public Query parseQuery(String sql, List<@Nullable Object> params, String peer, Layout layout) {
    SelectSyntax select = getSyntax(sql, params);
    return new QueryBinder(normalizeParameters(params)).bindQuery(select, peer, layout);
  }

  /** Returns the columns of the answer, or throws what {@link #parseQuery} would. */
  public List<ResultColumn> describeQuery(
      String sql, List<@Nullable Object> params, String peer, Layout layout) {
    SelectSyntax select = getSyntax(sql, params);
    QueryBinder binder = new QueryBinder(normalizeParameters(params));
    List<String> names = binder.bindQuery(select, peer, layout).columnNames();
    return IntStream.range(0, names.size())
        .mapToObj(index -> new ResultColumn(names.get(index), binder.getColumnType(index)))
        .toList();
  }

  private SelectSyntax getSyntax(String sql, List<@Nullable Object> params) {
    ParsedQuery parsed = parsedQueries.get(sql, QueryParser::parseSyntax);
    if (params.size() != parsed.parameterCount()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_PARAMETER,
          "the query has "
              + parsed.parameterCount()
              + " parameters (?), but params has "
              + params.size()
              + " values; pass one value for each ?");
    }
    return parsed.select();
  }

  private static List<@Nullable Object> normalizeParameters(List<@Nullable Object> params) {
    List<@Nullable Object> values = new ArrayList<>(params.size());
    for (Object parameter : params) {
      Object value = parameter == null ? null : ValueConverter.normalizeParameter(parameter);
      if (parameter != null && value == null) {
        throw new PeerQueryException(
            ErrorCode.INVALID_PARAMETER,
            "parameter "
                + (values.size() + 1)
                + " "
                + quoteExcerpt(parameter)
                + " is not a value; pass Unicode text, a boolean, null, or a number with at most "
                + Values.MAX_DECIMAL_DIGITS
                + " digits on either side of the point");
      }
      values.add(value);
    }
    return values;
  }

  private static ParsedQuery parseSyntax(String sql) {
    SqlLexer lexer = new SqlLexer(sql);
    SqlStatement statement = lexer.readStatement();
    if (statement == null) {
      throw createInvalid(1, "the query is empty; write SELECT ... FROM ...");
    }
    SqlStatement extra = lexer.readStatement();
    if (extra != null) {
      throw createInvalid(
          extra.getLine(),
          "a second statement starts with "
              + quoteExcerpt(extra.getImage(0))
              + "; send one SELECT for each query");
    }
    boolean startsAsSelect =
        statement.getUpperCaseImage(0).equals("SELECT") || statement.getImage(0).equals("(");
    SqlStatement.Parse parse = startsAsSelect ? statement.parseStatement() : null;
    if (parse == null || !(parse.statement() instanceof Select select)) {
      throw createUnsupported(
          statement.getLine(),
          "a query cannot start with "
              + quoteExcerpt(statement.getImage(0))
              + "; write SELECT ... FROM ...");
    }
    SelectSyntax syntax = SelectReader.readSelect(select, parse.screen());
    for (SelectSyntax.Branch branch : syntax.branches()) {
      if (branch.storedOnly()) {
        throw createUnsupported(
            branch.line(),
            "ONLY is allowed in mapping rules, not in queries; remove it, and read the origin of each row from 'sources'");
      }
    }
    return new ParsedQuery(syntax, parse.screen().getParameterCount());
  }
}
