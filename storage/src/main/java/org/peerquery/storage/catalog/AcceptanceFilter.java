package org.peerquery.storage.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.peerquery.storage.catalog.AcceptedLayout.Entry;

/**
 * Hides the tables and columns that are neither accepted nor named in {@code peer.yaml}, and
 * accepts those that are named. Used for one schema.
 */
final class AcceptanceFilter {
  /** Group 1 is a quoted identifier, in which no literal or comment begins. */
  private static final Pattern LITERAL_OR_COMMENT =
      Pattern.compile(
          "(\"[^\"]*\"|`[^`]*`)|'[^']*'|(?:--|#(?!>))[^\\n]*|(?s:/\\*.*?\\*/|(\\$\\w*\\$).*?\\2)");

  /** Matches all SQL that can select a column without its name. */
  private static final Pattern WILDCARD = Pattern.compile("(?i)(?<!\\()\\*|\\btable\\b");

  /**
   * Formats the pattern of a name where an operand begins, unless it is a qualifier, a function or
   * the type of a literal.
   */
  private static final String OPERAND =
      "([-+/|<>=(,.]|\\b(select|where|and|or|not|on|by|case|when|then|else|having)\\b)\\s*%s(?!\\w|\\s*[.('])";

  /** Matches the field of EXTRACT, and the schema of a table after the keyword in group 1. */
  private static final Pattern FIELD_OR_SCHEMA =
      Pattern.compile(
          "(?iU)(?<=\\bextract\\s{0,9}\\()\\s*\\w+\\s+from\\b|(?<!\\bdistinct\\s{1,99})\\b(from|join)\\s+[\\w?]+\\s*\\.");

  /** Formats the pattern of a name that ends an item of a list. */
  private static final String LIST_ITEM = "(?<!\\w|\\b(from|join)\\s{1,99})%s\\s*(,|\\bfrom\\b)";

  private final Map<String, Entry> entries;
  private final boolean acceptsAll;
  private final List<String> hiddenNames = new ArrayList<>();

  AcceptanceFilter(AcceptedLayout previous, boolean acceptsAll) {
    this.entries = new HashMap<>(previous.tables());
    this.acceptsAll = acceptsAll;
  }

  /** Notes the tables that exist, so that a later {@code tables: all} publishes them. */
  void recordTables(List<String> storedNames) {
    if (acceptsAll) {
      storedNames.forEach(name -> entries.putIfAbsent(name, new Entry(List.of(), "")));
    }
  }

  /**
   * Returns the columns of {@code table} to publish.
   *
   * @param isListed whether {@code peer.yaml} lists it as a table or view
   * @param viewSql its definition in {@code peer.yaml}, or else empty
   */
  List<TableColumn> selectColumns(
      StoredTable table, boolean isListed, String viewSql, Settings settings) {
    Entry entry = entries.get(table.name());
    if (entry == null && !acceptsAll && !isListed && !settings.namedTables.contains(table.name())) {
      hiddenNames.add(table.name());
      return List.of();
    }
    Entry previous = entry != null ? entry : new Entry(List.of(), "");

    List<TableColumn> selected = new ArrayList<>();
    for (TableColumn column : table.listColumns()) {
      String name = column.column().name();
      if (acceptsAll
          || previous.columns().isEmpty()
          || previous.columns().contains(name)
          || settings.namedColumns.contains(column)
          || isNamedByEdit(previous.viewSql(), viewSql, name)) {
        selected.add(column);
      } else {
        hiddenNames.add(column.toString());
      }
    }
    Stream<String> selectedNames = selected.stream().map(column -> column.column().name());
    entries.put(
        table.name(),
        new Entry(
            Stream.concat(previous.columns().stream(), selectedNames).distinct().toList(),
            viewSql));
    return selected;
  }

  boolean acceptsAll() {
    return acceptsAll;
  }

  AcceptedLayout getAccepted() {
    return new AcceptedLayout(entries);
  }

  /** Returns the hidden names, each as {@code table} or {@code table.column}. */
  List<String> getHiddenNames() {
    return List.copyOf(hiddenNames);
  }

  /** Returns whether the edit of a view from {@code previousSql} to {@code sql} names a column. */
  static boolean isNamedByEdit(String previousSql, String sql, String name) {
    if (sql.isEmpty() || sql.equals(previousSql)) {
      return false;
    }
    return !WILDCARD.matcher(sql).find()
        || (countReferences(sql, name, OPERAND) > 0
            && countReferences(previousSql, name, OPERAND) == 0)
        || countReferences(sql, name, LIST_ITEM) > countReferences(previousSql, name, LIST_ITEM);
  }

  /**
   * Counts the matches of {@code template} for {@code name}, outside literals, comments and longer
   * identifiers.
   */
  private static long countReferences(String sql, String name, String template) {
    // An escaped quote does not end a literal of MariaDB.
    String code =
        LITERAL_OR_COMMENT
            .matcher(sql.replaceAll("(?<=\\w)\\\\'(?=\\w)", ""))
            .replaceAll(match -> Matcher.quoteReplacement(maskToken(match.group(), name)));
    return Pattern.compile("(?iU)" + template.formatted(Pattern.quote(name)))
        .matcher(FIELD_OR_SCHEMA.matcher(code).replaceAll("$1 "))
        .results()
        .count();
  }

  /**
   * Unquotes {@code name}, and replaces other quoted text by a placeholder and a comment by a
   * space.
   */
  private static String maskToken(String token, String name) {
    return switch (token.charAt(0)) {
      case '"', '`' ->
          token.substring(1, token.length() - 1).equalsIgnoreCase(name) ? " " + name + " " : " ? ";
      case '\'', '$' -> " '' ";
      default -> " ";
    };
  }
}
