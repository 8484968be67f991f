package org.peerquery.rewrite.unfold;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Term;
import org.peerquery.model.ValueFunction;
import org.peerquery.rewrite.term.ConjunctionBuilder;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.term.TermSimplifier;

/**
 * Replaces a join on the result of a short code list by one case for each code. The atoms on its
 * two sides then no longer connect, so a cycle that chains such joins has finitely many factors.
 */
final class CodeJoins {
  private static final int MAX_CODE_COUNT = 8;
  private static final int MAX_CASE_COUNT = 256;

  private CodeJoins() {}

  /** Returns goals whose union is {@code goal}. */
  static List<Goal> splitJoins(Goal goal) {
    if (!Goals.hasPart(goal, part -> findJoin(part) != null)) {
      return List.of(goal);
    }
    List<List<Conjunction>> groups = new ArrayList<>();
    for (List<Conjunction> group : goal.groups()) {
      groups.add(group.stream().flatMap(alternative -> splitPart(alternative).stream()).toList());
    }
    groups.removeIf(List::isEmpty);
    return splitPart(goal.required()).stream()
        .map(required -> new Goal(goal.variableCount(), goal.columnCount(), required, groups))
        .toList();
  }

  private static List<Conjunction> splitPart(Conjunction part) {
    List<Conjunction> cases = new ArrayList<>();
    ArrayDeque<Conjunction> pending = new ArrayDeque<>(List.of(part));
    for (Conjunction next = pending.poll(); next != null; next = pending.poll()) {
      Constraint.Equal join = findJoin(next);
      if (join == null) {
        cases.add(next);
      } else if (cases.size() + pending.size() > MAX_CASE_COUNT) {
        return List.of(part);
      } else {
        for (Object code : listCodes(join)) {
          Conjunction fixed = fixJoin(next, join, Domain.ofPoints(List.of(code)));
          if (fixed != null) {
            pending.add(fixed);
          }
        }
      }
    }
    return cases;
  }

  private static Constraint.@Nullable Equal findJoin(Conjunction part) {
    for (Constraint constraint : part.getOtherConstraints()) {
      if (constraint instanceof Constraint.Equal join && !listCodes(join).isEmpty()) {
        return join;
      }
    }
    return null;
  }

  /** Returns the results of a short code list on either side, or none. */
  private static Set<Object> listCodes(Constraint.Equal join) {
    for (Term side : List.of(join.left(), join.right())) {
      if (side instanceof Term.Call call
          && call.function() instanceof ValueFunction.CodeList codeList) {
        Set<Object> codes = new LinkedHashSet<>();
        Stream.concat(
                codeList.codes().stream().map(ValueFunction.Code::output),
                Stream.ofNullable(codeList.otherwise()))
            .filter(Objects::nonNull)
            .forEach(codes::add);
        if (codes.size() <= MAX_CODE_COUNT) {
          return codes;
        }
      }
    }
    return Set.of();
  }

  /** Returns null if the sides of {@code join} cannot both be {@code code}. */
  private static @Nullable Conjunction fixJoin(
      Conjunction part, Constraint.Equal join, Domain code) {
    List<Constraint.Member> members = new ArrayList<>();
    if (!TermSimplifier.simplifyMember(join.left(), code, members)
        || !TermSimplifier.simplifyMember(join.right(), code, members)) {
      return null;
    }
    ConjunctionBuilder builder = new ConjunctionBuilder();
    part.atoms().forEach(builder::addAtom);
    part.constraints().stream()
        .filter(other -> !other.equals(join))
        .forEach(builder::addAnyConstraint);
    members.forEach(builder::addAnyConstraint);
    Conjunction fixed = builder.buildConjunction(part.getOutputArray());
    return Arrays.stream(fixed.getDomains()).anyMatch(Domain::isEmpty) ? null : fixed;
  }
}
