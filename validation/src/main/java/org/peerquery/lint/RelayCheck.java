package org.peerquery.lint;

import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.Table;

/** Finds the rules that need a column or table that no mapping into their source fills. */
final class RelayCheck {
  private final Mapping mapping;
  private final Layout layout;
  private final Set<ColumnId> filledColumns = new HashSet<>();
  private final Set<ColumnId> defaultedColumns = new HashSet<>();
  private final BitSet filledTables = new BitSet();

  private RelayCheck(Mapping mapping, Layout layout, List<Mapping> incoming) {
    this.mapping = mapping;
    this.layout = layout;
    for (Rule rule : incoming.stream().flatMap(each -> each.rules().stream()).toList()) {
      filledTables.set(rule.targetTableIndex());
      for (int index = 0; index < rule.select().outputs().size(); index++) {
        ColumnId id = new ColumnId(rule.targetTableIndex(), index);
        if (!rule.select().outputs().get(index).equals(Expression.NULL)) {
          filledColumns.add(id);
        } else if (!rule.listsColumn(index) && layout.getColumn(id).defaultValue() != null) {
          defaultedColumns.add(id);
        }
      }
    }
  }

  /**
   * Returns a finding for each target table whose rules all pass on no row of {@code incoming},
   * except on {@code reportedLines}.
   */
  static List<Finding> findBlockedRules(
      Mapping mapping, Layout source, List<Mapping> incoming, Set<Integer> reportedLines) {
    if (mapping.networkScope() || mapping.acceptedKinds().contains("blocked_relay")) {
      return List.of();
    }
    RelayCheck check = new RelayCheck(mapping, source, incoming);
    Map<Integer, Finding> findingsByTable = new LinkedHashMap<>();
    Set<Integer> relayedTables = new HashSet<>();
    for (Rule rule : mapping.rules()) {
      Select select = rule.select();
      if (!select.storedOnly()
          && select.from().stream()
              .anyMatch(from -> !from.optional() && check.filledTables.get(from.tableIndex()))) {
        String missing = check.findMissingInput(select);
        if (missing == null || reportedLines.contains(rule.line())) {
          relayedTables.add(rule.targetTableIndex());
        } else {
          findingsByTable.putIfAbsent(rule.targetTableIndex(), check.createFinding(rule, missing));
        }
      }
    }
    findingsByTable.keySet().removeAll(relayedTables);
    return List.copyOf(findingsByTable.values());
  }

  private Finding createFinding(Rule rule, String missing) {
    return Finding.createAtLine(
        Finding.Kind.BLOCKED_RELAY,
        mapping.name(),
        rule.line(),
        "blocked_relay: the rule needs "
            + mapping.source()
            + "."
            + missing
            + ", which no incoming mapping fills, so it drops every row of another peer; use LEFT JOIN, declare"
            + " 'defaults' or 'code_tables' in the source's peer.yaml, or fill it in the incoming mappings, which get a default only for a column"
            + " that they do not list; if the"
            + " rule is meant for stored rows alone, write FROM ONLY");
  }

  private @Nullable String findMissingInput(Select select) {
    for (Select.From from : select.from()) {
      Table table = layout.tables().get(from.tableIndex());
      if (!from.optional() && !table.isCodeTable() && !filledTables.get(from.tableIndex())) {
        return table.name();
      }
    }
    return findMissingColumn(new Condition.And(Selects.listRequiredConjuncts(select)), select);
  }

  private @Nullable String findMissingColumn(Condition condition, Select select) {
    if (condition instanceof Condition.Not not) {
      return not.operand() instanceof Condition.And || not.operand() instanceof Condition.Or
          ? null
          : findMissingColumn(not.operand(), select);
    }
    if (condition instanceof Condition.And(List<Condition> operands)) {
      return streamMissingColumns(operands, select).findFirst().orElse(null);
    }
    if (condition instanceof Condition.Or(List<Condition> operands)) {
      List<String> missing = streamMissingColumns(operands, select).toList();
      return missing.isEmpty() || missing.size() < operands.size() ? null : missing.getFirst();
    }
    List<Expression> operands = Conditions.listOperands(condition);
    boolean seesDefault =
        !(condition instanceof Condition.Equal || condition instanceof Condition.NotNull)
            && operands.getFirst() instanceof ColumnRef;
    for (ColumnRef column : Expressions.listColumns(operands)) {
      int tableIndex = select.from().get(column.fromIndex()).tableIndex();
      ColumnId id = new ColumnId(tableIndex, column.columnIndex());
      if (!filledColumns.contains(id)
          && !layout.tables().get(tableIndex).isCodeTable()
          && !(seesDefault && defaultedColumns.contains(id))) {
        return Selects.formatColumn(select, layout, column);
      }
    }
    return null;
  }

  private Stream<String> streamMissingColumns(List<Condition> conditions, Select select) {
    return conditions.stream()
        .flatMap(condition -> Stream.ofNullable(findMissingColumn(condition, select)));
  }
}
