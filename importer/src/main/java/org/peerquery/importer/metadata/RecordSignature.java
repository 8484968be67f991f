package org.peerquery.importer.metadata;

import com.dynatrace.hash4j.hashing.Hashing;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Hashes of a stored record, which find it among the records that have its id. */
final class RecordSignature {
  /** Records with an equal {@code key} match. A key of 0 matches nothing. */
  record Criterion(ToLongFunction<RecordSignature> key, boolean requiresUniqueKey) {}

  /** From the strictest. Only records that nothing distinguishes are matched by their order. */
  static final List<Criterion> CRITERIA =
      List.of(
          new Criterion(signature -> signature.hashContent() + signature.contextHash, false),
          new Criterion(RecordSignature::hashContent, false),
          new Criterion(signature -> signature.nameHash + signature.detailHash, true),
          new Criterion(signature -> signature.nameHash, true),
          new Criterion(signature -> signature.childrenHash, true));

  private long nameHash;
  private long detailHash;
  private long childrenHash;

  /** Of the cells that a unit can inherit. */
  private long contextHash;

  long hashContent() {
    return nameHash + detailHash + 31 * childrenHash;
  }

  /** Returns the signatures of the rows of {@code table} that have one of {@code ids}. */
  static Map<String, RecordSignature> readSignatures(
      Connection connection, RecordTable table, Set<String> ids) throws SQLException {
    Map<String, RecordSignature> signatures = new HashMap<>();
    ids.forEach(id -> signatures.put(id, new RecordSignature()));
    try (Statement statement = connection.createStatement()) {
      try (ResultSet row = statement.executeQuery("SELECT * FROM " + table.getName())) {
        while (row.next()) {
          RecordSignature signature = signatures.get(row.getString(1));
          RecordSignature parent = signatures.get(row.getString(2));
          if (signature == null && parent == null) {
            continue;
          }
          long nameHash = hashCells(row, "identifier", "title", "date_text");
          long detailHash = hashCells(row, "kind", "description", "extent", "language");
          if (signature != null) {
            signature.nameHash = nameHash;
            signature.detailHash = detailHash;
            signature.contextHash =
                hashCells(row, "parent_id", "collection", "holder", "rights", "url");
          }
          if (parent != null) {
            parent.childrenHash += nameHash + detailHash;
          }
        }
      }
      for (String headingTable : table.listHeadingTables()) {
        try (ResultSet row = statement.executeQuery("SELECT * FROM " + headingTable)) {
          while (row.next()) {
            RecordSignature signature = signatures.get(row.getString(1));
            if (signature != null) {
              signature.detailHash += hashCells(row, "role", "name");
            }
          }
        }
      }
    }
    return signatures;
  }

  /** Ignores spaces and punctuation, which another release may import differently. */
  private static long hashCells(ResultSet row, String... columns) throws SQLException {
    StringBuilder text = new StringBuilder();
    for (String column : columns) {
      String cell = row.getString(column);
      if (cell != null) {
        cell.codePoints().filter(Character::isLetterOrDigit).forEach(text::appendCodePoint);
      }
      text.append('\n');
    }
    return Hashing.xxh3_64().hashCharsToLong(text);
  }
}
