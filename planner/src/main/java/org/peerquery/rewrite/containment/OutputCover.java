package org.peerquery.rewrite.containment;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.ValueFunction.Code;
import org.peerquery.model.ValueFunction.CodeList;
import org.peerquery.rewrite.term.Lists;
import org.peerquery.rewrite.term.Outputs;
import org.peerquery.rewrite.term.PeriodFacts;
import org.peerquery.rewrite.term.TermSimplifier;
import org.peerquery.rewrite.term.Variables;

/** Decides whether one output shows the same value as another wherever that other shows one. */
final class OutputCover {
  private final Homomorphism homomorphism;
  private final Premises premises;

  OutputCover(Homomorphism homomorphism, Premises premises) {
    this.homomorphism = homomorphism;
    this.premises = premises;
  }

  /** Returns whether {@code source} maps into the premises and then covers {@code expected}. */
  boolean findCoveringExtension(Conjunction source, Output[] expected) {
    Output[] outputs = source.getOutputArray();
    for (Output output : expected) {
      if (Outputs.findOutput(outputs, output.column()) == null) {
        return false;
      }
    }
    int mark = homomorphism.getMark();
    boolean found =
        mapOutputVariables(outputs, expected)
            && homomorphism.findExtension(source, () -> coversOutputs(outputs, expected));
    homomorphism.undoMappings(mark);
    return found;
  }

  /** Maps the variables that the outputs determine, which leaves the search few choices. */
  boolean mapOutputVariables(Output[] outputs, Output[] expected) {
    for (Output covered : expected) {
      Output output = Outputs.findOutput(outputs, covered.column());
      int variable = output == null ? Variables.NONE : Variables.findSoleVariable(output.term());
      int image = Variables.findSoleVariable(covered.term());
      if (variable >= 0 && image >= 0 && !homomorphism.mapVariable(variable, image)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether each of {@code outputs} covers the {@code expected} one of its column. */
  boolean coversOutputs(Output[] outputs, Output[] expected) {
    for (Output covered : expected) {
      Output output = Outputs.findOutput(outputs, covered.column());
      if (output != null
          && !copiesSameVariable(output, covered)
          && !coversOutput(Variables.renameOutput(output, homomorphism::getImage), covered)) {
        return false;
      }
    }
    return true;
  }

  private boolean copiesSameVariable(Output output, Output covered) {
    return output.getCopiedVariable() != Output.COMPUTED
        && homomorphism.getImage(output.getCopiedVariable()) == covered.getCopiedVariable();
  }

  boolean coversOutput(Output output, Output covered) {
    boolean sameTerm = output.term().equals(covered.term());
    if (sameTerm && output.guards().isEmpty()) {
      return true;
    }
    List<Constraint.Member> members = new ArrayList<>(covered.guards());
    if (!TermSimplifier.simplifyMember(covered.term(), Domain.VALUES, members)) {
      return true;
    }
    Conjunction whenShown = new Conjunction(List.of(), members, List.of());
    premises.pushConjunction(whenShown);
    boolean covers =
        sameTerm
            || agreesOnEachValue(output.term(), covered.term())
            || agreesOnDays(output.term(), covered);
    for (int index = 0; covers && index < output.guards().size(); index++) {
      covers = premises.impliesConstraint(output.guards().get(index));
    }
    premises.popConjunction(whenShown);
    return covers;
  }

  /** Compares the terms where the periods that {@code covered} casts to dates are single days. */
  private boolean agreesOnDays(Term term, Output covered) {
    PeriodFacts periods = new PeriodFacts();
    periods.addDefinedTerm(covered.term());
    covered.guards().forEach(guard -> periods.addDefinedTerm(guard.term()));
    List<Constraint.Member> guards = new ArrayList<>();
    Term normalized = periods.normalizeDays(term, guards);
    return normalized != null
        && normalized.equals(periods.normalizeDays(covered.term(), new ArrayList<>()))
        && guards.stream().allMatch(premises::impliesConstraint);
  }

  /** Compares two terms of one variable on each value that can tell them apart. */
  private boolean agreesOnEachValue(Term term, Term covered) {
    int variable = Variables.findSoleVariable(term);
    int coveredVariable = Variables.findSoleVariable(covered);
    int shared = Math.max(variable, coveredVariable);
    if (shared < 0
        || (variable != Variables.NONE && variable != shared)
        || (coveredVariable != Variables.NONE && coveredVariable != shared)) {
      return false;
    }
    Domain domain = premises.getDomain(shared);
    if (domain == null || domain.allowsKeys()) {
      return false;
    }
    List<Object> values = domain.getPoints();
    CodeList leftCodes = getCodeList(term);
    CodeList rightCodes = getCodeList(covered);
    if (values == null
        && leftCodes != null
        && rightCodes != null
        && Objects.equals(leftCodes.otherwise(), rightCodes.otherwise())) {
      values =
          Lists.concatenateLists(leftCodes.codes(), rightCodes.codes()).stream()
              .map(Code::input)
              .filter(domain::contains)
              .toList();
    }
    if (values == null) {
      return false;
    }
    Term left = Variables.renameTerm(term, _ -> 0);
    Term right = Variables.renameTerm(covered, _ -> 0);
    EvaluationMeter meter = EvaluationMeter.getCurrent();
    long heldBytes = meter.getHeldBytes();
    for (Object value : values) {
      @Nullable Object[] bindings = {value};
      Object expected = Terms.evaluateTerm(right, bindings);
      boolean differs = expected != null && !expected.equals(Terms.evaluateTerm(left, bindings));
      meter.setHeldBytes(heldBytes);
      if (differs) {
        return false;
      }
    }
    return true;
  }

  private static @Nullable CodeList getCodeList(Term term) {
    return term instanceof Term.Call call
            && call.function() instanceof CodeList codeList
            && call.arguments().getFirst() instanceof Term.Variable
        ? codeList
        : null;
  }
}
