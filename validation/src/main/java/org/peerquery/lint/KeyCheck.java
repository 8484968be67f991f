package org.peerquery.lint;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyClassifier;
import org.peerquery.keys.KeyClause;
import org.peerquery.keys.KeyUse;
import org.peerquery.keys.MappingKey;
import org.peerquery.keys.RowDependencies;
import org.peerquery.model.Expression;
import org.peerquery.model.Expressions;
import org.peerquery.model.KeyMode;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Rule;

/** Finds the keys for which a mapping has to say, or should confirm, which rows they group. */
final class KeyCheck {
  private KeyCheck() {}

  /** Returns the ambiguous keys of {@code mapping}, unless it repeats {@code previous}. */
  static List<Finding> findNewAmbiguousKeys(
      Mapping mapping, MappingGraph graph, @Nullable Mapping previous) {
    return mapping.equals(previous)
        ? List.of()
        : KeyClassifier.listAmbiguousKeys(
                mapping, graph.getLayout(mapping.source()), graph.getLayout(mapping.target()))
            .stream()
            .map(key -> describeAmbiguousKey(mapping, key))
            .toList();
  }

  /**
   * Returns the ambiguous keys of a saved mapping, and whether the upgrade to record keys changed
   * its rows.
   */
  static List<Finding> checkKeys(Mapping mapping, MappingGraph graph, GraphIndex index) {
    if (mapping.keyMode() == KeyMode.BY_VALUE) {
      return List.of();
    }
    List<Finding> findings = new ArrayList<>();
    List<MappingKey> rowKeys = new ArrayList<>();
    for (MappingKey key : classifyKeys(mapping, graph)) {
      if (key.isAmbiguous()) {
        findings.add(describeAmbiguousKey(mapping, key));
      } else if (mapping.keyMode() == KeyMode.DEFAULT
          && graph.preUpgradeMappings().contains(mapping.name())
          && separatesEqualValues(key, mapping, graph, index)) {
        rowKeys.add(key);
      }
    }
    if (!rowKeys.isEmpty()) {
      findings.add(
          Finding.createAtLine(
              Finding.Kind.RECORD_KEYS,
              mapping.name(),
              rowKeys.getFirst().getLine(),
              "source rows with equal values stay separate records under the "
                  + rowKeys.stream()
                      .map(MappingKey::getDescription)
                      .collect(Collectors.joining(" and the "))
                  + ", so answers can differ from those of release 0.1.0, which merged them; begin the mapping with SET KEYS BY ROW; to confirm this, or with "
                  + rowKeys.stream()
                      .map(MappingKey::formatValueSetting)
                      .collect(Collectors.joining(" or "))
                  + " if the source spreads one record over several rows"));
    }
    return findings;
  }

  private static List<MappingKey> classifyKeys(Mapping mapping, MappingGraph graph) {
    return KeyClassifier.classifyKeys(
        mapping, graph.getLayout(mapping.source()), graph.getLayout(mapping.target()));
  }

  private static Finding describeAmbiguousKey(Mapping mapping, MappingKey key) {
    return Finding.createAtLine(
        Finding.Kind.AMBIGUOUS_KEY, mapping.name(), key.getLine(), key.describeAmbiguity(mapping));
  }

  private static boolean separatesEqualValues(
      MappingKey key, Mapping mapping, MappingGraph graph, GraphIndex index) {
    if (key.getClause() != KeyClause.PRIMARY_KEY) {
      return key.getClause() != KeyClause.VALUE;
    }
    // A primary key determines a stored row, so only derived rows can tell the two apart.
    return key.getUses().stream()
        .filter(use -> !use.rule().select().storedOnly())
        .filter(use -> use.getArguments().stream().noneMatch(Expression.WholeRow.class::isInstance))
        .map(KeyUse::findTableIndex)
        .distinct()
        .anyMatch(
            tableIndex ->
                index.getIncoming(mapping.source()).stream()
                    .anyMatch(incoming -> !writesUniqueKeys(incoming, tableIndex, graph)));
  }

  /** Returns whether each row that {@code mapping} writes to a table has its own primary key. */
  private static boolean writesUniqueKeys(Mapping mapping, int tableIndex, MappingGraph graph) {
    Layout source = graph.getLayout(mapping.source());
    List<Integer> primaryKey =
        graph.getLayout(mapping.target()).tables().get(tableIndex).primaryKey();
    Set<List<Object>> keyForms = new HashSet<>();
    for (Rule rule : mapping.rules()) {
      if (rule.targetTableIndex() == tableIndex) {
        List<Expression> outputs = primaryKey.stream().map(rule.select().outputs()::get).toList();
        List<Object> labels =
            outputs.stream()
                .<Object>map(output -> output instanceof Expression.MakeKey key ? key.label() : "")
                .toList();
        if (!keyForms.add(labels)
            || RowDependencies.listDeterminedEntries(
                        Expressions.listReferences(outputs), rule.select(), source)
                    .size()
                < rule.select().from().size()) {
          return false;
        }
      }
    }
    return true;
  }
}
