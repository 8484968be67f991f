package org.peerquery.sql;

import static org.peerquery.sql.SqlErrors.createInvalid;

import java.util.ArrayList;
import java.util.List;
import org.peerquery.model.Condition;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Hierarchies;
import org.peerquery.model.Layout;
import org.peerquery.model.Select;
import org.peerquery.model.Table;

/** Binds each {@code WITHIN} of one branch to a join with the pairs of its {@link Hierarchies}. */
final class HierarchyBinder {
  private final Layout layout;
  private final ExpressionBinder expressions;
  private final List<Syntax.Call> calls = new ArrayList<>();

  HierarchyBinder(Layout layout, ExpressionBinder expressions) {
    this.layout = layout;
    this.expressions = expressions;
  }

  /** Returns {@code condition} with TRUE for each conjunct that is a {@code WITHIN}. */
  Syntax extractCalls(Syntax condition) {
    if (condition instanceof Syntax.Call call && call.name().equals("WITHIN")) {
      calls.add(call);
      return new Syntax.Call("AND", List.of(), call.line());
    }
    return condition instanceof Syntax.Call call && call.name().equals("AND")
        ? new Syntax.Call(
            "AND", call.arguments().stream().map(this::extractCalls).toList(), call.line())
        : condition;
  }

  /** Appends a table for each extracted call to {@code from}, which has all the other tables. */
  void addJoins(List<Select.From> from) {
    for (Syntax.Call call : calls) {
      expressions.requireQuery(
          "WITHIN", call.line(), "a rule reads and fills the table NAME_ancestor");
      call.requireArgumentCount(2, "(alias, alias)");
      int rowIndex = findFromIndex(call.arguments().getFirst());
      int ancestorIndex = findFromIndex(call.arguments().getLast());
      if (from.get(rowIndex).tableIndex() != from.get(ancestorIndex).tableIndex()) {
        throw createInvalid(
            call.line(),
            "WITHIN names two different tables; list one table twice in FROM, under two aliases");
      }
      Table table = expressions.getScope().getTable(rowIndex);
      Hierarchies.Closure closure = Hierarchies.findClosure(layout, table);
      if (closure == null) {
        throw createInvalid(
            call.line(),
            "table '%1$s' has no hierarchy; declare it in peer.yaml, as in hierarchies: {%1$s: parent_id}"
                .formatted(table.name()));
      }
      if (from.size() >= SqlLimits.MAX_TABLES) {
        throw SqlErrors.createLimitExceeded(
            call.line(),
            "the number of tables and WITHIN conditions",
            SqlLimits.MAX_TABLES,
            "use fewer");
      }
      int key = closure.key().columnIndex();
      Condition on =
          new Condition.And(
              List.of(
                  new Condition.Equal(
                      new ColumnRef(from.size(), closure.row().columnIndex()),
                      new ColumnRef(rowIndex, key)),
                  new Condition.Equal(
                      new ColumnRef(from.size(), closure.ancestor().columnIndex()),
                      new ColumnRef(ancestorIndex, key))));
      from.add(new Select.From(closure.row().tableIndex(), false, on));
    }
  }

  private int findFromIndex(Syntax argument) {
    if (!(argument instanceof Syntax.ColumnName alias) || alias.table() != null) {
      throw createInvalid(
          argument.line(),
          "WITHIN takes two names or aliases of tables in FROM; write WITHIN(u, f)");
    }
    return expressions.getScope().findFromIndex(alias.column(), alias.line());
  }
}
