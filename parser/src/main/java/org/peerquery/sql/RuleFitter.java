package org.peerquery.sql;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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
 * With a {@link MappingBaseline}, so does each rule that would change its meaning.
 */
final class RuleFitter {
  /** {@code words} are the tokens of a rule's statement, in upper case and without quotes. */
  private record BrokenRule(int line, int targetTableIndex, Set<String> words, String problem) {}

  private record FittingRule(int ruleIndex, Rule rule, SqlStatement statement) {}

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
    try {
      fittingRules.add(
          new FittingRule(fittingRules.size() + brokenRules.size(), binder.get(), statement));
    } catch (PeerQueryException e) {
      int tableIndex = target.name().findIndex(targetLayout.tables(), Table::name);
      brokenRules.add(
          new BrokenRule(
              line, tableIndex, collectWords(statement), String.valueOf(e.getMessage())));
    }
  }

  /** {@code assembler} creates the mapping that has the given rules. */
  FittedMapping fitMapping(
      Function<List<Rule>, Mapping> assembler, @Nullable MappingBaseline baseline) {
    if (baseline != null) {
      applyBaseline(baseline, bindMapping(assembler.apply(listRules())));
    }
    Mapping mapping;
    do {
      mapping = assembler.apply(listRules());
    } while (breakDependentRule(mapping)
        || (baseline != null && breakRegroupedRules(baseline, bindMapping(mapping))));
    if (brokenRules.isEmpty()) {
      return new FittedMapping(mapping, null);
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

  private MappingBaseline.BoundMapping bindMapping(Mapping mapping) {
    return new MappingBaseline.BoundMapping(mapping, sourceLayout, targetLayout);
  }

  /** Breaks the rules whose outputs or conditions differ from those of {@code baseline}. */
  private void applyBaseline(MappingBaseline baseline, MappingBaseline.BoundMapping current) {
    breakChangedRules(each -> baseline.findRuleChange(current, each.rule(), each.ruleIndex()));
    // A mapping without a broken rule has no baseline at later versions, so it cannot retain
    // clauses.
    if (!brokenRules.isEmpty()) {
      fittingRules.replaceAll(
          each ->
              new FittingRule(
                  each.ruleIndex(),
                  baseline.retainValueKeys(current, each.rule(), each.ruleIndex()),
                  each.statement()));
    }
  }

  /** Returns false if each key of {@code current} groups the same rows as in {@code baseline}. */
  private boolean breakRegroupedRules(
      MappingBaseline baseline, MappingBaseline.BoundMapping current) {
    Map<Integer, String> changes =
        baseline.findKeyChanges(
            current, fittingRules.stream().map(FittingRule::ruleIndex).toList());
    breakChangedRules(each -> changes.get(each.ruleIndex()));
    return !changes.isEmpty();
  }

  private void breakChangedRules(Function<FittingRule, @Nullable String> changeFinder) {
    for (FittingRule fitting : List.copyOf(fittingRules)) {
      String change = changeFinder.apply(fitting);
      if (change != null) {
        breakRule(
            fitting,
            "after a layout change, "
                + change
                + "; restore the layout, or review the mapping and save it again");
      }
    }
  }

  private void breakRule(FittingRule fitting, String problem) {
    Rule rule = fitting.rule();
    fittingRules.remove(fitting);
    brokenRules.add(
        new BrokenRule(
            rule.line(),
            rule.targetTableIndex(),
            collectWords(fitting.statement()),
            "line " + rule.line() + ": " + problem));
  }

  /** Returns false if no rule of {@code mapping} depends on a broken one. */
  private boolean breakDependentRule(Mapping mapping) {
    if (brokenRules.isEmpty() || mapping.keyMode() == KeyMode.BY_VALUE) {
      return false;
    }
    List<KeyUse> uses = KeyClassifier.listRuleDependentUses(mapping, sourceLayout, targetLayout);
    for (int index = 0; index < fittingRules.size(); index++) {
      Rule rule = fittingRules.get(index).rule();
      for (BrokenRule broken : brokenRules) {
        if (sharesSourceTable(rule, broken)
            && (canLinkNaturalKeys(broken)
                || uses.stream()
                    .anyMatch(use -> use.rule().equals(rule) && canMakeKey(broken, use)))) {
          breakRule(
              fittingRules.get(index),
              "the rule shares a key with the broken rule on line " + broken.line());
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

  private static Set<String> collectWords(SqlStatement statement) {
    return IntStream.range(0, statement.getTokenCount())
        .mapToObj(index -> normalizeWord(statement.getImage(index)))
        .collect(Collectors.toSet());
  }

  private static String normalizeWord(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFC)
        .replaceAll("[\"'\\\\\\x00]", "")
        .toUpperCase(Locale.ROOT);
  }
}
