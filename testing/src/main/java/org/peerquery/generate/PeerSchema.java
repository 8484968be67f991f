package org.peerquery.generate;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Layout;

/**
 * One peer's tables, and where they store each field.
 *
 * @param letterKey the primary key of {@code letterTable}, which an imported spreadsheet lacks
 * @param primaryKeys the primary key column of each table that has one
 * @param sharedOverrides the {@code shared} entries of peer.yaml
 */
record PeerSchema(
    String peer,
    Layout layout,
    String letterTable,
    @Nullable String letterKey,
    String biographyTable,
    String biographyIdentifier,
    Map<Field, FieldStorage> storages,
    Map<String, String> primaryKeys,
    List<String> sharedOverrides,
    Conventions conventions) {
  FieldStorage getStorage(Field field) {
    return Objects.requireNonNull(storages.get(field));
  }
}
