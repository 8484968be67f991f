package org.peerquery.sql;

import static org.peerquery.sql.SqlErrors.createInvalid;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Condition;
import org.peerquery.model.Expression;
import org.peerquery.model.Layout;
import org.peerquery.model.Select;

/** Binds the {@code FROM} and {@code WHERE} clauses of one branch of a query or rule. */
final class BranchBinder {
  private final Scope scope = new Scope();
  private final ExpressionBinder expressions;
  private final List<Select.From> from = new ArrayList<>();
  private final Condition where;
  private final boolean storedOnly;

  BranchBinder(
      SelectSyntax.Branch branch,
      String peer,
      Layout layout,
      List<@Nullable Object> parameters,
      boolean isQuery) {
    expressions = new ExpressionBinder(scope, parameters, isQuery);
    if (!branch.groupBy().isEmpty()) {
      expressions.requireQuery("GROUP BY", branch.line(), "use a view in peer.yaml");
    }
    ConditionBinder conditions = new ConditionBinder(expressions);
    HierarchyBinder hierarchies = new HierarchyBinder(layout, expressions);
    for (SelectSyntax.Source source : branch.from()) {
      SelectSyntax.TableName name = source.table();
      Identifier qualifier = name.peer();
      if (qualifier != null && !qualifier.toPeerName().equals(peer)) {
        throw createInvalid(
            name.line(),
            "table '"
                + qualifier.text()
                + "."
                + name.name().text()
                + "' is not a table of peer '"
                + peer
                + "'; read only that peer's tables, which other peers reach through mappings");
      }
      int tableIndex = Scope.findTableIndex(name, peer, layout);
      scope.addTable(
          Objects.requireNonNullElse(source.alias(), name.name()),
          layout.tables().get(tableIndex),
          name.line());
      Syntax on = source.on();
      from.add(
          new Select.From(
              tableIndex,
              source.optional(),
              on == null
                  ? Condition.TRUE
                  : conditions.bindCondition(
                      source.optional() ? on : hierarchies.extractCalls(on))));
    }
    Syntax filter = branch.where();
    where =
        filter == null
            ? Condition.TRUE
            : conditions.bindCondition(hierarchies.extractCalls(filter));
    hierarchies.addJoins(from);
    storedOnly = branch.storedOnly();
  }

  Scope getScope() {
    return scope;
  }

  ExpressionBinder getExpressionBinder() {
    return expressions;
  }

  Select createSelect(List<Expression> outputs) {
    return SearchJoins.addJoinRecords(new Select(from, where, outputs, storedOnly), scope);
  }
}
