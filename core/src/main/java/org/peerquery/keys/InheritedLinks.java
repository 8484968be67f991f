package org.peerquery.keys;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;

/**
 * The keys and links of a mapping on one path. If it copies a natural key and, by the same
 * reversible function, a column that is linked to that key at the source, then the copies are
 * linked too. A table-by-table copy so keeps rows apart without foreign keys. A column that also
 * gets other values is linked as well, and {@link KeyVariants} lets those join by value.
 */
record InheritedLinks(List<MappingKey> keys, KeyLinks targetLinks) {
  /** {@code pathLinks} are those of the previous mapping on the path. */
  static InheritedLinks of(
      Mapping mapping, Layout sourceLayout, KeyLinks pathLinks, Layout targetLayout) {
    // The union of all paths has only the links of peer_scoped keys. A column with the name of one
    // joins it within a path, which KeyVariants keeps if the copies are linked.
    KeyLinks sourceLinks =
        mapping.networkScope() ? KeyLinks.collectScopedLinksByName(sourceLayout) : pathLinks;
    List<MappingKey> keys = new ArrayList<>();
    Map<Expression, MappingKey> copiedKeys = new LinkedHashMap<>();
    for (MappingKey key : KeyClassifier.classifyKeys(mapping, sourceLayout, targetLayout)) {
      boolean canInherit =
          key.getClause() == KeyClause.VALUE
              || (key.getClause() == KeyClause.PRIMARY_KEY
                  && key.getUses().stream().map(KeyUse::getTargetColumn).distinct().count() == 1);
      Expression signature =
          canInherit
              ? collectSignatures(key.getUses(), sourceLinks).stream().findFirst().orElse(null)
              : null;
      if (signature == null) {
        keys.add(key);
      } else {
        copiedKeys.merge(signature, key, (first, _) -> first.addUses(key.getUses(), targetLayout));
      }
    }
    KeyLinks links = KeyLinks.of(mapping, targetLayout);
    if (!copiedKeys.isEmpty()) {
      for (List<KeyUse> uses : groupUnlinkedOutputs(mapping, links, targetLayout)) {
        collectSignatures(uses, sourceLinks).stream()
            .filter(copiedKeys::containsKey)
            .findFirst()
            .ifPresent(
                signature ->
                    copiedKeys.computeIfPresent(
                        signature, (_, key) -> key.addUses(uses, targetLayout)));
      }
      for (MappingKey key : copiedKeys.values()) {
        links = links.linkColumns(key.getUses().stream().map(KeyUse::getTargetColumn).toList());
      }
      keys.addAll(copiedKeys.values());
      links =
          links.linkUnfilledColumns(
              mapping, targetLayout, KeyLinks.collectDeclaredLinks(targetLayout));
    }
    return new InheritedLinks(keys, links);
  }

  /** Groups by column the values other than NULL for the shared columns outside {@code links}. */
  private static List<List<KeyUse>> groupUnlinkedOutputs(
      Mapping mapping, KeyLinks links, Layout targetLayout) {
    Map<ColumnId, List<KeyUse>> usesByColumn = new LinkedHashMap<>();
    for (KeyUse use : KeyUse.listOutputs(mapping)) {
      ColumnId column = use.getTargetColumn();
      if (!use.isMakeKey()
          && links.findRepresentative(column) == null
          && KeyLinks.isLinkable(targetLayout, column)) {
        usesByColumn.computeIfAbsent(column, _ -> new ArrayList<>()).add(use);
      }
    }
    return List.copyOf(usesByColumn.values());
  }

  /**
   * Lists the reversible values that {@code uses} write from linked columns alone, with each column
   * replaced by the first of its set in {@code sourceLinks}.
   */
  private static Set<Expression> collectSignatures(List<KeyUse> uses, KeyLinks sourceLinks) {
    Set<Expression> signatures = new LinkedHashSet<>();
    for (KeyUse use : uses) {
      List<ColumnId> columns = use.listSourceColumns();
      if (use.isMakeKey()
          || columns.isEmpty()
          || !sourceLinks.getColumns().containsAll(columns)
          || !KeyVariants.isReversible(use.getOutput())) {
        continue;
      }
      signatures.add(
          Expressions.mapLeaves(
              use.computeSignature(List.of(use.getOutput())).getFirst(),
              leaf -> {
                if (!(leaf instanceof ColumnRef(int tableIndex, int columnIndex))) {
                  return leaf;
                }
                ColumnId first =
                    Objects.requireNonNull(
                        sourceLinks.findRepresentative(new ColumnId(tableIndex, columnIndex)));
                return new ColumnRef(first.tableIndex(), first.columnIndex());
              }));
    }
    return signatures;
  }
}
