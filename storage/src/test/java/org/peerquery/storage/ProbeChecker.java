package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.LikePattern;
import org.peerquery.model.Values;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.ProbePlanner;
import org.peerquery.storage.connector.Session;

/** Compares the index probes of random text with a scan, under many encodings and collations. */
final class ProbeChecker {
  /** Characters that collations contract, expand, reorder, ignore or pad. */
  private static final List<String> PIECES =
      List.of(
          "a",
          "A",
          "c",
          "h",
          "ch",
          "l",
          "L",
          "·",
          "s",
          "ß",
          "ä",
          "a\u0308",
          "æ",
          "K",
          "\u212A",
          "1",
          " ",
          "\t",
          "\u0001",
          "\u200B",
          "\u00AD",
          "?",
          "%",
          "_",
          "!",
          "\\",
          "~",
          "'",
          "€",
          "Σ",
          "σ",
          "ς",
          "Ν",
          "İ",
          "ı",
          "и",
          "й",
          "и\u0306",
          "я",
          "เ",
          "แ",
          "ช",
          "ເ",
          "ຊ",
          "ا",
          "\u0653",
          "か",
          "ー",
          "\u3099",
          "髙",
          "﨑",
          "～",
          "中",
          "한",
          "😀",
          "𠀀",
          "\uFFFD",
          Character.toString(Character.MAX_CODE_POINT));

  private ProbeChecker() {}

  /** Returns values of up to four pieces. Many share a prefix. */
  static List<String> createValues(Random random, int count) {
    List<String> values = new ArrayList<>(List.of("", "ΚΩΝΣΤΑΝΤΙΝΟΣ", "เชียงใหม่"));
    while (values.size() < count) {
      String start = random.nextBoolean() ? "" : values.get(random.nextInt(values.size()));
      values.add(
          (start.length() < 6 ? start : "")
              + PIECES.get(random.nextInt(PIECES.size()))
              + (random.nextBoolean() ? "" : PIECES.get(random.nextInt(PIECES.size()))));
    }
    return values;
  }

  /**
   * Returns the conditions on the first column of a table for which the probes miss or invent a
   * row, alone or in a batch. They are equality with each value, a random prefix and substring of
   * it, and a range.
   */
  static List<String> findMisses(Catalog catalog, Random random) {
    return findMisses(catalog, scanned -> createDomains(scanned, random));
  }

  /** {@code domainFactory} gets the values of a table's first column. */
  static List<String> findMisses(
      Catalog catalog, Function<List<Object>, List<Domain>> domainFactory) {
    return Catalog.readDatabase(
        catalog.getConfig(),
        (session, digest) -> {
          List<String> misses = new ArrayList<>();
          for (PublishedTable table : catalog.resolveSchema(session, digest).tables()) {
            List<Object> scanned = readValues(session, table, Probe.SCAN);
            assertThat(scanned).as(table.fromSql()).isNotEmpty();
            if (!readValues(session, table, new Probe(Probe.Kind.DISTINCT, 0, List.of()))
                .containsAll(scanned)) {
              misses.add(table.fromSql() + " for a filter");
            }
            List<Domain> domains = domainFactory.apply(scanned);
            List<Session.RowReader> readers = new ArrayList<>();
            for (Domain domain : domains) {
              readers.add(() -> missesRow(session, table, domain, scanned));
            }
            for (String mode : List.of("alone", "in a batch")) {
              for (Domain domain : domains) {
                if (missesRow(session, table, domain, scanned)) {
                  misses.add(table.fromSql() + " " + mode + " " + escapeText(domain.toString()));
                }
              }
              session.prefetchRows(readers);
            }
          }
          return misses;
        });
  }

  private static List<Domain> createDomains(List<Object> scanned, Random random) {
    List<Object> values = scanned.stream().filter(String.class::isInstance).distinct().toList();
    List<Domain> domains = new ArrayList<>();
    for (Object value : values) {
      String text = (String) value;
      int length = random.nextInt(text.codePointCount(0, text.length()) + 1);
      String prefix = text.substring(0, text.offsetByCodePoints(0, length));
      String part = prefix.substring(prefix.offsetByCodePoints(0, random.nextInt(length + 1)));
      domains.add(Domain.ofPoints(List.of(text)));
      domains.add(createPatternDomain("", prefix, false));
      domains.add(
          switch (random.nextInt(3)) {
            case 0 -> createPatternDomain("%", part, false);
            case 1 ->
                createPatternDomain("%", Values.normalizeText(part.toUpperCase(Locale.ROOT)), true);
            default -> createRangeDomain(text, values.get(random.nextInt(values.size())));
          });
    }
    return domains;
  }

  static Domain createPatternDomain(String start, String literal, boolean ignoresCase) {
    return Domain.ofPattern(
        new LikePattern(
            start + literal.replaceAll("[%_\\\\]", "\\\\$0") + "%", ignoresCase, false));
  }

  /** Returns the values up to {@code high}, from {@code low} on if that is lower. */
  private static Domain createRangeDomain(Object low, Object high) {
    boolean hasLow = Values.compareValues(low, high) < 0;
    return Domain.ofIntervals(List.of(new Interval(hasLow ? low : null, hasLow, high, true)));
  }

  private static String escapeText(String text) {
    return text.codePoints()
        .mapToObj(
            point ->
                point >= ' ' && point < 0x7F ? Character.toString(point) : "<%x>".formatted(point))
        .collect(Collectors.joining());
  }

  private static boolean missesRow(
      Session session, PublishedTable table, Domain domain, List<Object> scanned)
      throws SQLException {
    List<Probe> probes = ProbePlanner.planProbes(table.columns().getFirst(), 0, domain);
    if (probes.equals(List.of(Probe.SCAN))) {
      return false;
    }
    List<Object> probed = new ArrayList<>();
    for (Probe probe : probes) {
      probed.addAll(readValues(session, table, probe));
    }
    return !scanned.containsAll(probed)
        || scanned.stream().filter(domain::contains).anyMatch(value -> !probed.remove(value));
  }

  private static List<Object> readValues(Session session, PublishedTable table, Probe probe)
      throws SQLException {
    List<Object> values = new ArrayList<>();
    try (Cursor cursor = session.openCursor(table, BitSet.valueOf(new long[] {1}), probe)) {
      while (cursor.advanceRow()) {
        values.add(table.columns().getFirst().convertValue(cursor.readValue(0)));
      }
    }
    return values;
  }
}
