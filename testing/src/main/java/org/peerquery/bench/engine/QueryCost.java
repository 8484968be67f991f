package org.peerquery.bench.engine;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.QueryPlan;

/** What one query has cost the thread that created this object. */
final class QueryCost {
  enum Stage {
    PARSE,
    PLAN,
    EXECUTE,
    EXCLUSIONS
  }

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  final int line;
  final boolean isNewText;
  final Map<Stage, Long> stageNanos = new EnumMap<>(Stage.class);
  long allocatedBytes;
  long rewritingCount;
  long prunedCount;
  long memberCount;
  boolean isLimited;
  @Nullable AnswerDigest digest;
  @Nullable String error;

  private final long startBytes = THREADS.getCurrentThreadAllocatedBytes();
  private long stageStartNanos = THREADS.getCurrentThreadCpuTime();

  QueryCost(int line, boolean isNewText) {
    this.line = line;
    this.isNewText = isNewText;
  }

  void finishStage(Stage stage) {
    long nanos = THREADS.getCurrentThreadCpuTime();
    stageNanos.put(stage, nanos - stageStartNanos);
    stageStartNanos = nanos;
    allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
  }

  void countPlan(QueryPlan plan) {
    for (GoalPlan goalPlan : plan.goalPlans().values()) {
      rewritingCount += goalPlan.statistics().rewritingCount();
      prunedCount += goalPlan.statistics().prunedCount();
      memberCount += goalPlan.subqueries().size();
      isLimited |= !goalPlan.unplanned().isEmpty();
    }
  }
}
