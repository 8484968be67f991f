package org.peerquery.conformance;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code FROM} and {@code WHERE} clauses of a random select, and expressions over its columns.
 * Each join and each conjunct is on its own line, which {@link CaseShrinker} can delete.
 */
final class RandomBody {
  /** A table in the {@code FROM} clause. */
  record Entry(String alias, RandomTable table) {}

  /** A shared column, qualified by its alias. */
  record SharedColumn(String sql, Attribute attribute) {}

  /** A local column, qualified by its alias, that holds the surrogate keys of {@code table}. */
  record LocalColumn(String sql, String table) {}

  private final Choices choices;
  private final List<Entry> entries = new ArrayList<>();
  private final StringBuilder fromClause = new StringBuilder();
  private final List<String> joinConjuncts = new ArrayList<>();

  /**
   * Joins {@code joinCount} of {@code tables} to {@code first}.
   *
   * @param qualifier the text before each table name
   */
  RandomBody(
      Choices choices,
      List<RandomTable> tables,
      RandomTable first,
      int joinCount,
      String qualifier) {
    this.choices = choices;
    entries.add(new Entry("a", first));
    fromClause.append(qualifier).append(first.name()).append(" a");
    boolean usesCommas = choices.drawChance(8);
    for (int index = 1; index <= joinCount; index++) {
      // A second draw makes self-joins less frequent than joins of different tables.
      RandomTable table = choices.drawOne(tables);
      if (entries.stream().map(Entry::table).anyMatch(table::equals)) {
        table = choices.drawOne(tables);
      }
      Entry entry = new Entry(String.valueOf((char) ('a' + index)), table);
      String equality = generateJoinCondition(entry);
      entries.add(entry);
      String reference = qualifier + table.name() + " " + entry.alias();
      if (usesCommas) {
        fromClause.append("\n, ").append(reference);
        joinConjuncts.add(equality);
      } else {
        fromClause
            .append(choices.drawChance(50) ? "\nLEFT JOIN " : "\nJOIN ")
            .append(reference)
            .append(" ON ")
            .append(equality);
        if (choices.drawChance(22)) {
          fromClause
              .append("\nAND ")
              .append(generateCondition(1, choices.drawChance(70) ? List.of(entry) : entries));
        }
      }
    }
  }

  List<Entry> getEntries() {
    return entries;
  }

  /** Returns the clauses, with {@code filters} as further conjuncts of {@code WHERE}. */
  String formatClauses(boolean storedOnly, List<String> filters) {
    List<String> conjuncts = Stream.concat(joinConjuncts.stream(), filters.stream()).toList();
    return "\nFROM "
        + (storedOnly ? "ONLY " : "")
        + fromClause
        + (conjuncts.isEmpty() ? "" : "\nWHERE " + String.join("\nAND ", conjuncts));
  }

  List<SharedColumn> listSharedColumns() {
    return listSharedColumns(entries);
  }

  List<LocalColumn> listLocalColumns() {
    return listLocalColumns(entries);
  }

  private static List<SharedColumn> listSharedColumns(List<Entry> scope) {
    return scope.stream()
        .flatMap(
            entry ->
                entry.table().attributes().stream()
                    .map(
                        attribute ->
                            new SharedColumn(
                                entry.alias() + "." + attribute.getColumnName(), attribute)))
        .toList();
  }

  private static List<LocalColumn> listLocalColumns(List<Entry> scope) {
    return scope.stream()
        .flatMap(
            entry ->
                entry.table().keyColumns().entrySet().stream()
                    .map(
                        column ->
                            new LocalColumn(
                                entry.alias() + "." + column.getKey(), column.getValue())))
        .toList();
  }

  /** Returns a copy or a conversion that yields {@code attribute}, or null if there is none. */
  @Nullable String generateValue(Attribute attribute) {
    return generateValue(attribute, entries);
  }

  private @Nullable String generateValue(Attribute attribute, List<Entry> scope) {
    List<String> copies = findColumns(attribute, scope);
    List<Attribute.Conversion> conversions =
        Attribute.CONVERSIONS.stream()
            .filter(
                conversion ->
                    conversion.target() == attribute
                        && conversion.sources().stream()
                            .noneMatch(source -> findColumns(source, scope).isEmpty()))
            .toList();
    if (conversions.isEmpty() || (!copies.isEmpty() && choices.drawChance(85))) {
      return copies.isEmpty() ? null : choices.drawOne(copies);
    }
    Attribute.Conversion conversion = choices.drawOne(conversions);
    return conversion
        .template()
        .formatted(
            conversion.sources().stream()
                .map(source -> choices.drawOne(findColumns(source, scope)))
                .toArray());
  }

  private static List<String> findColumns(Attribute attribute, List<Entry> scope) {
    return listSharedColumns(scope).stream()
        .filter(column -> column.attribute() == attribute)
        .map(SharedColumn::sql)
        .toList();
  }

  /** Wraps the text expression {@code operand} in a one-way function. */
  String generateOneWayCall(String operand) {
    List<SharedColumn> texts =
        listSharedColumns().stream().filter(column -> column.attribute().isText()).toList();
    return choices
        .drawOne(
            "LOWER(%s)",
            "UPPER(%s)",
            "TRIM(%s)",
            "SUBSTR(%s, 1, 1)",
            "SUBSTR(%s, 2)",
            "SPLIT_PART(%s, ', ', 1)",
            "SPLIT_PART(%s, ':', 2)",
            "REPLACE(%s, 'a', 'b')",
            "%s || %s")
        .formatted(operand, texts.isEmpty() ? "'x'" : choices.drawOne(texts).sql());
  }

  private String generateJoinCondition(Entry entry) {
    List<String> keyJoins = new ArrayList<>();
    for (LocalColumn column : listLocalColumns(List.of(entry))) {
      listLocalColumns(entries).stream()
          .filter(other -> other.table().equals(column.table()))
          .forEach(other -> keyJoins.add(column.sql() + " = " + other.sql()));
    }
    List<String> valueJoins = new ArrayList<>();
    for (SharedColumn column : listSharedColumns(List.of(entry))) {
      String value = generateValue(column.attribute(), entries);
      if (value != null) {
        valueJoins.add(column.sql() + " = " + value);
      }
    }
    List<String> all = Stream.concat(keyJoins.stream(), valueJoins.stream()).toList();
    if (all.isEmpty() || choices.drawChance(2)) {
      return generateCondition(0, List.of(entry));
    }
    String equality =
        choices.drawOne(!keyJoins.isEmpty() && choices.drawChance(65) ? keyJoins : all);
    return choices.drawChance(90)
        ? equality
        : "(" + equality + choices.drawOne(" AND ", " OR ") + choices.drawOne(all) + ")";
  }

  String generateCondition() {
    return generateCondition(2, entries);
  }

  private String generateCondition(int depth, List<Entry> scope) {
    List<SharedColumn> shared = listSharedColumns(scope);
    List<LocalColumn> local = listLocalColumns(scope);
    if (depth > 0 && choices.drawChance(20)) {
      return "("
          + generateCondition(depth - 1, scope)
          + choices.drawOne(" OR ", " OR ", " AND ")
          + generateCondition(depth - 1, scope)
          + ")";
    }
    if (shared.isEmpty() || (!local.isEmpty() && choices.drawChance(8))) {
      return choices.drawOne(local).sql()
          + choices.drawOne(" IS NOT NULL", " IS NOT NULL", " = 1", " <> 1", " < 3");
    }
    SharedColumn column = choices.drawOne(shared);
    if (choices.drawChance(15)) {
      return column.sql() + " IS NOT NULL";
    }
    List<String> others = findColumns(column.attribute(), entries);
    if (others.size() > 1 && choices.drawChance(15)) {
      return column.sql() + " = " + choices.drawOne(others);
    }
    if (choices.drawChance(12)) {
      return "NOT ("
          + generateComparison(column)
          + (choices.drawChance(50)
              ? ""
              : choices.drawOne(" OR ", " AND ") + generateComparison(choices.drawOne(shared)))
          + ")";
    }
    return generateComparison(column);
  }

  private String generateComparison(SharedColumn column) {
    Attribute attribute = column.attribute();
    String operand = column.sql();
    if (choices.drawChance(12)) {
      List<Attribute.Conversion> conversions =
          Attribute.CONVERSIONS.stream()
              .filter(conversion -> conversion.sources().equals(List.of(column.attribute())))
              .toList();
      if (!conversions.isEmpty()) {
        Attribute.Conversion conversion = choices.drawOne(conversions);
        attribute = conversion.target();
        operand = conversion.template().formatted(operand);
      } else if (attribute.isText()) {
        operand = generateOneWayCall(operand);
      }
    }
    String literal = choices.drawOne(attribute.literals);
    String otherLiteral = choices.drawOne(attribute.literals);
    if (attribute.isText() && choices.drawChance(20)) {
      return operand
          + choices.drawOne(" LIKE ", " ILIKE ", " NOT LIKE ")
          + choices.drawOne(
              "'a%'",
              "'%e%'", "'_'", "'%1'", "'gnd:%'", "'A%n%'", "'%'", "'a!_%' ESCAPE '!'", literal);
    }
    if (!attribute.isOrdered()) {
      return operand + choices.drawOne(" IN (", " NOT IN (") + literal + ", " + otherLiteral + ")";
    }
    return operand
        + switch (choices.drawBetween(0, 9)) {
          case 0 -> choices.drawOne(" IN (", " NOT IN (") + literal + ", " + otherLiteral + ")";
          case 1 ->
              choices.drawOne(" BETWEEN ", " NOT BETWEEN ") + literal + " AND " + otherLiteral;
          default ->
              choices.drawOne(" = ", " = ", " <> ", " <> ", " < ", " <= ", " > ", " >= ") + literal;
        };
  }
}
