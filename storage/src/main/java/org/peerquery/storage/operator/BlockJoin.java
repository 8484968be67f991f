package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Terms;
import org.peerquery.model.Row;
import org.peerquery.storage.connector.ValueLimit;

/** Evaluates one goal as a pipeline of block operators, in bounded memory. Used once. */
final class BlockJoin implements GoalExecution.Join {
  private static final long MAX_BLOCK_BYTES = 8 << 20;

  private final GoalRequest request;
  private final Goal goal;
  private final @Nullable Domain[] variableDomains;

  BlockJoin(GoalRequest request, @Nullable Domain[] variableDomains) {
    this.request = request;
    this.goal = request.compiled().getGoal();
    this.variableDomains = variableDomains;
  }

  /** Evaluates a goal that has no required atom. */
  void joinGroupsOnly() throws SQLException {
    Operator groups = buildGroups();
    projectBinding(request.compiled().planRequiredPart(0).entry(), createBinding(), groups);
    groups.flushBindings();
  }

  @Override
  public void joinStartRows(int atomIndex, RowStream rows, boolean stopsAtFullPage)
      throws SQLException {
    JoinSequence sequence = request.compiled().planRequiredPart(atomIndex);
    @Nullable Object[] binding = createBinding();
    if (!applyProjection(sequence.entry(), binding)) {
      return;
    }
    List<JoinSequence.Step> steps = sequence.steps();
    JoinOperator start =
        new JoinOperator(
            this,
            steps.get(0),
            variableDomains,
            buildJoins(steps.subList(1, steps.size()), variableDomains, buildGroups()));
    boolean finished;
    long rowCount =
        stopsAtFullPage ? request.task().collector().getRowLimit() + 1L : Long.MAX_VALUE;
    do {
      finished = start.joinStartRows(rows, binding, rowCount);
      start.flushBindings();
      rowCount *= 2;
    } while (!finished && request.task().collector().findPageBound() == null);
  }

  Operator buildJoins(List<JoinSequence.Step> steps, @Nullable Domain[] domains, Operator exit) {
    Operator operator = exit;
    for (int index = steps.size() - 1; index >= 0; index--) {
      operator = new JoinOperator(this, steps.get(index), domains, operator);
    }
    return operator;
  }

  private Operator buildGroups() {
    Operator operator =
        new Operator() {
          @Override
          public void acceptBinding(@Nullable Object[] binding) {
            request
                .task()
                .collector()
                .addRow(
                    new Row(Arrays.copyOfRange(binding, goal.variableCount(), binding.length - 1)));
          }

          @Override
          public void flushBindings() {
            // The collector has no buffer.
          }
        };
    List<List<JoinSequence>> groups = request.compiled().planGroups();
    for (int index = groups.size() - 1; index >= 0; index--) {
      operator = new GroupOperator(this, groups.get(index), operator);
    }
    return operator;
  }

  private @Nullable Object[] createBinding() {
    return new Object[goal.variableCount() + goal.columnCount() + 1];
  }

  /**
   * Modifies {@code binding}, and passes it to {@code next} if it satisfies the constraints and
   * filters.
   */
  boolean projectBinding(
      JoinSequence.Projection projection, @Nullable Object[] binding, Operator next)
      throws SQLException {
    request.task().budget().chargeRows(1);
    boolean matches = applyProjection(projection, binding);
    if (matches) {
      next.acceptBinding(binding);
    }
    return matches;
  }

  private boolean applyProjection(JoinSequence.Projection projection, @Nullable Object[] binding) {
    if (!testConstraints(projection.constraints(), binding)) {
      return false;
    }
    for (int index = 0; index < projection.outputs().size(); index++) {
      Output output = projection.outputs().get(index);
      Object value = Terms.evaluateOutput(output, binding);
      for (int filterIndex = 0; filterIndex < request.filters().size(); filterIndex++) {
        Selection.Filter filter = request.filters().get(filterIndex);
        if (filter.column() == output.column() && !filter.domain().contains(value)) {
          return false;
        }
      }
      binding[goal.variableCount() + output.column()] = value;
    }
    for (int variable : projection.droppedVariables()) {
      binding[variable] = null;
    }
    return true;
  }

  static boolean testConstraints(List<Constraint> constraints, @Nullable Object[] binding) {
    for (int index = 0; index < constraints.size(); index++) {
      if (!Terms.testConstraint(constraints.get(index), binding)) {
        return false;
      }
    }
    return true;
  }

  /** A binding gains computed cells at each step, and must not outgrow the whole result. */
  void checkBindingSize(long byteCount) {
    if (byteCount
        > Math.max(request.task().collector().getMemoryLimit(), 2L * ValueLimit.MAX_BYTES)) {
      throw request.task().budget().stopAtRowLimit();
    }
  }

  RowFetcher getFetcher() {
    return request.task().fetcher();
  }

  /** Returns the most bindings in an operator's first block. */
  long getFirstBlockSize() {
    return request.task().collector().estimateFirstBlockSize();
  }

  /** Gives all the goal's buffers together less memory than the result can take. */
  long getBlockBytes() {
    return Math.min(
        MAX_BLOCK_BYTES,
        request.task().collector().getMemoryLimit() / (2L * request.compiled().getPartCount() + 1));
  }
}
