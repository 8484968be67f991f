package org.peerquery.lint;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.Table;
import org.peerquery.model.ValueFunction.FormatText;
import org.peerquery.model.ValueFunction.ParseText;
import org.peerquery.model.Values;

/** The warnings that one mapping's rules earn, given the mappings into its source. */
final class RuleChecks {
  /** The names of columns whose literal classifies a row, and so holds wherever the row is from. */
  private static final Pattern CODE_COLUMN_NAME =
      Pattern.compile(
          "(?i)(?:.*_)?(?:kind|(?:i|item|doc|media)?type|role|relator|property|predicate|attribute|field|form|format|genre|category|class|level(?:_of_description)?|scheme|vocabulary|tag|unit|function|funktion|rolle|typ|gattung)(?:_?(?:id|code|name))?");

  private RuleChecks() {}

  /** Returns the findings that depend on which rows pass through the source. */
  static List<Finding> checkPassThrough(
      Mapping mapping, MappingGraph graph, List<Mapping> incoming) {
    BitSet filledTables = new BitSet();
    incoming.forEach(
        each -> each.rules().forEach(rule -> filledTables.set(rule.targetTableIndex())));
    Set<Integer> excludingLines = new HashSet<>();
    Layout source = graph.getLayout(mapping.source());
    List<Finding> findings = new ArrayList<>();
    for (Rule rule : mapping.rules()) {
      Select select = rule.select();
      for (ExclusionCheck.Exclusion exclusion :
          ExclusionCheck.findExclusions(
              select, mapping.source(), source, filledTables, mapping.networkScope())) {
        excludingLines.add(rule.line());
        findings.add(
            Finding.createAtLine(
                exclusion.kind(),
                mapping.name(),
                rule.line(),
                exclusion.problem()
                    + "; if the rule is meant for stored rows alone, write FROM ONLY"));
      }
      Predicate<Select.From> isFilled = from -> filledTables.get(from.tableIndex());
      Predicate<Select.From> isCodeTable =
          from -> source.tables().get(from.tableIndex()).isCodeTable();
      boolean passesRows =
          mapping.networkScope()
              ? select.from().stream().anyMatch(isFilled)
              : select.from().stream().anyMatch(isFilled)
                  && select.from().stream()
                      .allMatch(isFilled.or(isCodeTable).or(Select.From::optional));
      if (passesRows && !select.storedOnly()) {
        findStampedLiterals(mapping, rule, graph, findings);
      }
    }
    findings.addAll(RelayCheck.findBlockedRules(mapping, source, incoming, excludingLines));
    findings.addAll(UnfilledKeyCheck.findUnfilledKeys(mapping, graph, incoming));
    findings.addAll(DefaultCheck.findLostDefaults(mapping, graph, incoming));
    findings.addAll(RecordCheck.findSharedRecords(mapping, graph));
    return findings;
  }

  private static void findStampedLiterals(
      Mapping mapping, Rule rule, MappingGraph graph, List<Finding> findings) {
    Table table = graph.getLayout(mapping.target()).tables().get(rule.targetTableIndex());
    for (int columnIndex = 0; columnIndex < table.columns().size(); columnIndex++) {
      Column column = table.columns().get(columnIndex);
      String stamp = describeStamp(mapping, rule, graph, columnIndex);
      if (stamp != null) {
        String sourceTable =
            mapping.source()
                + "."
                + Selects.getTable(rule.select(), graph.getLayout(mapping.source()), 0).name();
        findings.add(
            Finding.createAtLine(
                Finding.Kind.STAMPED_LITERAL,
                mapping.name(),
                rule.line(),
                stamp
                    + " is written to "
                    + mapping.target()
                    + "."
                    + table.name()
                    + "."
                    + column.name()
                    + " also for the rows of other peers that pass through "
                    + sourceTable
                    + "; if it describes only the rows of "
                    + mapping.source()
                    + ", add a copy of this rule with FROM ONLY "
                    + sourceTable
                    + " that writes it, and write NULL in its place here; keep this rule, since it relays the other peers' rows"));
      }
    }
  }

  /** Describes an output that is the same for all rows and does not classify them, or else null. */
  private static @Nullable String describeStamp(
      Mapping mapping, Rule rule, MappingGraph graph, int columnIndex) {
    Layout source = graph.getLayout(mapping.source());
    Layout target = graph.getLayout(mapping.target());
    Table table = target.tables().get(rule.targetTableIndex());
    Column column = table.columns().get(columnIndex);
    Select select = rule.select();
    Expression output = select.outputs().get(columnIndex);
    if (target.referencesCodeTable(column)
        && CODE_COLUMN_NAME.matcher(column.referencedTable()).matches()) {
      return null;
    }
    if (output instanceof Expression.Literal(Object value)) {
      return value == null
              || value.equals(column.defaultValue())
              || isClassifier(mapping, rule, table, columnIndex, value)
          ? null
          : "the literal " + Values.formatLiteral(value);
    }
    List<Expression.ColumnRef> inputs = Expressions.listColumns(List.of(output));
    return inputs.isEmpty()
            || output instanceof Expression.MakeKey
            || inputs.stream().anyMatch(input -> dependsOnRow(select, source, input.fromIndex()))
            || CODE_COLUMN_NAME.matcher(column.name()).matches()
        ? null
        : "the unjoined value " + Selects.formatColumn(select, source, inputs.getFirst());
  }

  /**
   * Returns whether conditions lead from the entry {@code fromIndex} to one that is no code table.
   */
  private static boolean dependsOnRow(Select select, Layout layout, int fromIndex) {
    List<Integer> joinedIndexes = new ArrayList<>(List.of(fromIndex));
    for (int position = 0; position < joinedIndexes.size(); position++) {
      if (!Selects.getTable(select, layout, joinedIndexes.get(position)).isCodeTable()) {
        return true;
      }
      for (Condition conjunct : Conditions.listConjuncts(select)) {
        List<Integer> indexes = Expressions.listFromIndexes(Conditions.listOperands(conjunct));
        if (indexes.contains(joinedIndexes.get(position))) {
          indexes.stream()
              .filter(index -> !joinedIndexes.contains(index))
              .forEach(joinedIndexes::add);
        }
      }
    }
    return false;
  }

  private static boolean isClassifier(
      Mapping mapping, Rule rule, Table table, int columnIndex, Object value) {
    boolean variesByRule =
        mapping.rules().stream()
            .anyMatch(
                other ->
                    other.targetTableIndex() == rule.targetTableIndex()
                        && other.select().outputs().get(columnIndex)
                            instanceof Expression.Literal(Object otherValue)
                        && otherValue != null
                        && !otherValue.equals(value));
    boolean repeatsFilter =
        Selects.listRequiredConjuncts(rule.select()).stream()
            .anyMatch(
                conjunct ->
                    conjunct instanceof Condition.Compare compare
                        && compare.operator() == Condition.ComparisonOperator.EQUAL
                        && compare.value().equals(value));
    boolean isLinkRole =
        table.columns().stream().filter(column -> column.referencedTable() != null).count() >= 2
            && table.columns().stream()
                    .filter(column -> !column.local() && column.referencedTable() == null)
                    .count()
                == (table.columns().get(columnIndex).referencedTable() == null ? 1 : 0);
    return variesByRule
        || repeatsFilter
        || isLinkRole
        || CODE_COLUMN_NAME.matcher(table.columns().get(columnIndex).name()).matches();
  }

  static List<Finding> checkTemplates(Mapping mapping) {
    List<Finding> findings = new ArrayList<>();
    Set<List<String>> reportedTemplates = new HashSet<>();
    for (Rule rule : mapping.rules()) {
      for (String problem : findAmbiguousTemplates(rule.select(), reportedTemplates)) {
        findings.add(
            Finding.createAtLine(
                Finding.Kind.AMBIGUOUS_TEMPLATE, mapping.name(), rule.line(), problem));
      }
    }
    return findings;
  }

  private static List<String> findAmbiguousTemplates(
      Select select, Set<List<String>> reportedTemplates) {
    List<Expression> expressions = new ArrayList<>(select.outputs());
    Conditions.listConjuncts(select)
        .forEach(
            conjunct ->
                Selects.visitComparisons(
                    conjunct,
                    comparison -> expressions.addAll(Conditions.listOperands(comparison))));
    List<String> problems = new ArrayList<>();
    for (Expression root : expressions) {
      Expressions.streamNodes(root)
          .forEach(
              expression -> {
                List<String> segments =
                    expression instanceof Expression.Call call ? getTemplate(call) : List.of();
                if (segments.size() > 2
                    && segments.subList(1, segments.size() - 1).stream().anyMatch(String::isBlank)
                    && reportedTemplates.add(segments)) {
                  problems.add(
                      "the template "
                          + Values.formatLiteral(String.join("{}", segments))
                          + " has a blank or empty separator, so ordinary values such as 'Johann Wolfgang Goethe' match it in several ways and become NULL; use a separator that the parts do not contain, as in '{}, {}', or use || or SPLIT_PART in an ONLY rule");
                }
              });
    }
    return problems;
  }

  private static List<String> getTemplate(Expression.Call call) {
    return call.function() instanceof FormatText format
        ? format.segments()
        : call.function() instanceof ParseText parse ? parse.segments() : List.of();
  }
}
