package org.peerquery.storage.operator;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;

/**
 * The plan of one {@link Conjunction}.
 *
 * @param entry what depends on none of its atoms
 * @param constantDomains the domain of each variable that its constraints imply
 */
@SuppressWarnings("ArrayRecordComponent") // Plans are never compared or modified.
record JoinSequence(Projection entry, List<Step> steps, @Nullable Domain[] constantDomains) {
  /**
   * The join with one more atom.
   *
   * @param repeatedColumns the columns whose variable occurs again in a later column
   * @param rowConstraints the constraints on the atom's variables alone
   * @param retainedVariables the atom's variables that matter once those constraints hold
   * @param existential whether nothing later depends on which row matched
   */
  record Step(
      Atom atom,
      List<JoinKey> keys,
      int[] repeatedColumns,
      List<Constraint> rowConstraints,
      int[] retainedVariables,
      boolean existential,
      Projection projection) {}

  /** An equality between a term over the earlier variables and one over the atom's. */
  record JoinKey(Term bindingTerm, Term rowTerm) {}

  /** What a step can test and output for the first time, and the variables that it then drops. */
  record Projection(List<Constraint> constraints, List<Output> outputs, int[] droppedVariables) {}
}
