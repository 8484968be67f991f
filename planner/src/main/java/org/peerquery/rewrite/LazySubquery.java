package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.OutputSources;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Subquery;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.factor.GoalAssembler;
import org.peerquery.rewrite.factor.GoalScreen;
import org.peerquery.rewrite.term.GoalHalver;
import org.peerquery.rewrite.unfold.GoalUnion;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * The goals over one peer's stored rows, which are assembled and encoded on first use. Most peers
 * cannot match the values of a query, and never get their subquery. Thread-safe.
 */
final class LazySubquery implements PeerSubquery.Body {
  /** Bounds the quadratic time of comparing goals as wholes. */
  private static final int MAX_COMPARED_GOAL_COUNT = 16;

  private final long layoutFingerprint;
  private final FactoredGoal[] goals;
  private final BitSet strictColumns;
  private volatile @Nullable EncodedSubquery encoding;

  LazySubquery(long layoutFingerprint, FactoredGoal[] goals, BitSet strictColumns) {
    this.layoutFingerprint = layoutFingerprint;
    this.goals = goals;
    this.strictColumns = strictColumns;
  }

  @Override
  public EncodedSubquery getEncoding() {
    EncodedSubquery known = encoding;
    if (known == null) {
      known = GoalCodec.encodeSubquery(new Subquery(layoutFingerprint, assembleGoals()));
      encoding = known;
    }
    return known;
  }

  /**
   * Factors are minimal, and compared, only around their anchor. If a goal reads the table of an
   * anchor a second time, an anchor or a whole goal can be redundant.
   */
  private List<Goal> assembleGoals() {
    Workspace workspace = new Workspace();
    List<Goal> assembled = new ArrayList<>(goals.length);
    for (FactoredGoal factored : goals) {
      Goal goal = GoalAssembler.assembleGoal(factored, strictColumns, workspace);
      if (goal != null) {
        assembled.add(countAnchorAtoms(goal) > 1 ? workspace.minimizeGoal(goal) : goal);
      }
    }
    boolean sharesAnchor =
        Arrays.stream(goals).allMatch(goal -> goal.getAnchorTable() == goals[0].getAnchorTable());
    if (!sharesAnchor && goals.length <= MAX_COMPARED_GOAL_COUNT) {
      for (Goal goal : List.copyOf(assembled)) {
        assembled.remove(goal);
        if (assembled.stream().noneMatch(other -> workspace.containsGoal(other, goal))) {
          assembled.add(goal);
        }
      }
    }
    // A conversion of several optional cells multiplies their groups, which the search does not
    // count.
    return assembled.stream()
        .flatMap(goal -> GoalHalver.splitGoal(goal, GoalUnion.MAX_PART_COUNT).stream())
        .toList();
  }

  private long countAnchorAtoms(Goal goal) {
    return goal.required().atoms().stream()
        .filter(
            atom ->
                Arrays.stream(goals)
                    .anyMatch(each -> each.getAnchorTable() == atom.getTableIndex()))
        .count();
  }

  @Override
  public boolean excludesFilters(
      long fingerprint, List<Selection.Filter> filters, OutputSources.SourceTest test) {
    if (fingerprint != layoutFingerprint) {
      return false;
    }
    GoalScreen screen = new GoalScreen(test);
    for (FactoredGoal goal : goals) {
      if (!screen.excludesGoal(goal, filters)) {
        return false;
      }
    }
    return true;
  }
}
