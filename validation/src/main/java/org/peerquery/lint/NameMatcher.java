package org.peerquery.lint;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

/** Guesses which tables and columns of two layouts correspond, from their names alone. */
final class NameMatcher {
  static final Pattern WORD_BOUNDARY = Pattern.compile("[^\\p{L}\\p{N}]+|(?<=\\p{Ll})(?=\\p{Lu})");
  private static final Set<String> FILLER_WORDS = Set.of("id", "ref", "key", "name");
  private static final Set<String> HOLDER_WORDS =
      Set.of("holder", "holding", "institution", "repository", "archive", "library", "owner");

  /** Each name is compared with every name of the other layout. */
  private static final Cache<String, List<String>> WORDS =
      Caffeine.newBuilder().maximumSize(10_000).executor(Runnable::run).build();

  private NameMatcher() {}

  private static List<String> listWords(String name) {
    return WORDS.get(name, NameMatcher::splitName);
  }

  /**
   * Returns the words of {@code name} in lower case and singular, without those such as "id" unless
   * no others remain.
   */
  private static List<String> splitName(String name) {
    List<String> words =
        WORD_BOUNDARY
            .splitAsStream(name)
            .filter(word -> !word.isEmpty())
            .map(
                word ->
                    word.toLowerCase(Locale.ROOT)
                        .replaceFirst("ies$", "y")
                        .replaceFirst("(?<=..)s$", ""))
            .toList();
    List<String> distinctive = words.stream().filter(word -> !FILLER_WORDS.contains(word)).toList();
    return distinctive.isEmpty() ? words : distinctive;
  }

  /**
   * Returns whether the names agree, as {@code sender}, {@code SenderName} and {@code sender_id}
   * do.
   */
  static boolean matchesName(String left, String right) {
    return listWords(left).equals(listWords(right));
  }

  static boolean isHolderName(String name) {
    List<String> words = listWords(name);
    return !words.isEmpty() && HOLDER_WORDS.containsAll(words);
  }

  /**
   * Returns the column of {@code table} that matches {@code name}, preferring the exact spelling.
   */
  static @Nullable Column findColumn(Table table, String name) {
    EvaluationMeter.chargeIfMetered(
        (long) EvaluationMeter.MIN_CHARGED_STEPS * table.columns().size(), 0);
    return table.columns().stream()
        .filter(column -> !isPrimaryKey(table, column) && matchesName(column.name(), name))
        .min(Comparator.comparing(column -> !column.name().equalsIgnoreCase(name)))
        .orElse(null);
  }

  /** Returns the table of {@code source} that is most like {@code target}, or null if none is. */
  static @Nullable Table findTable(Layout source, Table target) {
    return findTable(source.tables(), target);
  }

  static @Nullable Table findTable(List<Table> tables, Table target) {
    return tables.stream()
        .map(table -> Map.entry(table, scoreTable(table, target)))
        .filter(entry -> entry.getValue() >= 2)
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  private static int scoreTable(Table source, Table target) {
    long matchCount =
        target.columns().stream()
            .filter(
                column ->
                    !isPrimaryKey(target, column) && findColumn(source, column.name()) != null)
            .count();
    return (int) matchCount + (matchesName(source.name(), target.name()) ? 3 : 0);
  }

  /**
   * Returns whether {@code column} holds the surrogate key of {@code table}. Only a table without a
   * declared primary key needs a guess.
   */
  private static boolean isPrimaryKey(Table table, Column column) {
    return column.local()
        && column.referencedTable() == null
        && (table.primaryKey().isEmpty()
            ? column.unique() || column.name().equalsIgnoreCase("id")
            : table.primaryKey().equals(List.of(table.columns().indexOf(column))));
  }

  static @Nullable Column findPrimaryKey(Table table) {
    return table.columns().stream()
        .filter(column -> isPrimaryKey(table, column))
        .max(Comparator.comparing(column -> column.name().equalsIgnoreCase("id")))
        .orElse(null);
  }

  /** Returns the text column that best names a row of {@code table}. */
  static @Nullable Column findLabel(Table table) {
    return table.columns().stream()
        .filter(column -> !column.local() && column.type() == ValueType.TEXT)
        .min(Comparator.comparing(column -> !column.name().matches("(?i)name|label|title")))
        .orElse(null);
  }

  /** A column that a local column references, with its table. */
  record Reference(Table table, Column column) {}

  /**
   * Returns what the local {@code column} references, by its foreign key or else by its name.
   * Returns null for a part of a composite key, which does not identify a row.
   */
  static @Nullable Reference findReference(Layout layout, Column column) {
    for (Table table : layout.tables()) {
      if (column.referencedTable() == null
          ? matchesName(table.name(), column.name())
          : table.name().equals(column.referencedTable())) {
        ColumnId id =
            column.referencedColumn() == null
                ? null
                : layout.findColumn(table.name(), column.referencedColumn());
        Column key = id == null ? findPrimaryKey(table) : layout.getColumn(id);
        return key != null
                && key.local()
                && key.referencedTable() == null
                && key.type() == column.type()
                && (key.unique() || isPrimaryKey(table, key) || table.primaryKey().isEmpty())
                && !isCompositeKeyPart(layout, table, key)
            ? new Reference(table, key)
            : null;
      }
    }
    return null;
  }

  /** Returns whether {@code column} holds, or references, only a part of a composite key. */
  static boolean holdsPartialKey(Layout layout, Table table, Column column) {
    ColumnId id = locateColumn(layout, table, column);
    Set<ColumnId> visited = new HashSet<>();
    while (visited.add(id)) {
      id = Objects.requireNonNullElse(layout.findReference(id), id);
    }
    return isCompositeKeyPart(layout, layout.tables().get(id.tableIndex()), layout.getColumn(id));
  }

  /** Returns whether {@code column} is a natural key by itself, or references one. */
  static boolean holdsNaturalKey(Layout layout, Table table, Column column) {
    ColumnId id = locateColumn(layout, table, column);
    return layout.isNaturalKey(Objects.requireNonNullElse(layout.findReference(id), id))
        && !holdsPartialKey(layout, table, column);
  }

  static ColumnId locateColumn(Layout layout, Table table, Column column) {
    return Objects.requireNonNull(layout.findColumn(table.name(), column.name()));
  }

  /** A composite key is a primary key, or several columns that one table references. */
  static boolean isCompositeKeyPart(Layout layout, Table table, Column column) {
    int index = table.columns().indexOf(column);
    if (column.unique() || table.primaryKey().equals(List.of(index))) {
      return false;
    }
    return table.primaryKey().contains(index)
        || layout.tables().stream()
            .map(
                child ->
                    child.columns().stream()
                        .filter(each -> table.name().equals(each.referencedTable()))
                        .map(Column::referencedColumn)
                        .collect(Collectors.toSet()))
            .anyMatch(names -> names.size() > 1 && names.contains(column.name()));
  }
}
