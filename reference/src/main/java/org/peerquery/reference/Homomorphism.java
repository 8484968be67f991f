package org.peerquery.reference;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.peerquery.model.Row;

/**
 * Decides whether one instance adds nothing to another.
 *
 * <p>A homomorphism gives each key of the source a non-NULL image, such that each source row, with
 * its keys replaced, is equal to or subsumed by a target row. No condition, function or {@code
 * MAKE_KEY} yields less on a row that knows more, or on a value than on a key. So every rule and
 * query then yields on the target all that it yields on the source, again up to a homomorphism.
 *
 * <p>The search binds forced keys first. The remaining rows then fall into small groups with no
 * unbound key in common, which it solves one by one with backtracking. A search that runs out of
 * steps answers false, which can prolong a chase but never changes its answer.
 */
final class Homomorphism {
  private static final long BASE_STEP_COUNT = 20_000;
  private static final long STEPS_PER_ROW = 200;

  private record Fact(int tableIndex, Row row) {}

  private record IndexName(int tableIndex, BitSet columns) {}

  private final Instance target;
  private final ChaseBudget budget;
  private final Map<IndexName, Map<Row, List<Row>>> indexes = new HashMap<>();
  private final Map<Key, Object> images = new HashMap<>();

  /** The keys of {@link #images} in the order of their binding, for backtracking. */
  private final List<Key> boundKeys = new ArrayList<>();

  private long remainingStepCount;

  private Homomorphism(Instance target, long stepCount, ChaseBudget budget) {
    this.budget = budget;
    this.target = target;
    this.remainingStepCount = stepCount;
  }

  static boolean canMapInto(Instance source, Instance target, ChaseBudget budget) {
    List<Fact> facts = new ArrayList<>();
    for (int tableIndex = 0; tableIndex < source.tables().size(); tableIndex++) {
      for (Row row : source.tables().get(tableIndex)) {
        facts.add(new Fact(tableIndex, row));
      }
    }
    return new Homomorphism(target, BASE_STEP_COUNT + STEPS_PER_ROW * facts.size(), budget)
        .mapFacts(facts);
  }

  /**
   * Extends {@link #images} to {@code facts}. After a failure the caller undoes the new bindings.
   */
  private boolean mapFacts(List<Fact> facts) {
    List<Fact> openFacts = facts;
    int boundCount;
    do {
      boundCount = boundKeys.size();
      List<Fact> ambiguousFacts = new ArrayList<>();
      for (Fact fact : openFacts) {
        List<Row> candidates = findCandidates(fact);
        if (--remainingStepCount < 0
            || candidates.isEmpty()
            || (candidates.size() == 1 && !bindKeys(fact, candidates.getFirst()))) {
          return false;
        }
        if (!listUnboundKeys(fact).isEmpty()) {
          ambiguousFacts.add(fact);
        }
      }
      openFacts = ambiguousFacts;
    } while (boundKeys.size() > boundCount);
    return splitByUnboundKeys(openFacts).stream().allMatch(this::searchGroup);
  }

  private boolean searchGroup(List<Fact> group) {
    Fact fact =
        Collections.min(group, Comparator.comparingInt(member -> findCandidates(member).size()));
    int boundCount = boundKeys.size();
    for (Row candidate : findCandidates(fact)) {
      if (bindKeys(fact, candidate) && mapFacts(group)) {
        return true;
      }
      while (boundKeys.size() > boundCount) {
        images.remove(boundKeys.removeLast());
      }
    }
    return false;
  }

  /** Returns the target rows that agree with the values and the bound keys of {@code fact}. */
  private List<Row> findCandidates(Fact fact) {
    budget.checkDeadline();
    Row pattern = Rows.replaceKeys(fact.row(), images::get);
    return indexes
        .computeIfAbsent(
            new IndexName(fact.tableIndex(), Rows.findKnownColumns(pattern)), this::buildIndex)
        .getOrDefault(pattern, List.of());
  }

  private Map<Row, List<Row>> buildIndex(IndexName name) {
    return target.tables().get(name.tableIndex()).stream()
        .collect(Collectors.groupingBy(row -> Rows.projectRow(row, name.columns())));
  }

  private boolean bindKeys(Fact fact, Row candidate) {
    for (int column = 0; column < candidate.size(); column++) {
      if (fact.row().get(column) instanceof Key key) {
        Object image = candidate.get(column);
        if (image == null || !images.getOrDefault(key, image).equals(image)) {
          return false;
        }
        if (images.put(key, image) == null) {
          boundKeys.add(key);
        }
      }
    }
    return true;
  }

  private List<Key> listUnboundKeys(Fact fact) {
    List<Key> keys = new ArrayList<>();
    for (Object cell : fact.row().toList()) {
      if (cell instanceof Key key && !images.containsKey(key)) {
        keys.add(key);
      }
    }
    return keys;
  }

  /** Returns the connected components of {@code facts}, where an unbound key connects its facts. */
  private List<List<Fact>> splitByUnboundKeys(List<Fact> facts) {
    Map<Key, List<Fact>> unvisitedKeys = new HashMap<>();
    for (Fact fact : facts) {
      listUnboundKeys(fact)
          .forEach(key -> unvisitedKeys.computeIfAbsent(key, _ -> new ArrayList<>()).add(fact));
    }
    List<List<Fact>> groups = new ArrayList<>();
    Set<Fact> visited = new HashSet<>();
    for (Fact start : facts) {
      if (visited.add(start)) {
        List<Fact> group = new ArrayList<>(List.of(start));
        for (int index = 0; index < group.size(); index++) {
          for (Key key : listUnboundKeys(group.get(index))) {
            Objects.requireNonNullElse(unvisitedKeys.remove(key), List.<Fact>of()).stream()
                .filter(visited::add)
                .forEach(group::add);
          }
        }
        groups.add(group);
      }
    }
    return groups;
  }
}
