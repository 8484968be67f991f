package org.peerquery.lint;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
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
          "(?i)(?:.*_)?(?:kind|(?:i|item|doc|media)?type|role|relator|property|predicate|attribute|field|form|format|genre|category|class|level|scheme|vocabulary|tag|unit|function|funktion|rolle|typ|gattung)(?:_?(?:id|code|name))?");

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
    findings.addAll(RecordCheck.findSharedRecords(mapping, graph));
    return findings;
  }

  private static void findStampedLiterals(
      Mapping mapping, Rule rule, MappingGraph graph, List<Finding> findings) {
    Table table = graph.getLayout(mapping.target()).tables().get(rule.targetTableIndex());
    for (int columnIndex = 0; columnIndex < table.columns().size(); columnIndex++) {
      Column column = table.columns().get(columnIndex);
      if (rule.select().outputs().get(columnIndex) instanceof Expression.Literal(Object value)
          && value != null
          && !value.equals(column.defaultValue())
          && !graph.getLayout(mapping.target()).referencesCodeTable(column)
          && !isClassifier(mapping, rule, table, columnIndex, value)) {
        String sourceTable =
            mapping.source()
                + "."
                + Selects.getTable(rule.select(), graph.getLayout(mapping.source()), 0).name();
        findings.add(
            Finding.createAtLine(
                Finding.Kind.STAMPED_LITERAL,
                mapping.name(),
                rule.line(),
                "the literal "
                    + Values.formatLiteral(value)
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
                    + " that writes it, and drop the literal here; keep this rule, since it relays the other peers' rows"));
      }
    }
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
                == 1;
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
