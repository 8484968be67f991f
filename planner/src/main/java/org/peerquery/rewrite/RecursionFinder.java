package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Goal;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.rewrite.factor.GoalAssembler;
import org.peerquery.rewrite.factor.GoalFactorizer;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.CompiledGraphCache;
import org.peerquery.rewrite.graph.CompiledPeer;
import org.peerquery.rewrite.search.Recursion;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.unfold.RuleSet;
import org.peerquery.rewrite.unfold.Unfolder;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * Finds the cycles on which the rewriting of a query does not close, with the goals from which
 * example data can be made. It keeps the memos of the graphs that it has searched. Used by one
 * thread.
 */
public final class RecursionFinder {
  /**
   * A cycle that keeps yielding new goals. Both lists go against the direction of the mappings.
   *
   * @param prefix the mappings from the query's peer to the cycle
   * @param stepCount how many mappings the search has followed from there
   * @param goalFinder for a number of steps up to {@code stepCount}, a goal without optional parts
   *     over the stored rows at their end, or null. Rows that match it yield a row of the query on
   *     that path, and probably on no shorter one.
   */
  public record Candidate(
      List<String> prefix,
      List<String> cycle,
      int stepCount,
      IntFunction<@Nullable Goal> goalFinder) {}

  private final CompiledGraphCache graphs = new CompiledGraphCache(_ -> {});
  private final Workspace workspace = new Workspace();

  /** Reads {@code query} as a rule does, with all its tables on one path. */
  public List<Candidate> findCandidates(
      MappingGraph graph, String peer, Query query, Deadline deadline) {
    CompiledGraph compiled = graphs.compileGraph(graph);
    CompiledPeer root = compiled.getPeer(compiled.getPeerIndex(peer));
    List<Candidate> candidates = new ArrayList<>();
    for (Goal raw : GoalSplitter.unfoldQuery(query, root, workspace).goals()) {
      Goal goal = workspace.minimizeGoal(raw);
      BitSet strictColumns = GoalFactorizer.findStrictColumns(goal);
      for (Recursion recursion :
          new GoalPlanner(compiled, new RootGoal(peer, goal), deadline).findRecursions()) {
        int prefixLength = recursion.rewriting().getDepth() - recursion.mappings().size();
        List<Recursion.Step> steps = recursion.steps();
        candidates.add(
            new Candidate(
                steps.stream().limit(prefixLength).map(step -> step.edge().mapping()).toList(),
                recursion.mappings(),
                steps.size() - prefixLength,
                count ->
                    findStoredGoal(compiled, steps.get(prefixLength + count - 1), strictColumns)));
      }
    }
    return candidates;
  }

  /** Returns whether the rewriting of {@code query} ends by {@code deadline}, and leaves no gap. */
  public boolean closesRewriting(MappingGraph graph, String peer, Query query, Deadline deadline) {
    CompiledGraph compiled = graphs.compileGraph(graph);
    Unfolder.Unfolding unfolding =
        GoalSplitter.unfoldQuery(query, compiled.getPeer(compiled.getPeerIndex(peer)), workspace);
    return unfolding.complete()
        && unfolding.goals().stream()
            .allMatch(
                goal ->
                    new GoalPlanner(
                            compiled, new RootGoal(peer, workspace.minimizeGoal(goal)), deadline)
                        .closesSearch());
  }

  /**
   * Stored rows respect unique columns, which can collapse a goal at one peer and not at another.
   */
  private @Nullable Goal findStoredGoal(
      CompiledGraph graph, Recursion.Step step, BitSet strictColumns) {
    RuleSet storedRules =
        graph.getPeer(step.edge().source().getPeerIndex()).getStoredTransition().getRules();
    return step.goals().stream()
        .flatMap(
            goal -> Stream.ofNullable(GoalAssembler.assembleGoal(goal, strictColumns, workspace)))
        .map(RecursionFinder::requireLargestAlternatives)
        .flatMap(goal -> workspace.unfoldGoal(goal, storedRules).goals().stream().limit(1))
        .map(workspace::minimizeGoal)
        .findFirst()
        .orElse(null);
  }

  private static Goal requireLargestAlternatives(Goal goal) {
    Conjunction required = goal.required();
    for (List<Conjunction> group : goal.groups()) {
      required =
          Goals.joinParts(
              required,
              Collections.max(group, Comparator.comparingInt(part -> part.getAtomArray().length)));
    }
    return new Goal(goal.variableCount(), goal.columnCount(), required, List.of());
  }
}
