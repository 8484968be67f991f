package org.peerquery.registry.upgrade;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.peerquery.proto.LayoutProto;

/**
 * Completes a layout of format version 1, which names neither primary keys nor referenced columns.
 * A table's only unique local column without a foreign key is taken as both. A peer publishes its
 * true layout when it starts, which makes a new version if it differs.
 */
final class KeyInference {
  private KeyInference() {}

  static void inferKeys(LayoutProto.Layout.Builder layout) {
    Map<String, String> keyNamesByTable = new HashMap<>();
    for (LayoutProto.Table.Builder table : layout.getTablesBuilderList()) {
      List<Integer> candidates =
          IntStream.range(0, table.getColumnsCount())
              .filter(index -> isSurrogateKey(table.getColumns(index)))
              .boxed()
              .toList();
      if (candidates.size() == 1) {
        table.addAllPrimaryKey(candidates);
        keyNamesByTable.put(table.getName(), table.getColumns(candidates.getFirst()).getName());
      }
    }
    for (LayoutProto.Table.Builder table : layout.getTablesBuilderList()) {
      for (LayoutProto.Column.Builder column : table.getColumnsBuilderList()) {
        String keyName = keyNamesByTable.get(column.getReferencedTable());
        if (keyName != null && column.getLocal()) {
          column.setReferencedColumn(keyName);
        }
      }
    }
  }

  private static boolean isSurrogateKey(LayoutProto.Column column) {
    return column.getLocal() && column.getUnique() && !column.hasReferencedTable();
  }
}
