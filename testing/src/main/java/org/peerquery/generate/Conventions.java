package org.peerquery.generate;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How one peer spells values. The canonical forms are {@code Surname, Given}, a bare identifier and
 * {@link Vocabulary#KINDS}.
 *
 * @param kindCodes this peer's code for each canonical kind
 * @param parenthesizedNames whether names read {@code Surname (Given)}
 * @param identifierUris whether identifiers are URIs
 * @param decomposedText whether the database stores text in Unicode NFD
 */
record Conventions(
    List<Object> kindCodes,
    boolean parenthesizedNames,
    boolean identifierUris,
    boolean decomposedText) {
  private static final String URI_PREFIX = "https://example.org/person/";

  /** Converts a canonical value, or a {@code LIKE} pattern of the form {@code Surname, %}. */
  @Nullable Object encodeValue(Field field, @Nullable Object value) {
    if (value == null) {
      return null;
    }
    if (field == Field.KIND) {
      return kindCodes.get(Vocabulary.KINDS.indexOf((String) value));
    }
    if (isName(field) && parenthesizedNames) {
      String name = ((String) value).replace(", ", " (");
      return name.endsWith("%") ? name : name + ")";
    }
    return field == Field.SENDER_IDENTIFIER && identifierUris ? URI_PREFIX + value : value;
  }

  /** Returns SQL that converts {@code column} from these conventions to those of {@code target}. */
  String formatConversion(Field field, String column, Conventions target) {
    if (field == Field.KIND && !kindCodes.equals(target.kindCodes)) {
      return IntStream.range(0, kindCodes.size())
          .mapToObj(
              index ->
                  " WHEN "
                      + formatLiteral(kindCodes.get(index))
                      + " THEN "
                      + formatLiteral(target.kindCodes.get(index)))
          .collect(Collectors.joining("", "CASE " + column, " END"));
    }
    if (isName(field) && parenthesizedNames != target.parenthesizedNames) {
      String parseCall = "PARSE_TEXT(" + getNameTemplate() + ", " + column;
      return "FORMAT_TEXT("
          + target.getNameTemplate()
          + ", "
          + parseCall
          + ", 1), "
          + parseCall
          + ", 2))";
    }
    if (field == Field.SENDER_IDENTIFIER && identifierUris != target.identifierUris) {
      return identifierUris
          ? "PARSE_TEXT('" + URI_PREFIX + "{}', " + column + ", 1)"
          : "'" + URI_PREFIX + "' || " + column;
    }
    return column;
  }

  static String formatLiteral(@Nullable Object value) {
    return value instanceof String text
        ? "'" + text.replace("'", "''") + "'"
        : String.valueOf(value);
  }

  private String getNameTemplate() {
    return parenthesizedNames ? "'{} ({})'" : "'{}, {}'";
  }

  private static boolean isName(Field field) {
    return field == Field.SENDER || field == Field.RECIPIENT;
  }
}
