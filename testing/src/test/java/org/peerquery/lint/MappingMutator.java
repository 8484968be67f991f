package org.peerquery.lint;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.ValueFunction;

/** Lists the mutants of one mapping. A mutant is the list of the mappings that it changes. */
final class MappingMutator {
  enum Kind {
    SWAPPED_ROLES,
    SWAPPED_COLUMNS,
    SWAPPED_BOTH_WAYS,
    WRONG_CODE,
    NO_ROLE_FILTER,
    NO_ONLY,
    NO_JOIN_CONDITION,
    WRONG_KEY
  }

  private static final Pattern SENDER =
      Pattern.compile(
          "(?i)(sender|absender|author|writer|written_by|creator|aut|from|sent|A|1|100|111)(_id|_ref|_as_written)?");
  private static final Pattern ADDRESSEE =
      Pattern.compile(
          "(?i)(addressee|empfaenger|empfänger|recipient|sent_to|rcp|to|received|E|2|700|190)(_id|_ref|_as_written)?");

  private final MappingGraph graph;
  private final Mapping mapping;
  private final Set<List<Mapping>> mutants = new LinkedHashSet<>();

  MappingMutator(MappingGraph graph, Mapping mapping) {
    this.graph = graph;
    this.mapping = mapping;
  }

  List<List<Mapping>> listMutants(Kind kind) {
    mutants.clear();
    for (Rule rule : mapping.rules()) {
      switch (kind) {
        case SWAPPED_ROLES -> swapRoles();
        case SWAPPED_COLUMNS, SWAPPED_BOTH_WAYS ->
            swapColumns(rule, kind == Kind.SWAPPED_BOTH_WAYS);
        case WRONG_CODE -> changeCodes(rule);
        case NO_ROLE_FILTER ->
            removeConditions(
                rule,
                leaf ->
                    leaf instanceof Condition.Compare compare
                        && compare.operator() == Condition.ComparisonOperator.EQUAL);
        case NO_JOIN_CONDITION -> removeConditions(rule, Condition.Equal.class::isInstance);
        case NO_ONLY -> removeOnly(rule);
        case WRONG_KEY -> changeKeys(rule);
      }
    }
    mutants.remove(List.of(mapping));
    return List.copyOf(mutants);
  }

  /** Removes every ONLY if {@code rule} writes a holder's name, that is, a literal with a blank. */
  private void removeOnly(Rule rule) {
    if (rule.select().outputs().stream()
        .anyMatch(
            output -> output instanceof Expression.Literal(String text) && text.contains(" "))) {
      mutants.add(
          List.of(
              rewriteRules(
                  mapping,
                  other ->
                      new Select(
                          other.select().from(),
                          other.select().where(),
                          other.select().outputs(),
                          false))));
    }
  }

  /** Exchanges the source columns or role codes whose names mean sender and addressee. */
  private void swapRoles() {
    Set<ColumnId> columns = new LinkedHashSet<>();
    Set<Object> roles = new LinkedHashSet<>();
    rewriteRules(
        mapping,
        rule ->
            rewriteSelect(
                rule.select(),
                node -> {
                  if (node instanceof ColumnRef column) {
                    columns.add(resolveColumn(rule.select(), column));
                  }
                  return node;
                },
                leaf -> {
                  if (leaf instanceof Condition.Compare compare) {
                    roles.add(compare.value());
                  }
                  return leaf;
                }));
    for (ColumnId first : columns) {
      for (ColumnId second : columns) {
        Column sender = getSourceColumn(first);
        Column addressee = getSourceColumn(second);
        if (first.tableIndex() == second.tableIndex()
            && sender.local() == addressee.local()
            && sender.type() == addressee.type()
            && SENDER.matcher(sender.name()).matches()
            && ADDRESSEE.matcher(addressee.name()).matches()) {
          mutants.add(
              List.of(
                  swapSourceColumns(
                      mapping, first.tableIndex(), first.columnIndex(), second.columnIndex())));
        }
      }
    }
    for (Object first : roles) {
      for (Object second : roles.stream().filter(first.getClass()::isInstance).toList()) {
        if ((SENDER.matcher(first.toString()).matches()
                && ADDRESSEE.matcher(second.toString()).matches())
            || (first.equals(2L) && second.equals(77L))
            || (first.equals("creator") && second.equals("subject"))) {
          mutants.add(
              List.of(
                  rewriteRules(
                      mapping,
                      rule ->
                          rewriteSelect(
                              rule.select(),
                              node -> node,
                              leaf ->
                                  leaf
                                          instanceof
                                          Condition.Compare(var operand, var operator, var value)
                                      ? new Condition.Compare(
                                          operand,
                                          operator,
                                          value.equals(first)
                                              ? second
                                              : value.equals(second) ? first : value)
                                      : leaf))));
        }
      }
    }
  }

  private void swapColumns(Rule rule, boolean bothWays) {
    List<Column> columns =
        graph.getLayout(mapping.target()).tables().get(rule.targetTableIndex()).columns();
    int[] indexes =
        IntStream.range(0, columns.size())
            .filter(
                index ->
                    !graph
                            .getLayout(mapping.target())
                            .tables()
                            .get(rule.targetTableIndex())
                            .primaryKey()
                            .contains(index)
                        && columns.get(index).referencedTable() == null)
            .filter(
                index ->
                    rule.select().outputs().get(index) instanceof ColumnRef
                        || rule.select().outputs().get(index) instanceof Expression.Call)
            .toArray();
    Optional<Mapping> reverse =
        graph.mappings().values().stream()
            .filter(other -> other.source().equals(mapping.target()))
            .filter(other -> other.target().equals(mapping.source()))
            .findFirst();
    for (int first : indexes) {
      for (int second : indexes) {
        if (first >= second
            || columns.get(first).type() != columns.get(second).type()
            || (bothWays && reverse.isEmpty())) {
          continue;
        }
        Mapping mutant =
            rewriteRules(
                mapping,
                other -> {
                  List<Expression> outputs = new ArrayList<>(other.select().outputs());
                  if (other.targetTableIndex() == rule.targetTableIndex()) {
                    Collections.swap(outputs, first, second);
                  }
                  return new Select(
                      other.select().from(),
                      other.select().where(),
                      outputs,
                      other.select().storedOnly());
                });
        mutants.add(
            bothWays
                ? List.of(
                    mutant,
                    swapSourceColumns(reverse.get(), rule.targetTableIndex(), first, second))
                : List.of(mutant));
      }
    }
  }

  private static Mapping swapSourceColumns(Mapping original, int table, int first, int second) {
    return rewriteRules(
        original,
        rule ->
            rewriteSelect(
                rule.select(),
                node ->
                    node instanceof ColumnRef(int entry, int column)
                            && rule.select().from().get(entry).tableIndex() == table
                        ? new ColumnRef(
                            entry, column == first ? second : column == second ? first : column)
                        : node,
                leaf -> leaf));
  }

  private void changeCodes(Rule rule) {
    for (Expression output : rule.select().outputs()) {
      if (output
          instanceof
          Expression.Call(ValueFunction.CodeList(var codes, var otherwise), var arguments)) {
        for (int index = 0; index < codes.size(); index++) {
          for (ValueFunction.Code other : codes) {
            List<ValueFunction.Code> changed = new ArrayList<>(codes);
            changed.set(index, new ValueFunction.Code(codes.get(index).input(), other.output()));
            replaceExpression(
                rule,
                output,
                new Expression.Call(new ValueFunction.CodeList(changed, otherwise), arguments));
          }
        }
      }
    }
  }

  private void changeKeys(Rule rule) {
    for (Expression output : rule.select().outputs()) {
      if (output instanceof Expression.MakeKey(String label, var arguments)
          && arguments.size() == 1
          && arguments.getFirst() instanceof ColumnRef original) {
        Column expected = getSourceColumn(resolveColumn(rule.select(), original));
        for (int entry = 0; entry < rule.select().from().size(); entry++) {
          List<Column> columns =
              graph
                  .getLayout(mapping.source())
                  .tables()
                  .get(rule.select().from().get(entry).tableIndex())
                  .columns();
          for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).type() == expected.type()
                && columns.get(index).local() == expected.local()) {
              replaceExpression(
                  rule,
                  output,
                  new Expression.MakeKey(label, List.of(new ColumnRef(entry, index))));
            }
          }
        }
      }
    }
  }

  private void removeConditions(Rule rule, Predicate<Condition> isRemovable) {
    for (Condition removed :
        Conditions.listConjuncts(rule.select()).stream().filter(isRemovable).toList()) {
      replaceSelect(
          rule,
          rewriteSelect(
              rule.select(), node -> node, leaf -> leaf.equals(removed) ? Condition.TRUE : leaf));
    }
  }

  private void replaceExpression(Rule rule, Expression original, Expression replacement) {
    replaceSelect(
        rule,
        rewriteSelect(
            rule.select(), node -> node.equals(original) ? replacement : node, leaf -> leaf));
  }

  private void replaceSelect(Rule rule, Select select) {
    mutants.add(
        List.of(rewriteRules(mapping, other -> other.equals(rule) ? select : other.select())));
  }

  private Column getSourceColumn(ColumnId id) {
    return graph.getLayout(mapping.source()).getColumn(id);
  }

  private static ColumnId resolveColumn(Select select, ColumnRef column) {
    return new ColumnId(select.from().get(column.fromIndex()).tableIndex(), column.columnIndex());
  }

  private static Mapping rewriteRules(Mapping original, Function<Rule, Select> rewriting) {
    return new Mapping(
        original.name(),
        original.source(),
        original.target(),
        original.networkScope(),
        original.keyMode(),
        original.rules().stream()
            .map(
                rule ->
                    new Rule(
                        rule.targetTableIndex(),
                        rewriting.apply(rule),
                        rule.line(),
                        rule.explicitNullColumns()))
            .toList(),
        original.acceptedKinds());
  }

  private static Select rewriteSelect(
      Select select, UnaryOperator<Expression> onNode, UnaryOperator<Condition> onLeaf) {
    return new Select(
        select.from().stream()
            .map(
                from ->
                    new Select.From(
                        from.tableIndex(),
                        from.optional(),
                        rewriteCondition(from.on(), onNode, onLeaf)))
            .toList(),
        rewriteCondition(select.where(), onNode, onLeaf),
        rewriteExpressions(select.outputs(), onNode),
        select.storedOnly());
  }

  private static Condition rewriteCondition(
      Condition condition, UnaryOperator<Expression> onNode, UnaryOperator<Condition> onLeaf) {
    return Conditions.mapComparisons(
        condition,
        comparison ->
            onLeaf.apply(
                Conditions.mapOperands(
                    comparison,
                    operand -> rewriteExpressions(List.of(operand), onNode).getFirst())));
  }

  private static List<Expression> rewriteExpressions(
      List<Expression> expressions, UnaryOperator<Expression> onNode) {
    return expressions.stream()
        .map(
            expression ->
                onNode.apply(
                    switch (expression) {
                      case Expression.Call(var function, var arguments) ->
                          new Expression.Call(function, rewriteExpressions(arguments, onNode));
                      case Expression.MakeKey(var label, var arguments) ->
                          new Expression.MakeKey(label, rewriteExpressions(arguments, onNode));
                      default -> expression;
                    }))
        .toList();
  }
}
