package org.peerquery.postgres.statement;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.coordinate.QueryRequest;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Json;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;
import org.peerquery.postgres.protocol.Field;
import org.peerquery.postgres.protocol.PostgresType;
import org.peerquery.postgres.protocol.SqlState;
import org.peerquery.postgres.syntax.Token;
import org.peerquery.postgres.syntax.TokenList;

/** A query over the peer's layout, which takes the same path as {@code POST /v1/query}. */
final class NetworkQuery implements Statement {
  /** As for the body of an HTTP request. */
  private static final int MAX_REQUEST_BYTES = 4 << 20;

  /** JSON takes up to six bytes for a character, and is copied once. */
  private static final long REQUEST_BYTES_PER_CHARACTER = 12;

  /** This fraction of the timeout is kept for encoding the rows of a partial answer. */
  private static final int ENCODING_TIME_DIVISOR = 10;

  /** The operators that bind more tightly than {@code LIKE}. */
  private static final Set<String> PATTERN_OPERATORS = Set.of("||", "+", "-", "*", "/");

  private record Binding(List<@Nullable Object> values, List<Field> fields) {}

  private final Session session;
  private final String sql;

  /** The index of the client's parameter for each {@code ?} of {@code sql}. */
  private final List<Integer> parameterIndexes = new ArrayList<>();

  /** The type to which each {@code ?} is cast, or else text. */
  private final List<ValueType> parameterCastTypes = new ArrayList<>();

  private final Set<Integer> rowCountIndexes = new HashSet<>();

  NetworkQuery(Session session, TokenList tokens) {
    this.session = session;
    Set<Integer> tableIndexes = tokens.findTableIndexes();
    Set<Integer> patternEnds = findPatternEnds(tokens);
    StringBuilder text = new StringBuilder();
    int endIndex = tokens.getToken(0).startIndex();
    for (int index = 0; index < tokens.tokens().size(); index++) {
      Token token = tokens.getToken(index);
      if (isSchema(tokens, index, tableIndexes)
          || isSchema(tokens, index - 1, tableIndexes)
          || isEmptyEscape(tokens, index, patternEnds)
          || isEmptyEscape(tokens, index - 1, patternEnds)) {
        continue;
      }
      // Spaces replace what is omitted, so that messages give the client's lines and columns.
      for (; endIndex < token.startIndex(); endIndex++) {
        text.append(tokens.sql().charAt(endIndex) == '\n' ? '\n' : ' ');
      }
      endIndex = token.endIndex();
      switch (token.kind()) {
        case STRING -> {
          String spelling =
              ConstantSpellings.normalizeSpelling(
                  ConstantSpellings.readString(tokens, index),
                  ConstantSpellings.findCastType(tokens, index),
                  ErrorCode.INVALID_SQL);
          text.append(new Token(token.kind(), spelling, 0, 0).quoteValue("'"));
        }
        case PARAMETER -> {
          text.append('?');
          parameterCastTypes.add(ConstantSpellings.findCastType(tokens, index));
          parameterIndexes.add(Integer.parseInt(token.value()) - 1);
          if (Set.of("limit", "offset").contains(tokens.getKeyword(index - 1))) {
            rowCountIndexes.add(parameterIndexes.getLast());
          }
        }
        default -> text.append(tokens.sql(), token.startIndex(), endIndex);
      }
      // A backslash is PostgreSQL's default escape character. The query language has none.
      if (patternEnds.contains(index + 1) && !tokens.hasKeywords(index + 1, "escape")) {
        text.append(" ESCAPE '\\' ");
      }
    }
    if (tokens.containsKeyword("?")) {
      throw SqlState.SYNTAX_ERROR.createError(
          "'?' is not a parameter in the PostgreSQL protocol; write $1, $2 and so on");
    }
    sql = text.toString();
  }

  @Override
  public List<Field> describeFields(List<@Nullable Object> parameters) {
    return bindParameters(parameters, session.getLayout()).fields();
  }

  /** No sample converts to every type. NULL does, but is no row count. */
  @Override
  public List<Field> predictFields(List<Integer> parameterOids) {
    try {
      return Statement.super.predictFields(parameterOids);
    } catch (PeerQueryException failure) {
      if (failure.getCode() != ErrorCode.INVALID_PARAMETER) {
        throw failure;
      }
      List<@Nullable Object> samples = new ArrayList<>();
      for (int index = 0; index < parameterOids.size(); index++) {
        samples.add(rowCountIndexes.contains(index) ? "1" : null);
      }
      return describeFields(samples);
    }
  }

  @Override
  public long estimateRequestBytes(List<@Nullable Object> parameters) {
    long length = 0;
    for (int index : parameterIndexes) {
      Object value = parameters.get(index);
      length += value == null ? 0 : Values.formatValue(value).length();
      checkRequestSize(length);
    }
    return REQUEST_BYTES_PER_CHARACTER * length;
  }

  @Override
  public Result executeStatement(List<@Nullable Object> parameters) {
    Layout layout = session.getLayout();
    Binding binding = bindParameters(parameters, layout);
    AnswerJson answer = new AnswerJson(submitQuery(binding.values()));
    session.getSettings().setLastAnswer(answer.formatSummary(), answer.getFullNames());
    List<String> warnings = new ArrayList<>(answer.listWarnings());
    if (!answer.isComplete()) {
      warnings.addFirst("the answer is partial: " + answer.describeUnreached());
      if (!session.getSettings().allowsPartial()) {
        throw SqlState.PARTIAL_ANSWER.createError(
            String.join("; ", warnings)
                + "; retry, or accept partial answers with SET "
                + Settings.ALLOW_PARTIAL
                + " = on");
      }
    }
    // The types are those of the version that produced the rows.
    Layout answerLayout =
        session.awaitResult(session.backend.getLayout(OptionalLong.of(answer.getVersion())));
    List<Field> fields =
        (answerLayout.equals(layout) ? binding : bindParameters(parameters, answerLayout)).fields();
    return new Result(
        Result.SELECT_COMMAND, fields, answer.readRows(), answer.getByteCount(), warnings);
  }

  private static void checkRequestSize(long byteCount) {
    if (byteCount > MAX_REQUEST_BYTES) {
      throw SqlState.LIMIT_EXCEEDED.createError(
          "the statement exceeds the limit of %d MiB, in which a parameter counts for each use"
              .formatted(MAX_REQUEST_BYTES >> 20));
    }
  }

  private static boolean isSchema(TokenList tokens, int index, Set<Integer> tableIndexes) {
    return tokens.getToken(index).value().equals("public")
        && tokens.hasKeywords(index + 1, ".")
        && (tableIndexes.contains(index) || tokens.hasKeywords(index + 3, "."));
  }

  /** Returns the index after the pattern of each {@code LIKE} and {@code ILIKE}. */
  private static Set<Integer> findPatternEnds(TokenList tokens) {
    Set<Integer> endIndexes = new HashSet<>();
    for (int index = 0; index < tokens.tokens().size(); index++) {
      if ((tokens.hasKeywords(index, "like") || tokens.hasKeywords(index, "ilike"))
          && !tokens.hasKeywords(index - 1, ".")
          && !tokens.hasKeywords(index - 1, "as")) {
        do {
          index = tokens.skipOperand(index + 1);
        } while (PATTERN_OPERATORS.contains(tokens.getKeyword(index)));
        endIndexes.add(index);
      }
    }
    return endIndexes;
  }

  /** In PostgreSQL, {@code ESCAPE ''} selects no escape character. */
  private static boolean isEmptyEscape(TokenList tokens, int index, Set<Integer> patternEnds) {
    Token escape = tokens.getToken(index + 1);
    return patternEnds.contains(index)
        && tokens.hasKeywords(index, "escape")
        && escape.kind() == Token.Kind.STRING
        && escape.value().isEmpty()
        && !tokens.hasKeywords(index + 2, "||")
        && !tokens.hasKeywords(index + 2, "::");
  }

  private Binding bindParameters(List<@Nullable Object> parameters, Layout layout) {
    List<@Nullable Object> values = new ArrayList<>();
    for (int index = 0; index < parameterIndexes.size(); index++) {
      Object value = parameters.get(parameterIndexes.get(index));
      values.add(
          value instanceof String text
              ? ConstantSpellings.normalizeSpelling(
                  text, parameterCastTypes.get(index), ErrorCode.INVALID_PARAMETER)
              : value);
    }
    Backend backend = session.backend;
    var columns =
        CompletableFuture.supplyAsync(
            () -> backend.parser.describeQuery(sql, values, backend.peer, layout),
            backend.parserThreads);
    return new Binding(
        values,
        session.awaitResult(columns).stream()
            .map(column -> new Field(column.name(), PostgresType.ofValueType(column.type())))
            .toList());
  }

  private byte[] submitQuery(List<@Nullable Object> values) {
    Map<String, Object> body = new HashMap<>();
    body.put("sql", sql);
    body.put("params", values);
    body.put("coverage", "reference");
    body.put("timeout_ms", session.getSettings().getTimeoutMillis());
    session.getSettings().getVersion().ifPresent(version -> body.put("version", version));
    byte[] json;
    try {
      json = Json.MAPPER.writeValueAsBytes(body);
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
    checkRequestSize(json.length);

    Backend backend = session.backend;
    if (backend.queries.shedRequest(session.clientId)) {
      throw SqlState.INSUFFICIENT_RESOURCES.createError("the network is overloaded; retry later");
    }
    QueryRequest request =
        new QueryRequest(
            QueryRequest.Kind.QUERY,
            backend.peer,
            session.clientId,
            json,
            session.getTimer().getStartNanos(),
            false);
    long encodingNanos =
        TimeUnit.MILLISECONDS.toNanos(session.getSettings().getTimeoutMillis())
            / ENCODING_TIME_DIVISOR;
    return session.awaitResult(backend.queries.submitRequest(request, encodingNanos)).body();
  }
}
