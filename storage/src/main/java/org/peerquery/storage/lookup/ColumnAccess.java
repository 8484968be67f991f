package org.peerquery.storage.lookup;

import org.peerquery.model.IndexUse;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.connector.ProbeMethod;

/**
 * The ways in which a database can find rows by one column. They guide plans, and change no result.
 *
 * @param flags one bit for each way
 */
public record ColumnAccess(int flags) {
  public static final int UNINDEXED_RANK = 0;
  public static final int UNIQUE_RANK = 2;

  private static final int INDEXED = 1;
  private static final int UNIQUE_IN_DATABASE = 2;
  private static final int UNIQUE = 4;
  private static final int KEYS = 8;
  private static final int PREFIXES = 16;
  private static final int PATTERNS = 32;
  private static final int RANGES = 64;
  private static final int ORDER = 128;
  private static final int WORDS = 256;

  static ColumnAccess ofColumn(PublishedTable table, PublishedColumn column) {
    ProbeMethod method = column.probeMethod();
    IndexUse use = column.getIndexUse();
    return new ColumnAccess(
        (column.stored().indexed() ? INDEXED : 0)
            | (column.stored().unique() ? UNIQUE_IN_DATABASE : 0)
            | (column.isUnique() ? UNIQUE : 0)
            | (method != ProbeMethod.NONE ? KEYS : 0)
            | (method.supportsPrefixes() && use.includes(IndexUse.PREFIX) ? PREFIXES : 0)
            | (method.supportsPatterns() ? PATTERNS : 0)
            | (use == IndexUse.ORDER ? RANGES : 0)
            | (column.supportsRanges() ? ORDER : 0)
            | (method.isSqliteText() && !table.isVolatile() ? WORDS : 0));
  }

  /** Returns a number that is higher if a lookup of one key reads fewer rows. */
  public int rankKey() {
    return !isIndexed() || !supportsKeys()
        ? UNINDEXED_RANK
        : isUniqueInDatabase() ? UNIQUE_RANK : 1;
  }

  public boolean isIndexed() {
    return (flags & INDEXED) != 0;
  }

  public boolean isUniqueInDatabase() {
    return (flags & UNIQUE_IN_DATABASE) != 0;
  }

  /** See {@link PublishedColumn#isUnique}. */
  public boolean isUnique() {
    return (flags & UNIQUE) != 0;
  }

  public boolean supportsKeys() {
    return (flags & KEYS) != 0;
  }

  public boolean supportsPrefixes() {
    return (flags & PREFIXES) != 0;
  }

  public boolean supportsPatterns() {
    return (flags & PATTERNS) != 0;
  }

  /** Returns whether the engine can sort by the column, with or without an index. */
  public boolean supportsOrder() {
    return (flags & ORDER) != 0;
  }

  /** Returns whether a dictionary finds the rows with a word, with or without an index. */
  public boolean hasWordDictionary() {
    return (flags & WORDS) != 0;
  }

  public boolean supportsRanges() {
    return (flags & RANGES) != 0;
  }
}
