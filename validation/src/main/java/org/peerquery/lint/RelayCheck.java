package org.peerquery.lint;

import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Expression;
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
    return RuleInputs.listClauses(Selects.listRequiredConjuncts(select), select, layout).stream()
        .filter(clause -> clause.stream().noneMatch(this::isKnown))
        .map(clause -> clause.getFirst().column())
        .map(id -> layout.tables().get(id.tableIndex()).name() + "." + layout.getColumn(id).name())
        .findFirst()
        .orElse(null);
  }

  private boolean isKnown(RuleInputs.Input input) {
    return filledColumns.contains(input.column())
        || (input.seesDefault() && defaultedColumns.contains(input.column()));
  }
}
