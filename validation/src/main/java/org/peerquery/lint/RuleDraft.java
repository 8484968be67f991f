package org.peerquery.lint;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/** The SQL text of one drafted rule, whose first source table has the alias {@code s}. */
final class RuleDraft {
  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");
  private static final int MAX_COMBINED_DEFAULT_COUNT = 3;
  private static final Set<String> LITERAL_WORDS = Set.of("null", "true", "false");

  /**
   * @param storedOnly whether the value describes the source's own rows alone
   */
  private record Assignment(Column column, @Nullable String value, boolean storedOnly) {}

  /** Each of {@code conditions} starts with a column of {@code table}. */
  private record Join(Table table, List<String> conditions, boolean isOptional) {}

  private final String target;
  private final String sourcePeer;
  private final String source;
  private final List<Assignment> assignments = new ArrayList<>();
  private final List<String> defaultedNames = new ArrayList<>();
  private final List<Join> joins = new ArrayList<>();
  private final Set<Column> guessedColumns = new HashSet<>();

  /** For each copied column whose source has the same default, the condition that it has that. */
  private final Map<Column, String> defaultConditions = new LinkedHashMap<>();

  private @Nullable String filter;

  RuleDraft(String targetPeer, Table targetTable, String sourcePeer, Table sourceTable) {
    target = targetPeer + "." + quoteName(targetTable.name());
    this.sourcePeer = sourcePeer;
    source = sourcePeer + "." + quoteName(sourceTable.name());
  }

  static String quoteName(String name) {
    return PLAIN_NAME.matcher(name).matches() && !LITERAL_WORDS.contains(name)
        ? name
        : '"' + name.replace("\"", "\"\"").replace('\r', ' ').replace('\n', ' ') + '"';
  }

  /** Returns a comment that stays one line whatever the names in {@code text} hold. */
  static String formatComment(String text) {
    return "-- " + text.replaceAll("\\p{Cc}|\\R", " ");
  }

  /**
   * Assigns the SQL expression {@code value}, or leaves a NULL to fill in. A NULL would disable a
   * default, so such a column stays unlisted.
   */
  void assignColumn(Column column, @Nullable String value, boolean storedOnly) {
    if (value == null && column.defaultValue() != null) {
      defaultedNames.add(column.name());
    } else {
      assignments.add(new Assignment(column, value, storedOnly));
    }
  }

  /** Returns whether the rule fills {@code column} with the source's {@code match}. */
  boolean copiesColumn(Column match, Column column) {
    String value = formatConversion("s", match, column);
    return value != null && assignments.contains(new Assignment(column, value, false));
  }

  /**
   * Lets the rows that see only the default of {@code match} see that of its copy {@code column}.
   */
  void relayDefault(Column match, Column column) {
    Object value = match.defaultValue();
    if (value != null && value.equals(column.defaultValue()) && copiesColumn(match, column)) {
      defaultConditions.put(
          column, "s." + quoteName(match.name()) + " = " + Values.formatLiteral(value));
    }
  }

  /**
   * Joins the row of {@code table} whose {@code key} is in the source's {@code reference}, and
   * returns its alias.
   */
  String addLeftJoin(Table table, Column key, Column reference) {
    return addJoin(
        table, List.of(quoteName(key.name()) + " = s." + quoteName(reference.name())), true);
  }

  /** Returns the alias of {@code table}, which is joined once for equal {@code conditions}. */
  String addJoin(Table table, List<String> conditions, boolean isOptional) {
    Join join = new Join(table, conditions, isOptional);
    if (!joins.contains(join)) {
      joins.add(join);
    }
    return formatAlias(join);
  }

  private String formatAlias(Join join) {
    return "j" + (joins.indexOf(join) + 1);
  }

  private String formatJoin(Join join) {
    String alias = formatAlias(join);
    return "\n%sJOIN %s.%s %s ON %s.%s"
        .formatted(
            join.isOptional() ? "LEFT " : "",
            sourcePeer,
            quoteName(join.table().name()),
            alias,
            alias,
            String.join(" AND " + alias + ".", join.conditions()));
  }

  void assignGuess(Column column, @Nullable String value) {
    assignColumn(column, value, false);
    markGuess(column);
  }

  /** Lists the columns that have a value in all rows, not only in the stored ones. */
  List<Column> listFilledColumns() {
    return assignments.stream()
        .filter(assignment -> assignment.value() != null && !assignment.storedOnly())
        .map(Assignment::column)
        .toList();
  }

  /** Marks the value of {@code column} as one that the names do not show. */
  void markGuess(Column column) {
    guessedColumns.add(column);
  }

  void requireValue(Column column) {
    filter = "s." + quoteName(column.name()) + " IS NOT NULL";
  }

  /** Returns the rule, and an {@code ONLY} rule that adds the values which describe the source. */
  String formatRules() {
    List<Assignment> passing =
        assignments.stream()
            .filter(each -> !each.storedOnly() || each.column().defaultValue() != null)
            .map(each -> each.storedOnly() ? new Assignment(each.column(), "NULL", false) : each)
            .toList();
    List<String> rules = new ArrayList<>();
    if (!defaultedNames.isEmpty()) {
      rules.add(
          formatComment(
              "Unlisted, so that their defaults apply; fill them in if the source has them: "
                  + String.join(", ", defaultedNames)));
    }
    if (!passing.isEmpty()) {
      rules.add(formatRule(passing, "", List.of()));
    }
    for (List<Column> omitted : listDefaultCombinations()) {
      List<Assignment> listed =
          passing.stream().filter(each -> !omitted.contains(each.column())).toList();
      if (!listed.isEmpty()) {
        rules.add(
            formatComment(
                    "A copy passes on no default, so this rule relays the rows that have one.")
                + "\n"
                + formatRule(listed, "", omitted));
      }
    }
    if (assignments.stream().anyMatch(Assignment::storedOnly)) {
      rules.add(
          formatComment(
                  "ONLY keeps the holder off rows that merely pass through. Check its spelling.")
              + "\n"
              + formatRule(assignments, "ONLY ", List.of()));
    }
    return String.join("\n", rules);
  }

  /** Lists the sets of columns in which a relayed row can see a default. Of many, only all do. */
  private List<List<Column>> listDefaultCombinations() {
    List<Column> columns = List.copyOf(defaultConditions.keySet());
    if (columns.size() > MAX_COMBINED_DEFAULT_COUNT) {
      return List.of(columns);
    }
    return IntStream.range(1, 1 << columns.size())
        .mapToObj(
            mask ->
                columns.stream()
                    .filter(each -> (mask & (1 << columns.indexOf(each))) != 0)
                    .toList())
        .toList();
  }

  private String formatRule(List<Assignment> listed, String only, List<Column> defaultedColumns) {
    List<String> conditions =
        Stream.concat(
                Stream.ofNullable(filter), defaultedColumns.stream().map(defaultConditions::get))
            .toList();
    StringBuilder text =
        new StringBuilder(
            "INSERT INTO "
                + target
                + " ("
                + listed.stream()
                    .map(assignment -> quoteName(assignment.column().name()))
                    .collect(Collectors.joining(", "))
                + ")\nSELECT\n");
    for (int index = 0; index < listed.size(); index++) {
      Assignment assignment = listed.get(index);
      Column column = assignment.column();
      String hint =
          column.local()
              ? "MAKE_KEY('label', ...)"
              : "a value of type " + column.type().getWireName();
      text.append("  ")
          .append(Objects.requireNonNullElse(assignment.value(), "NULL"))
          .append(index + 1 < listed.size() ? ", " : " ")
          .append(
              formatComment(
                  column.name()
                      + (assignment.value() == null
                          ? ": fill in " + hint
                          : guessedColumns.contains(column) ? MappingDrafter.GUESS_MARK : "")))
          .append('\n');
    }
    return text
        + "FROM "
        + only
        + source
        + " s"
        + joins.stream().map(this::formatJoin).collect(Collectors.joining())
        + (conditions.isEmpty() ? "" : "\nWHERE " + String.join(" AND ", conditions))
        + ";\n";
  }

  /**
   * Returns the surrogate key of {@code table} if it is declared unique. A view can repeat its id.
   */
  static @Nullable Column findIdentity(Table table) {
    Column key = NameMatcher.findPrimaryKey(table);
    return key != null && (key.unique() || !table.primaryKey().isEmpty()) ? key : null;
  }

  static String formatIdentity(String alias, Table table) {
    Column key = findIdentity(table);
    return alias + "." + (key == null ? "*" : quoteName(key.name()));
  }

  static String formatKey(String label, String argument) {
    return "MAKE_KEY(" + Values.formatLiteral(label) + ", " + argument + ")";
  }

  /**
   * Returns the SQL that converts {@code match} to the type of {@code column}, or null if no cast
   * does.
   */
  static @Nullable String formatConversion(String alias, Column match, Column column) {
    String value = alias + "." + quoteName(match.name());
    Set<ValueType> numbers = Set.of(ValueType.INTEGER, ValueType.DECIMAL);
    if (match.type() == column.type()
        || (numbers.contains(match.type()) && numbers.contains(column.type()))) {
      return value;
    }

    Set<ValueType> types = Set.of(match.type(), column.type());
    return types.contains(ValueType.TEXT)
            || (types.contains(ValueType.PERIOD)
                && (types.contains(ValueType.DATE) || types.contains(ValueType.INTEGER)))
        ? "CAST(" + value + " AS " + column.type() + ")"
        : null;
  }
}
