package org.peerquery.rewrite.factor;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.term.Variables;

/**
 * Orders the atoms, alternatives and slots of a factor by hashes of their structure, so that
 * factors that differ only in those orders are usually equal. A miss costs memory and no row.
 */
final class FactorOrder {
  private FactorOrder() {}

  /** Lists the columns after column 0 that {@code goal} outputs. */
  static int[] orderColumns(Goal goal) {
    BitSet columns = new BitSet();
    List<Conjunction> parts = Goals.listParts(goal);
    for (Conjunction part : parts) {
      for (Output output : part.getOutputArray()) {
        columns.set(output.column());
      }
    }
    columns.clear(Anchors.ANCHOR_COLUMN);
    if (columns.cardinality() <= 1) {
      return columns.isEmpty() ? new int[0] : new int[] {columns.length() - 1};
    }
    int[] hashes = new int[columns.length()];
    Conjunction required = goal.required();
    for (int index = 0; index < parts.size(); index++) {
      Conjunction part = parts.get(index);
      for (Output output : part.getOutputArray()) {
        int variable = Variables.findSoleVariable(output.term());
        hashes[output.column()] +=
            hashVariable(variable, part) + (index == 0 ? 0 : 31 * hashVariable(variable, required));
      }
    }
    return columns.stream()
        .boxed()
        .sorted(Comparator.comparingInt(column -> hashes[column]))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  /** Sorts the atoms, the outputs and the alternatives. */
  static Goal orderParts(Goal goal) {
    Goal sorted =
        Goals.mapParts(
            goal,
            goal.variableCount(),
            goal.columnCount(),
            part -> {
              if (!repeatsTable(part)) {
                // The canonical form orders the atoms by table.
                return part;
              }
              Atom[] atoms = part.getAtomArray().clone();
              Arrays.sort(atoms, Comparator.comparingInt(atom -> hashAtom(atom, part)));
              return Goals.replaceAtoms(part, atoms);
            });
    // Goals.mapParts made these arrays.
    for (Conjunction[] group : sorted.getGroupArrays()) {
      Arrays.sort(group, Comparator.comparingInt(FactorOrder::hashPart));
    }
    return sorted;
  }

  private static boolean repeatsTable(Conjunction part) {
    long tables = 0;
    for (Atom atom : part.getAtomArray()) {
      tables |= 1L << atom.getTableIndex();
    }
    return Long.bitCount(tables) < part.getAtomArray().length;
  }

  private static int hashPart(Conjunction part) {
    int hash = 0;
    for (Output output : part.getOutputArray()) {
      hash += 1 << output.column();
    }
    for (Atom atom : part.getAtomArray()) {
      hash += 127 * hashAtom(atom, part);
    }
    return hash;
  }

  private static int hashVariable(int variable, Conjunction part) {
    int hash = 0;
    for (Atom atom : part.getAtomArray()) {
      for (int column = 0; column < atom.getWidth() && variable >= 0; column++) {
        hash += atom.getVariable(column) == variable ? 1021 * hashAtom(atom, part) + column : 0;
      }
    }
    return hash;
  }

  private static int hashAtom(Atom atom, Conjunction part) {
    int hash = 1 + atom.getTableIndex();
    for (int column = 0; column < atom.getWidth(); column++) {
      Domain domain = Goals.findDomain(part, atom.getVariable(column));
      if (domain != null) {
        hash = 31 * (31 * hash + column) + domain.intervals().hashCode();
      }
    }
    return hash;
  }
}
