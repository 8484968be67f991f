package org.peerquery.rewrite.feature;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.rewrite.factor.ColumnMap;
import org.peerquery.rewrite.factor.Conversion;

/** Substitutes the columns of a factor's unfolding for the slots that a result column reads. */
final class ColumnComposer {
  private ColumnComposer() {}

  /** Returns {@code column} over the cells of {@code unfolding}, or null if it is always NULL. */
  static Binding.@Nullable Column composeColumn(Binding.Column column, ColumnMap unfolding) {
    // A slot that awaits its replacement is inverted.
    Binding.Column result = column.mapArguments(slot -> ~slot);
    for (int index = 0; result != null && index < result.arguments().length; index++) {
      if (result.arguments()[index] < 0) {
        result = replaceArgument(result, index, unfolding);
        // A composition can reorder the arguments.
        index = -1;
      }
    }
    return result == null ? null : mergeEqualArguments(result);
  }

  private static Binding.@Nullable Column replaceArgument(
      Binding.Column column, int index, ColumnMap unfolding) {
    int slot = ~column.arguments()[index];
    Conversion inner = unfolding.getConversion(slot);
    if (inner == null) {
      return null;
    }
    int arity = column.arguments().length;
    int[] candidates = Arrays.copyOf(column.arguments(), arity + inner.getArity());
    for (int innerIndex = 0; innerIndex < inner.getArity(); innerIndex++) {
      candidates[arity + innerIndex] = unfolding.getCell(slot, innerIndex);
    }
    return selectArguments(column, column.conversion().substituteArgument(index, inner), candidates);
  }

  private static Binding.@Nullable Column mergeEqualArguments(Binding.Column column) {
    int[] arguments = column.arguments();
    for (int index = 1; index < arguments.length; index++) {
      for (int other = 0; other < index; other++) {
        if (arguments[index] == arguments[other]) {
          Binding.Column merged =
              selectArguments(column, column.conversion().equateArguments(index, other), arguments);
          return merged == null ? null : mergeEqualArguments(merged);
        }
      }
    }
    return column;
  }

  private static Binding.@Nullable Column selectArguments(
      Binding.Column column, Conversion.Application application, int[] candidates) {
    Conversion conversion = application.conversion();
    return conversion == null
        ? null
        : new Binding.Column(column.index(), conversion, application.arguments())
            .mapArguments(candidate -> candidates[candidate]);
  }
}
