package org.peerquery.postgres.protocol;

import java.math.BigDecimal;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/** The PostgreSQL types of results and parameters, with their text and binary formats. */
public enum PostgresType {
  BOOL(16, "boolean", 1, "B"),
  INT8(20, "bigint", 8, "N"),
  INT2(21, "smallint", 2, "N"),
  INT4(23, "integer", 4, "N"),
  TEXT(25, "text", -1, "S"),
  FLOAT4(700, "real", 4, "N"),
  FLOAT8(701, "double precision", 8, "N"),
  BPCHAR(1042, "character", -1, "S"),
  VARCHAR(1043, "character varying", -1, "S"),
  DATE(1082, "date", 4, "D"),
  NUMERIC(1700, "numeric", -1, "N");

  /** A parameter without a type is read as text. */
  public static final int UNSPECIFIED_OID = 0;

  private static final LocalDate EPOCH = LocalDate.of(2000, 1, 1);

  /** The JDBC driver sends a {@code java.sql.Date} in this form, without a type. */
  private static final Pattern DATE_WITH_OFFSET =
      Pattern.compile("^(\\d{4}-\\d\\d-\\d\\d) [+-]\\d\\d(:\\d\\d){0,2}$");

  /** The JDBC driver sends a {@code java.sql.Timestamp} in this form, without a type. */
  private static final Pattern TIMESTAMP_WITH_OFFSET =
      Pattern.compile(
          "\\d{4}-\\d\\d-\\d\\d \\d\\d:\\d\\d:\\d\\d(\\.\\d+)?[+-]\\d\\d(:[1-5]\\d|:\\d\\d:\\d\\d)?");

  private final int oid;
  private final String sqlName;
  private final int byteCount;
  private final String category;

  PostgresType(int oid, String sqlName, int byteCount, String category) {
    this.oid = oid;
    this.sqlName = sqlName;
    this.byteCount = byteCount;
    this.category = category;
  }

  public static PostgresType ofValueType(ValueType type) {
    return switch (type) {
      case INTEGER -> INT8;
      case DECIMAL -> NUMERIC;
      case DATE -> DATE;
      case BOOLEAN -> BOOL;
      case TEXT, PERIOD -> TEXT;
    };
  }

  public static @Nullable PostgresType findType(int oid) {
    return Arrays.stream(values()).filter(type -> type.oid == oid).findAny().orElse(null);
  }

  public int getOid() {
    return oid;
  }

  public String getSqlName() {
    return sqlName;
  }

  /** Returns the length of the binary format, or -1 if it varies. */
  public int getByteCount() {
    return byteCount;
  }

  /** Returns the value of {@code pg_type.typcategory}. */
  public String getCategory() {
    return category;
  }

  /**
   * Returns a parameter as a string, number or boolean. One in the text format of an unknown {@code
   * oid} stays a string, which the query converts to the type of its column.
   */
  public static Object decodeParameter(int oid, ByteBuffer bytes, boolean isBinary) {
    PostgresType type = findType(oid);
    if (type == null && isBinary && oid != UNSPECIFIED_OID) {
      throw SqlState.FEATURE_NOT_SUPPORTED.createError(
          "a binary parameter has the type with OID %d; pass text, a number, a date or a boolean"
              .formatted(oid));
    }
    PostgresType knownType = Objects.requireNonNullElse(type, TEXT);
    try {
      if (isBinary) {
        return knownType.decodeBinary(bytes);
      }
      String text = FrontendMessage.decodeText(bytes);
      if (type == null) {
        return decodeUntypedText(text);
      }
      // Once a parameter has been described, the JDBC driver declares its dates as text.
      return type == TEXT ? removeDateOffset(text) : type.parseText(text);
    } catch (IllegalArgumentException | ArithmeticException | BufferUnderflowException _) {
      throw SqlState.INVALID_PARAMETER_VALUE.createError(
          "a parameter is not a finite value of its declared type " + knownType.sqlName);
    }
  }

  /** Returns the text that a parameter of none of these types is compared as. */
  public static String decodeUntypedText(String text) {
    // Timestamps are published as text without an offset, so the comparison would miss rows.
    if (TIMESTAMP_WITH_OFFSET.matcher(text).matches()) {
      throw SqlState.FEATURE_NOT_SUPPORTED.createError(
          "the parameter '%s' is a timestamp with an offset, but timestamps are published as text without one; pass a LocalDateTime, or a parameter of the type text"
              .formatted(text));
    }
    return removeDateOffset(text);
  }

  private static String removeDateOffset(String text) {
    return DATE_WITH_OFFSET.matcher(text).replaceFirst("$1");
  }

  /** Returns the query language's spelling of {@code text}, or null if that is no such value. */
  public @Nullable String findCanonicalText(String text) {
    try {
      Object value =
          this == DATE
              ? Values.parseCanonical(ValueType.DATE, removeDateOffset(text.strip()))
              : parseText(text);
      return value == null
          ? null
          : Values.formatValue(
              value instanceof BigDecimal number ? number.stripTrailingZeros() : value);
    } catch (IllegalArgumentException | ArithmeticException _) {
      return null;
    }
  }

  /** Returns the binary format of the value whose text format is {@code text}. */
  byte[] encodeBinary(String text) {
    return switch (this) {
      case BOOL -> new byte[] {(byte) (text.equals("t") ? 1 : 0)};
      case INT8 -> ByteBuffer.allocate(byteCount).putLong(parseBigint(text)).array();
      case DATE ->
          ByteBuffer.allocate(byteCount)
              .putInt((int) (LocalDate.parse(text).toEpochDay() - EPOCH.toEpochDay()))
              .array();
      case NUMERIC -> NumericCodec.encodeNumeric(new BigDecimal(text));
      case TEXT -> MessageWriter.encodeText(text);
      case INT2, INT4, FLOAT4, FLOAT8, BPCHAR, VARCHAR ->
          throw new IllegalStateException("no result has the type " + sqlName);
    };
  }

  /** An unsigned key is an integer that can exceed the range. */
  private static long parseBigint(String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException _) {
      throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.createError(
          text + " is out of range for the binary format of bigint; select CAST(... AS TEXT)");
    }
  }

  private Object parseText(String text) {
    return switch (this) {
      case BOOL -> parseBoolean(text);
      case INT2, INT4, INT8 -> Long.parseLong(text.strip());
      case FLOAT4, FLOAT8, NUMERIC -> NumericCodec.parseNumeric(text.strip());
      case DATE -> removeDateOffset(text);
      case TEXT, BPCHAR, VARCHAR -> text;
    };
  }

  /** Throws {@link IllegalArgumentException} for any but PostgreSQL's spellings. */
  public static boolean parseBoolean(String text) {
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "t", "true", "on", "y", "yes", "1" -> true;
      case "f", "false", "off", "n", "no", "0" -> false;
      default -> throw new IllegalArgumentException("text is not a boolean");
    };
  }

  private Object decodeBinary(ByteBuffer bytes) {
    if (byteCount >= 0 && bytes.remaining() != byteCount) {
      throw new IllegalArgumentException("expected " + byteCount + " bytes");
    }
    return switch (this) {
      case BOOL -> bytes.get() != 0;
      case INT2 -> (long) bytes.getShort();
      case INT4 -> (long) bytes.getInt();
      case INT8 -> bytes.getLong();
      case FLOAT4 -> parseText(Float.toString(bytes.getFloat()));
      case FLOAT8 -> parseText(Double.toString(bytes.getDouble()));
      case DATE -> EPOCH.plusDays(bytes.getInt()).toString();
      case NUMERIC -> NumericCodec.decodeNumeric(bytes);
      case TEXT, BPCHAR, VARCHAR -> FrontendMessage.decodeText(bytes);
    };
  }
}
