package org.peerquery.record;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SelectionCodec;

/** A {@link Locator} with encoded values. It is equal for fetches of the same anchor rows. */
public final class FetchKey {
  private final Locator.Structure structure;

  /** An encoded selection with a filter for each domain. */
  private final ByteString values;

  private final int hash;

  FetchKey(Locator.Structure structure, ByteString values) {
    this.structure = structure;
    this.values = values;
    hash = 31 * structure.hashCode() + values.hashCode();
  }

  Locator decodeLocator() {
    return new Locator(
        structure,
        SelectionCodec.decodeSelection(values.toByteArray()).filters().stream()
            .map(Selection.Filter::domain)
            .toList());
  }

  Locator.Structure getStructure() {
    return structure;
  }

  ByteString getValues() {
    return values;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FetchKey key
        && values.equals(key.values)
        && structure.equals(key.structure);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
