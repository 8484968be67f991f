package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.conformance.LocalNetwork;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.ValueFunction.Arithmetic;
import org.peerquery.model.ValueFunction.ArithmeticOperator;
import org.peerquery.model.ValueType;
import org.peerquery.reference.CaseFile;
import org.peerquery.rewrite.term.IntegerShift;
import org.peerquery.rewrite.term.TermSimplifier;

final class IntegerShiftTest {
  private static final Term VARIABLE = new Term.Variable(0);

  @TempDir Path directory;

  @Test
  void chainFoldsIntoOneShiftAndTheRangeThatAvoidsOverflow() {
    List<Constraint.Member> guards = new ArrayList<>();
    Term chain = createShift(createShift(VARIABLE, 1000), -3000);
    assertThat(TermSimplifier.substituteVariables(chain, guards, _ -> VARIABLE))
        .isEqualTo(createShift(VARIABLE, -2000));
    Interval range = new Interval(null, false, Long.MAX_VALUE - 1000, true);
    assertThat(guards)
        .containsExactly(new Constraint.Member(VARIABLE, Domain.ofIntervals(List.of(range))));
  }

  @Test
  void simplifiedChainsAndConditionsAgreeWithTheOriginalsNearOverflow() {
    Random random = new Random(1);
    for (int trial = 0; trial < 3_000; trial++) {
      Term chain = createRandomChain(random);
      Domain domain =
          Domain.ofIntervals(List.of(createRandomRange(random), createRandomRange(random)));
      List<Constraint.Member> guards = new ArrayList<>();
      Term simplified = TermSimplifier.substituteVariables(chain, guards, _ -> VARIABLE);
      List<Constraint.Member> conditions = new ArrayList<>(guards);
      boolean isSatisfiable =
          simplified != null && TermSimplifier.simplifyMember(simplified, domain, conditions);
      for (int sample = 0; sample < 20; sample++) {
        @Nullable Object[] bindings = {createRandomInteger(random)};
        Object expected = Terms.evaluateTerm(chain, bindings);
        assertThat(
                simplified != null && satisfiesAll(guards, bindings)
                    ? Terms.evaluateTerm(simplified, bindings)
                    : null)
            .as("%s at %s", chain, bindings[0])
            .isEqualTo(expected);
        assertThat(isSatisfiable && satisfiesAll(conditions, bindings))
            .as("%s in %s at %s", chain, domain, bindings[0])
            .isEqualTo(domain.contains(expected));
      }
    }
  }

  @Test
  void cycleClosesAlthoughTheQueryFoldsWithItsLastStep() {
    CaseFile.Peer peer =
        new CaseFile.Peer(
            "CREATE TABLE t (x INTEGER); INSERT INTO t VALUES (10);", "tables: all\n");
    CaseFile caseFile =
        new CaseFile(
            "scaled",
            null,
            new TreeMap<>(Map.of("a", peer, "b", peer)),
            new TreeMap<>(
                Map.of(
                    "a_to_b", "INSERT INTO b.t (x) SELECT x * 2 + 2 FROM a.t",
                    "b_to_a", "INSERT INTO a.t (x) SELECT x / 2 - 1 FROM b.t")),
            List.of());
    try (LocalNetwork network = new LocalNetwork(caseFile.writeNetwork(directory))) {
      Answer answer =
          network.executeQuery(
              "a",
              network.parseQuery("a", "SELECT x + 7 AS y FROM t", List.of()),
              Map.of(),
              ExecutionLimits.DEFAULT);
      assertThat(answer.rows().stream().map(row -> row.get(0))).containsExactlyInAnyOrder(17L, 11L);
      assertThat(answer.unreached()).isEmpty();
    }
  }

  private static Term createShift(Term argument, long offset) {
    return new Term.Call(new IntegerShift(offset).toFunction(), List.of(argument));
  }

  private static Term createRandomChain(Random random) {
    Term chain = VARIABLE;
    for (int length = 1 + random.nextInt(5); length > 0; length--) {
      ArithmeticOperator operator =
          List.of(ArithmeticOperator.values()).get(random.nextInt(random.nextInt(4) == 0 ? 4 : 2));
      Arithmetic step =
          new Arithmetic(
              operator, createRandomInteger(random), random.nextInt(5) == 0, ValueType.INTEGER);
      chain = new Term.Call(step, List.of(chain));
    }
    return chain;
  }

  private static Interval createRandomRange(Random random) {
    Object low = createRandomBound(random);
    Object high = createRandomBound(random);
    return new Interval(
        low, low != null && random.nextBoolean(), high, high != null && random.nextBoolean());
  }

  private static @Nullable Object createRandomBound(Random random) {
    return switch (random.nextInt(5)) {
      case 0 -> null;
      case 1 -> BigDecimal.valueOf(createRandomInteger(random)).add(new BigDecimal("0.5"));
      default -> createRandomInteger(random);
    };
  }

  /** Returns an integer near 0 or, by wrapping, near either end of the 64-bit range. */
  private static long createRandomInteger(Random random) {
    return (random.nextInt(3) == 0 ? Long.MAX_VALUE : 0) + random.nextInt(-4, 5);
  }

  private static boolean satisfiesAll(
      List<Constraint.Member> members, @Nullable Object[] bindings) {
    return members.stream()
        .allMatch(member -> member.domain().contains(Terms.evaluateTerm(member.term(), bindings)));
  }
}
