package org.peerquery.lint.sample;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyedLayout;
import org.peerquery.model.ColumnId;
import org.peerquery.reference.Key;

/**
 * Finds a key that is the only link between two rows of one record, and between the same rows of
 * another record. A join on it pairs the values of both. The key of a person who wrote two letters
 * is none, since each letter keeps its values in one row or under a key of its own.
 */
final class SharedKeyFinder {
  /** A fact of one record, with its cells divided by whether the other record has their values. */
  private record Part(Fact fact, List<Fact.Cell> sharedCells, List<Fact.Cell> ownCells) {
    /** Returns whether both are values of one attribute, such as two senders. */
    boolean repeatsAttribute(Part other) {
      return sharedCells.equals(other.sharedCells)
          && listOwnColumns().equals(other.listOwnColumns());
    }

    private List<ColumnId> listOwnColumns() {
      return ownCells.stream().map(Fact.Cell::column).toList();
    }
  }

  private final KeyedLayout layout;

  SharedKeyFinder(KeyedLayout layout) {
    this.layout = layout;
  }

  /** Returns a fact of {@code first} and one of {@code second} that such a key links, or null. */
  @Nullable List<Fact> findCrossedFacts(List<Fact> first, List<Fact> second) {
    Map<List<Fact.Cell>, Fact> counterparts = new HashMap<>();
    listParts(second, first)
        .forEach(part -> counterparts.putIfAbsent(part.sharedCells(), part.fact()));
    Map<Object, List<Part>> partsByKey = new LinkedHashMap<>();
    for (Part part : listParts(first, second)) {
      Fact counterpart = counterparts.get(part.sharedCells());
      if (counterpart == null) {
        continue;
      }
      for (Fact.Cell link : part.sharedCells().stream().filter(this::isLink).toList()) {
        List<Part> linked = partsByKey.computeIfAbsent(link.value(), _ -> new ArrayList<>());
        for (Part earlier : linked) {
          if (!earlier.repeatsAttribute(part)
              && Collections.disjoint(
                  collectValues(earlier.ownCells()), collectValues(part.ownCells()))) {
            return List.of(earlier.fact(), counterpart);
          }
        }
        linked.add(part);
      }
    }
    return null;
  }

  /** Lists the facts of {@code record} that have a value, but no key, that {@code other} lacks. */
  private List<Part> listParts(List<Fact> record, List<Fact> other) {
    Set<Object> otherValues =
        collectValues(other.stream().flatMap(fact -> fact.listCells().stream()).toList());
    List<Part> parts = new ArrayList<>();
    for (Fact fact : record) {
      Part part = new Part(fact, new ArrayList<>(), new ArrayList<>());
      for (Fact.Cell cell : fact.listCells()) {
        (otherValues.contains(cell.value()) ? part.sharedCells() : part.ownCells()).add(cell);
      }
      if (!part.ownCells().isEmpty() && part.ownCells().stream().noneMatch(this::isLink)) {
        parts.add(part);
      }
    }
    return parts;
  }

  private static Set<Object> collectValues(List<Fact.Cell> cells) {
    return cells.stream().map(Fact.Cell::value).collect(Collectors.toSet());
  }

  /** A path value is a key too, but every value has one. */
  private boolean isLink(Fact.Cell cell) {
    int tableIndex = cell.column().tableIndex();
    int offset = cell.column().columnIndex() - layout.countPublishedColumns(tableIndex);
    return cell.value() instanceof Key
        && (offset < 0
            || layout.getHiddenColumns(tableIndex).get(offset).kind() == KeyedLayout.Kind.KEY);
  }
}
