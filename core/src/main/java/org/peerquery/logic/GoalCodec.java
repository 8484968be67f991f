package org.peerquery.logic;

import static org.peerquery.wire.Messages.convertAll;
import static org.peerquery.wire.Messages.parseMessage;

import java.util.stream.IntStream;
import org.peerquery.proto.SubqueryProto;
import org.peerquery.wire.Messages;
import org.peerquery.wire.PackedValues;

/**
 * Converts goals and subqueries to and from subquery.proto. Equal goals have equal bytes. Decoding
 * checks variable and column indexes; the evaluator checks table indexes against its layout.
 */
public final class GoalCodec {
  /** The deepest nesting of function calls in a term. */
  public static final int MAX_TERM_DEPTH = 128;

  static final int MAX_INDEX = 1 << 16;

  /** Most terms are one of these. */
  private static final SubqueryProto.Term[] VARIABLES =
      IntStream.range(0, 64).mapToObj(GoalCodec::createVariable).toArray(SubqueryProto.Term[]::new);

  private GoalCodec() {}

  public static EncodedSubquery encodeSubquery(Subquery subquery) {
    SubqueryProto.Subquery.Builder encoded =
        SubqueryProto.Subquery.newBuilder().setHeader(OutputSources.createHeader(subquery));
    for (Goal goal : subquery.goals()) {
      encoded.addGoals(convertGoal(goal));
    }
    return new EncodedSubquery(encoded.build().toByteArray());
  }

  public static Subquery decodeSubquery(EncodedSubquery encoded) {
    var subquery = parseMessage(SubqueryProto.Subquery.parser(), encoded.getBytes());
    Messages.checkRevision(subquery.getHeader().getRequiredRevision());
    return new Subquery(
        subquery.getHeader().getLayoutFingerprint(),
        convertAll(subquery.getGoalsList(), GoalDecoder::decodeGoal));
  }

  public static byte[] encodeGoal(Goal goal) {
    return convertGoal(goal).toByteArray();
  }

  public static Goal decodeGoal(byte[] encoded) {
    return GoalDecoder.decodeGoal(parseMessage(SubqueryProto.Goal.parser(), encoded));
  }

  static SubqueryProto.Term convertTerm(Term term) {
    return switch (term) {
      case Term.Variable variable ->
          variable.index() < VARIABLES.length
              ? VARIABLES[variable.index()]
              : createVariable(variable.index());
      case Term.Constant constant ->
          SubqueryProto.Term.newBuilder()
              .setConstant(PackedValues.packValue(constant.value()))
              .build();
      case Term.Call call -> {
        SubqueryProto.Term.Builder encoded =
            SubqueryProto.Term.newBuilder()
                .setFunction(FunctionCodec.encodeFunction(call.function()));
        for (Term argument : call.arguments()) {
          encoded.addArguments(convertTerm(argument));
        }
        yield encoded.build();
      }
    };
  }

  private static SubqueryProto.Term createVariable(int index) {
    return SubqueryProto.Term.newBuilder().setVariable(index).build();
  }

  private static SubqueryProto.Goal convertGoal(Goal goal) {
    SubqueryProto.Goal.Builder encoded =
        SubqueryProto.Goal.newBuilder()
            .setVariableCount(goal.variableCount())
            .setColumnCount(goal.columnCount())
            .setRequired(convertConjunction(goal.required()));
    for (Conjunction[] group : goal.getGroupArrays()) {
      SubqueryProto.Goal.Group.Builder alternatives = SubqueryProto.Goal.Group.newBuilder();
      for (Conjunction alternative : group) {
        alternatives.addAlternatives(convertConjunction(alternative));
      }
      encoded.addGroups(alternatives);
    }
    return encoded.build();
  }

  private static SubqueryProto.Conjunction convertConjunction(Conjunction conjunction) {
    SubqueryProto.Conjunction.Builder encoded = SubqueryProto.Conjunction.newBuilder();
    for (Atom atom : conjunction.getAtomArray()) {
      encoded.addAtoms(convertAtom(atom));
    }
    for (int index = 0; index < conjunction.getDomains().length; index++) {
      encoded.addBoundedVariables(conjunction.getBoundedVariables()[index]);
      encoded.addDomains(DomainCodec.encodeDomain(conjunction.getDomains()[index]));
    }
    for (Constraint constraint : conjunction.getOtherConstraints()) {
      encoded.addConstraints(convertConstraint(constraint));
    }
    for (Output output : conjunction.getOutputArray()) {
      encoded.addOutputs(convertOutput(output));
    }
    return encoded.build();
  }

  private static SubqueryProto.Atom convertAtom(Atom atom) {
    SubqueryProto.Atom.Builder encoded =
        SubqueryProto.Atom.newBuilder()
            .setTableIndex(atom.getTableIndex())
            .setStoredOnly(atom.isStoredOnly());
    for (int column = 0; column < atom.getWidth(); column++) {
      encoded.addVariables(atom.getVariable(column));
    }
    return encoded.build();
  }

  private static SubqueryProto.Constraint.Builder convertConstraint(Constraint constraint) {
    SubqueryProto.Constraint.Builder encoded = SubqueryProto.Constraint.newBuilder();
    return switch (constraint) {
      case Constraint.Member member -> encoded.setMembership(convertMember(member));
      case Constraint.Equal equal ->
          encoded.setEqual(
              SubqueryProto.Constraint.Equal.newBuilder()
                  .setLeft(convertTerm(equal.left()))
                  .setRight(convertTerm(equal.right())));
    };
  }

  private static SubqueryProto.Output convertOutput(Output output) {
    SubqueryProto.Output.Builder encoded =
        SubqueryProto.Output.newBuilder()
            .setColumn(output.column())
            .setTerm(convertTerm(output.term()));
    for (int index = 0; index < output.guards().size(); index++) {
      encoded.addGuards(convertMember(output.guards().get(index)));
    }
    return encoded.build();
  }

  private static SubqueryProto.Membership convertMember(Constraint.Member member) {
    return SubqueryProto.Membership.newBuilder()
        .setTerm(convertTerm(member.term()))
        .setDomain(DomainCodec.encodeDomain(member.domain()))
        .build();
  }
}
