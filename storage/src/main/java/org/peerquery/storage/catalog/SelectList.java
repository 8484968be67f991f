package org.peerquery.storage.catalog;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the columns of a view that no wildcard can have produced. Only the outermost select list is
 * read, and only up to the first token that the dialects read differently, so a doubt omits a name.
 */
final class SelectList {
  /** Matches all SQL that can select a column without its name. */
  private static final Pattern WILDCARD = Pattern.compile("(?i)(?<!\\()\\*|\\btable\\b");

  private static final String IDENTIFIER =
      "[\\p{L}_]\\w*+|\"(?:[^\"\\\\]++|\"\")*+\"|`(?:[^`]++|``)*+`";

  /** Matches whitespace, a comment, or as group 1 a token that all dialects delimit alike. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?U)\\G(?:[ \\t\\r\\n]+|--[ \\t][^\\r\\n]*\\r?\\n|/\\*(?!M?!)[^*/]*\\*/|("
              + IDENTIFIER
              + "|'[^'\\\\]*+'|\\d++(?!\\w)|-(?!-)|/(?!\\*)|[(),.*+%|&<>=!:~^]))");

  private static final Pattern IDENTIFIER_TOKEN = Pattern.compile("(?U)" + IDENTIFIER);

  private SelectList() {}

  static boolean hasWildcard(String sql) {
    return WILDCARD.matcher(sql).find();
  }

  /** Returns those of the view's {@code columnNames} that its {@code sql} selects by name. */
  static Set<String> findNamedColumns(String sql, List<String> columnNames) {
    if (!hasWildcard(sql)) {
      return Set.copyOf(columnNames);
    }
    Set<String> namedColumns = new HashSet<>();
    for (List<String> item : splitItems(sql)) {
      if (endsWithColumnName(item)) {
        String name = unquoteIdentifier(item.getLast());
        // If a wildcard gives the name too, SQLite renames the later column to `name:1`.
        List<String> candidates =
            columnNames.stream()
                .filter(column -> column.replaceFirst(":\\d+$", "").equalsIgnoreCase(name))
                .toList();
        if (candidates.size() == 1) {
          namedColumns.add(candidates.getFirst());
        }
      }
    }
    return namedColumns;
  }

  /** Returns the tokens of each item that a comma or {@code FROM} ends, outside parentheses. */
  private static List<List<String>> splitItems(String sql) {
    List<String> tokens = new ArrayList<>();
    for (Matcher matcher = TOKEN.matcher(sql); matcher.find(); ) {
      if (matcher.group(1) != null) {
        tokens.add(matcher.group(1));
      }
    }
    List<List<String>> items = new ArrayList<>();
    if (tokens.size() < 2 || !tokens.getFirst().equalsIgnoreCase("select")) {
      return items;
    }
    int itemStart = tokens.get(1).equalsIgnoreCase("distinct") ? 2 : 1;
    for (int index = itemStart, depth = 0; index < tokens.size(); index++) {
      String token = tokens.get(index);
      depth += token.equals("(") ? 1 : token.equals(")") ? -1 : 0;
      if (depth == 0 && (token.equals(",") || token.equalsIgnoreCase("from"))) {
        items.add(tokens.subList(itemStart, index));
        itemStart = index + 1;
        if (!token.equals(",")) {
          break;
        }
      }
    }
    return items;
  }

  /** Returns whether {@code item} is {@code name}, {@code table.name} or {@code ... AS name}. */
  private static boolean endsWithColumnName(List<String> item) {
    int size = item.size();
    return size > 0
        && IDENTIFIER_TOKEN.matcher(item.getLast()).matches()
        && (size == 1
            || (size == 3 && item.get(1).equals("."))
            || item.get(size - 2).equalsIgnoreCase("as"));
  }

  private static String unquoteIdentifier(String token) {
    String quote = token.substring(0, 1);
    return quote.equals("\"") || quote.equals("`")
        ? token.substring(1, token.length() - 1).replace(quote + quote, quote)
        : token;
  }
}
