package org.peerquery.execute;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Functions;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Term;
import org.peerquery.model.Row;
import org.peerquery.rewrite.JoinPlan.Component;

/** A conjunction of domains by column. Immutable. */
record Filters(SortedMap<Integer, Domain> domains) {
  static final Filters NONE = new Filters(Collections.emptySortedMap());

  /** Restricts the column behind {@code term}, if {@code domain} has a preimage on one. */
  static void pushDomain(
      Component component, Term term, Domain domain, Map<Integer, Domain> domains) {
    if (term instanceof Term.Variable(int variable)) {
      for (int column = 0; column < component.variables().size(); column++) {
        if (component.variables().get(column) == variable) {
          domains.merge(column, domain, Domain::intersectDomain);
        }
      }
    } else if (term instanceof Term.Call call && call.arguments().size() == 1) {
      Domain preimage = Functions.findPreimage(call.function(), domain);
      if (preimage != null) {
        pushDomain(component, call.arguments().getFirst(), preimage, domains);
      }
    }
  }

  Filters withDomain(int column, Domain domain) {
    SortedMap<Integer, Domain> changed = new TreeMap<>(domains);
    changed.put(column, domain);
    return new Filters(changed);
  }

  boolean isUnsatisfiable() {
    return domains.values().stream().anyMatch(Domain::isEmpty);
  }

  boolean matchesRow(Row row) {
    for (Map.Entry<Integer, Domain> entry : domains.entrySet()) {
      if (!entry.getValue().contains(row.get(entry.getKey()))) {
        return false;
      }
    }
    return true;
  }

  Selection createSelection(Selection.@Nullable Page page, int rowLimit) {
    return new Selection(listFilters(), page, rowLimit);
  }

  /** Returns the selection of all rows if there are at most {@code rowLimit}, and else of none. */
  Selection createProbe(int rowLimit) {
    return new Selection(listFilters(), null, rowLimit, true);
  }

  private List<Selection.Filter> listFilters() {
    List<Selection.Filter> filters = new ArrayList<>();
    domains.forEach((column, domain) -> filters.add(new Selection.Filter(column, domain)));
    return filters;
  }

  /**
   * Returns filters that select at least the rows which {@code other} does not, or null if there
   * are none.
   */
  @Nullable Filters subtractFilters(Filters other) {
    List<Map.Entry<Integer, Domain>> narrower = new ArrayList<>();
    for (Map.Entry<Integer, Domain> entry : other.domains.entrySet()) {
      Domain own = domains.get(entry.getKey());
      if (own == null || !entry.getValue().containsAll(own)) {
        narrower.add(entry);
      }
    }
    if (narrower.isEmpty()) {
      return null;
    }
    int column = narrower.getFirst().getKey();
    Domain own = domains.get(column);
    List<Object> points = narrower.size() == 1 && own != null ? own.getPoints() : null;
    if (points == null) {
      return this;
    }
    points.removeIf(narrower.getFirst().getValue()::contains);
    return points.isEmpty() ? null : withDomain(column, Domain.ofPoints(points));
  }

  /** Returns filters that select exactly the rows of both, or null if it finds none. */
  @Nullable Filters uniteFilters(Filters other) {
    if (!domains.keySet().equals(other.domains.keySet())) {
      return null;
    }
    Filters union = null;
    for (Map.Entry<Integer, Domain> entry : domains.entrySet()) {
      Domain otherDomain = Objects.requireNonNull(other.domains.get(entry.getKey()));
      if (!entry.getValue().equals(otherDomain)) {
        List<Object> points = entry.getValue().getPoints();
        List<Object> otherPoints = otherDomain.getPoints();
        if (union != null || points == null || otherPoints == null) {
          return null;
        }
        points.addAll(otherPoints);
        union = withDomain(entry.getKey(), Domain.ofPoints(points));
      }
    }
    return union;
  }

  /**
   * Returns filters of at most {@code maxPointCount} points a column that together select at least
   * these rows. The smallest oversized column is split and the other oversized ones are dropped.
   */
  List<Filters> splitIntoBatches(int maxPointCount) {
    SortedMap<Integer, Domain> common = new TreeMap<>(domains);
    int splitColumn = -1;
    List<Object> splitPoints = null;
    for (Map.Entry<Integer, Domain> entry : domains.entrySet()) {
      List<Object> points =
          entry.getValue().intervals().size() > maxPointCount ? entry.getValue().getPoints() : null;
      if (points != null) {
        common.remove(entry.getKey());
        if (splitPoints == null || points.size() < splitPoints.size()) {
          splitColumn = entry.getKey();
          splitPoints = points;
        }
      }
    }
    if (splitPoints == null) {
      return List.of(this);
    }
    List<Filters> batches = new ArrayList<>();
    for (int start = 0; start < splitPoints.size(); start += maxPointCount) {
      List<Object> batch =
          splitPoints.subList(start, Math.min(splitPoints.size(), start + maxPointCount));
      batches.add(new Filters(common).withDomain(splitColumn, Domain.ofPoints(batch)));
    }
    return batches;
  }
}
