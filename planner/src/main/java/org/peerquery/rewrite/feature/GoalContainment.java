package org.peerquery.rewrite.feature;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.factor.Cover;
import org.peerquery.rewrite.factor.Verdicts;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * Decides which goals contain one goal, feature by feature. Features share only the anchor row, so
 * their results combine into one row of the container. A true result is certain, and a false one
 * only costs work. Used by one thread.
 *
 * <p>Whether a feature covers the goal mostly depends only on the goal's feature with the same
 * columns, its <i>holder</i>. Once such a pair is tested, it is a bit at the holder. Most
 * containers are then decided by their <i>signature</i>, the bit set of their features.
 */
public final class GoalContainment {
  private final FeatureCover cover;
  private int[] premises = new int[16];

  // The goal under test, and the features that are known to cover it, or not to.
  private FeatureTable table = new FeatureTable(0);
  private int[] goal = {};
  private final long[] passed = new long[FeatureTable.MAX_WORD_COUNT];
  private final long[] failed = new long[FeatureTable.MAX_WORD_COUNT];

  public GoalContainment(Workspace workspace) {
    cover = new FeatureCover(workspace);
  }

  /** Sets the goal that {@link #isContainedIn} tests. */
  void setGoal(FeatureTable goalTable, int[] testedGoal) {
    table = goalTable;
    goal = testedGoal;
    for (int word = 0; word < table.getWordCount(); word++) {
      long covering = 0;
      long failing = 0;
      for (int feature : goal) {
        covering |= table.getDecidedFeatures(feature, word, true);
        covering |= feature / Long.SIZE == word ? 1L << feature : 0;
        failing |= table.getDecidedFeatures(feature, word, false);
      }
      passed[word] = covering;
      failed[word] = failing;
    }
    if (premises.length < goal.length) {
      premises = new int[2 * goal.length];
    }
  }

  /**
   * {@code container} must have each of the goal's {@link FeatureTable#getKnownColumns bits}. Its
   * signature starts at {@code signatures[start]}.
   */
  boolean isContainedIn(int[] container, long[] signatures, int start) {
    for (int word = 0; word < table.getWordCount(); word++) {
      if ((signatures[start + word] & failed[word]) != 0) {
        return false;
      }
    }
    return testContainer(container, signatures, start);
  }

  private boolean testContainer(int[] container, long[] signatures, int start) {
    if (table.getColumnCount() > Long.SIZE && lacksColumn(container)) {
      return false;
    }
    if (table.hasSeveralAnchors()
        && table.getAnchorTable(container) != table.getAnchorTable(goal)) {
      return cover.coversAcrossAnchors(table, container, goal);
    }
    for (int word = 0; word < table.getWordCount(); word++) {
      for (long rest = signatures[start + word] & ~passed[word]; rest != 0; rest &= rest - 1) {
        if (!coversGoal(word * Long.SIZE + Long.numberOfTrailingZeros(rest), goal)) {
          failed[word] |= Long.lowestOneBit(rest);
          return false;
        }
        passed[word] |= Long.lowestOneBit(rest);
      }
    }
    int signedCount = table.getWordCount() * Long.SIZE;
    return table.getSize() <= signedCount
        || Arrays.stream(container).allMatch(each -> each < signedCount || coversGoal(each, goal));
  }

  private boolean lacksColumn(int[] container) {
    BitSet missing = listColumns(goal);
    missing.andNot(listColumns(container));
    return !missing.isEmpty();
  }

  private BitSet listColumns(int[] features) {
    BitSet columns = new BitSet();
    for (int feature : features) {
      for (Projection.Cell cell : table.getProjection(feature).getCells()) {
        columns.set(cell.column());
      }
    }
    return columns;
  }

  /**
   * Tests {@code feature} against those of {@code others} that hold one of its columns, or could
   * satisfy one of its conditions.
   */
  private boolean coversGoal(int feature, int[] others) {
    long columns = table.getColumns(feature);
    long conditions = table.getConditions(feature);
    long key = FeatureKeys.appendFeature(FeatureKeys.COVER, feature);
    int premiseCount = 0;
    int holderCount = 0;
    int holder = 0;
    for (int other : others) {
      boolean isHolder = (table.getColumns(other) & columns) != 0;
      if (isHolder || (table.getGuarantees(other) & conditions) != 0) {
        premises[premiseCount++] = other;
        key = FeatureKeys.appendFeature(key, other);
        holderCount += isHolder ? 1 : 0;
        holder = isHolder ? other : holder;
      }
    }
    if (premiseCount == 0) {
      return table.getGuarantees(feature) == 0;
    }
    int verdict = findVerdict(key);
    if (verdict != Verdicts.UNKNOWN) {
      return verdict == Verdicts.TRUE;
    }
    Cover result = cover.testFeature(table, feature, premises, premiseCount);
    boolean isDecided =
        result == Cover.NEVER
            || (result == Cover.ALWAYS && (columns & ~table.getColumns(holder)) == 0);
    if (isDecided && holderCount == 1 && table.getColumnCount() <= Long.SIZE) {
      table.decideFeature(holder, feature, result.isContained());
      return result.isContained();
    }
    return addVerdict(key, result.isContained());
  }

  private int findVerdict(long key) {
    return key == FeatureKeys.NO_KEY ? Verdicts.UNKNOWN : table.findVerdict(key);
  }

  private boolean addVerdict(long key, boolean verdict) {
    if (key != FeatureKeys.NO_KEY) {
      table.addVerdict(key, verdict);
    }
    return verdict;
  }

  /**
   * Returns {@code raw} without the filters that its other features imply, or null if its features
   * contradict each other.
   */
  public int @Nullable [] minimizeGoal(FeatureTable rawTable, int[] raw) {
    setGoal(rawTable, raw);
    if (hasContradiction()) {
      return null;
    }
    int[] kept = raw;
    for (int index = raw.length - 1; index >= 0; index--) {
      if (table.getColumns(raw[index]) == 0) {
        int[] others = Arrays.copyOf(kept, kept.length - 1);
        System.arraycopy(kept, index + 1, others, index, others.length - index);
        kept = coversGoal(raw[index], others) ? others : kept;
      }
    }
    return kept;
  }

  private boolean hasContradiction() {
    long filters = 0;
    for (int index = 0; index < goal.length; index++) {
      long own = table.getFilterSignature(goal[index]);
      for (int other = 0; other < index && (own & filters) != 0; other++) {
        if ((own & table.getFilterSignature(goal[other])) != 0
            && contradicts(goal[index], goal[other])) {
          return true;
        }
      }
      filters |= own;
    }
    return false;
  }

  private boolean contradicts(int first, int second) {
    long key =
        FeatureKeys.appendFeature(
            FeatureKeys.appendFeature(FeatureKeys.CONTRADICTION, first), second);
    int verdict = findVerdict(key);
    return verdict != Verdicts.UNKNOWN
        ? verdict == Verdicts.TRUE
        : addVerdict(key, table.getFactor(first).contradicts(table.getFactor(second)));
  }
}
