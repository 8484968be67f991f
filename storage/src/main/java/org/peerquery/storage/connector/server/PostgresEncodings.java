package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.connector.Jdbc;
import org.postgresql.PGConnection;

/** Describes the text that PostgreSQL can send. One other value would fail the whole statement. */
final class PostgresEncodings {
  /** The byte sequences of RFC 3629. In an SQL_ASCII database each byte is one character. */
  private static final String UTF8_PATTERN_SQL =
      "E'^([\\x01-\\x7f]|[\\xc2-\\xdf]T|\\xe0[\\xa0-\\xbf]T|[\\xe1-\\xec\\xee\\xef]TT|\\xed[\\x80-\\x9f]T|\\xf0[\\x90-\\xbf]TT|[\\xf1-\\xf3]TTT|\\xf4[\\x80-\\x8f]TT)*$'"
          .replace("T", "[\\x80-\\xbf]")
          .replace("\\", "\\\\");

  /**
   * Reports a regular expression for the text that converts to UTF-8, as hexadecimal bytes in the
   * server's encoding. It tries each non-ASCII code, since the server's tables differ from the
   * JDK's. Every multibyte server encoding but UTF-8 is an EUC, whose codes are enumerated here.
   */
  private static final String CONVERTIBLE_TEXT_SQL =
      """
      DO $$
      DECLARE
        encoding name := current_setting('server_encoding');
        max_length int := pg_encoding_max_length(pg_char_to_encoding(encoding));
        pattern text := '5e5b012d7f';
        code text;
        range_end text;
        is_convertible boolean;
      BEGIN
        FOR code IN
          WITH byte (hex) AS (SELECT to_hex(n) FROM generate_series(CASE max_length WHEN 1 THEN 128 ELSE 161 END, 255) AS n)
          SELECT candidate FROM (
            SELECT hex FROM byte WHERE max_length = 1
            UNION ALL SELECT '8e' || hex FROM byte
            UNION ALL SELECT prefix || a.hex || b.hex
              FROM unnest(ARRAY['', '8f', '8ea1', '8ea2', '8ea3', '8ea4', '8ea5', '8ea6', '8ea7']) AS prefix, byte a, byte b
              WHERE length(prefix) / 2 + 2 <= max_length AND a.hex <> 'ff' AND b.hex <> 'ff') AS codes (candidate)
          WHERE length(candidate) / 2 <= max_length ORDER BY length(candidate), decode(candidate, 'hex')
        LOOP
          BEGIN
            PERFORM convert(decode(code, 'hex'), encoding, 'UTF8');
            is_convertible := length(decode(code, 'hex'), encoding) = 1;
          EXCEPTION WHEN data_exception THEN
            is_convertible := false;
          END;
          IF is_convertible AND range_end IS NULL THEN
            pattern := pattern || code || '2d';
          ELSIF NOT is_convertible THEN
            pattern := concat(pattern, range_end);
          END IF;
          range_end := CASE WHEN is_convertible THEN code END;
        END LOOP;
        RAISE INFO '%', concat(pattern, range_end, '5d2a24');
      END $$
      """;

  /** {@code ^[\x01-\x7f\x80-\xff]*$}, the result for an encoding in which every byte converts. */
  private static final String ANY_TEXT_HEX = "5e5b012d7f802dff5d2a24";

  private static final Map<String, String> HEX_PATTERNS_BY_ENCODING = new ConcurrentHashMap<>();

  private PostgresEncodings() {}

  /** Returns the SQL of a regular expression for convertible text, or null if none is needed. */
  static @Nullable String findValidTextPatternSql(Connection connection) throws SQLException {
    String encoding =
        String.valueOf(connection.unwrap(PGConnection.class).getParameterStatus("server_encoding"));
    if (encoding.equals("UTF8")) {
      return null;
    }
    if (encoding.equals("SQL_ASCII")) {
      return UTF8_PATTERN_SQL;
    }
    String hexPattern = HEX_PATTERNS_BY_ENCODING.get(encoding);
    if (hexPattern == null) {
      if (!canRunBlocks(connection)) {
        return null;
      }
      hexPattern = readHexPattern(connection);
      HEX_PATTERNS_BY_ENCODING.put(encoding, hexPattern);
    }
    return hexPattern.equals(ANY_TEXT_HEX)
        ? null
        : "(SELECT convert_from(decode('%s', 'hex'), '%s'))".formatted(hexPattern, encoding);
  }

  private static boolean canRunBlocks(Connection connection) throws SQLException {
    return !Jdbc.queryRows(
            connection,
            "SELECT 1 FROM pg_language WHERE lanname = 'plpgsql' AND has_language_privilege(oid, 'USAGE')")
        .isEmpty();
  }

  private static String readHexPattern(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(CONVERTIBLE_TEXT_SQL);
      for (SQLWarning notice = statement.getWarnings();
          notice != null;
          notice = notice.getNextWarning()) {
        String message = String.valueOf(notice.getMessage());
        if (message.matches("\\p{XDigit}+")) {
          return message;
        }
      }
      throw new SQLException("the server did not report the characters of its encoding");
    }
  }
}
