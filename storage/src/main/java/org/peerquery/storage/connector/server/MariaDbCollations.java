package org.peerquery.storage.connector.server;

import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.catalog.Storage;

/**
 * The text columns of MariaDB and MySQL whose indexes are known to find every row that a scan
 * finds. All others are scanned.
 */
final class MariaDbCollations {
  /** Each character has one code in these. In cp932 and sjis, for example, some have two. */
  private static final Set<String> PROBED_CHARACTER_SETS =
      Set.of(
          "utf8mb4", "utf8mb3", "utf8", "utf16", "utf32", "ucs2", "ascii", "latin1", "latin2",
          "latin5", "cp1250", "cp1251", "cp850", "greek", "koi8r");

  /** A language's own collation can sort two letters as one, as Czech does with "ch". */
  private static final Pattern UNTAILORED_COLLATION =
      Pattern.compile(
          "latin1_swedish_ci|[a-z0-9]+_((0900_|nopad_)?bin|general_(nopad_)?c[is]"
              + "|unicode_(520_)?(nopad_)?ci|(0900|uca1400(_nopad)?)_a[is]_c[is])");

  /**
   * Text whose sort key no further character can change. The default Unicode collation reorders or
   * contracts characters of other scripts, such as Thai, and the Cyrillic И with a breve.
   */
  private static final Pattern SORTABLE_PREFIX =
      Pattern.compile(
          "[\\x{20}-\\x{7E}\\x{A0}-\\x{52F}\\x{1E00}-\\x{206F}\\x{3000}-\\x{30FF}\\x{4E00}-\\x{9FFF}]*"
              + "(?<![\\p{M}Ии])");

  /** Under these, the index of a padded {@code CHAR(n)} misses text with ignorable characters. */
  private static final Pattern UNSAFE_CHAR_COLLATION =
      Pattern.compile("(ucs2|utf32)_.*|.*_(unicode|uca1400)_.*nopad.*");

  /** INET6 and other types that the driver reports as text have that of numbers. */
  private static final String NUMERIC_COERCIBILITY = "5";

  private MariaDbCollations() {}

  static Storage findStorage(
      String typeName, String characterSet, String collation, String coercibility) {
    if ((typeName.equals("CHAR") && UNSAFE_CHAR_COLLATION.matcher(collation).matches())
        || !PROBED_CHARACTER_SETS.contains(characterSet)
        || coercibility.equals(NUMERIC_COERCIBILITY)) {
      return Storage.OTHER;
    }
    return UNTAILORED_COLLATION.matcher(collation).matches()
        ? Storage.TEXT
        : Storage.TEXT_WITHOUT_LIKE;
  }

  /** The other binary collations pad text with spaces, and so sort a tab before its absence. */
  static boolean sortsByCodePoint(String collation) {
    return collation.equals("utf8mb4_nopad_bin") || collation.equals("utf8mb4_0900_bin");
  }

  /** Returns the longest start of {@code prefix} for which an index range is right. */
  static String shortenPrefix(String prefix) {
    Matcher matcher = SORTABLE_PREFIX.matcher(prefix);
    return matcher.lookingAt() ? matcher.group() : "";
  }

  /**
   * Returns a condition for text with a code that has no Unicode equivalent, or null if {@code
   * characterSet} is Unicode. The conversion turns such a code into a question mark or U+FFFD.
   */
  static @Nullable String formatUnconvertibleCondition(String valueSql, String characterSet) {
    return characterSet.matches("utf.*|ucs2|gb18030")
        ? null
        : "char_length(replace(%1$s, '?', '')) > char_length(replace(replace(CONVERT(%1$s USING utf8mb4), '?', ''), _utf8mb4 x'EFBFBD', ''))"
            .formatted(valueSql);
  }
}
