package org.peerquery.importer.spreadsheet;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.ValueType;

/** The tables that spreadsheets gave at the last import, whose names and types a refresh keeps. */
public final class KeptLayout {
  static final String REMEDY =
      "To change the layout instead, delete the catalog and import again; mappings that use it can break.";

  private final Map<String, SequencedMap<String, ValueType>> unclaimedTables;

  /** {@code tables} has the types by table and column, and is empty for a first import. */
  public KeptLayout(Map<String, SequencedMap<String, ValueType>> tables) {
    unclaimedTables = new LinkedHashMap<>(tables);
  }

  /**
   * Returns the table for a file or sheet. If it was renamed, as to {@code letters (2).csv}, that
   * is the only table that no input names and whose columns it has.
   */
  String findTableName(String inputName, Set<String> allInputNames, Collection<String> columns) {
    if (unclaimedTables.containsKey(inputName)) {
      return inputName;
    }
    List<String> candidates =
        unclaimedTables.entrySet().stream()
            .filter(table -> !allInputNames.contains(table.getKey()))
            .filter(table -> columns.containsAll(table.getValue().keySet()))
            .map(Map.Entry::getKey)
            .toList();
    return candidates.size() == 1 ? candidates.getFirst() : inputName;
  }

  /** Returns the types by column, in the table's order. A new table has none. */
  SequencedMap<String, ValueType> claimTable(String table) {
    SequencedMap<String, ValueType> types = unclaimedTables.remove(table);
    return types == null ? new LinkedHashMap<>() : types;
  }

  public void checkAllClaimed() {
    if (!unclaimedTables.isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "No file or sheet has the rows of the table %s. Restore it. %s"
              .formatted(String.join(", ", unclaimedTables.keySet()), REMEDY));
    }
  }
}
