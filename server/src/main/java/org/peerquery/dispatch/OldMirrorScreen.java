package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.DomainPushdown;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.Interval;
import org.peerquery.logic.Output;
import org.peerquery.logic.Selection;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

/**
 * Finds the subqueries that a mirror of release 0.2.0 can answer wrongly. Its index of a long text
 * column finds nothing for an empty key or lower bound, and it counts equal rows without a key
 * once. A layout does not say which columns are long, so every text column counts.
 */
final class OldMirrorScreen {
  private OldMirrorScreen() {}

  static boolean needsCurrentRelease(EncodedSubquery subquery, Selection selection, Layout layout) {
    return GoalCodec.decodeSubquery(subquery).goals().stream()
        .anyMatch(goal -> isAffected(goal, selection, layout));
  }

  private static boolean isAffected(Goal goal, Selection selection, Layout layout) {
    List<Conjunction> parts = new ArrayList<>(List.of(goal.required()));
    goal.groups().forEach(parts::addAll);
    for (Conjunction part : parts) {
      List<Atom> atoms = new ArrayList<>(goal.required().atoms());
      if (!part.equals(goal.required())) {
        atoms.addAll(part.atoms());
      }
      List<Constraint> constraints = new ArrayList<>(part.constraints());
      part.outputs().forEach(output -> addRequestedDomains(output, selection, constraints));
      @Nullable Domain[] domains = new Domain[goal.variableCount()];
      DomainPushdown.pushConstraints(constraints, domains);
      boolean joinsByFunction = constraints.stream().anyMatch(Constraint.Equal.class::isInstance);
      for (Atom atom : atoms) {
        Table table = layout.tables().get(atom.getTableIndex());
        if (atom.getVariable(table.columns().size()) != Atom.UNUSED && mayLackKey(table)) {
          return true;
        }
        for (int index = 0; index < table.columns().size(); index++) {
          int variable = atom.getVariable(index);
          Column column = table.columns().get(index);
          if (variable == Atom.UNUSED || column.type() != ValueType.TEXT) {
            continue;
          }
          // An identifier is not both long on average and empty in a row.
          boolean isIdentifier = column.unique() || column.referencedTable() != null;
          boolean isJoined =
              joinsByFunction
                  || atoms.stream().filter(other -> other.findColumn(variable) >= 0).count() > 1;
          if ((isJoined && !isIdentifier) || hasEmptyLowerBound(domains[variable])) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static void addRequestedDomains(
      Output output, Selection selection, List<Constraint> constraints) {
    for (Selection.Filter filter : selection.filters()) {
      if (filter.column() == output.column()) {
        constraints.add(new Constraint.Member(output.term(), filter.domain()));
      }
    }
    Selection.Page page = selection.page();
    if (page != null
        && page.after() != null
        && !page.order().isEmpty()
        && page.order().getFirst().column() == output.column()
        && page.after().get(output.column()) instanceof String bound) {
      Interval remaining =
          page.order().getFirst().descending()
              ? new Interval(null, false, bound, true)
              : new Interval(bound, true, null, false);
      constraints.add(new Constraint.Member(output.term(), Domain.ofIntervals(List.of(remaining))));
    }
  }

  private static boolean mayLackKey(Table table) {
    return table.primaryKey().isEmpty() || !table.getRecordKey().equals(table.primaryKey());
  }

  /** A domain without any bound is read by a scan. */
  private static boolean hasEmptyLowerBound(@Nullable Domain domain) {
    return domain != null
        && domain.intervals().stream()
            .anyMatch(
                interval ->
                    interval.low() == null ? interval.high() != null : interval.low().equals(""));
  }
}
