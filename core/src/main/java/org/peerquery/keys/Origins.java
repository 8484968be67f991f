package org.peerquery.keys;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.Select;

/**
 * Decides which mappings fill the columns of {@link KeyedLayout.Kind#ORIGIN}. A network-scoped
 * mapping makes one path of all, so a later join on a {@code peer_scoped} key needs those columns
 * to stay within one of the earlier paths.
 */
final class Origins {
  private Origins() {}

  /**
   * Returns whether {@code mapping} reads rows of several origins, and makes the target's {@code
   * peer_scoped} keys from those of the source alone. Any other key is meant to meet by value, and
   * the rows of code tables belong to all origins.
   */
  static boolean keepsOrigins(
      Mapping mapping, Layout sourceLayout, KeyLinks sourceLinks, Layout targetLayout) {
    if (!mapping.networkScope() && !sourceLinks.hasOrigins()) {
      return false;
    }
    Set<ColumnId> scopedColumns =
        KeyLinks.collectDeclaredLinks(sourceLayout).retainPeerScoped(sourceLayout).getColumns();
    Set<ColumnId> targetColumns =
        KeyLinks.collectDeclaredLinks(targetLayout).retainPeerScoped(targetLayout).getColumns();
    List<KeyUse> uses =
        KeyUse.listOutputs(mapping).stream()
            .filter(use -> targetColumns.contains(use.getTargetColumn()))
            .filter(use -> targetLayout.getColumn(use.getTargetColumn()).peerScoped())
            .toList();
    return !uses.isEmpty()
        && uses.stream()
            .allMatch(use -> use.listSourceColumns().stream().anyMatch(scopedColumns::contains))
        && mapping.rules().stream().allMatch(rule -> findRowEntry(rule.select(), sourceLayout) >= 0)
        && !hasAmbiguousOrigin(mapping, uses, sourceLayout, scopedColumns);
  }

  /**
   * Returns whether an output can combine columns of several origins, of which none is in {@code
   * scopedColumns}. Any one of those origins could differ from that of the key that it refers to.
   * Columns of one row count only if {@code keyUses} combine such a column with a scoped one.
   */
  private static boolean hasAmbiguousOrigin(
      Mapping mapping, List<KeyUse> keyUses, Layout sourceLayout, Set<ColumnId> scopedColumns) {
    boolean extendsKey =
        keyUses.stream()
            .anyMatch(use -> !scopedColumns.containsAll(listOriginColumns(use, sourceLayout)));
    for (KeyUse use : KeyUse.listOutputs(mapping)) {
      List<ColumnId> columns = listOriginColumns(use, sourceLayout);
      if (!use.isMakeKey()
          && columns.size() > 1
          && Collections.disjoint(columns, scopedColumns)
          && (extendsKey || use.findFromIndex() < 0)) {
        return true;
      }
    }
    return false;
  }

  private static List<ColumnId> listOriginColumns(KeyUse use, Layout sourceLayout) {
    return use.listSourceColumns().stream()
        .filter(id -> KeyLinks.isLinkable(sourceLayout, id))
        .toList();
  }

  /** Returns the {@code FROM} entry whose origin the rows of {@code select} have, or -1. */
  static int findRowEntry(Select select, Layout sourceLayout) {
    return IntStream.range(0, select.from().size())
        .filter(index -> !select.from().get(index).optional())
        .filter(
            index ->
                !sourceLayout.tables().get(select.from().get(index).tableIndex()).isCodeTable())
        .findFirst()
        .orElse(-1);
  }
}
