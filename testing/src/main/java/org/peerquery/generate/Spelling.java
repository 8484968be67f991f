package org.peerquery.generate;

import java.util.List;
import java.util.Random;

/**
 * How one peer writes names and identifiers. The canonical forms are {@code Surname, Given} and
 * bare digits.
 */
record Spelling(NameForm nameForm, IdentifierForm identifierForm) {
  static final Spelling CANONICAL = new Spelling(NameForm.COMMA, IdentifierForm.BARE);

  enum NameForm {
    COMMA("{}, {}"),
    PARENTHESES("{} ({})"),
    GIVEN_FIRST("{} {}"),
    /** Two columns, which queries combine into the canonical form. */
    SPLIT("{}, {}");

    private final String template;

    NameForm(String template) {
      this.template = template;
    }

    String formatName(String canonicalName) {
      int comma = canonicalName.indexOf(',');
      String surname = canonicalName.substring(0, comma);
      String givenName = canonicalName.substring(comma + 2);
      return switch (this) {
        case COMMA, SPLIT -> canonicalName;
        case PARENTHESES -> surname + " (" + givenName + ")";
        case GIVEN_FIRST -> givenName + " " + surname;
      };
    }

    /** Returns SQL for the surname and the given name in {@code columns}. */
    List<String> formatParts(List<String> columns) {
      if (this == SPLIT) {
        return columns;
      }
      String call = "PARSE_TEXT('" + template + "', " + columns.getFirst();
      return orderParts(List.of(call + ", 1)", call + ", 2)"));
    }

    /** Returns SQL for the one text that {@code parts}, a surname and a given name, make. */
    String formatText(List<String> parts) {
      return "FORMAT_TEXT('" + template + "', " + String.join(", ", orderParts(parts)) + ")";
    }

    private List<String> orderParts(List<String> parts) {
      return this == GIVEN_FIRST ? parts.reversed() : parts;
    }
  }

  enum IdentifierForm {
    BARE(""),
    INTEGER(""),
    URI("https://example.org/person/"),
    MARC("(DE-588)"),
    CURIE("gnd:");

    private final String prefix;

    IdentifierForm(String prefix) {
      this.prefix = prefix;
    }

    Object formatIdentifier(String digits) {
      return this == INTEGER ? (Object) Long.valueOf(digits) : prefix + digits;
    }

    String formatConversion(String column, IdentifierForm target, boolean concatenates) {
      if (this == target) {
        return column;
      }
      String digits =
          switch (this) {
            case BARE -> column;
            case INTEGER -> "CAST(" + column + " AS text)";
            default -> "PARSE_TEXT('" + prefix + "{}', " + column + ", 1)";
          };
      return switch (target) {
        case BARE -> digits;
        case INTEGER -> "CAST(" + digits + " AS integer)";
        default ->
            concatenates
                ? "'" + target.prefix + "' || " + digits
                : "FORMAT_TEXT('" + target.prefix + "{}', " + digits + ")";
      };
    }
  }

  /** Returns SQL for the value in one column, or for the name in two. */
  static String formatColumns(List<String> columns) {
    return columns.size() == 1 ? columns.getFirst() : NameForm.SPLIT.formatText(columns);
  }

  static Spelling drawSpelling(Random random, Profile profile) {
    if (profile == Profile.SIMPLE) {
      return new Spelling(
          random.nextBoolean() ? NameForm.COMMA : NameForm.PARENTHESES,
          random.nextBoolean() ? IdentifierForm.BARE : IdentifierForm.URI);
    }
    return new Spelling(
        SeededHash.chooseElement(random, List.of(NameForm.values())),
        SeededHash.chooseElement(random, List.of(IdentifierForm.values())));
  }
}
