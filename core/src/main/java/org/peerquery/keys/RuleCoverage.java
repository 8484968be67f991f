package org.peerquery.keys;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expressions;
import org.peerquery.model.Select;

/**
 * Tests whether another rule repeats every {@code ONLY}, inner join and filter of a parent rule, by
 * searching for a renaming of the parent's {@code FROM} entries that turns its conjuncts into the
 * other's.
 */
final class RuleCoverage {
  /** The search is exponential in the self-joins of a rule. Past this it reports no coverage. */
  private static final int MAX_STEPS = 10_000;

  /** What must match for a rule to write a key that is not NULL. Entries are in ascending order. */
  private record Requirements(List<Integer> fromIndexes, Set<Condition> conjuncts) {}

  private final KeyUse parent;
  private final KeyUse other;
  private final Requirements goals;
  private final Requirements premises;
  private final int[] images;
  private int stepCount;

  private RuleCoverage(KeyUse parent, KeyUse other) {
    this.parent = parent;
    this.other = other;
    goals = collectRequirements(parent);
    premises = collectRequirements(other);
    for (Condition premise : List.copyOf(premises.conjuncts())) {
      if (premise instanceof Condition.Equal equal) {
        premises
            .conjuncts()
            .add(new Condition.Equal(/* left= */ equal.right(), /* right= */ equal.left()));
      }
    }
    images = new int[parent.getSelect().from().size()];
  }

  static boolean coversUse(KeyUse parent, KeyUse other) {
    return (!parent.getSelect().storedOnly() || other.getSelect().storedOnly())
        && new RuleCoverage(parent, other).extendRenaming(0);
  }

  private static Requirements collectRequirements(KeyUse use) {
    Select select = use.getSelect();
    List<Condition> conditions = new ArrayList<>(List.of(select.where()));
    for (Expression argument : use.getArguments()) {
      conditions.add(new Condition.NotNull(argument));
    }
    List<Integer> fromIndexes = new ArrayList<>();
    for (int index = select.from().size() - 1; index >= 0; index--) {
      if (!select.from().get(index).optional()
          || listFromIndexes(new Condition.And(conditions)).contains(index)) {
        fromIndexes.addFirst(index);
        conditions.add(select.from().get(index).on());
      }
    }
    return new Requirements(
        fromIndexes, new HashSet<>(Conditions.listConjuncts(new Condition.And(conditions))));
  }

  private static List<Integer> listFromIndexes(Condition condition) {
    return Expressions.listFromIndexes(Conditions.listOperands(condition));
  }

  /** The first {@code renamedCount} required entries have their images. */
  private boolean extendRenaming(int renamedCount) {
    List<Integer> renamed = goals.fromIndexes().subList(0, renamedCount);
    if (++stepCount > MAX_STEPS
        || goals.conjuncts().stream()
            .anyMatch(goal -> renamed.containsAll(listFromIndexes(goal)) && !isPremise(goal))) {
      return false;
    }
    if (renamedCount == goals.fromIndexes().size()) {
      return true;
    }
    int fromIndex = goals.fromIndexes().get(renamedCount);
    for (int image :
        fromIndex == parent.findFromIndex()
            ? List.of(other.findFromIndex())
            : premises.fromIndexes()) {
      images[fromIndex] = image;
      if (other.getTableIndex(image) == parent.getTableIndex(fromIndex)
          && extendRenaming(renamedCount + 1)) {
        return true;
      }
    }
    return false;
  }

  private boolean isPremise(Condition goal) {
    return premises
        .conjuncts()
        .contains(
            Conditions.mapOperands(
                goal, operand -> Expressions.renameEntries(operand, index -> images[index])));
  }
}
