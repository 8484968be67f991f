package org.peerquery.storage.operator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.logic.MergedSubquery.Part;

/**
 * Goals that compute the filtered columns alike, and so can start from the same rows.
 *
 * @param goals at most 64 goal indexes
 * @param common the atoms and constraints that all of them require, and the terms of the filtered
 *     columns; null for a single goal that requires no atom, or outputs such a column optionally
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record GoalFamily(int[] goals, @Nullable Part common) {
  /** Splits {@code goals} by their first atom and their terms for {@code columns}. */
  static List<GoalFamily> splitGoals(MergedSubquery subquery, int[] goals, int[] columns) {
    List<List<Integer>> members = new ArrayList<>(2);
    Map<List<Integer>, List<Integer>> membersByKey = new HashMap<>();
    List<GoalFamily> families = new ArrayList<>(2);
    for (int goal : goals) {
      List<Integer> key = createKey(subquery, subquery.getRequiredPart(goal), columns);
      if (key == null) {
        families.add(new GoalFamily(new int[] {goal}, null));
        continue;
      }
      List<Integer> family = membersByKey.get(key);
      // Without a filter, only a goal's own constants can narrow its rows.
      if (family == null || family.size() == Long.SIZE || columns.length == 0) {
        family = new ArrayList<>();
        membersByKey.put(key, family);
        members.add(family);
      }
      family.add(goal);
    }
    for (int index = 0; index < members.size(); index++) {
      families.add(createFamily(subquery, members.get(index), columns));
    }
    return families;
  }

  private static @Nullable List<Integer> createKey(
      MergedSubquery subquery, Part required, int[] columns) {
    if (required.atoms().length == 0) {
      return null;
    }
    int firstAtom = Integer.MAX_VALUE;
    for (int atom : required.atoms()) {
      firstAtom = Math.min(firstAtom, atom);
    }
    List<Integer> key = new ArrayList<>(1 + columns.length);
    key.add(firstAtom);
    for (int column : columns) {
      int output = required.findOutput(column);
      if (output < 0) {
        return null;
      }
      key.add(subquery.getOutputTerm(output));
    }
    return key;
  }

  private static GoalFamily createFamily(
      MergedSubquery subquery, List<Integer> members, int[] columns) {
    int[] goals = new int[members.size()];
    Part first = subquery.getRequiredPart(members.get(0));
    int[] atoms = first.atoms();
    int[] constraints = first.constraints();
    for (int index = 0; index < goals.length; index++) {
      goals[index] = members.get(index);
      if (index > 0) {
        Part required = subquery.getRequiredPart(goals[index]);
        atoms = intersectIndexes(atoms, required.atoms());
        constraints = intersectIndexes(constraints, required.constraints());
      }
    }
    int[] terms = new int[columns.length];
    for (int index = 0; index < terms.length; index++) {
      terms[index] = subquery.getOutputTerm(first.findOutput(columns[index]));
    }
    return new GoalFamily(goals, new Part(atoms, constraints, columns, terms));
  }

  private static int[] intersectIndexes(int[] left, int[] right) {
    int[] common = new int[left.length];
    int count = 0;
    for (int index : left) {
      for (int other : right) {
        if (index == other) {
          common[count++] = index;
          break;
        }
      }
    }
    return count == left.length ? left : Arrays.copyOf(common, count);
  }
}
