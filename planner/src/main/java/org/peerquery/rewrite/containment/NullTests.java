package org.peerquery.rewrite.containment;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.rewrite.term.Guards;
import org.peerquery.rewrite.term.Lists;
import org.peerquery.rewrite.term.Variables;

/**
 * Removes the tests that change no answer. If some outputs are NULL wherever a test fails, then a
 * match that fails it yields the other outputs alone. The test can go if those rows exist anyway.
 *
 * <p>Mappings add such tests on some paths and not on others, and a lookup row has a variant for
 * each subset of its columns. Goals that kept the tests would differ in every combination.
 */
public final class NullTests {
  private NullTests() {}

  /**
   * Returns {@code part} without the NULL tests whose removal adds only subsumed rows.
   *
   * @param context the other parts that share variables with {@code part}
   * @param isRedundant tells whether the rows of a conjunction are subsumed by existing ones
   */
  public static Conjunction removeTests(
      Conjunction part, List<Conjunction> context, Predicate<Conjunction> isRedundant) {
    List<Constraint> constraints = part.constraints();
    // Tests on calls come last and are removed first, because they pin their variables' tests.
    for (int index = constraints.size() - 1; index >= 0; index--) {
      if (constraints.get(index) instanceof Constraint.Member test) {
        List<Output> unaffected = new ArrayList<>(part.outputs());
        if (unaffected.removeIf(output -> Guards.impliesTest(output, test))) {
          List<Constraint> others = Lists.copyWithout(constraints, index);
          if (!isStated(test, part, others, context)
              && isRedundant.test(new Conjunction(part.atoms(), others, unaffected))) {
            constraints = others;
          }
        }
      }
    }
    return constraints.size() == part.getDomains().length + part.getOtherConstraints().length
        ? part
        : new Conjunction(part.atoms(), constraints, part.outputs());
  }

  /** Returns whether {@code test} bounds a variable of a join or call, which a goal must state. */
  private static boolean isStated(
      Constraint.Member test,
      Conjunction part,
      List<Constraint> others,
      List<Conjunction> context) {
    if (!(test.term() instanceof Term.Variable variable)) {
      return false;
    }
    int[] occurrenceCount = {0};
    IntConsumer counter = other -> occurrenceCount[0] += other == variable.index() ? 1 : 0;
    part.atoms().forEach(atom -> Variables.visitAtom(atom, counter));
    others.forEach(constraint -> Terms.visitVariables(constraint, counter));
    for (Conjunction other : context) {
      other.atoms().forEach(atom -> Variables.visitAtom(atom, counter));
    }
    return occurrenceCount[0] > 1;
  }
}
