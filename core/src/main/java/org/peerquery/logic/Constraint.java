package org.peerquery.logic;

/** A condition on terms. NULL satisfies no constraint. */
public sealed interface Constraint {
  record Member(Term term, Domain domain) implements Constraint {}

  /** An equality of values in which at least one side is a function call. */
  record Equal(Term left, Term right) implements Constraint {}
}
