package org.peerquery.coordinate;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.coordinate.coverage.CoverageForm;
import org.peerquery.execute.ExportRequest;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Values;
import org.peerquery.sql.SqlLimits;

/**
 * The fields of a query request. They are streamed, so an asking peer loads no object mapper.
 *
 * @param maxStalenessMillis how old a confirmation may be while the voters give none; 0 for none
 * @param row the cells of the row to trace
 */
record QueryBody(
    String sql,
    List<@Nullable Object> params,
    long timeoutMillis,
    OptionalLong version,
    CoverageForm coverageForm,
    List<@Nullable Object> row,
    @Nullable ExportRequest export,
    long maxStalenessMillis) {
  static final long DEFAULT_TIMEOUT_MILLIS = 5_000;
  static final long MAX_TIMEOUT_MILLIS = 600_000;

  /** Bounds how long a member that was expelled beyond a partition can still search. */
  static final long MAX_STALENESS_MILLIS = TimeUnit.DAYS.toMillis(1);

  /** The longest SQL text has no room for more. */
  static final int MAX_PARAMETER_COUNT = SqlLimits.MAX_TEXT_LENGTH / 2;

  private static final JsonFactory JSON_FACTORY =
      JsonFactory.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  QueryBody(
      String sql,
      List<@Nullable Object> params,
      long timeoutMillis,
      OptionalLong version,
      CoverageForm coverageForm) {
    this(sql, params, timeoutMillis, version, coverageForm, List.of(), null, 0);
  }

  /** Reads a field whose value is null as absent. */
  static QueryBody parseBody(byte[] body) {
    String sql = null;
    ExportRequest export = null;
    List<@Nullable Object> params = List.of();
    List<@Nullable Object> row = List.of();
    long timeoutMillis = DEFAULT_TIMEOUT_MILLIS;
    long maxStalenessMillis = 0;
    OptionalLong version = OptionalLong.empty();
    CoverageForm coverageForm = CoverageForm.FULL;
    try (JsonParser json = JSON_FACTORY.createParser(body)) {
      boolean isObject = json.nextToken() == JsonToken.START_OBJECT;
      while (isObject && json.nextToken() == JsonToken.FIELD_NAME) {
        String field = json.currentName();
        if (json.nextToken() == JsonToken.VALUE_NULL) {
          continue;
        }
        switch (field) {
          case "sql" -> sql = readSql(json);
          case "params" -> params = readParams(json);
          case "row" -> row = readRow(json);
          case "export" -> export = readExport(json);
          case "timeout_ms" -> timeoutMillis = readInteger(json, 1, MAX_TIMEOUT_MILLIS);
          case "max_staleness_ms" ->
              maxStalenessMillis = readInteger(json, 0, MAX_STALENESS_MILLIS);
          case "version" -> version = OptionalLong.of(readInteger(json, 0, Long.MAX_VALUE));
          case "coverage" -> coverageForm = CoverageForm.parseForm(json.getText());
          default ->
              throw createError(
                  "unknown field '"
                      + field
                      + "'; the fields are sql, params, timeout_ms, version, max_staleness_ms, coverage, export and, for a trace, row");
        }
      }
      if (sql == null || json.nextToken() != null) {
        throw createError(
            "the body must be one JSON object with the field sql, such as {\"sql\": \"SELECT ...\"}");
      }
      return new QueryBody(
          sql, params, timeoutMillis, version, coverageForm, row, export, maxStalenessMillis);
    } catch (IOException | NumberFormatException | ArithmeticException e) {
      throw createError(
          "the body is not valid JSON: "
              + (e instanceof JsonProcessingException syntax
                  ? syntax.getOriginalMessage()
                  : e.getMessage()));
    }
  }

  /** Returns {@code body}, which {@link #parseBody} has accepted, without the field coverage. */
  static byte[] removeCoverageField(byte[] body) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(body.length);
    try (JsonParser json = JSON_FACTORY.createParser(body);
        JsonGenerator copy = JSON_FACTORY.createGenerator(bytes)) {
      for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
        if (token == JsonToken.FIELD_NAME && json.currentName().equals("coverage")) {
          json.nextToken();
        } else if (token.isNumeric()) {
          // The spelling decides whether a parameter is an integer or a decimal.
          copy.writeNumber(json.getText());
        } else {
          copy.copyCurrentEvent(json);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static ExportRequest readExport(JsonParser json) throws IOException {
    int rowCount = 0;
    Set<String> peers = null;
    String cursor = null;
    boolean isValid = json.currentToken() == JsonToken.START_OBJECT;
    while (isValid && json.nextToken() == JsonToken.FIELD_NAME) {
      String field = json.currentName();
      JsonToken token = json.nextToken();
      if (field.equals("row_count")) {
        rowCount = (int) readInteger(json, 1, Integer.MAX_VALUE);
      } else if (field.equals("cursor") && token == JsonToken.VALUE_STRING) {
        cursor = json.getText();
      } else if (field.equals("peers") && token == JsonToken.START_ARRAY) {
        peers = new HashSet<>();
        while (json.nextToken() == JsonToken.VALUE_STRING) {
          peers.add(json.getText());
        }
        isValid = json.currentToken() == JsonToken.END_ARRAY;
      } else {
        isValid = false;
      }
    }
    if (!isValid || rowCount == 0) {
      throw createError(
          "export must be an object with row_count, and may have a cursor or an array of peers");
    }
    return new ExportRequest(rowCount, peers, cursor);
  }

  private static String readSql(JsonParser json) throws IOException {
    if (json.currentToken() != JsonToken.VALUE_STRING) {
      throw createError("sql must be a string");
    }
    return json.getText();
  }

  private static long readInteger(JsonParser json, long min, long max) throws IOException {
    if (json.currentToken().isNumeric()
        && Values.normalizeNumber(json.getDecimalValue()) instanceof Long value
        && value >= min
        && value <= max) {
      return value;
    }
    throw createError(json.currentName() + " must be an integer between " + min + " and " + max);
  }

  private static List<@Nullable Object> readRow(JsonParser json) throws IOException {
    try {
      return readParams(json);
    } catch (PeerQueryException e) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "row must be an array with the cells of one row of the answer",
          e);
    }
  }

  private static List<@Nullable Object> readParams(JsonParser json) throws IOException {
    if (json.currentToken() != JsonToken.START_ARRAY) {
      throw createError("params must be an array with one value for each ? in sql");
    }
    List<@Nullable Object> params = new ArrayList<>();
    while (json.nextToken() != JsonToken.END_ARRAY) {
      if (params.size() == MAX_PARAMETER_COUNT) {
        throw new PeerQueryException(
            ErrorCode.TOO_LARGE,
            "the number of values in params exceeds the limit of "
                + MAX_PARAMETER_COUNT
                + "; split the query");
      }
      Object value =
          switch (json.currentToken()) {
            case VALUE_STRING -> json.getText();
            case VALUE_TRUE, VALUE_FALSE -> json.getBooleanValue();
            case VALUE_NUMBER_INT -> Values.normalizeNumber(json.getDecimalValue());
            case VALUE_NUMBER_FLOAT ->
                Values.normalizeNumber(json.getDecimalValue()) instanceof Number number
                    ? Values.toDecimal(number)
                    : null;
            default -> null;
          };
      if (value == null && json.currentToken() != JsonToken.VALUE_NULL) {
        throw new PeerQueryException(
            ErrorCode.INVALID_PARAMETER,
            "parameter "
                + (params.size() + 1)
                + " must be a string, a boolean, null or a number of at most "
                + Values.MAX_DECIMAL_DIGITS
                + " digits");
      }
      params.add(value);
    }
    return params;
  }

  private static PeerQueryException createError(String message) {
    return new PeerQueryException(ErrorCode.INVALID_REQUEST, message);
  }
}
