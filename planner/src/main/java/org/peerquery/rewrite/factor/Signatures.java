package org.peerquery.rewrite.factor;

import java.util.BitSet;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Terms;
import org.peerquery.rewrite.term.Goals;

/**
 * Bit sets that tell which factors can satisfy which conditions of another. They only choose the
 * premises of a containment test, so a collision costs time and a miss costs a goal.
 *
 * <p>A bit stands for a table, for a literal in one column of a table, for a filter on a column of
 * the anchor, or for a column of the anchor that is not NULL.
 */
final class Signatures {
  private static final int TABLE_BIT_COUNT = 12;
  private static final int LITERAL_BIT_COUNT = 20;
  private static final int COLUMN_BIT_COUNT = 16;
  private static final int FIRST_FILTER_BIT = TABLE_BIT_COUNT + LITERAL_BIT_COUNT;
  private static final int FIRST_NOT_NULL_BIT = FIRST_FILTER_BIT + COLUMN_BIT_COUNT;

  /** One premise suffices for each of these bits. */
  static final long NOT_NULL_BITS = -1L << FIRST_NOT_NULL_BIT;

  static final long ANCHOR_BITS = -1L << FIRST_FILTER_BIT;

  static final long FILTER_BITS = ANCHOR_BITS & ~NOT_NULL_BITS;

  private Signatures() {}

  /** Returns what the required part of {@code goal} guarantees. */
  @SuppressWarnings("ReferenceEquality") // The anchor is one of the atoms.
  static long signGuarantees(Goal goal, @Nullable Atom anchor) {
    Conjunction part = goal.required();
    long signature = anchor == null ? 0 : signAnchor(anchor, part);
    for (Atom atom : part.getAtomArray()) {
      signature |= atom == anchor ? 0 : signTable(atom) | signLiterals(atom, part);
    }
    return signature;
  }

  /** Returns the guarantees that could satisfy a condition in any part of {@code goal}. */
  @SuppressWarnings("ReferenceEquality") // The anchor is one of the atoms.
  static long signConditions(Goal goal, @Nullable Atom anchor) {
    long signature = 0;
    for (Conjunction part : Goals.listParts(goal)) {
      signature |= anchor == null ? 0 : signAnchor(anchor, part);
      for (Atom atom : part.getAtomArray()) {
        if (atom != anchor) {
          long literals = signLiterals(atom, part);
          signature |= literals == 0 ? signTable(atom) : literals;
          // A second row of the anchor's table can be the anchor itself.
          if (anchor != null && atom.getTableIndex() == anchor.getTableIndex()) {
            signature |= signColumns(atom, atom.getWidth(), part);
          }
        }
      }
    }
    return signature;
  }

  /** Only a stored row satisfies a stored-only anchor, which is a condition too. */
  private static long signAnchor(Atom anchor, Conjunction part) {
    return signColumns(anchor, anchor.getWidth() - 1, part) | (anchor.isStoredOnly() ? 1 : 0);
  }

  private static long signColumns(Atom atom, int columnCount, Conjunction part) {
    long signature = 0;
    for (int column = 0; column < columnCount; column++) {
      Domain domain = Goals.findDomain(part, atom.getVariable(column));
      if (domain != null) {
        signature |= 1L << (FIRST_NOT_NULL_BIT + column % COLUMN_BIT_COUNT);
        boolean isFilter =
            !domain.containsAll(Domain.NOT_NULL) || isConstrained(atom, column, part);
        signature |= isFilter ? 1L << (FIRST_FILTER_BIT + column % COLUMN_BIT_COUNT) : 0;
      }
    }
    return signature;
  }

  /** Returns whether the column is in a constraint on a call, or equals another of its row. */
  private static boolean isConstrained(Atom atom, int column, Conjunction part) {
    BitSet variables = new BitSet();
    for (Constraint constraint : part.getOtherConstraints()) {
      Terms.visitVariables(constraint, variables::set);
    }
    int variable = atom.getVariable(column);
    return variables.get(variable)
        || IntStream.range(0, atom.getWidth())
            .anyMatch(other -> other != column && atom.getVariable(other) == variable);
  }

  private static long signTable(Atom atom) {
    return 1L << (atom.getTableIndex() % TABLE_BIT_COUNT);
  }

  private static long signLiterals(Atom atom, Conjunction part) {
    long signature = 0;
    for (int column = 0; column < atom.getWidth(); column++) {
      Domain domain = Goals.findDomain(part, atom.getVariable(column));
      if (domain != null
          && !domain.allowsKeys()
          && domain.intervals().size() == 1
          && domain.intervals().getFirst().isPoint()) {
        int hash = Objects.hash(atom.getTableIndex(), column, domain.intervals().getFirst().low());
        signature |= 1L << (TABLE_BIT_COUNT + Math.floorMod(hash, LITERAL_BIT_COUNT));
      }
    }
    return signature;
  }
}
