package org.peerquery.rewrite.feature;

import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.factor.CellSource;
import org.peerquery.rewrite.factor.SourceMemo;

/** A feature without its table, and one of its columns. Immutable. */
public final class CellFeature {
  private final int factorId;
  private final Projection projection;
  private final long memoKey;

  CellFeature(int factorId, Projection projection, int column) {
    this.factorId = factorId;
    this.projection = projection;
    int cellIndex = 0;
    while (projection.getCells()[cellIndex].column() != column) {
      cellIndex++;
    }
    memoKey = SourceMemo.packKey(factorId, projection.getShape(), cellIndex);
  }

  /** Returns null unless {@code feature}, which is over stored rows, has {@code column}. */
  public static @Nullable CellSource findSource(FeatureTable table, int feature, int column) {
    Projection.Cell cell = table.getProjection(feature).findCell(column);
    return cell == null ? null : cell.createSource(table.getFactor(feature));
  }

  /** Returns the key in a {@link SourceMemo}. */
  public long getMemoKey() {
    return memoKey;
  }

  /** Adds this feature to {@code table}, which must be over its own factors. */
  public void restoreFeature(FeatureTable table) {
    table.internFeature(factorId, table.getProjections().importProjection(projection).getId());
  }
}
