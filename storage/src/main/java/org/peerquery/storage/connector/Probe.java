package org.peerquery.storage.connector;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.IndexUse;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.StoredColumn;
import org.peerquery.storage.snapshot.WordProbes;

/**
 * One SQL execution on one table. It returns a superset of the rows that the caller needs, so the
 * engine's collation and coercions never decide an answer.
 *
 * @param parameters the keys, the prefix, or two inclusive bounds of which null is infinite
 */
public record Probe(Kind kind, int column, List<@Nullable Object> parameters) {
  public static final Probe SCAN = new Probe(Kind.SCAN, 0, List.of());
  public static final Probe SCAN_WITH_ROW_IDS = new Probe(Kind.SCAN_WITH_ROW_IDS, 0, List.of());
  public static final int MAX_KEYS = 256;

  public enum Kind {
    SCAN,
    /** Each stored value of one column, which is the only one selected. Only SQLite gets it. */
    DISTINCT,
    /** A scan with the row id as the column after the table's last. Only SQLite gets it. */
    SCAN_WITH_ROW_IDS,
    /**
     * The rows whose ids are in the one parameter, a JSON array, in its order. Only SQLite gets it.
     */
    ROW_IDS,
    /** A number of rows after an offset, in the order of their ids. Only SQLite gets it. */
    ROW_POSITIONS,
    KEYS,
    /**
     * Text that starts with the one parameter. Only servers get it, and their dialect formats it.
     */
    PREFIX,
    RANGE,
    /** A range, then a pattern that the text matches under {@code LIKE}. Only SQLite gets it. */
    MATCHING_RANGE,
    /**
     * Of the text from the first parameter on, the range of the other two and each spelling of a
     * period that is not {@linkplain PeriodProbes plain}. Only SQLite gets it.
     */
    PERIOD_RANGE,
    /** Text that matches none of the parameters under {@code LIKE}. Only servers get it. */
    NEGATED_PATTERNS,
    /** Text that matches the one parameter under {@code LIKE}. Only servers get it. */
    PATTERN,
    /** The same, but ASCII letters match in either case. */
    CASELESS_PATTERN,
    /**
     * The rows of any of the parameters, which are prefixes, ranges or patterns. Only servers get
     * it.
     */
    UNION,
    /** A range in index order. The engine may return only its first rows. */
    ASCENDING_RANGE,
    /** A range in reverse index order. The engine may return only its first rows. */
    DESCENDING_RANGE,
    /** An FTS5 query on a snapshot's word index. */
    WORDS,
    /** Text that starts with the one parameter in any case. Only a snapshot gets it. */
    CASE_PREFIX,
    /** A range of a snapshot's vocabulary, then a substring of the words to find. */
    WORD_PART,
    /** The same range, the bounds of a word's length, and patterns of which it matches one. */
    NEAR_WORD
  }

  /** Returns the probes that a {@link Kind#UNION} consists of, or else this one. */
  public List<Probe> listParts() {
    return kind == Kind.UNION
        ? parameters.stream().map(part -> (Probe) Objects.requireNonNull(part)).toList()
        : List.of(this);
  }

  /** Returns what an index of the column must serve, or null if none can find the rows. */
  public @Nullable IndexUse findRequiredUse() {
    return switch (kind) {
      case SCAN,
          DISTINCT,
          ROW_POSITIONS,
          SCAN_WITH_ROW_IDS,
          PATTERN,
          CASELESS_PATTERN,
          NEGATED_PATTERNS ->
          null;
      case KEYS, ROW_IDS, WORDS, WORD_PART, NEAR_WORD -> IndexUse.EQUALITY;
      case PREFIX, MATCHING_RANGE, PERIOD_RANGE, CASE_PREFIX -> IndexUse.PREFIX;
      case RANGE, ASCENDING_RANGE, DESCENDING_RANGE -> IndexUse.ORDER;
      case UNION ->
          listParts().stream().anyMatch(part -> part.findRequiredUse() == null)
              ? null
              : listParts().stream().allMatch(part -> part.kind == Kind.PREFIX)
                  ? IndexUse.PREFIX
                  : IndexUse.ORDER;
    };
  }

  public boolean usesIndex(PublishedTable table) {
    IndexUse required = findRequiredUse();
    return kind == Kind.ROW_IDS
        || (required != null && table.columns().get(column).getIndexUse().includes(required));
  }

  public boolean isOrdered() {
    return kind == Kind.ASCENDING_RANGE || kind == Kind.DESCENDING_RANGE;
  }

  /** Returns the conjunction of two clauses that each consist of a {@code WHERE} alone. */
  public static String intersectClauses(String firstSql, String secondSql) {
    int startIndex = " WHERE ".length();
    return " WHERE (%s) AND (%s)"
        .formatted(firstSql.substring(startIndex), secondSql.substring(startIndex));
  }

  /** Returns the clauses after {@code FROM}, with {@code keyCount} placeholders for keys. */
  public String formatClauses(PublishedTable table, int keyCount) {
    if (kind == Kind.SCAN || kind == Kind.SCAN_WITH_ROW_IDS) {
      return "";
    }
    if (kind == Kind.ROW_POSITIONS) {
      return " NOT INDEXED ORDER BY _rowid_ LIMIT ? OFFSET ?";
    }
    if (kind == Kind.ROW_IDS || kind == Kind.WORDS) {
      // Unlike IN, a join needs no temporary table, and returns the first row at once.
      return ", (%s) WHERE %s._rowid_ = peerquery_id"
          .formatted(
              kind == Kind.ROW_IDS
                  ? "SELECT value AS peerquery_id FROM json_each(?)"
                  : WordProbes.formatRowIdQuery(table.index()),
              table.fromSql());
    }
    if (kind == Kind.WORD_PART || kind == Kind.NEAR_WORD) {
      return " WHERE " + WordProbes.formatCondition(table.index(), kind);
    }
    StoredColumn stored = table.columns().get(column).stored();
    String operand = stored.probeSql();
    String placeholder = stored.parameterSql();
    if (kind == Kind.PERIOD_RANGE) {
      return " WHERE " + PeriodProbes.formatSqliteCondition(operand, placeholder);
    }
    if (kind == Kind.KEYS) {
      return " WHERE "
          + operand
          + " IN ("
          + String.join(", ", Collections.nCopies(keyCount, placeholder))
          + ")";
    }

    StringJoiner bounds = new StringJoiner(" AND ").setEmptyValue(operand + " IS NOT NULL");
    if (parameters.get(0) != null) {
      bounds.add(operand + " >= " + placeholder);
    }
    if (parameters.get(1) != null) {
      bounds.add(operand + " <= " + placeholder);
    }
    if (kind == Kind.MATCHING_RANGE) {
      // LIKE stops reading at a NUL character. The index key of a snapshot's long text is a blob.
      return " WHERE "
          + bounds
          + " AND (CAST("
          + operand
          + " AS TEXT) LIKE ? OR instr("
          + operand
          + ", char(0)))";
    }
    return " WHERE "
        + bounds
        + (kind == Kind.RANGE
            ? ""
            : " ORDER BY " + operand + (kind == Kind.DESCENDING_RANGE ? " DESC" : ""));
  }
}
