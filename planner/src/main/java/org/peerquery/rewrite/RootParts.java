package org.peerquery.rewrite;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Goal;
import org.peerquery.rewrite.factor.GoalFactorizer;
import org.peerquery.rewrite.factor.GoalRelaxer;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.CompiledPeer;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.unfold.RuleSet;
import org.peerquery.rewrite.unfold.Unfolder;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * The two forms of a root goal that it shares with others.
 *
 * @param outline that of the goal with its strict columns made optional
 * @param core the goal with its strict columns alone
 * @param coreColumns for each column of {@code core}, that of the root goal
 */
record RootParts(GoalOutline outline, RootGoal core, List<Integer> coreColumns) {
  /** Returns null if {@code root} has no such forms, or is its own core. */
  static @Nullable RootParts splitRoot(RootGoal root, CompiledGraph graph, Workspace workspace) {
    BitSet strictColumns = GoalFactorizer.findStrictColumns(root.goal());
    if (strictColumns.isEmpty() || strictColumns.cardinality() == root.goal().columnCount()) {
      return null;
    }
    int peerIndex = graph.getPeerIndex(root.peer());
    CompiledPeer peer = graph.getPeer(peerIndex);
    RuleSet codeRules = peer.getCodeRules(graph.getConstantTables(peerIndex));
    Goal relaxed = GoalRelaxer.relaxGoal(root.goal(), strictColumns, peer.getLayout(), workspace);
    GoalOutline outline =
        relaxed == null
            ? null
            : GoalOutline.outlineGoal(replaceCodeAtoms(relaxed, codeRules, workspace));
    if (outline == null || outline.repeatsCell()) {
      return null;
    }
    // Any order will do that does not depend on the query's.
    List<Integer> coreColumns =
        strictColumns.stream()
            .boxed()
            .sorted(Comparator.comparingInt(column -> outline.cells().get(column).hashCode()))
            .toList();
    Goal core =
        workspace.minimizeGoal(
            Goals.selectColumns(
                root.goal(), coreColumns.stream().mapToInt(Integer::intValue).toArray()));
    return new RootParts(
        outline,
        new RootGoal(root.peer(), replaceCodeAtoms(core, codeRules, workspace)),
        coreColumns);
  }

  /** Makes a join with the code row for 'sender' equal to a comparison with that row's number. */
  private static Goal replaceCodeAtoms(Goal goal, RuleSet codeRules, Workspace workspace) {
    List<Goal> goals =
        workspace.replaceCodeAtoms(new Unfolder.Unfolding(List.of(goal), true), codeRules).goals();
    return goals.size() == 1 && !goals.contains(goal)
        ? workspace.minimizeGoal(goals.getFirst())
        : goal;
  }
}
