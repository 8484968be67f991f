package org.peerquery.record;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SelectionCodec;
import org.peerquery.wire.Messages;

/** A {@link Locator} with encoded values. It is equal for fetches of the same anchor rows. */
public final class FetchKey {
  private final Locator.Structure structure;
  private final ByteString values;

  FetchKey(Locator.Structure structure, ByteString values) {
    this.structure = structure;
    this.values = values;
  }

  static FetchKey encodeLocator(Locator locator) {
    return new FetchKey(
        locator.structure(),
        Messages.wrapBytes(
            SelectionCodec.encodeSelection(new Selection(locator.listFilters(), null, 0))));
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
    return 31 * structure.hashCode() + values.hashCode();
  }
}
