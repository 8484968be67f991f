package org.peerquery.postgres.statement;

import java.util.Set;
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

  /**
   * Returns the text of the string at {@code index}. In the simple protocol, the JDBC driver writes
   * a parameter without a type as a string in parentheses of its own.
   */
  static String readString(TokenList tokens, int index) {
    String text = tokens.getToken(index).value();
    return tokens.hasKeywords(index - 1, "(")
            && tokens.hasKeywords(index + 1, ")")
            && !isFunctionName(tokens, index - 2)
        ? PostgresType.decodeUntypedText(text)
        : text;
  }

  private static boolean isFunctionName(TokenList tokens, int index) {
    return tokens.getToken(index).isName() && !OPERAND_KEYWORDS.contains(tokens.getKeyword(index));
  }

  /** Returns the canonical spelling of {@code text}, or throws {@code errorCode}. */
  static String normalizeSpelling(String text, ValueType castType, ErrorCode errorCode) {
    String canonical = PostgresType.ofValueType(castType).findCanonicalText(text);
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
