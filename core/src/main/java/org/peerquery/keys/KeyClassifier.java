package org.peerquery.keys;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Expression;
import org.peerquery.model.Expressions;
import org.peerquery.model.KeyMode;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.Rule;
import org.peerquery.model.Table;

/**
 * Gives each label and natural key of a mapping its {@link KeyClause}. The result depends on that
 * mapping and on the layouts of its source and target alone.
 */
public final class KeyClassifier {
  private static final int MAX_LOOKUP_ATTRIBUTES = 2;

  private final KeyMode keyMode;
  private final Layout sourceLayout;
  private final Layout targetLayout;

  private KeyClassifier(KeyMode keyMode, Layout sourceLayout, Layout targetLayout) {
    this.keyMode = keyMode;
    this.sourceLayout = sourceLayout;
    this.targetLayout = targetLayout;
  }

  /** Lists the keys of {@code mapping} in the order of their first use. */
  public static List<MappingKey> classifyKeys(
      Mapping mapping, Layout sourceLayout, Layout targetLayout) {
    KeyLinks links = KeyLinks.of(mapping, targetLayout);
    Map<String, List<KeyUse>> usesByLabel = new LinkedHashMap<>();
    for (int ruleIndex = 0; ruleIndex < mapping.rules().size(); ruleIndex++) {
      Rule rule = mapping.rules().get(ruleIndex);
      for (int column = 0; column < rule.select().outputs().size(); column++) {
        KeyUse use = new KeyUse(ruleIndex, rule, column);
        ColumnId linked = links.findRepresentative(new ColumnId(rule.targetTableIndex(), column));
        String label =
            use.getOutput() instanceof Expression.MakeKey key
                ? key.label().replace("#", "##")
                : linked == null || use.getOutput().equals(Expression.NULL)
                    ? null
                    : "#key" + linked.tableIndex() + "." + linked.columnIndex();
        if (label != null) {
          usesByLabel.computeIfAbsent(label, _ -> new ArrayList<>()).add(use);
        }
      }
    }
    KeyClassifier classifier = new KeyClassifier(mapping.keyMode(), sourceLayout, targetLayout);
    return usesByLabel.entrySet().stream()
        .map(entry -> classifier.classifyKey(entry.getKey(), entry.getValue()))
        .toList();
  }

  private MappingKey classifyKey(String label, List<KeyUse> uses) {
    Map<List<Expression>, List<KeyUse>> usesBySignature = new LinkedHashMap<>();
    for (KeyUse use : uses) {
      usesBySignature.computeIfAbsent(use.computeSignature(), _ -> new ArrayList<>()).add(use);
    }
    List<List<KeyUse>> groups = List.copyOf(usesBySignature.values());
    KeyClause clause = selectClause(uses, groups);
    boolean ambiguous =
        keyMode == KeyMode.DEFAULT
            && clause == KeyClause.VALUE
            && groups.stream().anyMatch(this::isAmbiguous);
    return new MappingKey(label, describeKey(uses), clause, ambiguous, groups);
  }

  private String describeKey(List<KeyUse> uses) {
    KeyUse use = uses.stream().filter(this::isParent).findFirst().orElse(uses.getFirst());
    Table table = targetLayout.tables().get(use.rule().targetTableIndex());
    return use.getOutput() instanceof Expression.MakeKey key
        ? "key '" + key.label() + "'"
        : "natural key " + table.name() + "." + table.columns().get(use.column()).name();
  }

  private KeyClause selectClause(List<KeyUse> uses, List<List<KeyUse>> groups) {
    int tableIndex = uses.getFirst().findTableIndex();
    if (keyMode == KeyMode.BY_VALUE
        || uses.stream().anyMatch(use -> use.rule().valueKeyColumns().contains(use.column()))
        || tableIndex < 0
        || uses.stream().anyMatch(use -> use.findTableIndex() != tableIndex)) {
      return KeyClause.VALUE;
    }
    if (uses.stream().allMatch(this::identifiesRow)) {
      return KeyClause.PRIMARY_KEY;
    }
    if (!groups.stream().allMatch(this::splitsRow)
        || (keyMode != KeyMode.BY_ROW && groups.stream().anyMatch(this::spreadsRecord))) {
      return KeyClause.VALUE;
    }
    return groups.stream().allMatch(this::isLookup) ? KeyClause.LOOKUP : KeyClause.ROW;
  }

  private boolean identifiesRow(KeyUse use) {
    return use.identifiesRow(use.getArguments(), sourceLayout);
  }

  private boolean isParent(KeyUse use) {
    return use.isParent(targetLayout);
  }

  private static boolean hasSeveralRules(List<KeyUse> uses) {
    return uses.stream().anyMatch(use -> use.ruleIndex() != uses.getFirst().ruleIndex());
  }

  /** Returns whether a parent rule and another rule make the key from the same shared columns. */
  private boolean splitsRow(List<KeyUse> group) {
    return hasSeveralRules(group)
        && group.stream().allMatch(use -> use.readsSharedColumns(sourceLayout))
        && group.stream().anyMatch(this::isParent);
  }

  /** Returns whether the exception for attribute-value sources applies. */
  private boolean spreadsRecord(List<KeyUse> group) {
    Predicate<KeyUse> coversGroup =
        parent -> group.stream().allMatch(use -> RuleCoverage.coversUse(parent, use));
    return group.stream().anyMatch(KeyUse::hasSelfJoin)
        || group.stream().filter(this::isParent).noneMatch(coversGroup);
  }

  private boolean isLookup(List<KeyUse> group) {
    List<KeyUse> parents = group.stream().filter(this::isParent).toList();
    KeyUse parent = parents.getFirst();
    List<Expression> attributes = parent.listAttributes();
    long keyCount =
        parent.getSelect().outputs().stream().filter(Expression.MakeKey.class::isInstance).count();
    if (hasSeveralRules(parents)
        || attributes.size() > MAX_LOOKUP_ATTRIBUTES
        || !Expressions.listFromIndexes(attributes).equals(List.of(parent.findFromIndex()))
        || keyCount > (parent.isMakeKey() ? 1 : 0)) {
      return false;
    }
    List<KeyUse> others =
        group.stream().filter(use -> use.ruleIndex() != parent.ruleIndex()).toList();
    return (!hasSeveralRules(others) && others.getFirst().getSelect().from().size() == 1)
        || writeOneRow(others);
  }

  /**
   * Returns whether {@code uses} write under one primary key that is made from their source row's.
   */
  private boolean writeOneRow(List<KeyUse> uses) {
    record TargetKey(int tableIndex, List<Expression> signature) {}
    List<TargetKey> targetKeys = new ArrayList<>();
    for (KeyUse use : uses) {
      int tableIndex = use.rule().targetTableIndex();
      List<Integer> primaryKey = targetLayout.tables().get(tableIndex).primaryKey();
      if (!use.identifiesRow(KeyUse.listKeyArguments(use.getSelect(), primaryKey), sourceLayout)) {
        return false;
      }
      List<Expression> outputs = primaryKey.stream().map(use.getSelect().outputs()::get).toList();
      targetKeys.add(new TargetKey(tableIndex, use.computeSignature(outputs)));
    }
    return targetKeys.stream().distinct().count() == 1;
  }

  private boolean isAmbiguous(List<KeyUse> group) {
    KeyUse use = group.getFirst();
    return splitsRow(group)
        && !identifiesRow(use)
        && use.listSourceColumns().stream()
            .noneMatch(
                id -> sourceLayout.isNaturalKey(id) || sourceLayout.findReference(id) != null);
  }

  /**
   * Lists the uses of the keys of {@code mapping} whose clause a further rule could change, or
   * whose clause may have changed because a rule is missing. Those are made from shared columns,
   * and not from a primary key.
   */
  public static List<KeyUse> listRuleDependentUses(
      Mapping mapping, Layout sourceLayout, Layout targetLayout) {
    return classifyKeys(mapping, sourceLayout, targetLayout).stream()
        .filter(key -> key.getClause() != KeyClause.PRIMARY_KEY)
        .map(MappingKey::getUses)
        .filter(uses -> uses.stream().allMatch(use -> use.readsSharedColumns(sourceLayout)))
        .flatMap(List::stream)
        .toList();
  }
}
