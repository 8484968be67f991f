package org.peerquery.storage.connector.server;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.peerquery.storage.connector.Jdbc;

/**
 * A table or stored view whose name occurs in the SQL of a view of {@code peer.yaml}.
 *
 * @param isVisible whether its name needs no schema
 * @param rowSources for a stored view, the tables whose whole rows it reads
 */
record ViewSource(
    String schema,
    String table,
    boolean isVisible,
    List<String> columns,
    RowValueSources rowSources) {
  /** Strings and comments are not skipped, so that no dialect's quoting can hide a name. */
  private static final List<Pattern> NAME_PATTERNS =
      List.of(
          Pattern.compile("(?U)([\\w$]+)"),
          Pattern.compile("\"(?=((?:[^\"]|\"\"){1,64}+)\")"),
          Pattern.compile("`(?=((?:[^`]|``){1,64}+)`)"));

  static List<ViewSource> readSources(Connection connection, Dialect dialect, String viewSql)
      throws SQLException {
    Set<String> names = new TreeSet<>();
    for (Pattern pattern : NAME_PATTERNS) {
      pattern
          .matcher(viewSql)
          .results()
          .map(match -> match.group(1).replace("\"\"", "\"").replace("``", "`"))
          // MySQL cannot compare its table names with a supplementary character.
          .filter(name -> name.codePoints().allMatch(Character::isBmpCodePoint))
          .forEach(name -> names.addAll(List.of(name, name.toLowerCase(Locale.ROOT))));
    }
    names.removeIf(name -> !dialect.acceptsText(name));
    String sql = dialect.getSourceColumnsSql("?" + ", ?".repeat(names.size() - 1));
    Map<List<String>, ViewSource> sources = new LinkedHashMap<>();
    for (String[] row : Jdbc.queryRows(connection, sql, names.toArray(String[]::new))) {
      List<String> key = List.of(row[0], row[1]);
      ViewSource source = sources.get(key);
      if (source == null) {
        RowValueSources rowSources =
            dialect.hasRowValues() && !row[4].isEmpty()
                ? RowValueSources.readSources(connection, row[4])
                : RowValueSources.NONE;
        source = new ViewSource(row[0], row[1], row[2].equals("1"), new ArrayList<>(), rowSources);
        sources.put(key, source);
      }
      source.columns().add(row[3]);
    }
    return sources.values().stream()
        .filter(source -> source.isVisible || source.compileQualifier().matcher(viewSql).find())
        .toList();
  }

  /** Returns a hash of the names and the order of the columns of {@code sources}, never 0. */
  static long computeDigest(List<ViewSource> sources) {
    return Jdbc.hashText(1, sources.toString()) | 1;
  }

  /** Returns the key under which the accepted layout records the columns. */
  String getKey() {
    return isVisible ? table : schema + "." + table;
  }

  /** Matches the schema and the dot before the name of the table. */
  Pattern compileQualifier() {
    return Pattern.compile(
        "(?iU)(?<![\\w$])[\"`]?%s[\"`]?\\s*\\.\\s*(?=[\"`]?%s(?![\\w$]))"
            .formatted(Pattern.quote(schema), Pattern.quote(table)));
  }
}
