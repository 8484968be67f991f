package org.peerquery.sql;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyClassifier;
import org.peerquery.keys.KeyLinks;
import org.peerquery.keys.KeyUse;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.Expression;
import org.peerquery.model.KeyMode;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Rule;
import org.peerquery.model.Table;

/**
 * Collects the rules of a saved mapping, and separates those that no longer fit a layout. Used
 * once.
 *
 * <p>The clause of a key depends on all rules that make it. A rule that fits therefore breaks too
 * if the absence of a broken one could group its rows by value, which would combine two records.
 */
final class RuleFitter {
  /** {@code words} are the tokens of a rule's statement, in upper case and without quotes. */
  private record BrokenRule(int line, int targetTableIndex, Set<String> words, String problem) {}

  private record FittingRule(Rule rule, Set<String> words) {}

  private final Layout sourceLayout;
  private final Layout targetLayout;
  private final List<FittingRule> fittingRules = new ArrayList<>();
  private final List<BrokenRule> brokenRules = new ArrayList<>();

  RuleFitter(Layout sourceLayout, Layout targetLayout) {
    this.sourceLayout = sourceLayout;
    this.targetLayout = targetLayout;
  }

  void addRule(
      SqlStatement statement, SelectSyntax.TableName target, int line, Supplier<Rule> binder) {
    Set<String> words = new HashSet<>();
    for (int index = 0; index < statement.getTokenCount(); index++) {
      words.add(normalizeWord(statement.getImage(index)));
    }
    try {
      fittingRules.add(new FittingRule(binder.get(), words));
    } catch (PeerQueryException e) {
      int tableIndex = target.name().findIndex(targetLayout.tables(), Table::name);
      brokenRules.add(new BrokenRule(line, tableIndex, words, String.valueOf(e.getMessage())));
    }
  }

  /** {@code assembler} creates the mapping that has the given rules. */
  FittedMapping fitMapping(Function<List<Rule>, Mapping> assembler) {
    Mapping mapping = assembler.apply(listRules());
    if (brokenRules.isEmpty()) {
      return new FittedMapping(mapping, null);
    }
    while (mapping.keyMode() != KeyMode.BY_VALUE && breakDependentRule(mapping)) {
      mapping = assembler.apply(listRules());
    }
    String problem =
        brokenRules.stream()
            .sorted(Comparator.comparingInt(BrokenRule::line))
            .map(BrokenRule::problem)
            .distinct()
            .collect(Collectors.joining("; ", "mapping '" + mapping.name() + "', ", ""));
    return new FittedMapping(
        fittingRules.isEmpty() ? null : mapping,
        new BrokenMapping(
            mapping.name(), mapping.source(), mapping.target(), problem, findAffectedTables()));
  }

  private List<Rule> listRules() {
    return fittingRules.stream().map(FittingRule::rule).toList();
  }

  /** Returns false if no rule of {@code mapping} depends on a broken one. */
  private boolean breakDependentRule(Mapping mapping) {
    List<KeyUse> uses = KeyClassifier.listRuleDependentUses(mapping, sourceLayout, targetLayout);
    for (int index = 0; index < fittingRules.size(); index++) {
      Rule rule = fittingRules.get(index).rule();
      for (BrokenRule broken : brokenRules) {
        if (sharesSourceTable(rule, broken)
            && (canLinkNaturalKeys(broken)
                || uses.stream()
                    .anyMatch(use -> use.rule().equals(rule) && canMakeKey(broken, use)))) {
          brokenRules.add(
              new BrokenRule(
                  rule.line(),
                  rule.targetTableIndex(),
                  fittingRules.remove(index).words(),
                  "line "
                      + rule.line()
                      + ": the rule shares a key with the broken rule on line "
                      + broken.line()));
          return true;
        }
      }
    }
    return false;
  }

  private boolean sharesSourceTable(Rule rule, BrokenRule broken) {
    return rule.select().from().stream()
        .anyMatch(
            from ->
                broken
                    .words()
                    .contains(normalizeWord(sourceLayout.tables().get(from.tableIndex()).name())));
  }

  /**
   * A rule that fills a natural key links the columns that other rules fill from the same
   * expression.
   */
  private boolean canLinkNaturalKeys(BrokenRule broken) {
    int tableIndex = broken.targetTableIndex();
    return KeyLinks.collectDeclaredLinks(targetLayout).getColumns().stream()
        .anyMatch(
            column ->
                (tableIndex < 0 || column.tableIndex() == tableIndex)
                    && targetLayout.isNaturalKey(column));
  }

  private static boolean canMakeKey(BrokenRule broken, KeyUse use) {
    return !(use.rule().select().outputs().get(use.column()) instanceof Expression.MakeKey key)
        || broken.words().contains(normalizeWord(key.label()));
  }

  /** Returns null if any goal can lack rows. Goals do not show a code table that no rule fills. */
  private @Nullable Set<Integer> findAffectedTables() {
    List<Table> tables = targetLayout.tables();
    Set<Integer> affected = new HashSet<>();
    for (BrokenRule broken : brokenRules) {
      if (broken.targetTableIndex() < 0) {
        // A renamed table can now be any that no fitting rule writes.
        IntStream.range(0, tables.size())
            .filter(
                index ->
                    fittingRules.stream()
                        .noneMatch(each -> each.rule().targetTableIndex() == index))
            .forEach(affected::add);
      } else {
        affected.add(broken.targetTableIndex());
      }
    }
    return affected.stream().anyMatch(index -> tables.get(index).isCodeTable()) ? null : affected;
  }

  private static String normalizeWord(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFC)
        .replaceAll("[\"'\\\\\\x00]", "")
        .toUpperCase(Locale.ROOT);
  }
}
