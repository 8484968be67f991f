package org.peerquery.rewrite.containment;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Terms;
import org.peerquery.rewrite.term.Variables;
import org.peerquery.rewrite.term.WorkMeter;

/**
 * Searches for a map from a conjunction's variables to those of {@link Premises} under which each
 * atom is a premise and each constraint is implied. The problem is NP-complete, so the search gives
 * up after a fixed amount of work; every caller treats that as the safe answer.
 *
 * <p>It uses conflict-directed backjumping, since goals are mostly trees: a failure in one branch
 * must not retry the choices of all the others.
 */
final class Homomorphism {
  private static final int WORK_LIMIT = 5_000;
  private static final long ALL_DEPTHS = -1;

  private final Premises premises;
  private final WorkMeter meter;

  /** One more than the image of each variable, so that 0 marks an unmapped one. */
  private int[] images = new int[0];

  private @Nullable Domain[] pendingDomains = new Domain[0];
  private int[] mappedVariables = new int[0];

  /** For each mapped variable, the bit of the depth that mapped it. */
  private long[] depthBits = new long[0];

  /**
   * The bits of the depths whose choices caused the last failure. A surplus bit only costs work.
   */
  private long conflicts;

  private long currentDepthBit;
  private int mappedCount;
  private long workLimit;

  Homomorphism(Premises premises, WorkMeter meter) {
    this.premises = premises;
    this.meter = meter;
  }

  /** Prepares the empty map for {@code variableCount} variables. */
  void resetImages(int variableCount) {
    undoMappings(0);
    resetWorkLimit();
    if (variableCount > images.length) {
      images = new int[2 * variableCount];
      pendingDomains = new Domain[2 * variableCount];
      mappedVariables = new int[2 * variableCount];
      depthBits = new long[2 * variableCount];
    }
  }

  void resetWorkLimit() {
    workLimit = meter.getSpentWork() + WORK_LIMIT;
  }

  /** Counts one step, and returns whether the work limit allows it. */
  boolean spendWork() {
    return meter.spendWork() <= workLimit;
  }

  int getMark() {
    return mappedCount;
  }

  void undoMappings(int mark) {
    while (mappedCount > mark) {
      images[mappedVariables[--mappedCount]] = 0;
    }
  }

  /** Returns the image of {@code variable}, which is the variable itself if it is unmapped. */
  int getImage(int variable) {
    return images[variable] == 0 ? variable : images[variable] - 1;
  }

  /** Maps {@code variable} to {@code image}, unless it has another image or a stricter domain. */
  boolean mapVariable(int variable, int image) {
    if (images[variable] != 0) {
      return images[variable] == image + 1;
    }
    Domain domain = pendingDomains[variable];
    if (domain != null && !premises.impliesDomain(image, domain)) {
      return false;
    }
    images[variable] = image + 1;
    depthBits[variable] = currentDepthBit;
    mappedVariables[mappedCount++] = variable;
    return true;
  }

  /** Returns whether the map extends to {@code source} so that {@code acceptance} holds. */
  boolean findExtension(Conjunction source, BooleanSupplier acceptance) {
    boolean found =
        requireDomains(source) && mapAtoms(source, source.getAtomArray().clone(), 0, acceptance);
    releaseDomains(source);
    return found;
  }

  /** Checks the domains of mapped variables now, and the others when they get an image. */
  boolean requireDomains(Conjunction source) {
    int[] variables = source.getBoundedVariables();
    for (int index = 0; index < variables.length; index++) {
      if (images[variables[index]] == 0) {
        pendingDomains[variables[index]] = source.getDomains()[index];
      } else if (!premises.impliesDomain(
          images[variables[index]] - 1, source.getDomains()[index])) {
        return false;
      }
    }
    return true;
  }

  void releaseDomains(Conjunction source) {
    for (int variable : source.getBoundedVariables()) {
      if (images[variable] == 0) {
        pendingDomains[variable] = null;
      }
    }
  }

  /**
   * Returns whether {@code atoms[0]} maps to a premise, along with each other atom that shares a
   * moved variable. The rest of {@code atoms} are premises themselves, and stay where they are.
   */
  boolean findRetraction(Conjunction source, Atom[] atoms) {
    return mapAtom(source, atoms, 0, null);
  }

  /** Maps {@code atoms} from {@code depth} on. A null {@code acceptance} asks for a retraction. */
  private boolean mapAtoms(
      Conjunction source, Atom[] atoms, int depth, @Nullable BooleanSupplier acceptance) {
    int next = acceptance == null ? findMovedAtom(atoms, depth) : findMostMappedAtom(atoms, depth);
    if (next == atoms.length) {
      if (!impliesCallConstraints(source)) {
        return false;
      }
      boolean isAccepted = acceptance == null || acceptance.getAsBoolean();
      conflicts = ALL_DEPTHS;
      return isAccepted;
    }
    Atom atom = atoms[next];
    atoms[next] = atoms[depth];
    atoms[depth] = atom;
    return mapAtom(source, atoms, depth, acceptance);
  }

  private boolean mapAtom(
      Conjunction source, Atom[] atoms, int depth, @Nullable BooleanSupplier acceptance) {
    Atom atom = atoms[depth];
    int mark = mappedCount;
    // Depths 64 apart share a bit, which therefore is never cleared.
    long depthBit = 1L << (depth % Long.SIZE);
    long causes = 0;
    for (int index = 0; index < premises.getAtomCount(); index++) {
      Atom target = premises.getAtom(index);
      if (target != null
          && target.getTableIndex() == atom.getTableIndex()
          && (target.isStoredOnly() || !atom.isStoredOnly())) {
        if (!spendWork()) {
          conflicts = 0;
          return false;
        }
        currentDepthBit = depthBit;
        boolean matches = mapColumns(atom, target, index);
        boolean found = matches && mapAtoms(source, atoms, depth + 1, acceptance);
        undoMappings(mark);
        if (found || (matches && (conflicts & depthBit) == 0)) {
          return found;
        }
        causes |= matches ? conflicts : 0;
      }
    }
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      causes |= variable != Atom.UNUSED && images[variable] != 0 ? depthBits[variable] : 0;
    }
    conflicts = causes;
    return false;
  }

  private boolean mapColumns(Atom atom, Atom target, int targetIndex) {
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      if (variable != Atom.UNUSED) {
        int image = target.getVariable(column);
        if (!mapVariable(
            variable,
            image != Atom.UNUSED ? image : Premises.getUnusedVariable(targetIndex, column))) {
          return false;
        }
      }
    }
    return true;
  }

  private int findMostMappedAtom(Atom[] atoms, int first) {
    int best = first;
    int bestCount = 0;
    for (int index = first;
        index < atoms.length && first < atoms.length - 1 && bestCount < 2;
        index++) {
      int count = 0;
      for (int column = 0; column < atoms[index].getWidth(); column++) {
        int variable = atoms[index].getVariable(column);
        count += variable != Atom.UNUSED && images[variable] != 0 ? 1 : 0;
      }
      if (count > bestCount) {
        best = index;
        bestCount = count;
      }
    }
    return best;
  }

  private int findMovedAtom(Atom[] atoms, int first) {
    for (int index = first; index < atoms.length; index++) {
      for (int column = 0; column < atoms[index].getWidth(); column++) {
        int variable = atoms[index].getVariable(column);
        if (variable != Atom.UNUSED && getImage(variable) != variable) {
          return index;
        }
      }
    }
    return atoms.length;
  }

  private boolean impliesCallConstraints(Conjunction source) {
    for (Constraint constraint : source.getOtherConstraints()) {
      if (!spendWork()
          || !premises.impliesConstraint(Variables.renameConstraint(constraint, this::getImage))) {
        conflicts = 0;
        Terms.visitVariables(
            constraint,
            variable -> conflicts |= images[variable] == 0 ? ALL_DEPTHS : depthBits[variable]);
        return false;
      }
    }
    return true;
  }
}
