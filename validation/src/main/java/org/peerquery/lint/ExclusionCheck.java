package org.peerquery.lint;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Select;
import org.peerquery.model.ValueFunction;

/** Finds the parts of a rule that no row of another peer can satisfy. */
final class ExclusionCheck {
  record Exclusion(Finding.Kind kind, String problem) {}

  private final Select select;
  private final String peer;
  private final Layout layout;
  private final BitSet filledTables;
  private final Set<Exclusion> exclusions = new LinkedHashSet<>();

  private ExclusionCheck(Select select, String peer, Layout layout, BitSet filledTables) {
    this.select = select;
    this.peer = peer;
    this.layout = layout;
    this.filledTables = filledTables;
  }

  /**
   * Checks {@code select}, which reads the layout of {@code peer}.
   *
   * @param filledTables the tables that incoming mappings write
   * @param joinsAcrossPeers whether a join on shared columns can combine the rows of two peers
   */
  static Set<Exclusion> findExclusions(
      Select select, String peer, Layout layout, BitSet filledTables, boolean joinsAcrossPeers) {
    ExclusionCheck check = new ExclusionCheck(select, peer, layout, filledTables);
    if (!select.storedOnly() && !filledTables.isEmpty()) {
      Selects.visitComparisons(select.where(), check::checkComparison);
      select.from().forEach(from -> Selects.visitComparisons(from.on(), check::checkComparison));
      select
          .outputs()
          .forEach(output -> Expressions.streamNodes(output).forEach(check::checkCodeList));
      for (Condition conjunct : Selects.listRequiredConjuncts(select)) {
        if (conjunct instanceof Condition.Equal(ColumnRef left, ColumnRef right)
            && (!joinsAcrossPeers || Selects.getColumn(select, layout, left).local())) {
          check.checkLookup(left, right);
          check.checkLookup(right, left);
        }
      }
    }
    return check.exclusions;
  }

  private boolean isFilled(ColumnRef column) {
    return filledTables.get(select.from().get(column.fromIndex()).tableIndex());
  }

  private void checkComparison(Condition comparison) {
    boolean acceptsKeys =
        comparison instanceof Condition.Equal || comparison instanceof Condition.NotNull;
    for (Expression operand : Conditions.listOperands(comparison)) {
      if (!(acceptsKeys && operand instanceof ColumnRef)) {
        Expressions.listColumns(List.of(operand))
            .forEach(
                column ->
                    checkLocalColumn(column, "no row of another peer satisfies the condition"));
      }
    }
  }

  private void checkCodeList(Expression expression) {
    if (expression instanceof Expression.Call(ValueFunction.CodeList _, List<Expression> arguments)
        && arguments.getFirst() instanceof ColumnRef column) {
      checkLocalColumn(column, "the CASE gives NULL for every row of another peer");
    }
  }

  private void checkLocalColumn(ColumnRef column, String effect) {
    if (isFilled(column)
        && Selects.getColumn(select, layout, column).local()
        && !holdsCodes(column)) {
      exclusions.add(
          new Exclusion(
              Finding.Kind.LOCAL_COMPARISON,
              "the local column "
                  + peer
                  + "."
                  + Selects.formatColumn(select, layout, column)
                  + " is compared with a literal, but holds a key in rows that arrive through mappings, so "
                  + effect
                  + "; compare a shared column, such as a code or name, or, if its values are fixed codes, list the table that it references under 'code_tables' in peer.yaml"));
    }
  }

  private boolean isInCodeTable(ColumnRef column) {
    return Selects.getTable(select, layout, column.fromIndex()).isCodeTable();
  }

  private boolean holdsCodes(ColumnRef column) {
    return isInCodeTable(column)
        || layout.referencesCodeTable(Selects.getColumn(select, layout, column));
  }

  private void checkLookup(ColumnRef lookup, ColumnRef other) {
    if (!isFilled(lookup)
        && !isInCodeTable(lookup)
        && isFilled(other)
        && Selects.isLookupSide(select, layout, lookup, other)) {
      String table = peer + "." + Selects.getTable(select, layout, lookup.fromIndex()).name();
      exclusions.add(
          new Exclusion(
              Finding.Kind.UNFILLED_LOOKUP,
              "no incoming mapping fills "
                  + table
                  + ", so the join on "
                  + Selects.formatColumn(select, layout, other)
                  + " drops every row of another peer; use LEFT JOIN, list a small lookup table under 'code_tables' in peer.yaml, or add a rule for "
                  + table
                  + " to the incoming mappings"
                  + (Selects.getColumn(select, layout, lookup).local()
                      ? ""
                      : ", or begin the mapping with SET JOIN SCOPE NETWORK")));
    }
  }
}
