package org.peerquery.logic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Atoms and constraints that must hold together, and the cells that each match yields. Immutable.
 *
 * <p>The planner reads about 50,000 conjunctions for one plan, so they are arrays, and the
 * constraints on plain variables need no objects. The getters return the backing arrays, which the
 * caller must not modify.
 */
public final class Conjunction {
  private final Atom[] atoms;
  private final int[] boundedVariables;
  private final Domain[] domains;
  private final Constraint[] otherConstraints;
  private final Output[] outputs;

  public Conjunction(
      List<Atom> atoms, List<? extends Constraint> constraints, List<Output> outputs) {
    this.atoms = atoms.toArray(new Atom[0]);
    this.outputs = outputs.toArray(new Output[0]);
    List<Constraint> others = new ArrayList<>(constraints);
    others.removeIf(
        constraint -> constraint instanceof Constraint.Member(Term.Variable _, Domain _));
    otherConstraints = others.toArray(new Constraint[0]);
    boundedVariables = new int[constraints.size() - otherConstraints.length];
    domains = new Domain[boundedVariables.length];
    int index = 0;
    for (Constraint constraint : constraints) {
      if (constraint instanceof Constraint.Member(Term.Variable variable, Domain domain)) {
        boundedVariables[index] = variable.index();
        domains[index++] = domain;
      }
    }
  }

  /**
   * Takes ownership of the arrays. {@code boundedVariables[i]} is a member of {@code domains[i]}.
   */
  public Conjunction(
      Atom[] atoms,
      int[] boundedVariables,
      Domain[] domains,
      Constraint[] otherConstraints,
      Output[] outputs) {
    this.atoms = atoms;
    this.boundedVariables = boundedVariables;
    this.domains = domains;
    this.otherConstraints = otherConstraints;
    this.outputs = outputs;
  }

  public List<Atom> atoms() {
    return List.of(atoms);
  }

  /** Returns all constraints, those on plain variables first. */
  public List<Constraint> constraints() {
    List<Constraint> constraints = new ArrayList<>();
    for (int index = 0; index < domains.length; index++) {
      constraints.add(
          new Constraint.Member(new Term.Variable(boundedVariables[index]), domains[index]));
    }
    Collections.addAll(constraints, otherConstraints);
    return Collections.unmodifiableList(constraints);
  }

  public List<Output> outputs() {
    return List.of(outputs);
  }

  public Atom[] getAtomArray() {
    return atoms;
  }

  public int[] getBoundedVariables() {
    return boundedVariables;
  }

  public Domain[] getDomains() {
    return domains;
  }

  public Constraint[] getOtherConstraints() {
    return otherConstraints;
  }

  public Output[] getOutputArray() {
    return outputs;
  }

  public Conjunction withOutputs(Output[] newOutputs) {
    return new Conjunction(atoms, boundedVariables, domains, otherConstraints, newOutputs);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Conjunction part
        && Arrays.equals(atoms, part.atoms)
        && Arrays.equals(boundedVariables, part.boundedVariables)
        && Arrays.equals(domains, part.domains)
        && Arrays.equals(otherConstraints, part.otherConstraints)
        && Arrays.equals(outputs, part.outputs);
  }

  @Override
  public int hashCode() {
    int hash = 31 * Arrays.hashCode(atoms) + Arrays.hashCode(boundedVariables);
    hash = 31 * (31 * hash + Arrays.hashCode(domains)) + Arrays.hashCode(otherConstraints);
    return 31 * hash + Arrays.hashCode(outputs);
  }

  @Override
  public String toString() {
    return atoms() + " where " + constraints() + " yields " + outputs();
  }
}
