package org.peerquery.rewrite.search;

import java.util.List;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.graph.CompiledGraph;

/**
 * A cycle on which rewriting does not close.
 *
 * @param rewriting the first goal that came back around it
 * @param mappings the cycle, against the direction of its mappings
 * @param steps the path from the root goal to the cycle and several times around it
 */
public record Recursion(Rewriting rewriting, List<String> mappings, List<Step> steps) {
  /** An edge, and the goals at its source that no shorter path has, the largest first. */
  public record Step(CompiledGraph.Edge edge, List<FactoredGoal> goals) {}
}
