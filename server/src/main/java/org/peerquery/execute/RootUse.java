package org.peerquery.execute;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.peerquery.model.MappingPath;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.JoinPlan;
import org.peerquery.rewrite.QueryPlan;
import org.peerquery.rewrite.RootGoal;

/**
 * One use of a root goal in a query plan.
 *
 * @param prefix the path from the asking peer to the root goal's peer
 */
public record RootUse(RootGoal root, GoalPlan plan, MappingPath prefix) {
  /**
   * Lists the uses breadth-first. The derivations of a root goal are followed from its first use
   * only, which keeps the list finite for a recursive plan.
   */
  public static List<RootUse> listUses(QueryPlan plan) {
    List<RootUse> uses = new ArrayList<>();
    addUses(plan, plan.joins(), MappingPath.Empty.INSTANCE, uses);
    Set<RootGoal> expandedRoots = new HashSet<>();
    for (int index = 0; index < uses.size(); index++) {
      RootUse use = uses.get(index);
      if (expandedRoots.add(use.root)) {
        for (GoalPlan.Derivation derivation : use.plan.derivations()) {
          addUses(plan, List.of(derivation.join()), use.prefixPath(derivation.path()), uses);
        }
      }
    }
    return uses;
  }

  /** Converts paths that start at the root goal's peer into paths from the asking peer. */
  public List<MappingPath> prefixPaths(List<MappingPath> paths) {
    return prefix instanceof MappingPath.Empty
        ? paths
        : paths.stream().map(this::prefixPath).toList();
  }

  private MappingPath prefixPath(MappingPath path) {
    MappingPath result = prefix;
    for (MappingPath.Step step : path.listSteps()) {
      result = new MappingPath.Step(result, step.mapping(), step.peer());
    }
    return result;
  }

  private static void addUses(
      QueryPlan plan, List<JoinPlan> joins, MappingPath prefix, List<RootUse> uses) {
    Set<RootGoal> roots = new HashSet<>();
    for (JoinPlan join : joins) {
      for (JoinPlan.Component component : join.components()) {
        if (roots.add(component.root())) {
          uses.add(
              new RootUse(
                  component.root(),
                  Objects.requireNonNull(plan.goalPlans().get(component.root())),
                  prefix));
        }
      }
    }
  }
}
