package org.peerquery.rewrite.factor;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.GoalCodec;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** Replaces the slots that a column reads by what an unfolding makes them from. */
public final class CellComposer {
  /** The deepest nesting of functions, within what peers accept. */
  private static final int MAX_DEPTH = GoalCodec.MAX_TERM_DEPTH - 1;

  private CellComposer() {}

  /**
   * Returns the conversion of {@code cell} over the {@link ColumnMap#packCell packed cells} of
   * {@code unfolding}, which has a column for each slot. Returns null if it is too large or deep.
   */
  public static Conversion.@Nullable Application composeWithinLimits(
      ProjectionShape.Cell cell, ColumnMap unfolding) {
    try {
      Conversion.Application composed = composeCell(cell, unfolding);
      Conversion conversion = composed.conversion();
      return conversion != null && conversion.getDepth() > MAX_DEPTH ? null : composed;
    } catch (PeerQueryException sizeLimit) {
      if (sizeLimit.getCode() != ErrorCode.TOO_LARGE) {
        throw sizeLimit;
      }
      return null;
    }
  }

  private static Conversion.Application composeCell(
      ProjectionShape.Cell cell, ColumnMap unfolding) {
    // A slot that awaits its replacement is inverted.
    int[] pending = new int[cell.slots().length];
    for (int index = 0; index < pending.length; index++) {
      pending[index] = ~cell.slots()[index];
    }
    Conversion.Application result = new Conversion.Application(cell.conversion(), pending);
    for (int index = 0; result.conversion() != null && index < result.arguments().length; index++) {
      if (result.arguments()[index] < 0) {
        result = replaceArgument(result.conversion(), result.arguments(), index, unfolding);
        // A composition can reorder the arguments.
        index = -1;
      }
    }
    return mergeEqualArguments(result);
  }

  private static Conversion.Application replaceArgument(
      Conversion conversion, int[] arguments, int index, ColumnMap unfolding) {
    int slot = ~arguments[index];
    @Nullable Conversion inner = unfolding.getConversion(slot);
    if (inner == null) {
      return Conversion.ALWAYS_NULL;
    }
    int[] candidates = Arrays.copyOf(arguments, arguments.length + inner.getArity());
    for (int innerIndex = 0; innerIndex < inner.getArity(); innerIndex++) {
      candidates[arguments.length + innerIndex] = unfolding.getCell(slot, innerIndex);
    }
    return selectArguments(conversion.substituteArgument(index, inner), candidates);
  }

  private static Conversion.Application mergeEqualArguments(Conversion.Application application) {
    Conversion conversion = application.conversion();
    int[] arguments = application.arguments();
    for (int index = 1; conversion != null && index < arguments.length; index++) {
      for (int other = 0; other < index; other++) {
        if (arguments[index] == arguments[other]) {
          return mergeEqualArguments(
              selectArguments(conversion.equateArguments(index, other), arguments));
        }
      }
    }
    return application;
  }

  private static Conversion.Application selectArguments(
      Conversion.Application application, int[] candidates) {
    int[] arguments = new int[application.arguments().length];
    for (int index = 0; index < arguments.length; index++) {
      arguments[index] = candidates[application.arguments()[index]];
    }
    return new Conversion.Application(application.conversion(), arguments);
  }
}
