package org.peerquery.reach;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.Output;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Terms;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.JoinPlan;
import org.peerquery.rewrite.QueryPlan;
import org.peerquery.rewrite.RootGoal;

/**
 * Finds the result columns that are NULL in all rows that a member contributes to a plan. A column
 * that another component of a join supplies is not lost. Used once.
 */
final class LostColumnFinder {
  /** The columns of each root goal that each contributing peer loses. */
  private final Map<RootGoal, Map<String, BitSet>> lossesByRoot = new HashMap<>();

  private LostColumnFinder() {}

  /** Returns the lost result columns of each peer that has a subquery. */
  static Map<String, BitSet> findLostColumns(QueryPlan plan) {
    LostColumnFinder finder = new LostColumnFinder();
    plan.goalPlans()
        .forEach((root, goalPlan) -> finder.lossesByRoot.put(root, readSubqueries(root, goalPlan)));
    // Derivations can be recursive. Each round adds a peer or removes a loss.
    boolean changed;
    do {
      changed = false;
      for (Map.Entry<RootGoal, GoalPlan> entry : plan.goalPlans().entrySet()) {
        for (GoalPlan.Derivation derivation : entry.getValue().derivations()) {
          changed |= finder.addJoin(derivation.join(), finder.getLosses(entry.getKey()));
        }
      }
    } while (changed);
    Map<String, BitSet> losses = new HashMap<>();
    plan.joins().forEach(join -> finder.addJoin(join, losses));
    return losses;
  }

  private Map<String, BitSet> getLosses(RootGoal root) {
    return lossesByRoot.computeIfAbsent(root, _ -> new HashMap<>());
  }

  private static Map<String, BitSet> readSubqueries(RootGoal root, GoalPlan plan) {
    Map<String, BitSet> losses = new HashMap<>();
    for (PeerSubquery subquery : plan.subqueries()) {
      BitSet lost = new BitSet();
      lost.set(0, root.goal().columnCount());
      for (Goal goal : GoalCodec.decodeSubquery(subquery.subquery()).goals()) {
        clearOutputs(goal.required(), lost);
        goal.groups().stream().flatMap(List::stream).forEach(part -> clearOutputs(part, lost));
      }
      losses.put(subquery.peer(), lost);
    }
    return losses;
  }

  private static void clearOutputs(Conjunction part, BitSet columns) {
    part.outputs().forEach(output -> columns.clear(output.column()));
  }

  /**
   * Adds the rows of {@code join} to the union that has {@code losses}. Returns if they changed.
   */
  private boolean addJoin(JoinPlan join, Map<String, BitSet> losses) {
    Map<String, BitSet> nullVariables = new HashMap<>();
    for (JoinPlan.Component component : join.components()) {
      getLosses(component.root())
          .forEach(
              (peer, columns) -> {
                BitSet variables = nullVariables.computeIfAbsent(peer, _ -> new BitSet());
                columns.stream().map(component.variables()::get).forEach(variables::set);
              });
    }
    boolean changed = false;
    for (Map.Entry<String, BitSet> entry : nullVariables.entrySet()) {
      BitSet lost = findNullColumns(join, entry.getValue());
      BitSet previous = losses.put(entry.getKey(), lost);
      if (previous != null) {
        lost.and(previous);
      }
      changed |= !lost.equals(previous);
    }
    return changed;
  }

  private static BitSet findNullColumns(JoinPlan join, BitSet nullVariables) {
    BitSet columns = new BitSet();
    columns.set(0, join.columnCount());
    for (Output output : join.outputs()) {
      BitSet variables = new BitSet();
      Terms.visitVariables(output, variables::set);
      if (!variables.intersects(nullVariables)) {
        columns.clear(output.column());
      }
    }
    return columns;
  }
}
