package org.peerquery.lint;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyClassifier;
import org.peerquery.keys.KeyClause;
import org.peerquery.keys.KeyUse;
import org.peerquery.keys.MappingKey;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Expression;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Rule;

/** Finds the keys that are NULL for relayed rows, and so do not link what several rules write. */
final class UnfilledKeyCheck {
  private UnfilledKeyCheck() {}

  /** Returns a finding for each key of {@code mapping} that one of {@code incoming} leaves NULL. */
  static List<Finding> findUnfilledKeys(
      Mapping mapping, MappingGraph graph, List<Mapping> incoming) {
    if (incoming.isEmpty() || mapping.acceptedKinds().contains("blocked_relay")) {
      return List.of();
    }
    Layout source = graph.getLayout(mapping.source());
    List<Finding> findings = new ArrayList<>();
    for (MappingKey key :
        KeyClassifier.classifyKeys(mapping, source, graph.getLayout(mapping.target()))) {
      // Such a key stands for the whole row, NULLs too.
      if (key.getRowKeyOrSelf().getClause() == KeyClause.PRIMARY_KEY) {
        continue;
      }
      List<KeyUse> uses =
          key.getUses().stream().filter(use -> !use.rule().select().storedOnly()).toList();
      incoming.stream()
          .filter(each -> !each.source().equals(mapping.target()))
          .map(each -> findUnlinkedRows(mapping, source, key, uses, each))
          .filter(Objects::nonNull)
          .limit(1)
          .forEach(findings::add);
    }
    return findings;
  }

  private static @Nullable Finding findUnlinkedRows(
      Mapping mapping, Layout source, MappingKey key, List<KeyUse> uses, Mapping incoming) {
    List<KeyUse> unlinked =
        uses.stream()
            .filter(use -> findUnfilledArgument(use, incoming, source) != null)
            .filter(use -> writesRelayedValue(use, incoming))
            .toList();
    // Two rules that write one table are usually alternatives, such as a rule and its fallback.
    if (unlinked.stream().map(KeyUse::getTargetColumn).distinct().count() < 2) {
      return null;
    }
    KeyUse use = unlinked.getFirst();
    return Finding.createAtLine(
        Finding.Kind.BLOCKED_RELAY,
        mapping.name(),
        use.rule().line(),
        ("blocked_relay: the %s is made from %s.%s, which mapping '%s' does not fill, so the rows that it should link"
                + " arrive apart; fill the column there, or make the key from the primary key or the whole row")
            .formatted(
                key.getDescription(),
                mapping.source(),
                Selects.formatColumn(
                    use.rule().select(),
                    source,
                    Objects.requireNonNull(findUnfilledArgument(use, incoming, source))),
                incoming.name()));
  }

  /**
   * Returns a column of the key that is NULL in all rows that {@code incoming} gives its table. A
   * NULL foreign key links nothing in the source either.
   */
  private static Expression.@Nullable ColumnRef findUnfilledArgument(
      KeyUse use, Mapping incoming, Layout source) {
    for (Expression.ColumnRef column : Expressions.listColumns(use.getArguments())) {
      ColumnId id = RuleInputs.locateColumn(use.rule().select(), column);
      if (incoming.rules().stream().anyMatch(rule -> rule.targetTableIndex() == id.tableIndex())
          && source.findReference(id) == null
          && !fillsColumn(incoming, id)) {
        return column;
      }
    }
    return null;
  }

  private static boolean writesRelayedValue(KeyUse use, Mapping incoming) {
    return Expressions.listColumns(use.rule().select().outputs()).stream()
        .anyMatch(
            column -> fillsColumn(incoming, RuleInputs.locateColumn(use.rule().select(), column)));
  }

  private static boolean fillsColumn(Mapping mapping, ColumnId id) {
    for (Rule rule : mapping.rules()) {
      if (rule.targetTableIndex() == id.tableIndex()
          && !rule.select().outputs().get(id.columnIndex()).equals(Expression.NULL)) {
        return true;
      }
    }
    return false;
  }
}
