package org.peerquery.rewrite;

import java.util.List;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Output;

/**
 * A join across peers, which the coordinator evaluates on the rows of root goals.
 *
 * <p>A variable that two component columns share is a join on values, which NULL never satisfies. A
 * {@link Constraint.Member} on a plain variable can be sent to the peers as a filter.
 *
 * @param outputs the result cells; a column without an output is NULL
 */
public record JoinPlan(
    int variableCount,
    int columnCount,
    List<Component> components,
    List<Constraint> constraints,
    List<Output> outputs) {
  public JoinPlan {
    if (outputs.stream().mapToInt(Output::column).distinct().count() < outputs.size()) {
      throw new IllegalArgumentException("outputs name a column twice: " + outputs);
    }
  }

  /** The rows of {@code root}, with column i bound to the variable {@code variables.get(i)}. */
  public record Component(RootGoal root, List<Integer> variables) {}
}
