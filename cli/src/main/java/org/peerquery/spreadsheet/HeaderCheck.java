package org.peerquery.spreadsheet;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.peerquery.model.ValueType;

/** Refuses an assumed header that may be a record, which would be lost to the column names. */
final class HeaderCheck {
  private static final Predicate<String> COMMON_COLUMN_NAME =
      Pattern.compile(
              "(?iu)(\\p{L}+[ _-]?)?(name|title|titel|date|datum|number|nummer)|id|code|label|type|year|place|city|country"
                  + "|author|creator|sender|recipient|addressee|subject|description|notes?|comments?|language|shelfmark|reference|identifier|url"
                  + "|jahr|ort|autor|absender|empfänger|signatur|beschreibung|nom|titre|auteur|lieu|cote")
          .asMatchPredicate();

  /** Names in the styles {@code sender_name} and {@code SENDER_NAME}. */
  private static final List<Predicate<String>> NAME_STYLES =
      Stream.of("(\\p{Ll}[\\p{Ll}\\d_ ]*)?", "(\\p{Lu}[\\p{Lu}_ ]*)?")
          .map(style -> Pattern.compile(style).asMatchPredicate())
          .toList();

  private HeaderCheck() {}

  /**
   * Refuses a name that has its column's {@code format}, or more digits than letters, as 1793-06
   * and c. 1790 have.
   */
  static void checkColumnName(CsvFile file, int column, CellFormat format) {
    CsvRow header = file.getHeader();
    String name = header.getCell(column);
    boolean hasFormat = format.type() != ValueType.TEXT && format.parser().apply(name) != null;
    boolean isNumeric =
        name.codePoints().filter(Character::isDigit).count()
            > name.codePoints().filter(Character::isLetter).count();
    if (file.isHeaderAssumed() && (hasFormat || isNumeric)) {
      throw file.createError(
          header.line(),
          "`%s` %s, so this row may be a record. Add a header, or pass --header-line %d. If it is a record, pass --no-header."
              .formatted(
                  name,
                  hasFormat ? "has the type of the cells below it" : "is mostly digits",
                  header.line()));
    }
  }

  /**
   * Above text alone, a header needs a common column name, or a style of names that the values of
   * some column lack.
   */
  static void checkTextHeader(CsvFile file, List<ColumnProfile> profiles) {
    CsvRow header = file.getHeader();
    if (header.cells().stream().anyMatch(COMMON_COLUMN_NAME)) {
      return;
    }
    for (Predicate<String> style : NAME_STYLES) {
      if (header.cells().stream().allMatch(style)
          && profiles.stream()
              .anyMatch(
                  profile ->
                      !profile.isEmpty() && profile.listSampleCells().stream().noneMatch(style))) {
        return;
      }
    }
    throw file.createError(
        header.line(),
        "all columns are text, so `%s` may be the header, a record or a title. Pass the header's line, as in --header-line %d, or --no-header."
            .formatted(String.join("`, `", header.cells()), header.line()));
  }
}
