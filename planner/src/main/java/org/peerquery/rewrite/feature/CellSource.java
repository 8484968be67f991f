package org.peerquery.rewrite.feature;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.OutputSources;
import org.peerquery.rewrite.factor.Conversion;
import org.peerquery.rewrite.factor.Factor;

/**
 * The stored columns that a result cell is made from.
 *
 * @param arguments for each argument of {@code conversion}, its {@link Factor#getSlotSource}
 */
@SuppressWarnings("ArrayRecordComponent") // Compared by its elements.
public record CellSource(Conversion conversion, long[] arguments) {
  /** Returns null unless {@code feature}, which is over stored rows, has {@code column}. */
  public static @Nullable CellSource findSource(FeatureTable table, int feature, int column) {
    Projection.Cell cell = table.getProjection(feature).findCell(column);
    return cell == null ? null : createSource(table.getFactor(feature), cell);
  }

  static CellSource createSource(Factor factor, Projection.Cell cell) {
    long[] arguments = new long[cell.slots().length];
    for (int index = 0; index < arguments.length; index++) {
      arguments[index] = factor.getSlotSource(cell.slots()[index]);
    }
    return new CellSource(cell.conversion(), arguments);
  }

  /** Returns true only if {@code test} shows that the cell has no value in {@code domain}. */
  public boolean excludesDomain(Domain domain, OutputSources.SourceTest test) {
    return domain.isEmpty()
        || conversion
            .findPreimages(domain, test)
            .isExcludedBy(
                (index, preimage) ->
                    arguments[index] != Factor.NO_SOURCE
                        && test.excludesDomain(
                            (int) (arguments[index] >> Integer.SIZE),
                            (int) arguments[index],
                            preimage));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CellSource source
        && conversion.equals(source.conversion)
        && Arrays.equals(arguments, source.arguments);
  }

  @Override
  public int hashCode() {
    return 8191 * conversion.getId() + Arrays.hashCode(arguments);
  }
}
