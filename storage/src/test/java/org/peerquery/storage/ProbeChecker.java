package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.peerquery.logic.Domain;
import org.peerquery.logic.LikePattern;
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
   * Returns the conditions on the first column of a table for which the probes miss a row. They are
   * equality with each value, and a random prefix of it.
   */
  static List<String> findMisses(Catalog catalog, Random random) {
    return Catalog.readDatabase(
        catalog.getConfig(),
        (session, digest) -> {
          List<String> misses = new ArrayList<>();
          for (PublishedTable table : catalog.resolveSchema(session, digest).tables()) {
            List<Object> scanned = readValues(session, table, Probe.SCAN);
            assertThat(scanned).as(table.fromSql()).isNotEmpty();
            for (Object value : scanned.stream().distinct().toList()) {
              if (value instanceof String text) {
                int length = random.nextInt(text.codePointCount(0, text.length()) + 1);
                String prefix = text.substring(0, text.offsetByCodePoints(0, length));
                for (Domain domain :
                    List.of(Domain.ofPoints(List.of(text)), createPrefixDomain(prefix))) {
                  if (missesRow(session, table, domain, scanned)) {
                    misses.add(
                        table.fromSql()
                            + " "
                            + domain
                            + " for "
                            + text.codePoints().mapToObj(Integer::toHexString).toList());
                  }
                }
              }
            }
          }
          return misses;
        });
  }

  private static Domain createPrefixDomain(String prefix) {
    return Domain.ofPattern(
        new LikePattern(prefix.replaceAll("[%_\\\\]", "\\\\$0") + "%", false, false));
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
    return scanned.stream().filter(domain::contains).anyMatch(value -> !probed.remove(value));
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
