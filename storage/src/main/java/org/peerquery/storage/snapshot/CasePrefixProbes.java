package org.peerquery.storage.snapshot;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.StoredColumn;
import org.peerquery.storage.connector.PatternProbes;
import org.peerquery.storage.connector.Probe;

/**
 * Plans and formats the probe for text that starts with a prefix in any letter case. It descends
 * the column's B-tree one character at a time, and follows only the cases that some value has.
 */
public final class CasePrefixProbes {
  /** The parameter has this many characters for each one of the prefix: its cases, with repeats. */
  private static final int CASES_PER_CHARACTER = 4;

  private CasePrefixProbes() {}

  /** The probe covers as much of {@code prefix} as the index of a long text column holds. */
  static Probe planProbe(int column, String prefix) {
    StringBuilder parameter = new StringBuilder();
    int byteCount = 0;
    for (int codePoint : prefix.codePoints().toArray()) {
      List<String> cases = PatternProbes.listCaseVariants(Character.toString(codePoint));
      byteCount +=
          cases.stream()
              .mapToInt(text -> text.getBytes(StandardCharsets.UTF_8).length)
              .max()
              .orElseThrow();
      // SQLite's substr ends at a NUL character.
      if (codePoint == 0
          || cases.size() > CASES_PER_CHARACTER
          || byteCount > StoreSchema.INDEXED_PREFIX_BYTES) {
        break;
      }
      for (int index = 0; index < CASES_PER_CHARACTER; index++) {
        parameter.append(cases.get(index % cases.size()));
      }
    }
    return new Probe(
        Probe.Kind.CASE_PREFIX, column, Arrays.<@Nullable Object>asList(parameter.toString()));
  }

  public static String formatCondition(PublishedTable table, StoredColumn column) {
    String extended =
        "head || substr(?1, %d * length(head) + column1, 1)".formatted(CASES_PER_CHARACTER);
    return """
        rowid IN (WITH RECURSIVE heads (head) AS (VALUES ('') UNION
          SELECT %1$s FROM heads, (VALUES (1), (2), (3), (4))
          WHERE %2$d * length(head) < length(?1) AND EXISTS (SELECT 1 FROM %3$s WHERE %4$s))
        SELECT id FROM heads CROSS JOIN %3$s WHERE %2$d * length(head) = length(?1) AND %5$s)"""
        .formatted(
            extended,
            CASES_PER_CHARACTER,
            table.fromSql(),
            formatPrefixTest(column, extended),
            formatPrefixTest(column, "head"));
  }

  /** No UTF-8 text has the byte FF. */
  private static String formatPrefixTest(StoredColumn column, String prefixSql) {
    return "%s BETWEEN %s AND %s"
        .formatted(
            column.probeSql(),
            column.parameterSql().replace("?", prefixSql),
            column.parameterSql().replace("?", prefixSql + " || x'FF'"));
  }
}
