package org.peerquery.rewrite.term;

import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Output;

/** Operations on arrays of outputs, none of which modifies its arguments. */
public final class Outputs {
  private Outputs() {}

  public static @Nullable Output findOutput(Output[] outputs, int column) {
    for (Output output : outputs) {
      if (output.column() == column) {
        return output;
      }
    }
    return null;
  }

  public static Output moveOutput(Output output, int column) {
    return output.column() == column ? output : new Output(column, output.term(), output.guards());
  }

  public static Output[] appendOutput(Output[] outputs, Output added) {
    Output[] result = new Output[outputs.length + 1];
    System.arraycopy(outputs, 0, result, 0, outputs.length);
    result[outputs.length] = added;
    return result;
  }

  public static Output[] concatenateOutputs(Output[] left, Output[] right) {
    if (left.length == 0 || right.length == 0) {
      return left.length == 0 ? right : left;
    }
    Output[] result = new Output[left.length + right.length];
    System.arraycopy(left, 0, result, 0, left.length);
    System.arraycopy(right, 0, result, left.length, right.length);
    return result;
  }

  public static Output[] copyWithout(Output[] outputs, int index) {
    Output[] result = new Output[outputs.length - 1];
    System.arraycopy(outputs, 0, result, 0, index);
    System.arraycopy(outputs, index + 1, result, index, result.length - index);
    return result;
  }
}
