package org.peerquery.importer.spreadsheet;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.YearMonth;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.apache.poi.ss.usermodel.CellStyle;
import org.apache.poi.ss.usermodel.DataFormatter;
import org.apache.poi.ss.usermodel.DateUtil;
import org.apache.poi.xssf.model.Styles;
import org.jspecify.annotations.Nullable;
import org.peerquery.importer.xml.XmlElement;

/** Spells a workbook's cells so that they read in one way: ISO dates, and a decimal point. */
final class CellDecoder {
  /** Excel shows 15 digits of a number. Further ones are rounding errors. */
  private static final MathContext PRECISION = new MathContext(15);

  private final SharedStrings strings;
  private final @Nullable Styles styles;
  private final boolean countsFrom1904;
  private final Map<String, Function<String, String>> numberFormatsByStyle = new HashMap<>();

  CellDecoder(SharedStrings strings, @Nullable Styles styles, boolean countsFrom1904) {
    this.strings = strings;
    this.styles = styles;
    this.countsFrom1904 = countsFrom1904;
  }

  /** A formula gives its saved result, and an error such as {@code #N/A} an empty string. */
  String decodeCell(XmlElement cell) {
    String value = cell.getChild("v").getOwnText();
    String type = cell.attributes().getOrDefault("t", "n");
    if (value.isEmpty() && !type.equals("inlineStr")) {
      return "";
    }
    return switch (type) {
      case "s" -> strings.getText(Long.parseLong(value));
      case "inlineStr" -> SharedStrings.readRichText(cell.getChild("is"));
      case "b" -> Boolean.toString(value.equals("1"));
      case "e" -> "";
      case "d" -> value.replaceFirst("T00:00:00(\\.0+)?Z?$", "");
      case "n" ->
          numberFormatsByStyle
              .computeIfAbsent(cell.attributes().getOrDefault("s", "0"), this::createNumberFormat)
              .apply(value);
      default -> value;
    };
  }

  private Function<String, String> createNumberFormat(String styleIndex) {
    CellStyle style = styles == null ? null : styles.getStyleAt(Integer.parseInt(styleIndex));
    if (style == null) {
      return CellDecoder::formatNumber;
    }
    int formatIndex = style.getDataFormat();
    String pattern = style.getDataFormatString();
    if (pattern == null) {
      return CellDecoder::formatNumber;
    }
    if (DateUtil.isADateFormat(formatIndex, pattern)) {
      String fields = pattern.replaceAll("\\[[^]]*]|\"[^\"]*\"|\\\\.", "").toLowerCase(Locale.ROOT);
      if (fields.contains("y") || fields.contains("d")) {
        return value -> formatDate(value, fields);
      }
    } else if (!pattern.matches("0{2,}|\"\\p{L}[^\"]*\"\\\\? ?0+")) {
      return CellDecoder::formatNumber;
    }
    // A time or a padded number, such as the shelfmark 007, is imported as the sheet shows it.
    DataFormatter formatter = new DataFormatter(Locale.ROOT);
    return value ->
        DateUtil.isADateFormat(formatIndex, pattern) || formatNumber(value).indexOf('.') < 0
            ? formatter.formatRawCellContents(Double.parseDouble(value), formatIndex, pattern)
            : formatNumber(value);
  }

  private static String formatNumber(String value) {
    BigDecimal number = new BigDecimal(value);
    return (number.scale() == 0 ? number : number.round(PRECISION).stripTrailingZeros())
        .toPlainString();
  }

  /** Excel stores a typed month as its first day, so a format without a day gives none. */
  private String formatDate(String value, String fields) {
    LocalDateTime time = DateUtil.getLocalDateTime(Double.parseDouble(value), countsFrom1904, true);
    if (time == null) {
      return formatNumber(value);
    }
    if (!fields.contains("d")) {
      return fields.contains("m")
          ? YearMonth.from(time).toString()
          : String.valueOf(time.getYear());
    }
    return !fields.contains("h") || time.toLocalTime().equals(LocalTime.MIDNIGHT)
        ? time.toLocalDate().toString()
        : DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time.truncatedTo(ChronoUnit.SECONDS));
  }
}
