package org.peerquery.lint;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Expression;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Rule;
import org.peerquery.model.Table;

/**
 * Finds the columns that a mapping still copies after an edit, but that relayed rows no longer
 * have, as when only one of two successive mappings moves to a column's new name.
 */
final class EmptiedColumnCheck {
  /** The target columns that get a value in some relayed row. */
  private final Set<String> filledOutputs = new HashSet<>();

  /** By target column, a source column that it needs and that no incoming mapping fills. */
  private final Map<String, String> unfilledInputs = new TreeMap<>();

  private final Map<String, Integer> lines = new HashMap<>();

  private EmptiedColumnCheck(Mapping mapping, MappingGraph graph) {
    Layout source = graph.getLayout(mapping.source());
    Set<ColumnId> filledColumns = new HashSet<>();
    for (Mapping incoming : GraphIndex.getIndex(graph).getIncoming(mapping.source())) {
      for (Rule rule : incoming.rules()) {
        for (int column = 0; column < rule.select().outputs().size(); column++) {
          if (!rule.select().outputs().get(column).equals(Expression.NULL)) {
            filledColumns.add(new ColumnId(rule.targetTableIndex(), column));
          }
        }
      }
    }
    for (Rule rule : mapping.rules()) {
      List<Expression> outputs = rule.select().storedOnly() ? List.of() : rule.select().outputs();
      for (int column = 0; column < outputs.size(); column++) {
        List<ColumnId> inputs =
            Expressions.listColumns(List.of(outputs.get(column))).stream()
                .map(reference -> RuleInputs.locateColumn(rule.select(), reference))
                .filter(id -> !source.tables().get(id.tableIndex()).isCodeTable())
                .toList();
        if (inputs.isEmpty() || outputs.get(column) instanceof Expression.MakeKey) {
          continue;
        }
        String output =
            formatColumn(graph, mapping.target(), new ColumnId(rule.targetTableIndex(), column));
        lines.putIfAbsent(output, rule.line());
        inputs.stream()
            .filter(id -> !filledColumns.contains(id))
            .findFirst()
            .ifPresentOrElse(
                id -> unfilledInputs.put(output, formatColumn(graph, mapping.source(), id)),
                () -> filledOutputs.add(output));
      }
    }
  }

  /** Checks {@code edited} and the mappings that read its target. */
  static List<Finding> findEmptiedColumns(
      Mapping edited, MappingGraph graph, MappingGraph previous) {
    List<Mapping> readers = new ArrayList<>(List.of(edited));
    readers.addAll(GraphIndex.getIndex(graph).getOutgoing(edited.target()));
    List<Finding> findings = new ArrayList<>();
    for (Mapping reader : readers) {
      Mapping earlier = previous.mappings().get(reader.name());
      if (earlier == null || edited.acceptedKinds().contains("blocked_relay")) {
        continue;
      }
      EmptiedColumnCheck check = new EmptiedColumnCheck(reader, graph);
      check.unfilledInputs.keySet().removeAll(check.filledOutputs);
      check
          .unfilledInputs
          .keySet()
          .retainAll(new EmptiedColumnCheck(earlier, previous).filledOutputs);
      check.unfilledInputs.forEach(
          (output, input) ->
              findings.add(
                  Finding.createAtLine(
                      Finding.Kind.BLOCKED_RELAY,
                      reader.name(),
                      check.lines.getOrDefault(output, 1),
                      "blocked_relay: other peers' rows lose %s with this edit, because no incoming mapping fills %s; fill it in the mappings into '%s'"
                          .formatted(output, input, reader.source()))));
    }
    return findings;
  }

  private static String formatColumn(MappingGraph graph, String peer, ColumnId id) {
    Table table = graph.getLayout(peer).tables().get(id.tableIndex());
    return peer + "." + table.name() + "." + table.columns().get(id.columnIndex()).name();
  }
}
