package org.peerquery.lint.sample;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;
import org.peerquery.reference.Key;

/** Searches a homomorphism between a few dozen facts. Keys are its variables. Used once. */
final class FactMatcher {
  private static final int MAX_STEP_COUNT = 20_000;

  private record Choice(Row row, List<Row> candidates) {}

  /** Decides whether a cell that differs from its image still matches it. */
  interface Tolerance {
    Tolerance NONE = (_, _) -> false;

    boolean ignoresDifference(Object cell, @Nullable Object image);
  }

  private final Tolerance tolerance;
  private final List<Choice> choices = new ArrayList<>();
  private final Map<Object, Object> images = new HashMap<>();
  private final List<Object> boundKeys = new ArrayList<>();
  private int stepCount;

  private FactMatcher(Tolerance tolerance) {
    this.tolerance = tolerance;
  }

  /** Returns true only if there is a homomorphism from {@code source} into {@code target}. */
  static boolean canMapInto(List<Fact> source, List<Fact> target, StepBudget budget) {
    return new FactMatcher(Tolerance.NONE).findHomomorphism(source, target, budget);
  }

  /** Returns true only if there is no homomorphism from {@code source} into {@code target}. */
  static boolean cannotMapInto(
      List<Fact> source, List<Fact> target, Tolerance tolerance, StepBudget budget) {
    FactMatcher matcher = new FactMatcher(tolerance);
    return !matcher.findHomomorphism(source, target, budget) && matcher.stepCount <= MAX_STEP_COUNT;
  }

  /** Removes facts without which {@code facts} is homomorphically equivalent. */
  static List<Fact> removeRedundantFacts(List<Fact> facts, StepBudget budget) {
    List<Fact> core = facts;
    for (int index = core.size() - 1; index >= 0 && !budget.isExhausted(); index--) {
      if (index < core.size()) {
        List<Fact> rest = new ArrayList<>(core);
        Fact removed = rest.remove(index);
        if (canMapInto(List.of(removed), rest, budget)
            && canMapInto(listComponent(removed, core), rest, budget)) {
          core = rest;
        }
      }
    }
    return core;
  }

  /** Lists the facts that keys connect to {@code start}. All others can map to themselves. */
  static List<Fact> listComponent(Fact start, List<Fact> facts) {
    List<Fact> component = new ArrayList<>();
    Set<Object> keys = new HashSet<>();
    List<Fact> remaining = facts.stream().filter(fact -> !fact.equals(start)).toList();
    component.add(start);
    for (int next = 0; next < component.size(); ) {
      for (; next < component.size(); next++) {
        Row row = component.get(next).row();
        for (int column = 0; column < row.size(); column++) {
          if (row.get(column) instanceof Key key) {
            keys.add(key);
          }
        }
      }
      List<Fact> linked = remaining.stream().filter(fact -> hasAnyKey(fact.row(), keys)).toList();
      component.addAll(linked);
      remaining = remaining.stream().filter(fact -> !hasAnyKey(fact.row(), keys)).toList();
    }
    return component;
  }

  private static boolean hasAnyKey(Row row, Set<Object> keys) {
    for (int column = 0; column < row.size(); column++) {
      if (row.get(column) instanceof Key key && keys.contains(key)) {
        return true;
      }
    }
    return false;
  }

  private boolean findHomomorphism(List<Fact> source, List<Fact> target, StepBudget budget) {
    for (Fact fact : source) {
      budget.addSteps(1 + target.size() / 4);
      List<Row> candidates = new ArrayList<>(2);
      for (Fact other : target) {
        if (other.tableIndex() == fact.tableIndex() && matchRow(fact.row(), other.row(), false)) {
          candidates.add(other.row());
        }
      }
      if (candidates.isEmpty()) {
        return false;
      }
      choices.add(new Choice(fact.row(), candidates));
    }
    boolean isFound = extendImages(0);
    budget.addSteps(stepCount);
    return isFound;
  }

  /** Maps the facts from {@code index} on, the one with the fewest candidates first. */
  private boolean extendImages(int index) {
    if (index == choices.size()) {
      return true;
    }
    int bestIndex = index;
    int bestCount = Integer.MAX_VALUE;
    for (int other = index; other < choices.size() && bestCount > 1; other++) {
      Choice choice = choices.get(other);
      int count = 0;
      for (Row candidate : choice.candidates()) {
        count +=
            choice.candidates().size() == 1 || matchRow(choice.row(), candidate, false) ? 1 : 0;
      }
      stepCount += choice.candidates().size();
      if (count < bestCount) {
        bestCount = count;
        bestIndex = other;
      }
    }
    Collections.swap(choices, index, bestIndex);
    Choice choice = choices.get(index);
    int boundCount = boundKeys.size();
    for (Row candidate : choice.candidates()) {
      if (++stepCount > MAX_STEP_COUNT) {
        return false;
      }
      if (matchRow(choice.row(), candidate, true) && extendImages(index + 1)) {
        return true;
      }
      while (boundKeys.size() > boundCount) {
        images.remove(boundKeys.removeLast());
      }
    }
    return false;
  }

  private boolean matchRow(Row row, Row candidate, boolean bindsKeys) {
    for (int column = 0; column < row.size(); column++) {
      Object cell = row.get(column);
      Object image = candidate.get(column);
      if (cell instanceof Key && image != null) {
        Object earlierImage = boundKeys.isEmpty() ? null : images.get(cell);
        if (earlierImage != null && !earlierImage.equals(image)) {
          return false;
        }
        if (earlierImage == null && bindsKeys) {
          boundKeys.add(cell);
          images.put(cell, image);
        }
      } else if (cell != null && !cell.equals(image) && !tolerance.ignoresDifference(cell, image)) {
        return false;
      }
    }
    return true;
  }
}
