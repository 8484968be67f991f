package org.peerquery.rewrite;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;

/**
 * A minimal goal at one peer, with what earlier searches learned about it. All plans share one node
 * for each goal, and a node lives as long as a cached plan holds it.
 *
 * <p>The goal is kept as bytes, which take a fifth of the memory. The memos are caches of pure
 * functions with immutable entries, so threads race on them without locks: a lost update only
 * repeats work.
 */
final class GoalNode {
  /**
   * What became of one result of unfolding this goal through a mapping.
   *
   * @param result the minimized result, if some search kept it
   * @param containerIds nodes that contain the result, which differ from one asking peer to another
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record Outcome(@Nullable WeakReference<GoalNode> result, long[] containerIds) {
    static final Outcome UNKNOWN = new Outcome(null, NO_IDS);

    Outcome withResult(GoalNode node) {
      return new Outcome(node.reference, containerIds);
    }

    Outcome withContainer(GoalNode node) {
      return new Outcome(result, prependId(node.id, containerIds, BASE_MEMO_SIZE));
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record Step(long mappingId, Outcome[] outcomes, boolean complete) {}

  /** The subquery for the nodes {@code nodeIds}, and the positions of those that it needs. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record SubqueryMemo(long[] nodeIds, @Nullable EncodedSubquery subquery, int[] usedIndexes) {}

  private static final AtomicLong NEXT_ID = new AtomicLong();
  private static final int BASE_MEMO_SIZE = 16;
  private static final @Nullable Step[] NO_STEPS = new Step[0];
  private static final long[] NO_IDS = new long[0];

  private final long id = NEXT_ID.incrementAndGet();
  private final WeakReference<GoalNode> reference = new WeakReference<>(this);
  private final byte[] encodedGoal;
  private final GoalMeasures measures;
  private volatile @Nullable Step[] steps = NO_STEPS;

  /** The ids of the nodes that this one contains, and the negated ids of those it does not. */
  private volatile long[] containmentMemo = NO_IDS;

  private volatile List<SubqueryMemo> subqueryMemos = List.of();

  GoalNode(byte[] encodedGoal, GoalMeasures measures) {
    this.encodedGoal = encodedGoal;
    this.measures = measures;
  }

  long getId() {
    return id;
  }

  GoalMeasures getMeasures() {
    return measures;
  }

  Goal decodeGoal() {
    return GoalCodec.decodeGoal(encodedGoal);
  }

  /** Returns the step through a mapping, which was last seen at {@code edgeIndex}. */
  @Nullable Step findStep(int edgeIndex, long mappingId) {
    @Nullable Step[] known = steps;
    for (int offset = 0; offset < known.length; offset++) {
      Step step = known[(edgeIndex + offset) % known.length];
      if (step != null && step.mappingId() == mappingId) {
        return step;
      }
    }
    return null;
  }

  void setSteps(@Nullable Step[] newSteps) {
    steps = newSteps;
  }

  /**
   * Runs {@code test} unless the memo has its result. A search compares this node with each of the
   * {@code keptCount} goals at its peer in turn, so a smaller memo would evict every entry before
   * its reuse.
   */
  boolean containsNode(GoalNode other, int keptCount, BooleanSupplier test) {
    long[] memo = containmentMemo;
    for (long entry : memo) {
      if (Math.abs(entry) == other.id) {
        return entry > 0;
      }
    }
    boolean contains = test.getAsBoolean();
    containmentMemo =
        prependId(
            contains ? other.id : -other.id,
            memo,
            Math.max(memo.length, Math.max(BASE_MEMO_SIZE, 2 * keptCount)));
    return contains;
  }

  @Nullable SubqueryMemo findSubqueryMemo(long[] nodeIds) {
    List<SubqueryMemo> memos = subqueryMemos;
    for (int index = 0; index < memos.size(); index++) {
      if (Arrays.equals(memos.get(index).nodeIds(), nodeIds)) {
        return memos.get(index);
      }
    }
    return null;
  }

  void addSubqueryMemo(SubqueryMemo memo) {
    List<SubqueryMemo> memos = subqueryMemos;
    subqueryMemos =
        memos.isEmpty()
            ? List.of(memo)
            : List.copyOf(
                Lists.concatenateLists(
                    List.of(memo), memos.subList(0, Math.min(memos.size(), BASE_MEMO_SIZE - 1))));
  }

  private static long[] prependId(long id, long[] ids, int maxSize) {
    long[] extended = new long[Math.min(ids.length + 1, maxSize)];
    extended[0] = id;
    System.arraycopy(ids, 0, extended, 1, extended.length - 1);
    return extended;
  }
}
