package org.peerquery.generate;

import java.text.Normalizer;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * How one peer represents values.
 *
 * @param codes this peer's code for each of {@link Vocabulary#listTerms}, by field
 * @param textDates whether dates are stored as ISO text
 * @param decomposedText whether the database stores text in Unicode NFD
 */
record Conventions(
    Spelling spelling, Map<Field, List<Object>> codes, boolean textDates, boolean decomposedText) {
  /** Converts a canonical value. A split name stays one text. */
  Object encodeValue(Field field, Object value) {
    if (field.isName()) {
      return spelling.nameForm().formatName((String) value);
    }
    if (field.isIdentifier()) {
      return spelling.identifierForm().formatIdentifier((String) value);
    }
    List<Object> fieldCodes = codes.get(field);
    return fieldCodes == null ? value : fieldCodes.get(Vocabulary.listTerms(field).indexOf(value));
  }

  /** Returns a cell for each column of {@code field}. */
  List<Object> encodeCells(Field field, Object value) {
    return field.isName() && hasSplitNames()
        ? List.copyOf(List.of(((String) value).split(", ", -1)))
        : List.of(encodeValue(field, value));
  }

  /** Returns {@code cell} in the Unicode form that the database stores. */
  Object normalizeCell(Object cell) {
    return decomposedText && cell instanceof String text
        ? Normalizer.normalize(text, Normalizer.Form.NFD)
        : cell;
  }

  String formatYear(String dateColumn) {
    return (textDates ? "YEAR(CAST(%s AS date))" : "YEAR(%s)").formatted(dateColumn);
  }

  boolean hasSplitNames() {
    return spelling.nameForm() == Spelling.NameForm.SPLIT;
  }

  List<Object> getCodes(Field field) {
    return Objects.requireNonNull(codes.get(field));
  }

  /**
   * Returns SQL for each of the columns in which {@code target} stores {@code field}, which has no
   * codes.
   */
  List<String> formatConversion(
      Field field, List<String> columns, Conventions target, boolean concatenates) {
    Spelling.NameForm targetForm = target.spelling.nameForm();
    if (field.isName() && spelling.nameForm() != targetForm) {
      List<String> parts = spelling.nameForm().formatParts(columns);
      return target.hasSplitNames() ? parts : List.of(targetForm.formatText(parts));
    }
    if (field.isIdentifier()) {
      return List.of(
          spelling
              .identifierForm()
              .formatConversion(
                  columns.getFirst(), target.spelling.identifierForm(), concatenates));
    }
    if (field == Field.DATE && textDates != target.textDates) {
      return List.of("CAST(" + columns.getFirst() + (textDates ? " AS date)" : " AS text)"));
    }
    return columns;
  }

  /** Returns SQL that translates {@code sourceCodes}, and gives NULL for any other code. */
  static String formatCase(String column, List<?> sourceCodes, List<?> targetCodes) {
    StringBuilder sql = new StringBuilder("CASE " + column);
    for (int index = 0; index < sourceCodes.size(); index++) {
      sql.append(" WHEN ")
          .append(formatLiteral(sourceCodes.get(index)))
          .append(" THEN ")
          .append(formatLiteral(targetCodes.get(index)));
    }
    return sql + " END";
  }

  static String formatLiteral(Object value) {
    return value instanceof String text ? "'" + text.replace("'", "''") + "'" : value.toString();
  }
}
