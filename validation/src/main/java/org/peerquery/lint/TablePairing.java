package org.peerquery.lint;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Meaning;
import org.peerquery.model.Column;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;

/**
 * Decides which source table fills which target table. Tables with the same shape, as in the
 * layouts of {@code peer import}, are paired first, and the rest by their names or else their
 * meanings.
 */
final class TablePairing {
  /** Fewer equal columns, as in two lookup tables, can be a coincidence. */
  private static final int MIN_SHAPE_COLUMNS = 5;

  /** One topic, such as the date, is common to unrelated tables. */
  private static final int MIN_COMMON_TOPICS = 2;

  /**
   * @param isGuess whether no name shows that the tables correspond
   */
  record Pair(Table source, Table target, boolean isGuess) {}

  private final Layout source;
  private final Layout target;
  private final List<Pair> pairs = new ArrayList<>();
  private final List<Pair> fallbackPairs = new ArrayList<>();

  TablePairing(
      Layout source,
      Layout target,
      MeaningMatcher meanings,
      ValueGroups sourceGroups,
      ValueGroups targetGroups) {
    this.source = source;
    this.target = target;
    source.tables().forEach(this::pairByShape);
    List<Pair> shapePairs = List.copyOf(pairs);
    for (Table table : target.tables()) {
      boolean isDetail = targetGroups.isDetail(table);
      List<Table> candidates =
          source.tables().stream()
              .filter(
                  from ->
                      !sourceGroups.isDetail(from)
                          || isDetail
                          || NameMatcher.matchesName(from.name(), table.name()))
              .toList();
      Table match = NameMatcher.findTable(candidates, table);
      boolean isGuess = match == null;
      Table from =
          isGuess ? guessTable(candidates, table, meanings, sourceGroups, targetGroups) : match;
      // Two target tables of one shape would get the same rows.
      if (from != null
          && shapePairs.stream()
              .noneMatch(
                  pair ->
                      pair.target().equals(table)
                          || (hasSameShape(pair.target(), table)
                              && !NameMatcher.matchesName(from.name(), table.name())))) {
        (isDetail ? fallbackPairs : pairs).add(new Pair(from, table, isGuess));
      }
    }
    pairs.sort(Comparator.comparingInt(pair -> target.tables().indexOf(pair.target())));
  }

  /**
   * Prefers the table with the most topics in common, since its columns can be in detail tables.
   */
  private static @Nullable Table guessTable(
      List<Table> candidates,
      Table table,
      MeaningMatcher meanings,
      ValueGroups sourceGroups,
      ValueGroups targetGroups) {
    Set<Set<Meaning>> topics = targetGroups.listRecordTopics(table);
    return candidates.stream()
        .map(
            from ->
                Map.entry(
                    from,
                    sourceGroups.listRecordTopics(from).stream().filter(topics::contains).count()))
        .filter(entry -> entry.getValue() >= MIN_COMMON_TOPICS)
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElseGet(() -> meanings.findTable(candidates, table));
  }

  /**
   * Lists the pairs for the target's detail tables, which apply if no {@link ValueGroup} fills
   * them.
   */
  List<Pair> listFallbackPairs() {
    return fallbackPairs;
  }

  /** Lists the pairs in the order of the target's tables. */
  List<Pair> listPairs() {
    return pairs;
  }

  /** Returns whether {@code from} fills the table with the name {@code tableName}. */
  boolean isPaired(Table from, @Nullable String tableName) {
    return pairs.stream()
        .anyMatch(pair -> pair.source().equals(from) && pair.target().name().equals(tableName));
  }

  /**
   * Returns the foreign key that makes the rows of {@code table} details of another table's: that
   * of its {@code records} entry, or that to the table that it is named after.
   */
  static @Nullable Column findOwnerReference(Table table) {
    String parent = findParent(table);
    return table.columns().stream()
        .filter(column -> column.local() && column.referencedTable() != null)
        .filter(column -> !table.name().equals(column.referencedTable()))
        .filter(
            column ->
                table.recordColumns().equals(List.of(table.columns().indexOf(column)))
                    || (parent != null && parent.equals(column.referencedTable())))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the only foreign key of {@code from} whose table fills the one that {@code reference}
   * references, or null.
   */
  @Nullable Column findParentReference(Table from, Column reference) {
    String parent = reference.referencedTable();
    Set<String> parents =
        pairs.stream()
            .filter(pair -> pair.target().name().equals(parent))
            .map(pair -> pair.source().name())
            .collect(Collectors.toSet());
    List<Column> candidates =
        from.columns().stream()
            .filter(
                column ->
                    column.local()
                        && !from.name().equals(column.referencedTable())
                        && parents.contains(column.referencedTable()))
            .toList();
    return candidates.size() == 1 ? candidates.getFirst() : null;
  }

  /** Pairs {@code from}, and then its detail tables, such as unit_agent with letter_agent. */
  private void pairByShape(Table from) {
    if (from.columns().size() < MIN_SHAPE_COLUMNS || findParent(from) != null) {
      return;
    }
    Table table =
        target.tables().stream()
            .filter(candidate -> findParent(candidate) == null && hasSameShape(from, candidate))
            .min(Comparator.comparing(candidate -> !candidate.name().equals(from.name())))
            .orElse(null);
    if (table == null) {
      return;
    }
    pairs.add(new Pair(from, table, false));
    for (Table sourceDetail : listDetails(source, from)) {
      listDetails(target, table).stream()
          .filter(detail -> hasSameShape(sourceDetail, detail))
          .forEach(detail -> pairs.add(new Pair(sourceDetail, detail, false)));
    }
  }

  private static List<Table> listDetails(Layout layout, Table parent) {
    return layout.tables().stream()
        .filter(table -> parent.name().equals(findParent(table)))
        .toList();
  }

  /** Returns the table that {@code table} references and is named after, or null. */
  private static @Nullable String findParent(Table table) {
    for (Column column : table.columns()) {
      if (column.referencedTable() != null
          && table.name().startsWith(column.referencedTable() + "_")) {
        return column.referencedTable();
      }
    }
    return null;
  }

  /** The tables have the same columns, and detail tables the same name after their parent's. */
  private static boolean hasSameShape(Table left, Table right) {
    EvaluationMeter.chargeIfMetered(EvaluationMeter.MIN_CHARGED_STEPS, 0);
    return left.columns().size() == right.columns().size()
        && listShape(left).equals(listShape(right));
  }

  private static List<String> listShape(Table table) {
    String parent = findParent(table);
    return table.columns().stream()
        .map(
            column ->
                parent != null && parent.equals(column.referencedTable())
                    ? table.name().substring(parent.length())
                    : column.name() + " " + column.type() + " " + column.local())
        .toList();
  }
}
