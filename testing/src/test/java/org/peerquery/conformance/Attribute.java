package org.peerquery.conformance;

import java.util.List;
import java.util.Locale;

/** A kind of shared column. Each has few values, so that joins and filters often match. */
@SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
enum Attribute {
  TITLE("TEXT", "'a'", "'A'", "'b '", "'a_%'", "'\u00e4'", "'a\u0308b'", "''"),
  CITY("TEXT", "'Bonn'", "'Jena'", "'a'"),
  FULL_NAME("TEXT", "'Arnim, Bettina'", "'Goethe, J W'", "'Novalis'", "'a, b, c'"),
  DISPLAY_NAME("TEXT", "'Bettina Arnim'", "'J W Goethe'", "'Novalis'"),
  SURNAME("TEXT", "'Arnim'", "'Goethe'", "'a, b'"),
  FORENAME("TEXT", "'Bettina'", "'J W'", "''"),
  CODE("TEXT", "'1'", "'2'", "'x'"),
  URI("TEXT", "'gnd:1'", "'gnd:2'", "'gnd:x'", "'viaf:1'"),
  YEAR("INTEGER", "1790", "1800", "1810"),
  YEAR_TEXT("TEXT", "'1790'", "'1800'", "'01810'"),
  YEAR_OFFSET("INTEGER", "-10", "0", "10", "9223372036854775807"),
  KIND("TEXT", "'letter'", "'card'", "'note'"),
  FORM("TEXT", "'B'", "'K'", "'P'"),
  SENT("DATE", "'1582-10-10'", "'1793-07-23'", "'1800-01-01'"),
  SENT_TEXT("TEXT", "'1793-07-23'", "'1800-01-01'", "'1830-00-00'"),
  PRICE("DECIMAL(10, 3)", "1.5", "2", "0.125"),
  CENTS("INTEGER", "150", "200", "12"),
  SEALED("BOOLEAN", "TRUE", "FALSE"),
  WRITTEN(
      "PERIOD TEXT",
      "'1793'",
      "'1793-06-00'",
      "'1793-06-05'",
      "'1792/1793-06'",
      "'/1793-06-05'",
      "'793'",
      "'1792-1794'",
      "'1794/..'"),
  WRITTEN_TEXT(
      "TEXT",
      "'1793'",
      "'1793-06'",
      "'1793-06-05'",
      "'1792-12-31/1794'",
      "'1794/1793'",
      "'1790s'",
      "'um 1793'",
      "'793-1792'"),
  WRITTEN_DAY("DATE", "'1793-01-01'", "'1793-06-05'", "'1794-12-31'"),
  WRITTEN_YEAR("INTEGER", "1792", "1793", "793"),
  NOT_BEFORE("DATE", "'1792-01-01'", "'1793-06-01'", "'1793-06-05'"),
  NOT_AFTER("DATE", "'1793-06-05'", "'1793-06-30'", "'1793-12-31'");

  /** The ways to store an uncertain date. */
  static final List<List<Attribute>> PERIOD_FAMILY =
      List.of(
          List.of(WRITTEN),
          List.of(WRITTEN_TEXT),
          List.of(WRITTEN_DAY),
          List.of(WRITTEN_YEAR),
          List.of(NOT_BEFORE, NOT_AFTER));

  /** For each fact, the alternative sets of columns in which a table can store it. */
  static final List<List<List<Attribute>>> FAMILIES =
      List.of(
          List.of(List.of(TITLE)),
          List.of(List.of(CITY)),
          List.of(List.of(FULL_NAME), List.of(DISPLAY_NAME), List.of(SURNAME, FORENAME)),
          List.of(List.of(CODE), List.of(URI)),
          List.of(List.of(YEAR), List.of(YEAR_TEXT), List.of(YEAR_OFFSET)),
          List.of(List.of(KIND), List.of(FORM)),
          List.of(List.of(SENT), List.of(SENT_TEXT)),
          List.of(List.of(PRICE), List.of(CENTS)),
          List.of(List.of(SEALED)));

  /** An SQL expression that computes {@code target}, with a format specifier for each source. */
  record Conversion(Attribute target, String template, List<Attribute> sources) {
    Conversion(Attribute target, String template, Attribute... sources) {
      this(target, template, List.of(sources));
    }
  }

  static final List<Conversion> CONVERSIONS =
      List.of(
          new Conversion(FULL_NAME, "FORMAT_TEXT('{}, {}', %s, %s)", SURNAME, FORENAME),
          new Conversion(
              FULL_NAME,
              "FORMAT_TEXT('{}, {}', PARSE_TEXT('{} {}', %1$s, 2), PARSE_TEXT('{} {}', %1$s, 1))",
              DISPLAY_NAME),
          new Conversion(DISPLAY_NAME, "FORMAT_TEXT('{} {}', %s, %s)", FORENAME, SURNAME),
          new Conversion(
              DISPLAY_NAME,
              "FORMAT_TEXT('{} {}', PARSE_TEXT('{}, {}', %1$s, 2), PARSE_TEXT('{}, {}', %1$s, 1))",
              FULL_NAME),
          new Conversion(SURNAME, "PARSE_TEXT('{}, {}', %s, 1)", FULL_NAME),
          new Conversion(SURNAME, "PARSE_TEXT('{} {}', %s, 2)", DISPLAY_NAME),
          new Conversion(FORENAME, "PARSE_TEXT('{}, {}', %s, 2)", FULL_NAME),
          new Conversion(FORENAME, "PARSE_TEXT('{} {}', %s, 1)", DISPLAY_NAME),
          new Conversion(URI, "'gnd:' || %s", CODE),
          new Conversion(URI, "FORMAT_TEXT('gnd:{}', %s)", CODE),
          new Conversion(URI, "'gnd:' || PARSE_TEXT('viaf:{}', %s, 1)", URI),
          new Conversion(CODE, "PARSE_TEXT('gnd:{}', %s, 1)", URI),
          new Conversion(YEAR, "CAST(%s AS INTEGER)", YEAR_TEXT),
          new Conversion(YEAR, "%s + 1800", YEAR_OFFSET),
          new Conversion(YEAR_TEXT, "CAST(%s AS TEXT)", YEAR),
          new Conversion(YEAR_TEXT, "CAST(1800 + %s AS TEXT)", YEAR_OFFSET),
          new Conversion(YEAR_OFFSET, "%s - 1800", YEAR),
          new Conversion(YEAR_OFFSET, "CAST(%s AS INTEGER) - 1800", YEAR_TEXT),
          new Conversion(
              KIND,
              "CASE %s WHEN 'B' THEN 'letter' WHEN 'K' THEN 'letter' WHEN 'P' THEN 'card' END",
              FORM),
          new Conversion(
              KIND, "CASE %s WHEN 'B' THEN 'letter' WHEN 'K' THEN NULL ELSE 'note' END", FORM),
          new Conversion(
              KIND,
              "CASE %s WHEN 'letter' THEN 'card' WHEN 'card' THEN 'note' ELSE 'letter' END",
              KIND),
          new Conversion(KIND, "CASE %s WHEN TRUE THEN 'letter' ELSE 'card' END", SEALED),
          new Conversion(
              FORM, "CASE %s WHEN 'letter' THEN 'B' WHEN 'card' THEN 'P' ELSE 'K' END", KIND),
          new Conversion(FORM, "CASE %s WHEN 1790 THEN 'B' WHEN 1800 THEN 'P' END", YEAR),
          new Conversion(CODE, "CAST(%s AS TEXT)", PRICE),
          new Conversion(URI, "'gnd:' || (%s - 1799)", YEAR),
          new Conversion(YEAR_OFFSET, "0 - %s", YEAR_OFFSET),
          new Conversion(CENTS, "CAST(%s AS INTEGER) * 100", CODE),
          new Conversion(PRICE, "3 / %s", PRICE),
          new Conversion(WRITTEN, "CAST(%s AS PERIOD)", WRITTEN_TEXT),
          new Conversion(WRITTEN, "CAST(%s AS PERIOD)", WRITTEN_DAY),
          new Conversion(WRITTEN, "CAST(%s AS PERIOD)", WRITTEN_YEAR),
          new Conversion(WRITTEN, "PERIOD(%s, %s)", NOT_BEFORE, NOT_AFTER),
          new Conversion(WRITTEN, "PERIOD(%s, '..')", NOT_BEFORE),
          new Conversion(WRITTEN, "PERIOD('1793-02', %s)", WRITTEN),
          new Conversion(WRITTEN, "PERIOD(PERIOD_END(%s), %s)", WRITTEN, WRITTEN),
          new Conversion(WRITTEN_TEXT, "CAST(%s AS TEXT)", WRITTEN),
          new Conversion(WRITTEN_TEXT, "CAST(PERIOD(%s, %s) AS TEXT)", NOT_BEFORE, NOT_AFTER),
          new Conversion(WRITTEN_DAY, "CAST(%s AS DATE)", WRITTEN),
          new Conversion(WRITTEN_DAY, "PERIOD_END(%s)", WRITTEN_YEAR),
          new Conversion(WRITTEN_YEAR, "CAST(%s AS INTEGER)", WRITTEN),
          new Conversion(WRITTEN_YEAR, "YEAR(%s)", WRITTEN),
          new Conversion(NOT_BEFORE, "PERIOD_START(%s)", WRITTEN),
          new Conversion(NOT_BEFORE, "PERIOD_START(%s)", WRITTEN_TEXT),
          new Conversion(NOT_AFTER, "PERIOD_END(%s)", WRITTEN),
          new Conversion(NOT_AFTER, "PERIOD_END(%s)", WRITTEN_TEXT),
          new Conversion(SENT, "CAST(%s AS DATE)", SENT_TEXT),
          new Conversion(SENT_TEXT, "CAST(%s AS TEXT)", SENT),
          new Conversion(YEAR, "CAST(PARSE_TEXT('{}-{}-{}', %s, 1) AS INTEGER)", SENT_TEXT),
          new Conversion(PRICE, "CAST(%s AS DECIMAL) / 100", CENTS),
          new Conversion(CENTS, "CAST(%s * 100 AS INTEGER)", PRICE));

  final String sqlType;

  /** The values, as SQL literals. */
  final List<String> literals;

  Attribute(String sqlType, String... literals) {
    this.sqlType = sqlType;
    this.literals = List.of(literals);
  }

  String getColumnName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether a condition can compare the values with {@code <}. */
  boolean isOrdered() {
    return this != WRITTEN;
  }

  boolean isText() {
    return sqlType.equals("TEXT");
  }
}
