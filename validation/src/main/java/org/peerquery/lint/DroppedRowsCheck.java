package org.peerquery.lint;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.peerquery.lint.FlowModel.Lane;
import org.peerquery.lint.FlowModel.RuleNodes;
import org.peerquery.model.Expressions;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Select;

/** Finds the tables of which the next mapping drops all rows that one mapping writes. */
final class DroppedRowsCheck {
  private DroppedRowsCheck() {}

  /** {@code reader} is a mapping from the target of {@code mapping}. */
  static List<Finding> findDroppedRows(Mapping mapping, Mapping reader, MappingGraph graph) {
    if (reader.target().equals(mapping.source())
        || mapping.acceptedKinds().contains("blocked_relay")
        || reader.acceptedKinds().contains("blocked_relay")) {
      return List.of();
    }
    FlowModel model = new FlowModel(CycleRegions.createSubgraph(graph, List.of(mapping, reader)));
    model.addMapping(mapping);
    Map<Integer, List<RuleNodes>> rulesByTable =
        model.addMapping(reader).stream()
            .filter(rule -> !rule.rule().select().storedOnly() && rule.leadingIndex() >= 0)
            .collect(
                Collectors.groupingBy(
                    rule -> rule.rule().select().from().get(rule.leadingIndex()).tableIndex(),
                    TreeMap::new,
                    Collectors.toList()));
    model.finishModel();
    model.followLanes(List.of(new Lane(model.getPeer(mapping.source()), Map.of())));
    List<TableNodes> tables = model.getPeer(mapping.target()).tables();
    return rulesByTable.entrySet().stream()
        .filter(entry -> model.holdsInLane(tables.get(entry.getKey()).rowNode, 0))
        .flatMap(
            entry ->
                findClosedRule(model, entry.getValue()).stream()
                    .map(
                        rule ->
                            new Finding(
                                Finding.Kind.BLOCKED_RELAY,
                                mapping.name(),
                                ("mapping '%s': blocked_relay: none of the rows that it writes to %s.%s reach %s.%s, because in"
                                        + " mapping '%s' %s; change either mapping, or add -- accept: blocked_relay")
                                    .formatted(
                                        mapping.name(),
                                        mapping.target(),
                                        tables.get(entry.getKey()).table.name(),
                                        reader.target(),
                                        graph
                                            .getLayout(reader.target())
                                            .tables()
                                            .get(rule.rule().targetTableIndex())
                                            .name(),
                                        reader.name(),
                                        model.describeClosedGate(rule, 0)))))
        .limit(1)
        .toList();
  }

  /**
   * Returns the rule that would copy most of such a row, if no rule passes the row on to its table.
   * A rule for rows with other codes counts only if all are such.
   */
  private static Optional<RuleNodes> findClosedRule(FlowModel model, List<RuleNodes> rules) {
    return rules.stream()
        .max(
            Comparator.comparing((RuleNodes rule) -> model.holdsInLane(rule.getAcceptedNode(), 0))
                .thenComparingLong(DroppedRowsCheck::countCopiedColumns))
        .filter(
            widest ->
                rules.stream()
                    .filter(
                        rule -> rule.rule().targetTableIndex() == widest.rule().targetTableIndex())
                    .noneMatch(rule -> model.holdsInLane(rule.gateNode(), 0)));
  }

  private static long countCopiedColumns(RuleNodes rule) {
    Select select = rule.rule().select();
    return Expressions.listColumns(select.outputs()).stream()
        .filter(column -> column.fromIndex() == rule.leadingIndex())
        .count();
  }
}
