package org.peerquery.rewrite.graph;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.peerquery.model.Expression;
import org.peerquery.model.Mapping;
import org.peerquery.model.Rule;

/** The shared columns that can hold keys, because a mapping makes one there or copies one there. */
public final class KeyColumns {
  private record ColumnId(String peer, int tableIndex, int column) {}

  private final Set<ColumnId> columns = new HashSet<>();

  KeyColumns(Collection<CompiledMapping> mappings) {
    ArrayDeque<CompiledMapping> pending =
        new ArrayDeque<>(mappings.stream().filter(CompiledMapping::makesSharedKeys).toList());
    if (pending.isEmpty()) {
      return;
    }
    Map<String, List<CompiledMapping>> mappingsBySource =
        mappings.stream().collect(Collectors.groupingBy(mapping -> mapping.getSource().getName()));
    while (!pending.isEmpty()) {
      CompiledMapping mapping = pending.removeFirst();
      if (addTargetColumns(mapping)) {
        pending.addAll(mappingsBySource.getOrDefault(mapping.getTarget().getName(), List.of()));
      }
    }
  }

  public boolean canHoldKeys(String peer, int tableIndex, int column) {
    return columns.contains(new ColumnId(peer, tableIndex, column));
  }

  private boolean addTargetColumns(CompiledMapping compiled) {
    Mapping mapping = compiled.getMapping();
    boolean added = false;
    for (Rule rule : mapping.rules()) {
      List<Expression> outputs = rule.select().outputs();
      for (int column = 0; column < outputs.size(); column++) {
        boolean writesKey =
            outputs.get(column) instanceof Expression.MakeKey
                || (outputs.get(column) instanceof Expression.ColumnRef copied
                    && canHoldKeys(
                        mapping.source(),
                        rule.select().from().get(copied.fromIndex()).tableIndex(),
                        copied.columnIndex()));
        if (writesKey && !compiled.getTarget().isPathColumn(rule.targetTableIndex(), column)) {
          added |= columns.add(new ColumnId(mapping.target(), rule.targetTableIndex(), column));
        }
      }
    }
    return added;
  }
}
