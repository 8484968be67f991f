package org.peerquery.logic;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.peerquery.model.ValueFunction;
import org.peerquery.proto.SubqueryProto;
import org.peerquery.wire.PackedValues;

/** Encodes the goals and terms of one message, and collects the definitions that they refer to. */
final class GoalEncoder {
  /** Most terms are one of these. */
  private static final SubqueryProto.Term[] VARIABLES =
      IntStream.range(0, 64)
          .mapToObj(GoalEncoder::createVariable)
          .toArray(SubqueryProto.Term[]::new);

  private final Map<ValueFunction, Integer> functions = new LinkedHashMap<>();
  private final Map<Domain, Integer> domains = new LinkedHashMap<>();

  SubqueryProto.Definitions buildDefinitions() {
    SubqueryProto.Definitions.Builder encoded = SubqueryProto.Definitions.newBuilder();
    functions.keySet().forEach(each -> encoded.addFunctions(FunctionCodec.encodeFunction(each)));
    domains.keySet().forEach(each -> encoded.addDomains(DomainCodec.encodeDomain(each)));
    return encoded.build();
  }

  private static <T> int findIndex(Map<T, Integer> indexes, T definition) {
    Integer index = indexes.putIfAbsent(definition, indexes.size());
    return index == null ? indexes.size() - 1 : index;
  }

  SubqueryProto.Term convertTerm(Term term) {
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
            SubqueryProto.Term.newBuilder().setFunctionIndex(findIndex(functions, call.function()));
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

  SubqueryProto.Goal convertGoal(Goal goal) {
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

  private SubqueryProto.Conjunction convertConjunction(Conjunction conjunction) {
    SubqueryProto.Conjunction.Builder encoded = SubqueryProto.Conjunction.newBuilder();
    for (Atom atom : conjunction.getAtomArray()) {
      encoded.addAtoms(convertAtom(atom));
    }
    for (int index = 0; index < conjunction.getDomains().length; index++) {
      encoded.addBoundedVariables(conjunction.getBoundedVariables()[index]);
      encoded.addDomainIndexes(findIndex(domains, conjunction.getDomains()[index]));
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

  private SubqueryProto.Constraint.Builder convertConstraint(Constraint constraint) {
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

  private SubqueryProto.Output convertOutput(Output output) {
    SubqueryProto.Output.Builder encoded =
        SubqueryProto.Output.newBuilder().setColumn(output.column());
    if (output.term() instanceof Term.Variable variable) {
      encoded.setVariable(variable.index());
    } else {
      encoded.setTerm(convertTerm(output.term()));
    }
    for (int index = 0; index < output.guards().size(); index++) {
      encoded.addGuards(convertMember(output.guards().get(index)));
    }
    return encoded.build();
  }

  private SubqueryProto.Membership convertMember(Constraint.Member member) {
    return SubqueryProto.Membership.newBuilder()
        .setTerm(convertTerm(member.term()))
        .setDomainIndex(findIndex(domains, member.domain()))
        .build();
  }
}
