package org.peerquery.rewrite.factor;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.record.RecordFactor;
import org.peerquery.record.RecordFeature;

/**
 * A factor that has one unfolding to its member's stored rows, compiled to run on records. Most
 * factors do, since stored rows differ from others only in keys and hidden columns. Immutable.
 */
public final class PlainFactor {
  private final RecordFactor compiled;

  /** Null if each slot is the same slot of {@link #compiled}. The id of a record is computed. */
  private final @Nullable ColumnMap slots;

  PlainFactor(RecordFactor compiled, @Nullable ColumnMap slots) {
    this.compiled = compiled;
    this.slots = slots;
  }

  public RecordFactor getCompiled() {
    return compiled;
  }

  /**
   * Returns {@code cells} as they read {@link #getCompiled}, or null if one loses its value.
   *
   * @param shape has the conversion of each of {@code cells}
   */
  public @Nullable List<RecordFeature.Cell> composeCells(
      List<RecordFeature.Cell> cells, ProjectionShape shape) {
    if (slots == null) {
      return cells;
    }
    List<RecordFeature.Cell> composed = new ArrayList<>(cells.size());
    for (int index = 0; index < cells.size(); index++) {
      Conversion.Application application =
          CellComposer.composeWithinLimits(shape.getCells().get(index), slots);
      if (application == null || application.conversion() == null) {
        return null;
      }
      composed.add(
          new RecordFeature.Cell(
              cells.get(index).column(),
              application.conversion().getOutput(),
              application.arguments()));
    }
    return composed;
  }
}
