package org.peerquery.rewrite.search;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.peerquery.model.Deadline;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.rewrite.feature.GoalContainment;
import org.peerquery.rewrite.feature.GoalUnfolder;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.term.WorkMeter;
import org.peerquery.rewrite.unfold.Workspace;

/** The buffers and algorithms of one thread that works on one root goal. */
public final class SearchContext {
  private final SearchSpace space;
  private final Deadline abortDeadline;
  private final Workspace workspace = new Workspace();
  private final GoalUnfolder unfolder;
  private final GoalContainment containment = new GoalContainment(workspace);
  private final List<int[]> results = new ArrayList<>();
  private long reportedWork;

  @SuppressWarnings("UnusedVariable") // See consumeSum.
  private long consumedSum;

  /**
   * @param abortDeadline see {@link WorkMeter#setDeadline}
   */
  public SearchContext(SearchSpace space, Deadline abortDeadline) {
    this.space = space;
    this.abortDeadline = abortDeadline;
    workspace.setDeadline(abortDeadline);
    unfolder = new GoalUnfolder(workspace, space.getProjections());
  }

  /** Returns a context for another thread. */
  SearchContext createSibling() {
    return new SearchContext(space, abortDeadline);
  }

  /**
   * Runs {@code work} on this context's thread, so that the deadline also stops its patterns and
   * functions.
   */
  public <T> T callMetered(Supplier<T> work) {
    return EvaluationMeter.ofDeadline(abortDeadline, WorkMeter.DeadlineException::new)
        .callMetered(work::get);
  }

  public SearchSpace getSpace() {
    return space;
  }

  public Workspace getWorkspace() {
    return workspace;
  }

  public GoalUnfolder getUnfolder() {
    return unfolder;
  }

  public GoalContainment getContainment() {
    return containment;
  }

  /** Returns the same empty list each time. */
  public List<int[]> clearResults() {
    results.clear();
    return results;
  }

  /** See {@link GoalUnfolder#unfoldGoal}. {@code edge} must have a transition. */
  boolean unfoldGoal(int[] goal, CompiledGraph.Edge edge, List<int[]> unfoldings) {
    return unfolder.unfoldGoal(goal, space.getSteps(edge), unfoldings);
  }

  /** Keeps the compiler from removing the reads that gave {@code sum}. */
  void consumeSum(long sum) {
    consumedSum += sum;
  }

  /** Returns the work since the last call. */
  long takeSpentWork() {
    long work = workspace.getSpentWork() - reportedWork;
    reportedWork += work;
    return work;
  }
}
