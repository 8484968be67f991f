package org.peerquery.bench;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.storage.catalog.Catalog;

/**
 * Finds the records of one member that share rare words with a text, so that an audit need not
 * chase the whole database. A record here is a row, the rows that reference it, and all that these
 * reference. A poor choice weakens an audit, but cannot make it fail.
 */
final class StoredRecordIndex {
  /** A row that more rows reference is a lookup row. */
  private static final int MAX_CHILD_COUNT = 40;

  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}]+\\*?");

  private static final class Node {
    final int tableIndex;
    final Row row;
    final List<String> words = new ArrayList<>();
    final List<Node> parents = new ArrayList<>();
    final List<Node> children = new ArrayList<>();

    Node(int tableIndex, Row row) {
      this.tableIndex = tableIndex;
      this.row = row;
    }
  }

  private final List<List<Node>> tables = new ArrayList<>();
  private final List<Set<Node>> records = new ArrayList<>();
  private final NavigableMap<String, BitSet> recordsByWord = new TreeMap<>();

  StoredRecordIndex(Catalog catalog) {
    Layout layout = catalog.getLayout();
    for (Table table : layout.tables()) {
      List<Node> nodes = new ArrayList<>();
      catalog.scanTable(tables.size(), row -> nodes.add(new Node(tables.size(), row)));
      tables.add(nodes);
      for (int column = 0; column < table.columns().size(); column++) {
        for (Node node : table.columns().get(column).local() ? List.<Node>of() : nodes) {
          node.words.addAll(listWords(node.row.get(column)));
        }
      }
    }
    for (int tableIndex = 0; tableIndex < tables.size(); tableIndex++) {
      for (int column = 0; column < layout.tables().get(tableIndex).columns().size(); column++) {
        linkRows(layout, new ColumnId(tableIndex, column));
      }
    }
    for (int tableIndex = 0; tableIndex < tables.size(); tableIndex++) {
      if (isRecordTable(layout, tableIndex)) {
        tables.get(tableIndex).stream()
            .filter(node -> node.children.size() <= MAX_CHILD_COUNT)
            .forEach(this::addRecord);
      }
    }
  }

  /** Returns the lower-case words of {@code value}. A word that ends with * is a prefix. */
  static List<String> listWords(@Nullable Object value) {
    return value == null
        ? List.of()
        : WORD.matcher(value.toString().toLowerCase(Locale.ROOT))
            .results()
            .map(MatchResult::group)
            .toList();
  }

  /** Returns the indexes of at most {@code count} records that have any of {@code words}. */
  List<Integer> findRecords(Set<String> words, int count) {
    double[] scores = scoreRecords(words);
    return IntStream.range(0, scores.length)
        .filter(index -> scores[index] > 0)
        .boxed()
        .sorted(Comparator.comparingDouble(index -> -scores[index]))
        .limit(count)
        .toList();
  }

  /** Returns the largest share of {@code words}, weighted by rarity, that one record has. */
  double computeBestScore(Set<String> words) {
    return Arrays.stream(scoreRecords(words)).max().orElse(0);
  }

  /** Returns the rows of the records with {@code indexes}, and all rows of code tables. */
  List<List<Row>> selectRows(Collection<Integer> indexes, Layout layout) {
    Set<Node> selected = new HashSet<>();
    indexes.forEach(index -> selected.addAll(records.get(index)));
    return listRows(
        node -> selected.contains(node) || layout.tables().get(node.tableIndex).isCodeTable());
  }

  List<List<Row>> listAllRows() {
    return listRows(_ -> true);
  }

  private List<List<Row>> listRows(Predicate<Node> filter) {
    return tables.stream()
        .map(nodes -> nodes.stream().filter(filter).map(node -> node.row).toList())
        .toList();
  }

  private double[] scoreRecords(Set<String> words) {
    double[] scores = new double[records.size()];
    double totalWeight = 0;
    for (String word : words) {
      String start = word.replace("*", "");
      BitSet matches = new BitSet();
      recordsByWord
          .subMap(start, true, word.replace('*', Character.MAX_VALUE), true)
          .values()
          .forEach(matches::or);
      double weight = Math.log((records.size() + 2.0) / (matches.cardinality() + 1));
      matches.stream().forEach(index -> scores[index] += weight);
      totalWeight += weight;
    }
    for (int index = 0; totalWeight > 0 && index < scores.length; index++) {
      scores[index] /= totalWeight;
    }
    return scores;
  }

  private void linkRows(Layout layout, ColumnId column) {
    ColumnId key = layout.findReference(column);
    if (key == null) {
      return;
    }
    Map<@Nullable Object, Node> parents = new HashMap<>();
    tables
        .get(key.tableIndex())
        .forEach(node -> parents.put(node.row.get(key.columnIndex()), node));
    parents.remove(null);
    for (Node node : tables.get(column.tableIndex())) {
      Node parent = parents.get(node.row.get(column.columnIndex()));
      if (parent != null) {
        node.parents.add(parent);
        parent.children.add(node);
      }
    }
  }

  /** Rejects code tables, and the tables whose {@code records} entry names a parent's record. */
  private static boolean isRecordTable(Layout layout, int tableIndex) {
    Table table = layout.tables().get(tableIndex);
    return !table.isCodeTable()
        && table.recordColumns().stream()
            .allMatch(column -> layout.findReference(new ColumnId(tableIndex, column)) == null);
  }

  private void addRecord(Node root) {
    Set<Node> members = new HashSet<>();
    Deque<Node> pending = new ArrayDeque<>(root.children);
    for (pending.add(root); !pending.isEmpty(); ) {
      Node node = pending.remove();
      if (members.add(node)) {
        pending.addAll(node.parents);
        node.words.forEach(
            word -> recordsByWord.computeIfAbsent(word, _ -> new BitSet()).set(records.size()));
      }
    }
    records.add(members);
  }
}
