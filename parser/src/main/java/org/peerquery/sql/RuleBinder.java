package org.peerquery.sql;

import static org.peerquery.sql.SqlErrors.createInvalid;
import static org.peerquery.sql.SqlErrors.quoteExcerpt;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyCompiler;
import org.peerquery.keys.KeyedLayout;
import org.peerquery.model.Column;
import org.peerquery.model.Expression;
import org.peerquery.model.Layout;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.Table;
import org.peerquery.model.ValueFunction;

/** Binds the rules of one mapping, and checks that they use each key label consistently. */
final class RuleBinder {
  private record LabelUse(List<String> argumentKinds, int line) {}

  private final MappingParser.Endpoints endpoints;
  private final Layout sourceLayout;
  private final Layout targetLayout;

  /** The source layout under network scope, where a join can gain an OR, and otherwise null. */
  private final @Nullable KeyedLayout unionLayout;

  private final Map<String, LabelUse> firstLabelUses = new HashMap<>();

  RuleBinder(
      MappingParser.Endpoints endpoints,
      Layout sourceLayout,
      Layout targetLayout,
      boolean networkScope) {
    unionLayout = networkScope ? KeyedLayout.of(sourceLayout) : null;
    this.endpoints = endpoints;
    this.sourceLayout = sourceLayout;
    this.targetLayout = targetLayout;
  }

  /** Binds one branch of an {@code INSERT}. Empty {@code columnNames} stand for all columns. */
  Rule bindRule(
      SelectSyntax.TableName targetName,
      List<Syntax.ColumnName> columnNames,
      SelectSyntax.Branch branch,
      int line) {
    int tableIndex = Scope.findTableIndex(targetName, endpoints.target(), targetLayout);
    Table table = targetLayout.tables().get(tableIndex);
    List<Integer> columnIndexes = resolveTargetColumns(table, columnNames);
    BranchBinder binder =
        new BranchBinder(branch, endpoints.source(), sourceLayout, List.of(), /* isQuery= */ false);
    int valueCount =
        branch.items().stream()
            .mapToInt(
                item ->
                    item.expression() instanceof Syntax.Star star
                        ? binder.getScope().expandStar(star).size()
                        : 1)
            .sum();
    if (valueCount != columnIndexes.size()) {
      throw createInvalid(
          branch.line(),
          "INSERT INTO "
              + endpoints.target()
              + "."
              + table.name()
              + " has "
              + columnIndexes.size()
              + " columns, but SELECT has "
              + valueCount
              + " values; list one column for each value");
    }
    List<Expression> outputs =
        new ArrayList<>(Collections.nCopies(table.columns().size(), new Expression.Literal(null)));
    Iterator<Integer> remaining = columnIndexes.iterator();
    for (SelectSyntax.Item item : branch.items()) {
      if (item.expression() instanceof Syntax.Star star) {
        for (Operand value : binder.getScope().expandStar(star)) {
          int columnIndex = remaining.next();
          outputs.set(columnIndex, assignValue(value, table, table.columns().get(columnIndex)));
        }
      } else {
        int columnIndex = remaining.next();
        Column column = table.columns().get(columnIndex);
        outputs.set(
            columnIndex,
            item.expression() instanceof Syntax.Call call && call.name().equals("MAKE_KEY")
                ? bindKey(call, binder)
                : assignValue(
                    binder.getExpressionBinder().bindValue(item.expression(), column.type()),
                    table,
                    column));
      }
    }
    Select select = binder.createSelect(outputs);
    Disjuncts.checkLimit(
        unionLayout == null ? select : KeyCompiler.compileQuery(select, unionLayout), line);
    Set<Integer> explicitNullColumns = new HashSet<>(columnIndexes);
    explicitNullColumns.removeIf(index -> !outputs.get(index).equals(Expression.NULL));
    return new Rule(tableIndex, select, line, explicitNullColumns);
  }

  private static List<Integer> resolveTargetColumns(Table table, List<Syntax.ColumnName> names) {
    if (names.isEmpty()) {
      return IntStream.range(0, table.columns().size()).boxed().toList();
    }
    Set<Integer> indexes = new LinkedHashSet<>();
    for (Syntax.ColumnName name : names) {
      if (name.table() != null
          || !indexes.add(Scope.findColumnIndex(name.column(), table, name.line()))) {
        throw createInvalid(
            name.line(),
            "the target column "
                + quoteExcerpt(name.column().text())
                + " is qualified or repeated; list each column once, by its name alone");
      }
    }
    return List.copyOf(indexes);
  }

  private Expression assignValue(Operand value, Table table, Column column) {
    String targetName = endpoints.target() + "." + table.name() + "." + column.name();
    if (value.local()) {
      throw createInvalid(
          value.line(),
          "the local column "
              + value.name()
              + " of "
              + endpoints.source()
              + " cannot be copied to "
              + targetName
              + ", because a surrogate key means nothing outside its database; write MAKE_KEY('label', "
              + value.name()
              + "), or list the column under 'shared' in peer.yaml if all peers use the same values");
    }
    boolean isCode =
        value.isConstant()
            || (value.expression() instanceof Expression.Call call
                && call.function() instanceof ValueFunction.CodeList);
    boolean referencesCodeTable = targetLayout.referencesCodeTable(column);
    if (column.local() && !value.isNull() && !(isCode && referencesCodeTable)) {
      throw createInvalid(
          value.line(),
          "the local column "
              + targetName
              + (referencesCodeTable
                  ? " accepts only MAKE_KEY, a literal or CASE, not "
                  : " accepts only MAKE_KEY, not ")
              + value.name()
              + "; write MAKE_KEY('label', ...), or list the column under 'shared' in peer.yaml if all peers use the same values");
    }
    return value.convertTo(column.type(), targetName);
  }

  private Expression bindKey(Syntax.Call call, BranchBinder binder) {
    if (call.arguments().isEmpty()
        || !(call.arguments().getFirst() instanceof Syntax.Constant(String label, var _, var _))) {
      throw createInvalid(
          call.line(),
          "MAKE_KEY needs a text literal as its label; write MAKE_KEY('label', column, ...)");
    }
    List<Expression> arguments = new ArrayList<>();
    List<String> kinds = new ArrayList<>();
    for (Syntax argument : call.arguments().subList(1, call.arguments().size())) {
      if (argument instanceof Syntax.Star(Identifier alias, int line) && alias != null) {
        int fromIndex = binder.getScope().findFromIndex(alias, line);
        arguments.add(new Expression.WholeRow(fromIndex));
        kinds.add("row of " + binder.getScope().getTable(fromIndex).name());
      } else {
        Operand operand = binder.getExpressionBinder().bindValue(argument);
        if (operand.isNull()) {
          return operand.expression();
        }
        arguments.add(operand.expression());
        kinds.add((operand.local() ? "local " : "shared ") + operand.type().getWireName());
      }
    }
    LabelUse first = firstLabelUses.computeIfAbsent(label, _ -> new LabelUse(kinds, call.line()));
    if (!first.argumentKinds().equals(kinds)) {
      throw createInvalid(
          call.line(),
          "MAKE_KEY label "
              + quoteExcerpt(label)
              + " takes ("
              + String.join(", ", kinds)
              + ") here, but ("
              + String.join(", ", first.argumentKinds())
              + ") on line "
              + first.line()
              + "; pass the same kinds of arguments, or use another label");
    }
    return new Expression.MakeKey(label, arguments);
  }
}
