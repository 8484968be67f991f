package org.peerquery.logic;

import java.util.List;
import org.peerquery.model.ValueFunction;

/** An expression over the variables of a {@link Goal}. */
public sealed interface Term {
  record Variable(int index) implements Term {}

  record Constant(Object value) implements Term {}

  /** A function call. The planner reads its arguments by index, which needs no iterator. */
  record Call(ValueFunction function, List<Term> arguments) implements Term {
    public Call {
      arguments = List.copyOf(arguments);
    }

    public int getArgumentCount() {
      return arguments.size();
    }

    public Term getArgument(int index) {
      return arguments.get(index);
    }
  }
}
