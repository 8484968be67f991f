package org.peerquery.logic;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cell of one result column: {@code term} if all {@code guards} hold, and otherwise NULL. */
public final class Output {
  public static final int COMPUTED = -1;

  private final int column;
  private final Term term;
  private final List<Constraint.Member> guards;
  private final int copiedVariable;

  public Output(int column, Term term, List<Constraint.Member> guards) {
    this.column = column;
    this.term = term;
    this.guards = List.copyOf(guards);
    copiedVariable =
        guards.isEmpty() && term instanceof Term.Variable variable ? variable.index() : COMPUTED;
  }

  /** Creates the output that copies {@code variable}. */
  public Output(int column, Term.Variable variable) {
    this.column = column;
    term = variable;
    guards = List.of();
    copiedVariable = variable.index();
  }

  public int column() {
    return column;
  }

  public Term term() {
    return term;
  }

  public List<Constraint.Member> guards() {
    return guards;
  }

  /** Returns the variable that this output copies unconditionally, or {@link #COMPUTED}. */
  public int getCopiedVariable() {
    return copiedVariable;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Output output
        && column == output.column
        && term.equals(output.term)
        && guards.equals(output.guards);
  }

  @Override
  public int hashCode() {
    return 31 * (31 * column + term.hashCode()) + guards.hashCode();
  }

  @Override
  public String toString() {
    return column + ":" + term + (guards.isEmpty() ? "" : " if " + guards);
  }
}
