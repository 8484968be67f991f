package org.peerquery.lint.sample;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyedLayout;
import org.peerquery.model.ColumnId;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.Row;
import org.peerquery.reference.Key;

/**
 * Compares a stored record with the rows that return from a cycle. They must map homomorphically
 * into it. Lost cells, filled NULLs, unlinked rows and respelled text do not count. Used once.
 */
final class RecordComparison {
  /** Stands for all the joins between a record's rows, where a column is expected. */
  private static final ColumnId LINKS = new ColumnId(-1, -1);

  private static final Pattern WORD_SEPARATOR = Pattern.compile("[^\\p{L}\\p{N}]+");
  private static final int MAX_SHOWN_ROW_COUNT = 6;

  private final RelayGraph graph;
  private final LayoutUsage usage;
  private final List<Fact> record;
  private final RelayGraph.Arrival arrival;
  private final StepBudget budget;
  private final Set<Object> storedValues = new HashSet<>();
  private final List<Fact> comparedFacts = new ArrayList<>();

  RecordComparison(
      RelayGraph graph,
      LayoutUsage usage,
      List<Fact> record,
      RelayGraph.Arrival arrival,
      StepBudget budget) {
    this.graph = graph;
    this.usage = usage;
    this.record = record;
    this.arrival = arrival;
    this.budget = budget;
    budget.addSteps(20 * (record.size() + arrival.facts().size()));
    record.forEach(fact -> fact.listCells().forEach(cell -> storedValues.add(cell.value())));
    Map<List<Object>, Key> keys = new HashMap<>();
    List<Fact> returned =
        arrival.facts().stream().map(fact -> projectFact(fact, keys)).distinct().toList();
    listAttachedFacts(removeEmptyEntities(returned)).stream()
        .filter(this::isComparable)
        .forEach(comparedFacts::add);
  }

  /** Returns an example for each column in which the returned rows contradict the record. */
  Map<ColumnId, String> findContradictions() {
    Map<ColumnId, String> examples = describeDifferences(this::isExempt);
    if (examples.isEmpty() && cannotMap(comparedFacts, this::isExempt)) {
      List<Fact> conflicting = new ArrayList<>(comparedFacts);
      for (int index = conflicting.size() - 1; index >= 0; index--) {
        Fact removed = conflicting.remove(index);
        if (!cannotMap(conflicting, this::isExempt)) {
          conflicting.add(index, removed);
        }
      }
      examples.put(
          LINKS,
          "these rows return linked to each other, but are not stored so: "
              + conflicting.stream()
                  .limit(MAX_SHOWN_ROW_COUNT)
                  .map(this::formatFact)
                  .collect(Collectors.joining(", ")));
    }
    return examples;
  }

  /** Returns an example for each column whose text returns respelled. */
  Map<ColumnId, String> findRespellings() {
    return describeDifferences((_, stored) -> stored == null);
  }

  private Map<ColumnId, String> describeDifferences(FactMatcher.Tolerance tolerance) {
    Map<ColumnId, String> examples = new LinkedHashMap<>();
    for (Fact fact : comparedFacts) {
      if (cannotMap(List.of(fact), tolerance)) {
        Fact nearest =
            Collections.min(
                listStoredFacts(fact.tableIndex()),
                Comparator.comparingInt(
                    stored ->
                        listDifferences(fact, stored, tolerance).stream()
                            .mapToInt(cell -> usage.isCode(cell) ? 2 : 3)
                            .sum()));
        for (Fact.Cell cell : listDifferences(fact, nearest, tolerance)) {
          examples.putIfAbsent(
              cell.column(),
              formatFact(nearest)
                  + " returns with "
                  + usage.getLayout().getColumn(cell.column()).name()
                  + " = "
                  + Fact.formatExcerpt(cell.value()));
        }
      }
    }
    return examples;
  }

  private static List<Fact.Cell> listDifferences(
      Fact fact, Fact stored, FactMatcher.Tolerance tolerance) {
    return fact.listCells().stream()
        .filter(
            cell -> {
              Object image = stored.row().get(cell.column().columnIndex());
              return !(cell.value() instanceof Key)
                  && !cell.value().equals(image)
                  && !tolerance.ignoresDifference(cell.value(), image);
            })
        .toList();
  }

  private boolean cannotMap(List<Fact> facts, FactMatcher.Tolerance tolerance) {
    return FactMatcher.cannotMapInto(facts, record, tolerance, budget);
  }

  private boolean isExempt(Object cell, @Nullable Object stored) {
    return stored == null
        || (cell instanceof String text
            && stored instanceof String storedText
            && isRespelled(text, storedText));
  }

  /** Returns whether a function made {@code text} from {@code stored}, as far as the texts tell. */
  private boolean isRespelled(String text, String stored) {
    if (graph.writesLiteral(arrival.path(), text) || storedValues.contains(text)) {
      return false;
    }
    DatePeriod period = DatePeriod.parsePeriod(text);
    DatePeriod storedPeriod = DatePeriod.parsePeriod(stored);
    if (period != null && period.equals(storedPeriod)) {
      return true;
    }
    // Two numbers need not be years.
    if (period != null && storedPeriod != null && (text.contains("-") || stored.contains("-"))) {
      // A range that returns as one of its ends, unchanged, has lost the other like a cell.
      return period.containsPeriod(storedPeriod) || List.of(stored.split("/", -1)).contains(text);
    }
    Set<String> words = splitWords(text);
    return !Collections.disjoint(words, splitWords(stored))
        || storedValues.stream()
            .noneMatch(
                value ->
                    value instanceof String other
                        && !Collections.disjoint(words, splitWords(other)));
  }

  private static Set<String> splitWords(String text) {
    return WORD_SEPARATOR
        .splitAsStream(text.toLowerCase(Locale.ROOT))
        .filter(word -> !word.isEmpty())
        .collect(Collectors.toSet());
  }

  /**
   * Returns the published cells, with defaults as values. A key counts only among columns that the
   * peer joins, since one label may also fill the primary keys of unrelated tables.
   */
  private Fact projectFact(Fact fact, Map<List<Object>, Key> keys) {
    KeyedLayout layout = graph.getLayout(arrival.peer());
    @Nullable Object[] cells = new Object[layout.countPublishedColumns(fact.tableIndex())];
    for (int index = 0; index < cells.length; index++) {
      int compared =
          layout.findHiddenColumn(KeyedLayout.Kind.COMPARED_VALUE, fact.tableIndex(), index);
      cells[index] = fact.row().get(compared < 0 ? index : compared);
      if (cells[index] instanceof Key key) {
        ColumnId joinClass = usage.findJoinClass(new ColumnId(fact.tableIndex(), index));
        cells[index] =
            joinClass == null
                ? null
                : keys.computeIfAbsent(List.of(key, joinClass), _ -> new Key());
      }
    }
    return new Fact(fact.tableIndex(), new Row(cells));
  }

  /** Removes the rows that hold no more than a key, with the references to them. */
  private List<Fact> removeEmptyEntities(List<Fact> facts) {
    List<Fact> remaining = facts;
    for (List<Fact> earlier = List.of(); !remaining.equals(earlier); ) {
      earlier = remaining;
      Map<Object, Long> useCounts =
          earlier.stream()
              .flatMap(fact -> collectLinks(fact).stream())
              .collect(Collectors.groupingBy(link -> link, Collectors.counting()));
      remaining =
          earlier.stream()
              .map(
                  fact ->
                      fact.mapCells(
                          cell ->
                              cell.value() instanceof Key key && useCounts.getOrDefault(key, 0L) < 2
                                  ? null
                                  : cell.value()))
              .filter(
                  fact ->
                      fact.listCells().stream().anyMatch(cell -> !(cell.value() instanceof Key))
                          || collectLinks(fact).size() > 1)
              .toList();
    }
    return remaining;
  }

  /** Lists the facts that share content with a stored row of their table, and those they join. */
  private List<Fact> listAttachedFacts(List<Fact> facts) {
    Set<List<Object>> anchors =
        record.stream().flatMap(this::streamAnchors).collect(Collectors.toSet());
    Set<Fact> attached = new LinkedHashSet<>();
    facts.stream()
        .filter(fact -> anchors.isEmpty() || streamAnchors(fact).anyMatch(anchors::contains))
        .forEach(attached::add);
    for (int previousCount = 0; previousCount < attached.size(); ) {
      previousCount = attached.size();
      Set<Object> links =
          attached.stream()
              .flatMap(fact -> collectLinks(fact).stream())
              .collect(Collectors.toSet());
      facts.stream()
          .filter(fact -> !Collections.disjoint(links, collectLinks(fact)))
          .forEach(attached::add);
    }
    return List.copyOf(attached);
  }

  /** A rule writes its literal, such as a class, into unrelated rows too. */
  private Stream<List<Object>> streamAnchors(Fact fact) {
    return fact.listCells().stream()
        .filter(cell -> usage.isContent(cell) || isNaturalKey(cell))
        .filter(cell -> !graph.writesLiteral(arrival.path(), cell.value()))
        .map(cell -> List.of(fact.tableIndex(), cell.value()));
  }

  private boolean isNaturalKey(Fact.Cell cell) {
    return usage.isUnique(cell.column())
        && !usage.getLayout().getColumn(cell.column()).local()
        && !usage.isLookupTable(cell.column().tableIndex());
  }

  private Set<Object> collectLinks(Fact fact) {
    return fact.listCells().stream()
        .filter(cell -> !usage.getJoinedColumns(cell.column()).isEmpty())
        .map(Fact.Cell::value)
        .collect(Collectors.toSet());
  }

  /** Returns false for a row that says nothing, or only what the record leaves open. */
  private boolean isComparable(Fact fact) {
    List<Fact> storedFacts = listStoredFacts(fact.tableIndex());
    List<Fact.Cell> cells = fact.listCells();
    if (storedFacts.isEmpty() || cells.size() <= 1) {
      return false;
    }
    if (!usage.isChildTable(fact.tableIndex())) {
      return true;
    }
    // A role without a party, or an attribute that the record lacks with a value that it lacks.
    boolean hasOnlyRole =
        countUsedCells(fact) <= 2
            && storedFacts.stream().anyMatch(stored -> countUsedCells(stored) > 2);
    List<Fact.Cell> content = cells.stream().filter(usage::isContent).toList();
    Fact codes = fact.mapCells(cell -> usage.isCode(cell) ? cell.value() : null);
    boolean fillsAttribute =
        !content.isEmpty()
            && content.stream().noneMatch(cell -> storedValues.contains(cell.value()))
            && cannotMap(List.of(codes), this::isExempt);
    return !hasOnlyRole && !fillsAttribute;
  }

  private long countUsedCells(Fact fact) {
    return fact.listCells().stream()
        .filter(cell -> usage.isUsed(cell.column()) && !usage.isUnique(cell.column()))
        .count();
  }

  private List<Fact> listStoredFacts(int tableIndex) {
    return record.stream().filter(stored -> stored.tableIndex() == tableIndex).toList();
  }

  private String formatFact(Fact fact) {
    return fact.formatRow(arrival.peer(), usage.getLayout());
  }
}
