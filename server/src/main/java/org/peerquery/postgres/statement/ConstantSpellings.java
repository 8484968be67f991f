package org.peerquery.postgres.statement;

import java.util.Set;
import java.util.regex.Pattern;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.ValueType;
import org.peerquery.postgres.protocol.PostgresType;
import org.peerquery.postgres.syntax.TokenList;
import org.peerquery.sql.CastTypes;

/**
 * Translates PostgreSQL's spellings of a literal or parameter. The query language's {@code CAST}
 * gives NULL for any text but the canonical one, where PostgreSQL gives a value or an error.
 */
final class ConstantSpellings {
  /** The JDBC driver sends a {@code java.sql.Date} in this form, without a type. */
  private static final Pattern DATE_WITH_OFFSET =
      Pattern.compile("^(\\d{4}-\\d\\d-\\d\\d) [+-]\\d\\d(:\\d\\d){0,2}$");

  /** An operand in parentheses can follow these. */
  private static final Set<String> OPERAND_KEYWORDS =
      Set.of(
          "select",
          "distinct",
          "where",
          "on",
          "and",
          "or",
          "not",
          "between",
          "case",
          "when",
          "then",
          "else");

  private static final int MAX_QUOTED_LENGTH = 60;

  private ConstantSpellings() {}

  /** Returns the type to which the constant at {@code index} is cast, or else text. */
  static ValueType findCastType(TokenList tokens, int index) {
    for (int depth = 1; true; depth++) {
      boolean isArgument =
          tokens.hasKeywords(index - depth - 1, "cast", "(")
              && tokens.hasKeywords(index + depth, "as");
      if (isArgument || tokens.hasKeywords(index + depth, "::")) {
        ValueType type = CastTypes.findType(tokens.getKeyword(index + depth + 1));
        return type == null ? ValueType.TEXT : type;
      }
      // A name before the parenthesis makes it that of a call, unless it is a keyword.
      if (!tokens.hasKeywords(index - depth, "(")
          || !tokens.hasKeywords(index + depth, ")")
          || isFunctionName(tokens, index - depth - 1)) {
        return ValueType.TEXT;
      }
    }
  }

  private static boolean isFunctionName(TokenList tokens, int index) {
    return tokens.getToken(index).isName() && !OPERAND_KEYWORDS.contains(tokens.getKeyword(index));
  }

  /** Returns the canonical spelling of {@code text}, or throws {@code errorCode}. */
  static String normalizeSpelling(String text, ValueType castType, ErrorCode errorCode) {
    String spelling = DATE_WITH_OFFSET.matcher(text).replaceFirst("$1");
    String canonical = PostgresType.ofValueType(castType).findCanonicalText(spelling);
    if (canonical == null) {
      throw new PeerQueryException(
          errorCode,
          "'%s' cannot be cast to %s"
              .formatted(
                  text.substring(0, Math.min(MAX_QUOTED_LENGTH, text.length())),
                  castType.getWireName()));
    }
    return canonical;
  }
}
