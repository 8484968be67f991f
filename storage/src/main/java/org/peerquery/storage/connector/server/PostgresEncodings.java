package org.peerquery.storage.connector.server;

import java.nio.charset.Charset;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** Describes the text that PostgreSQL can send. One other value would fail the whole statement. */
final class PostgresEncodings {
  /** The byte sequences of RFC 3629. In an SQL_ASCII database each byte is one character. */
  private static final String UTF8_PATTERN =
      "^([\\x01-\\x7f]|[\\xc2-\\xdf]T|\\xe0[\\xa0-\\xbf]T|[\\xe1-\\xec\\xee\\xef]TT|\\xed[\\x80-\\x9f]T|\\xf0[\\x90-\\xbf]TT|[\\xf1-\\xf3]TTT|\\xf4[\\x80-\\x8f]TT)*$"
          .replace("T", "[\\x80-\\xbf]");

  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  private PostgresEncodings() {}

  /** Returns the server's regular expression for convertible text, or null if none is needed. */
  static @Nullable String findValidTextPattern(Connection connection) throws SQLException {
    String encoding =
        String.valueOf(connection.unwrap(PGConnection.class).getParameterStatus("server_encoding"));
    if (encoding.equals("SQL_ASCII")) {
      return UTF8_PATTERN;
    }
    Charset charset = Charset.forName(encoding.replace("WIN", "windows-"), null);
    if (charset == null || charset.newEncoder().maxBytesPerChar() > 1) {
      return null;
    }
    String undefinedBytes =
        IntStream.range(0x80, 0x100)
            .filter(
                code ->
                    new String(new byte[] {(byte) code}, charset).charAt(0)
                        == REPLACEMENT_CHARACTER)
            .mapToObj("\\x%02x"::formatted)
            .collect(Collectors.joining());
    return undefinedBytes.isEmpty() ? null : "^[^" + undefinedBytes + "]*$";
  }
}
