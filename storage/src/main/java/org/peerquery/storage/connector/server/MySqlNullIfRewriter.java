package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.peerquery.storage.catalog.StoredTable;

/**
 * MySQL's {@code NULLIF} turns a {@code TIMESTAMP} into the text of a local time. The equivalent
 * {@code CASE} keeps the type, so it replaces the calls on which a view's {@code TIMESTAMP}
 * depends.
 */
final class MySqlNullIfRewriter {
  /** A comment, quoted text, or in group 1 a comma or a parenthesis, with any name before it. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?isU)(?:--\\s|#)[^\\n]*+|/\\*.*?\\*/|'(?:[^'\\\\]++|\\\\.)*+'|\"(?:[^\"\\\\]++|\\\\.)*+\"|`[^`]*+`|((?<![\\w$.])NULLIF\\s*+\\(|[(),])");

  /** The offsets of a call's name, its first argument, its comma and its closing parenthesis. */
  private record Call(int start, int argumentStart, int comma, int end) {}

  private final Connection connection;
  private final Dialect dialect;
  private final StoredTable view;

  MySqlNullIfRewriter(Connection connection, Dialect dialect, StoredTable view) {
    this.connection = connection;
    this.dialect = dialect;
    this.view = view;
  }

  /** Returns the view's {@code fromSql}, unchanged unless a column becomes a {@code TIMESTAMP}. */
  String rewriteView() throws SQLException {
    List<Call> calls = listCalls();
    if (calls.isEmpty()
        || !(dialect instanceof MariaDbDialect)
        || connection.getMetaData().getDatabaseProductVersion().contains("MariaDB")) {
      return view.fromSql();
    }
    List<Integer> timestampIndexes = listTimestampIndexes(readSignature(calls));
    if (listTimestampIndexes(view.signature()).containsAll(timestampIndexes)) {
      return view.fromSql();
    }
    for (Call call : List.copyOf(calls)) {
      List<Call> otherCalls = calls.stream().filter(other -> !other.equals(call)).toList();
      if (listTimestampIndexes(readSignature(otherCalls)).equals(timestampIndexes)) {
        calls = otherCalls;
      }
    }
    // A column without an alias is named by the text of its expression.
    return listColumnNames(readSignature(calls)).equals(listColumnNames(view.signature()))
        ? replaceCalls(calls, 0, view.fromSql().length())
        : view.fromSql();
  }

  /** Returns the calls of {@code NULLIF} in the order of their names. */
  private List<Call> listCalls() {
    List<Call> calls = new ArrayList<>();
    Deque<Call> openCalls = new ArrayDeque<>();
    for (Matcher token = TOKEN.matcher(view.fromSql()); token.find(); ) {
      String symbol = token.group(1);
      if (symbol != null && symbol.endsWith("(")) {
        openCalls.push(new Call(token.start(), token.end(), -1, -1));
      } else if (symbol != null && !openCalls.isEmpty()) {
        Call call = openCalls.pop();
        if (symbol.equals(",")) {
          openCalls.push(new Call(call.start, call.argumentStart, token.start(), -1));
        } else if (call.argumentStart > call.start + 1 && call.comma >= 0) {
          calls.add(new Call(call.start, call.argumentStart, call.comma, token.start()));
        }
      }
    }
    calls.sort(Comparator.comparingInt(Call::start));
    return calls;
  }

  /** Returns the SQL from {@code start} to {@code end}, with a {@code CASE} for each call in it. */
  private String replaceCalls(List<Call> calls, int start, int end) {
    StringBuilder sql = new StringBuilder();
    int offset = start;
    for (Call call : calls) {
      if (call.start >= offset && call.end < end) {
        sql.append(view.fromSql(), offset, call.start)
            .append(
                "(CASE WHEN (%1$s) = (%2$s) THEN NULL ELSE %1$s END)"
                    .formatted(
                        replaceCalls(calls, call.argumentStart, call.comma),
                        replaceCalls(calls, call.comma + 1, call.end)));
        offset = call.end + 1;
      }
    }
    return sql.append(view.fromSql(), offset, end).toString();
  }

  /** Returns an empty list if the view is invalid with a {@code CASE} for each of {@code calls}. */
  private List<String> readSignature(List<Call> calls) throws SQLException {
    try {
      return ServerSchemaReader.readSignature(
          connection, replaceCalls(calls, 0, view.fromSql().length()));
    } catch (SQLException e) {
      if (ServerViewBindings.isTransientFailure(connection, dialect, e)) {
        throw e;
      }
      return List.of();
    }
  }

  private static List<Integer> listTimestampIndexes(List<String> signature) {
    return IntStream.range(0, signature.size() / 2)
        .filter(index -> signature.get(2 * index + 1).equals("TIMESTAMP"))
        .boxed()
        .toList();
  }

  private static List<String> listColumnNames(List<String> signature) {
    return IntStream.range(0, signature.size() / 2)
        .mapToObj(index -> signature.get(2 * index))
        .toList();
  }
}
