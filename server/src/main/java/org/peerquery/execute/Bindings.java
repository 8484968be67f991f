package org.peerquery.execute;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.Row;
import org.peerquery.rewrite.JoinPlan.Component;

/** Operations on the value or NULL of each variable of a join, and on what reads them. */
final class Bindings {
  private Bindings() {}

  /** Returns the variable of each column, or its bitwise complement if an earlier column has it. */
  static int[] encodeVariables(Component component) {
    List<Integer> variables = component.variables();
    int[] codes = new int[variables.size()];
    for (int column = 0; column < codes.length; column++) {
      int variable = variables.get(column);
      codes[column] = variables.indexOf(variable) < column ? ~variable : variable;
    }
    return codes;
  }

  /**
   * Assigns the cells of {@code row} to their variables, and returns whether repeated variables
   * agree.
   */
  static boolean bindRow(int[] variableCodes, Row row, @Nullable Object[] values) {
    for (int column = 0; column < variableCodes.length; column++) {
      Object cell = row.get(column);
      int code = variableCodes[column];
      if (code >= 0) {
        values[code] = cell;
      } else if (cell == null || !cell.equals(values[~code])) {
        return false;
      }
    }
    return true;
  }

  /** Removes and returns the constraints that read only {@code variables}. */
  static List<Constraint> removeDecidable(List<Constraint> constraints, BitSet variables) {
    List<Constraint> decidable = new ArrayList<>();
    for (Iterator<Constraint> iterator = constraints.iterator(); iterator.hasNext(); ) {
      Constraint constraint = iterator.next();
      BitSet unbound = new BitSet();
      Terms.visitVariables(constraint, unbound::set);
      unbound.andNot(variables);
      if (unbound.isEmpty()) {
        decidable.add(constraint);
        iterator.remove();
      }
    }
    return decidable;
  }

  static boolean readsOnly(Term term, BitSet variables) {
    BitSet outside = new BitSet();
    Terms.visitVariables(term, outside::set);
    outside.andNot(variables);
    return outside.isEmpty();
  }

  static boolean testConstraints(List<Constraint> constraints, @Nullable Object[] values) {
    for (Constraint constraint : constraints) {
      if (!Terms.testConstraint(constraint, values)) {
        return false;
      }
    }
    return true;
  }

  /** Returns null if a term is NULL, which joins with nothing. */
  static @Nullable List<Object> evaluateKey(List<Term> terms, @Nullable Object[] values) {
    if (terms.isEmpty()) {
      return List.of();
    }
    List<Object> key = new ArrayList<>(terms.size());
    for (Term term : terms) {
      Object value = Terms.evaluateTerm(term, values);
      if (value == null) {
        return null;
      }
      key.add(value);
    }
    return key;
  }

  static Row keepVariables(@Nullable Object[] values, BitSet variables) {
    @Nullable Object[] kept = new Object[values.length];
    for (int variable = variables.nextSetBit(0);
        variable >= 0;
        variable = variables.nextSetBit(variable + 1)) {
      kept[variable] = values[variable];
    }
    return new Row(kept);
  }
}
