package org.peerquery.importer.spreadsheet;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerquery.model.PeerQueryException;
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

  /**
   * Values that stand for a missing or uncertain one, such as {@code n.d.} and {@code June 1793}.
   */
  private static final Predicate<String> PLACEHOLDER =
      Pattern.compile(
              "(?iu)(no|not|ohne|keine?|sans) .*|undated|unknown|none|null|undatiert|unbekannt|inconnu"
                  + "|n/?a|\\[?(n\\.? ?d|s\\. ?[ad]|o\\. ?[dj])\\.?]?|[?–—-]+|.*\\b(1[4-9]|20)\\d\\d.*")
          .asMatchPredicate();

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
      throw createRecordError(
          file, name, hasFormat ? "has the type of the cells below it" : "is mostly digits");
    }
  }

  /**
   * Refuses a header without a common name or a style of its own, unless it has text above a typed
   * column, and no cell that looks like a value. One common name does not outweigh a cell that
   * recurs in its column.
   */
  static void checkHeader(CsvFile file, List<ColumnProfile> profiles, List<CellFormat> formats) {
    CsvRow header = file.getHeader();
    long commonNameCount = countCommonNames(header, profiles);
    if (commonNameCount > 1 || hasNameStyle(header, profiles, formats)) {
      return;
    }
    boolean namesTypedColumn = false;
    for (int column = 0; column < profiles.size(); column++) {
      String name = header.getCell(column);
      boolean isTyped = formats.get(column).type() != ValueType.TEXT;
      if ((commonNameCount == 0 && isTyped && PLACEHOLDER.test(name))
          || profiles.get(column).listSampleCells().contains(name)) {
        throw createRecordError(file, name, "looks like a value of its column");
      }
      namesTypedColumn |= isTyped && !name.isEmpty();
    }
    if (commonNameCount == 1 || namesTypedColumn) {
      return;
    }
    throw file.createError(
        header.line(),
        "all columns are text, so `%s` may be the header, a record or a title. Pass the header's line, as in --header-line %d, or --no-header."
            .formatted(String.join("`, `", header.cells()), header.line()));
  }

  /** A column of roles or genres has common names as its values too. */
  private static long countCommonNames(CsvRow header, List<ColumnProfile> profiles) {
    Predicate<String> isName = COMMON_COLUMN_NAME.and(PLACEHOLDER.negate());
    return IntStream.range(0, profiles.size())
        .filter(
            column ->
                isName.test(header.getCell(column))
                    && profiles.get(column).listSampleCells().stream().noneMatch(isName))
        .count();
  }

  private static boolean hasNameStyle(
      CsvRow header, List<ColumnProfile> profiles, List<CellFormat> formats) {
    List<List<String>> textSamples =
        IntStream.range(0, profiles.size())
            .filter(column -> formats.get(column).type() == ValueType.TEXT)
            .mapToObj(column -> profiles.get(column).listSampleCells())
            .filter(sample -> !sample.isEmpty())
            .toList();
    return NAME_STYLES.stream()
        .filter(style -> header.cells().stream().allMatch(style))
        .anyMatch(
            style -> textSamples.stream().anyMatch(sample -> sample.stream().noneMatch(style)));
  }

  private static PeerQueryException createRecordError(CsvFile file, String name, String problem) {
    long line = file.getHeader().line();
    return file.createError(
        line,
        "`%s` %s, so this row may be a record. Add a header, or pass --header-line %d. If it is a record, pass --no-header."
            .formatted(name, problem, line));
  }
}
