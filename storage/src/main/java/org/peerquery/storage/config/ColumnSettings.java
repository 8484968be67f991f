package org.peerquery.storage.config;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.StoredColumn;
import org.peerquery.storage.catalog.StoredTable;
import org.peerquery.storage.catalog.StoredValues;
import org.peerquery.storage.connector.ProbeMethod;

/** What {@code peer.yaml} sets for single columns, by their stored names. The maps are mutable. */
public record ColumnSettings(
    Map<ColumnKey, Boolean> localOverrides,
    Map<ColumnKey, ValueType> types,
    Map<ColumnKey, List<String>> nullValues) {
  public record ColumnKey(String table, String column) {}

  public ColumnSettings() {
    this(new HashMap<>(), new HashMap<>(), new HashMap<>());
  }

  public @Nullable ValueType findType(StoredTable table, StoredColumn column) {
    ValueType override = types.get(new ColumnKey(table.name(), column.name()));
    return override != null ? override : column.type();
  }

  public PublishedColumn publishColumn(StoredTable table, StoredColumn column) {
    ValueType type = Objects.requireNonNull(findType(table, column));
    Set<Object> values = new HashSet<>();
    for (String text :
        nullValues.getOrDefault(new ColumnKey(table.name(), column.name()), List.of())) {
      Object value = StoredValues.convertValue(text, type);
      if (value != null) {
        values.add(value);
      }
    }
    return new PublishedColumn(
        column, type, Set.copyOf(values), ProbeMethod.findMethod(column.storage(), type));
  }
}
