package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.peerquery.logic.Goal;
import org.peerquery.model.Layout;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.factor.GoalAssembler;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.search.Rewriting;
import org.peerquery.rewrite.search.RewritingSearch;
import org.peerquery.rewrite.search.SearchContext;

/**
 * Finds the rewritings that match on code rows alone. Every path through a peer has those, also
 * while it is down and after it has left.
 */
final class CodeGoals {
  private CodeGoals() {}

  static List<GoalPlan.CodeGoal> listCodeGoals(
      CompiledGraph graph,
      RootGoal root,
      RewritingSearch search,
      SearchContext context,
      BitSet strictColumns) {
    List<GoalPlan.CodeGoal> goals = new ArrayList<>();
    if (requiresOnlyCodeTables(root.goal(), graph.getGraph().getLayout(root.peer()))
        && isReachedByMember(graph, graph.getPeerIndex(root.peer()), new BitSet())) {
      goals.add(new GoalPlan.CodeGoal(root.peer(), root.goal()));
    }
    for (int peerIndex = 0; peerIndex < graph.getPeerCount(); peerIndex++) {
      if (!graph.hasCodeRule(peerIndex) || !isReachedByMember(graph, peerIndex, new BitSet())) {
        continue;
      }
      Layout layout = graph.getPeer(peerIndex).getPublishedLayout();
      for (CompiledGraph.Node node : graph.getRelayNodes(peerIndex)) {
        for (Rewriting rewriting : search.getRewritings(node)) {
          FactoredGoal factored = rewriting.toFactoredGoal();
          Goal goal =
              Arrays.stream(factored.getFactors())
                      .allMatch(factor -> requiresOnlyCodeTables(factor.getGoal(), layout))
                  ? GoalAssembler.assembleGoal(factored, strictColumns, context.getWorkspace())
                  : null;
          if (goal != null) {
            goals.add(new GoalPlan.CodeGoal(node.getPeerName(), goal));
          }
        }
      }
    }
    return List.copyOf(goals);
  }

  private static boolean requiresOnlyCodeTables(Goal goal, Layout layout) {
    return goal.required().atoms().stream()
        .allMatch(atom -> layout.tables().get(atom.getTableIndex()).isCodeTable());
  }

  private static boolean isReachedByMember(CompiledGraph graph, int peerIndex, BitSet visited) {
    visited.set(peerIndex);
    return !graph.getGraph().departedPeers().contains(graph.getPeer(peerIndex).getName())
        || graph.listIncomingEdges(peerIndex).stream()
            .filter(edge -> edge.kind() != CompiledGraph.Kind.BROKEN)
            .map(edge -> edge.source().getPeerIndex())
            .anyMatch(source -> !visited.get(source) && isReachedByMember(graph, source, visited));
  }
}
