package org.peerquery.lint.sample;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Row;

/** A few stored records of one peer, with their variants for other codes, and pairs of records. */
final class PeerSample {
  private static final int MAX_ROOT_TABLE_COUNT = 6;
  private static final int CANDIDATE_COUNT = 40;
  private static final int MIN_RECORD_COUNT = 3;
  private static final int MAX_RECORD_COUNT = 6;
  private static final int MAX_VARIANT_COUNT = 24;
  private static final int MAX_PAIR_COUNT = 12;
  private static final long NUMBER_OFFSET = 1_000_003;

  /**
   * A stored record.
   *
   * @param variedCell the code that replaces a stored one, or null
   */
  record SampleRecord(List<Fact> facts, Fact.@Nullable Cell variedCell) {}

  /**
   * Two records. If {@code sharedCell} is null, the second is the first with altered values.
   * Otherwise both are stored.
   */
  record RecordPair(List<Fact> first, List<Fact> second, Fact.@Nullable Cell sharedCell) {}

  private final LayoutUsage usage;
  private final SampleReader reader;
  private final List<SampleRecord> records = new ArrayList<>();
  private final List<RecordPair> pairs = new ArrayList<>();
  private final Set<Object> coveredFeatures = new HashSet<>();

  /** Reads the sample, and blocks meanwhile. */
  PeerSample(LayoutUsage usage, SampleReader reader) {
    this.usage = usage;
    this.reader = reader;
    List<Integer> tables = usage.listRootTables();
    reader.prefetchHeads(tables);
    int rootCount = 0;
    for (int tableIndex : tables) {
      if (rootCount < MAX_ROOT_TABLE_COUNT
          && !coveredFeatures.contains(tableIndex)
          && !reader.readHead(tableIndex).isEmpty()) {
        addRecords(tableIndex, rootCount++ == 0);
      }
    }
    addVariants();
  }

  LayoutUsage getUsage() {
    return usage;
  }

  SampleReader getReader() {
    return reader;
  }

  List<SampleRecord> getRecords() {
    return records;
  }

  List<RecordPair> getPairs() {
    return pairs;
  }

  /** Greedily covers each column, and each code of a child table, with records of one table. */
  private void addRecords(int tableIndex, boolean isMainTable) {
    List<Fact> rows =
        reader.readHead(tableIndex).stream().map(row -> new Fact(tableIndex, row)).toList();
    List<RecordPair> rootPairs = isMainTable ? listRootPairs(rows) : List.of();
    Set<Fact> roots = new LinkedHashSet<>();
    for (int index = 0; index < rows.size(); index += 1 + rows.size() / CANDIDATE_COUNT) {
      roots.add(rows.get(index));
    }
    rootPairs.forEach(
        pair -> Collections.addAll(roots, pair.first().getFirst(), pair.second().getFirst()));
    Map<Fact, List<Fact>> candidates = new LinkedHashMap<>();
    RecordCollector.collectRecords(List.copyOf(roots), usage, reader)
        .forEach(record -> candidates.put(record.getFirst(), record));
    Map<List<Fact>, Set<Object>> features = new LinkedHashMap<>();
    candidates.values().stream()
        .sorted(Comparator.comparingInt(List::size))
        .forEach(record -> features.put(record, collectFeatures(record)));
    for (int count = 0;
        count < (isMainTable ? MAX_RECORD_COUNT : 1) && !features.isEmpty();
        count++) {
      features.values().forEach(each -> each.removeAll(coveredFeatures));
      var best =
          Collections.max(
              features.entrySet(), Comparator.comparingInt(entry -> entry.getValue().size()));
      if (best.getValue().isEmpty() && count >= MIN_RECORD_COUNT) {
        break;
      }
      List<Fact> record = best.getKey();
      coveredFeatures.addAll(best.getValue());
      features.remove(record);
      records.add(new SampleRecord(record, null));
      pairs.add(new RecordPair(record, alterCells(record, cell -> !usage.isCode(cell)), null));
    }
    for (RecordPair pair : rootPairs) {
      List<Fact> first = Objects.requireNonNull(candidates.get(pair.first().getFirst()));
      List<Fact> second = Objects.requireNonNull(candidates.get(pair.second().getFirst()));
      if (!first.contains(second.getFirst()) && !second.contains(first.getFirst())) {
        // Own row numbers keep a join from completing one record with rows of the other.
        pairs.add(
            new RecordPair(
                first,
                alterCells(
                    second,
                    cell ->
                        usage.getLayout().getColumn(cell.column()).local() && !usage.isCode(cell)),
                pair.sharedCell()));
      }
    }
  }

  /** Finds for each column two rows that agree on it, and on the fewest other cells. */
  private List<RecordPair> listRootPairs(List<Fact> rows) {
    Map<Fact.Cell, Fact> earlierRows = new HashMap<>();
    Map<ColumnId, RecordPair> pairsByColumn = new LinkedHashMap<>();
    for (Fact row : rows) {
      for (Fact.Cell cell : row.listCells()) {
        Fact earlier =
            usage.isContent(cell) && usage.isUsed(cell.column())
                ? earlierRows.putIfAbsent(cell, row)
                : null;
        if (earlier != null) {
          RecordPair pair = new RecordPair(List.of(earlier), List.of(row), cell);
          if (streamSharedCells(pair).noneMatch(shared -> usage.isValueKey(shared.column()))) {
            pairsByColumn.merge(
                cell.column(),
                pair,
                (best, _) ->
                    streamSharedCells(pair).count() < streamSharedCells(best).count()
                        ? pair
                        : best);
          }
        }
      }
    }
    return pairsByColumn.values().stream().limit(MAX_PAIR_COUNT).toList();
  }

  private static Stream<Fact.Cell> streamSharedCells(RecordPair pair) {
    Row second = pair.second().getFirst().row();
    return pair.first().getFirst().listCells().stream()
        .filter(cell -> cell.value().equals(second.get(cell.column().columnIndex())));
  }

  private Set<Object> collectFeatures(List<Fact> record) {
    Set<Object> features = new HashSet<>();
    for (Fact fact : record) {
      features.add(fact.tableIndex());
      for (Fact.Cell cell : fact.listCells()) {
        features.add(cell.column());
        if (usage.isCode(cell)) {
          features.add(cell);
        }
      }
    }
    return features;
  }

  private List<Fact> alterCells(List<Fact> record, Predicate<Fact.Cell> isAltered) {
    return record.stream()
        .map(
            fact ->
                usage.isLookupTable(fact.tableIndex())
                    ? fact
                    : fact.mapCells(
                        cell -> isAltered.test(cell) ? alterValue(cell.value()) : cell.value()))
        .toList();
  }

  private static Object alterValue(Object value) {
    return switch (value) {
      case String text -> text + "~";
      case Long number -> number + NUMBER_OFFSET;
      case LocalDate date -> date.plusDays(1);
      default -> value;
    };
  }

  /** Adds a variant for each listed code that no sampled record has. */
  private void addVariants() {
    List<SampleRecord> storedRecords = List.copyOf(records);
    for (LayoutUsage.CodeList list : usage.getCodeLists()) {
      if (usage.isLookupTable(list.column().tableIndex()) || usage.isUnique(list.column())) {
        continue;
      }
      for (SampleRecord record : storedRecords) {
        Fact original = findVariedFact(record.facts(), list);
        for (Object code : original == null ? Set.of() : list.values()) {
          Fact.Cell cell = new Fact.Cell(list.column(), code);
          if (records.size() < storedRecords.size() + MAX_VARIANT_COUNT
              && coveredFeatures.add(cell)) {
            records.add(
                new SampleRecord(
                    createVariant(record.facts(), Objects.requireNonNull(original), cell), cell));
          }
        }
      }
    }
  }

  /**
   * Returns the fact whose code may be replaced. A filter on a child table selects an attribute,
   * which would not fit its value after a change.
   */
  private @Nullable Fact findVariedFact(List<Fact> record, LayoutUsage.CodeList list) {
    int tableIndex = list.column().tableIndex();
    List<Fact> facts = record.stream().filter(fact -> fact.tableIndex() == tableIndex).toList();
    boolean isSingleRow = facts.size() == 1 && !usage.isChildTable(tableIndex);
    return facts.stream()
        .filter(
            fact -> {
              Object stored = fact.row().get(list.column().columnIndex());
              return stored != null
                  && (isSingleRow || (list.isTranslated() && list.values().contains(stored)));
            })
        .findFirst()
        .orElse(null);
  }

  private List<Fact> createVariant(List<Fact> record, Fact original, Fact.Cell code) {
    List<Fact> variant = new ArrayList<>(record);
    variant.set(
        record.indexOf(original),
        original.mapCells(
            cell -> cell.column().equals(code.column()) ? code.value() : cell.value()));
    for (ColumnId other : usage.getJoinedColumns(code.column())) {
      if (other.tableIndex() != original.tableIndex()) {
        variant.removeIf(fact -> fact.tableIndex() == other.tableIndex());
        reader.readHead(other.tableIndex()).stream()
            .filter(row -> code.value().equals(row.get(other.columnIndex())))
            .limit(1)
            .forEach(row -> variant.add(new Fact(other.tableIndex(), row)));
      }
    }
    return variant;
  }
}
