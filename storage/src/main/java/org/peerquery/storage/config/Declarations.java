package org.peerquery.storage.config;

import java.util.List;
import java.util.Map;
import org.peerquery.model.ValueType;
import org.peerquery.storage.config.PeerConfig.Name;

/**
 * What {@code peer.yaml} declares about tables and columns, with the names as written.
 *
 * @param primaryKeys the column names by table
 * @param references the referenced column by referencing column
 * @param records the column names by table
 * @param links the URL template by table
 * @param hierarchies the column that holds the parent, by table
 */
public record Declarations(
    List<Name> local,
    List<Name> shared,
    List<Name> peerScoped,
    Map<Name, ValueType> types,
    Map<Name, List<String>> nullValues,
    Map<Name, List<Name>> primaryKeys,
    Map<Name, Name> references,
    Map<Name, List<Name>> records,
    Map<Name, String> defaults,
    List<Name> codeTables,
    Map<Name, String> links,
    Map<Name, Name> hierarchies) {
  public static final Declarations NONE =
      new Declarations(
          List.of(), List.of(), List.of(), Map.of(), Map.of(), Map.of(), Map.of(), Map.of(),
          Map.of(), List.of(), Map.of(), Map.of());
}
