package org.peerquery.rewrite.factor;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.OutputSources;

/**
 * The stored columns that a result cell is made from.
 *
 * @param arguments for each argument of {@code conversion}, its {@link Factor#getSlotSource}
 */
@SuppressWarnings("ArrayRecordComponent") // Compared by its elements.
public record CellSource(Conversion conversion, long[] arguments) {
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
