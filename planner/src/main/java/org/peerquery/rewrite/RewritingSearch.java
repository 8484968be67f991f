package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Goal;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingPath;
import org.peerquery.model.UnreachedReason;

/**
 * Rewrites one root goal through the mapping graph, step by step, and prunes each goal that another
 * at the same peer contains. That closes cycles, and leaves one or two goals for each peer.
 *
 * <p>The most general goal expands first, so that less general ones are pruned on arrival. Each
 * step is memoized in its {@link GoalNode}. After an edit, the same search therefore repairs the
 * plan: it replays the memo and unfolds only through what changed.
 *
 * <p>A goal that exceeds the growth limit is an overflow. The search continues with its atoms
 * merged, which is sound, and is complete if a kept goal finally contains each overflow. Past the
 * step budget or the deadline, only peers that have no goal yet get one.
 */
final class RewritingSearch {
  /** A peer at and behind which rows can be missing. */
  record Gap(int peerIndex, MappingPath path, UnreachedReason reason, String mapping) {}

  /** A goal over the union of all paths at the source of a network-scoped mapping. */
  record NetworkGoal(int peerIndex, MappingPath path, Goal goal) {}

  record Limits(int selfJoinCount, int size, long work) {}

  private static final int MAX_NATURAL_KEY_COUNT = 3;

  private static final Comparator<Rewriting> MOST_GENERAL_FIRST =
      (left, right) -> Long.compare(left.getPriority(), right.getPriority());

  private final CompiledGraph graph;
  private final GoalTable goalTable;
  private final Limits limits;
  private final Deadline deadline;
  private final Workspace workspace = new Workspace();
  private final PriorityQueue<Rewriting> queue = new PriorityQueue<>(MOST_GENERAL_FIRST);
  private final KeptRewritings kept;
  private final List<Rewriting> overflows = new ArrayList<>();
  private final List<Gap> gaps = new ArrayList<>();
  private final List<NetworkGoal> networkGoals = new ArrayList<>();
  private int rewritingCount;
  private int networkGoalCount;
  private boolean timedOut;

  RewritingSearch(CompiledGraph graph, GoalTable goalTable, Limits limits, Deadline deadline) {
    this.graph = graph;
    this.goalTable = goalTable;
    this.limits = limits;
    this.deadline = deadline;
    this.kept = new KeptRewritings(graph.getPeerCount(), workspace);
  }

  void searchFrom(GoalNode root, int peerIndex) {
    rewritingCount++;
    keepRewriting(new Rewriting(root, null, peerIndex, MappingPath.Empty.INSTANCE, null));
    for (Rewriting next = queue.poll(); next != null; next = queue.poll()) {
      if (!next.isSuperseded()) {
        timedOut |= deadline.isExpired();
        expandRewriting(next);
      }
    }
    for (Rewriting overflow : overflows) {
      if ((isExhausted() || kept.findContainer(overflow) == null)
          && overflow.getPath() instanceof MappingPath.Step step) {
        gaps.add(
            new Gap(
                overflow.getPeerIndex(), step, UnreachedReason.REWRITING_LIMIT, step.mapping()));
      }
    }
  }

  /** Returns the goals kept at a peer, superseded ones included, in order of arrival. */
  List<Rewriting> getRewritings(int peerIndex) {
    return kept.getRewritings(peerIndex);
  }

  List<Gap> getGaps() {
    return gaps;
  }

  List<NetworkGoal> getNetworkGoals() {
    return networkGoals;
  }

  /** Returns the nodes that the memo needs to replay this search. */
  List<GoalNode> listNodes() {
    List<GoalNode> nodes = kept.listNodes();
    overflows.forEach(overflow -> nodes.add(overflow.getNode()));
    return nodes;
  }

  GoalPlan.Statistics getStatistics() {
    return new GoalPlan.Statistics(
        rewritingCount, rewritingCount - kept.getCount() - networkGoalCount);
  }

  boolean isExhausted() {
    return timedOut || getSpentWork() > limits.work();
  }

  long getSpentWork() {
    return workspace.getSpentWork() + rewritingCount;
  }

  boolean isTimedOut() {
    return timedOut;
  }

  boolean hasGrowingGoals() {
    return !overflows.isEmpty()
        && gaps.stream().anyMatch(gap -> gap.reason() == UnreachedReason.REWRITING_LIMIT);
  }

  @SuppressWarnings("ReferenceEquality") // An unchanged step is the same instance.
  private void expandRewriting(Rewriting parent) {
    List<CompiledGraph.Edge> edges = graph.getIncomingEdges(parent.getPeerIndex());
    GoalNode.@Nullable Step[] steps = new GoalNode.Step[edges.size()];
    boolean changed = false;
    for (int index = 0; index < edges.size(); index++) {
      CompiledGraph.Edge edge = edges.get(index);
      CompiledMapping mapping = edge.compiled();
      if (mapping == null) {
        addGap(parent, edge, UnreachedReason.LAYOUT_CHANGED);
      } else if (mapping.hasNetworkScope()) {
        unfoldNetworkScope(parent, edge, mapping);
      } else {
        GoalNode.Step known = parent.getNode().findStep(index, mapping.getId());
        if (isClosed(edge.source())) {
          addGap(parent, edge, UnreachedReason.REWRITING_LIMIT);
          steps[index] = known;
        } else {
          GoalNode.Step step = takeStep(parent, edge, mapping, known);
          changed |= step != known;
          steps[index] = step;
        }
      }
    }
    if (changed) {
      parent.getNode().setSteps(steps);
    }
  }

  /**
   * Offers each result of one unfolding, and unfolds only if {@code known} does not tell enough.
   */
  @SuppressWarnings("ReferenceEquality") // An unchanged outcome is the same instance.
  private GoalNode.Step takeStep(
      Rewriting parent,
      CompiledGraph.Edge edge,
      CompiledMapping mapping,
      GoalNode.@Nullable Step known) {
    Unfolder.Unfolding unfolding = null;
    GoalNode.Step step = known;
    if (step == null) {
      unfolding = workspace.unfoldGoal(parent.getGoal(), mapping.getRules());
      GoalNode.Outcome[] unknown = new GoalNode.Outcome[unfolding.goals().size()];
      Arrays.fill(unknown, GoalNode.Outcome.UNKNOWN);
      step = new GoalNode.Step(mapping.getId(), unknown, unfolding.complete());
    }
    if (!step.complete()) {
      addGap(parent, edge, UnreachedReason.REWRITING_LIMIT);
    }
    GoalNode.Outcome[] outcomes = step.outcomes();
    for (int index = 0; index < outcomes.length; index++) {
      rewritingCount++;
      GoalNode.Outcome outcome = outcomes[index];
      if (kept.hasAnyNode(outcome.containerIds(), edge.source())) {
        continue;
      }
      if (isClosed(edge.source())) {
        addGap(parent, edge, UnreachedReason.REWRITING_LIMIT);
        break;
      }
      GoalNode node = outcome.result() == null ? null : outcome.result().get();
      GoalNode.Outcome updated;
      if (node != null) {
        updated =
            offerNode(
                new Rewriting(node, null, edge.source(), extendPath(parent, edge), parent),
                parent,
                outcome);
      } else {
        unfolding =
            unfolding != null
                ? unfolding
                : workspace.unfoldGoal(parent.getGoal(), mapping.getRules());
        updated = offerGoal(unfolding.goals().get(index), parent, edge, outcome);
      }
      if (updated != outcome) {
        outcomes = outcomes.clone();
        outcomes[index] = updated;
      }
    }
    return outcomes == step.outcomes()
        ? step
        : new GoalNode.Step(mapping.getId(), outcomes, step.complete());
  }

  /** Returns whether a limit keeps further goals from a peer that already has one. */
  private boolean isClosed(int peerIndex) {
    return isExhausted() && !kept.getRewritings(peerIndex).isEmpty();
  }

  /** Tests containment before it minimizes, because most goals are pruned. */
  private GoalNode.Outcome offerGoal(
      Goal raw, Rewriting parent, CompiledGraph.Edge edge, GoalNode.Outcome outcome) {
    Rewriting container = kept.findContainer(raw, edge.source());
    if (container != null) {
      return outcome.withContainer(container.getNode());
    }
    Rewriting rewriting = createRewriting(raw, edge.source(), extendPath(parent, edge), parent);
    kept.memoizeNotContained(rewriting);
    return offerNode(rewriting, parent, outcome.withResult(rewriting.getNode()));
  }

  private GoalNode.Outcome offerNode(
      Rewriting rewriting, Rewriting parent, GoalNode.Outcome outcome) {
    Rewriting container = kept.findContainer(rewriting);
    if (container != null) {
      return outcome.withContainer(container.getNode());
    }
    if (fitsLimits(rewriting)) {
      keepRewriting(rewriting);
    } else {
      overflows.add(rewriting);
      keepFolded(rewriting, parent, RowMerging.SHARED_COLUMN);
    }
    return outcome;
  }

  private void keepFolded(Rewriting overflow, Rewriting parent, RowMerging merging) {
    RuleSet rules = graph.getPeer(overflow.getPeerIndex()).getIdentityRules(merging);
    for (Goal goal : workspace.unfoldGoal(overflow.getGoal(), rules).goals()) {
      rewritingCount++;
      Rewriting folded = createRewriting(goal, overflow.getPeerIndex(), overflow.getPath(), parent);
      if (isClosed(folded.getPeerIndex())) {
        return;
      }
      if (kept.findContainer(folded) != null) {
        continue;
      }
      if (merging == RowMerging.SHARED_COLUMN && !fitsLimits(folded)) {
        keepFolded(folded, parent, RowMerging.ALL);
      } else if (fitsLimits(folded)
          || (kept.getRewritings(folded.getPeerIndex()).isEmpty()
              && folded.getNode().getMeasures().size() <= limits.size())) {
        keepRewriting(folded);
      }
    }
  }

  private boolean fitsLimits(Rewriting rewriting) {
    GoalMeasures measures = rewriting.getNode().getMeasures();
    int excess = measures.expandable() ? measures.selfJoinCount() - limits.selfJoinCount() : 0;
    // Self-joins on a natural key, which is a pair of shared columns that hold keys, turn back into
    // joins on local columns.
    return measures.size() <= limits.size()
        && (excess <= 0
            || excess
                <= Math.min(
                    MAX_NATURAL_KEY_COUNT,
                    graph
                            .getKeyColumns()
                            .countColumns(graph.getPeer(rewriting.getPeerIndex()).getName())
                        / 2));
  }

  private void keepRewriting(Rewriting rewriting) {
    kept.addRewriting(rewriting);
    if (rewriting.getNode().getMeasures().expandable()) {
      queue.add(rewriting);
    }
  }

  private void unfoldNetworkScope(
      Rewriting parent, CompiledGraph.Edge edge, CompiledMapping mapping) {
    Unfolder.Unfolding unfolding = workspace.unfoldGoal(parent.getGoal(), mapping.getRules());
    if (!unfolding.complete()) {
      addGap(parent, edge, UnreachedReason.REWRITING_LIMIT);
    }
    for (Goal raw : unfolding.goals()) {
      if (isExhausted()) {
        addGap(parent, edge, UnreachedReason.REWRITING_LIMIT);
        return;
      }
      rewritingCount++;
      if (networkGoals.stream()
          .noneMatch(
              other ->
                  other.peerIndex() == edge.source()
                      && workspace.containsGoal(other.goal(), raw))) {
        Goal goal = workspace.minimizeGoal(raw);
        networkGoals.removeIf(
            other ->
                other.peerIndex() == edge.source() && workspace.containsGoal(goal, other.goal()));
        networkGoals.add(new NetworkGoal(edge.source(), extendPath(parent, edge), goal));
        networkGoalCount++;
      }
    }
  }

  private Rewriting createRewriting(Goal raw, int peerIndex, MappingPath path, Rewriting parent) {
    Goal goal = workspace.minimizeGoal(raw);
    return new Rewriting(
        goalTable.internGoal(goal, graph.getPeer(peerIndex)), goal, peerIndex, path, parent);
  }

  private void addGap(Rewriting parent, CompiledGraph.Edge edge, UnreachedReason reason) {
    gaps.add(new Gap(edge.source(), extendPath(parent, edge), reason, edge.name()));
  }

  private MappingPath extendPath(Rewriting parent, CompiledGraph.Edge edge) {
    return new MappingPath.Step(
        parent.getPath(), edge.name(), graph.getPeer(edge.source()).getName());
  }
}
