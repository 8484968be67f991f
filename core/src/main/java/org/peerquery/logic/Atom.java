package org.peerquery.logic;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A row of one table, with a variable for each column that matters. Immutable. */
public final class Atom {
  public static final int UNUSED = -1;

  private final int tableIndex;
  private final int[] variables;
  private final boolean storedOnly;

  /** Takes ownership of {@code variables}, which holds a variable or {@link #UNUSED} by column. */
  public Atom(int tableIndex, int[] variables, boolean storedOnly) {
    this.tableIndex = tableIndex;
    this.variables = variables;
    this.storedOnly = storedOnly;
  }

  public int getTableIndex() {
    return tableIndex;
  }

  /** Returns the number of leading columns beyond which every column is unused. */
  public int getWidth() {
    return variables.length;
  }

  public int getVariable(int column) {
    return column < variables.length ? variables[column] : UNUSED;
  }

  /** Returns the first column that binds {@code variable}, or -1. None binds {@link #UNUSED}. */
  public int findColumn(int variable) {
    for (int column = 0; variable != UNUSED && column < variables.length; column++) {
      if (variables[column] == variable) {
        return column;
      }
    }
    return -1;
  }

  /** Returns whether only a stored row matches. Evaluation on a database can ignore this. */
  public boolean isStoredOnly() {
    return storedOnly;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Atom atom
        && tableIndex == atom.tableIndex
        && storedOnly == atom.storedOnly
        && Arrays.equals(variables, atom.variables);
  }

  @Override
  public int hashCode() {
    return 31 * tableIndex + Arrays.hashCode(variables);
  }

  @Override
  public String toString() {
    return (storedOnly ? "only t" : "t") + tableIndex + Arrays.toString(variables);
  }
}
