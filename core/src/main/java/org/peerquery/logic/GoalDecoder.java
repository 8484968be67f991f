package org.peerquery.logic;

import static org.peerquery.wire.Messages.checkIndex;
import static org.peerquery.wire.Messages.convertAll;

import java.util.List;
import org.peerquery.model.ValueFunction;
import org.peerquery.proto.SubqueryProto;
import org.peerquery.wire.Messages;
import org.peerquery.wire.PackedValues;

/** Decodes the parts of one goal, and checks their indexes against its counts. */
record GoalDecoder(int variableCount, int columnCount, Definitions definitions) {
  record Definitions(List<ValueFunction> functions, List<Domain> domains) {}

  static Definitions decodeDefinitions(SubqueryProto.Definitions definitions) {
    return new Definitions(
        convertAll(definitions.getFunctionsList(), FunctionCodec::decodeFunction),
        convertAll(definitions.getDomainsList(), DomainCodec::decodeDomain));
  }

  static Goal decodeGoal(SubqueryProto.Goal goal, Definitions definitions) {
    GoalDecoder decoder =
        new GoalDecoder(
            checkIndex(goal.getVariableCount(), GoalCodec.MAX_INDEX),
            checkIndex(goal.getColumnCount(), GoalCodec.MAX_INDEX),
            definitions);
    Conjunction[][] groups = new Conjunction[goal.getGroupsCount()][];
    for (int index = 0; index < groups.length; index++) {
      groups[index] =
          convertAll(goal.getGroups(index).getAlternativesList(), decoder::decodeConjunction)
              .toArray(new Conjunction[0]);
    }
    return new Goal(
        decoder.variableCount,
        decoder.columnCount,
        decoder.decodeConjunction(goal.getRequired()),
        groups);
  }

  Term decodeTerm(SubqueryProto.Term term, int depth) {
    if (depth > GoalCodec.MAX_TERM_DEPTH) {
      throw Messages.createError("term is nested deeper than " + GoalCodec.MAX_TERM_DEPTH);
    }
    return switch (term.getKindCase()) {
      case VARIABLE -> new Term.Variable(checkIndex(term.getVariable(), variableCount));
      case CONSTANT -> new Term.Constant(PackedValues.unpackValue(term.getConstant()));
      case FUNCTION_INDEX -> {
        ValueFunction function = getDefinition(definitions.functions, term.getFunctionIndex());
        Term[] arguments = new Term[term.getArgumentsCount()];
        FunctionCodec.checkCall(function, arguments.length);
        for (int index = 0; index < arguments.length; index++) {
          arguments[index] = decodeTerm(term.getArguments(index), depth + 1);
        }
        yield new Term.Call(function, List.of(arguments));
      }
      case KIND_NOT_SET -> throw Messages.createUnknownError("kind of term");
    };
  }

  private Conjunction decodeConjunction(SubqueryProto.Conjunction conjunction) {
    Atom[] atoms = new Atom[conjunction.getAtomsCount()];
    for (int index = 0; index < atoms.length; index++) {
      atoms[index] = decodeAtom(conjunction.getAtoms(index));
    }
    int[] variables = new int[conjunction.getBoundedVariablesCount()];
    Domain[] domains = new Domain[conjunction.getDomainIndexesCount()];
    if (variables.length != domains.length) {
      throw Messages.createError(
          variables.length + " variables have " + domains.length + " domains");
    }
    for (int index = 0; index < variables.length; index++) {
      variables[index] = checkIndex(conjunction.getBoundedVariables(index), variableCount);
      domains[index] = getDefinition(definitions.domains, conjunction.getDomainIndexes(index));
    }
    Constraint[] constraints = new Constraint[conjunction.getConstraintsCount()];
    for (int index = 0; index < constraints.length; index++) {
      constraints[index] = decodeConstraint(conjunction.getConstraints(index));
    }
    Output[] outputs = new Output[conjunction.getOutputsCount()];
    for (int index = 0; index < outputs.length; index++) {
      outputs[index] = decodeOutput(conjunction.getOutputs(index));
    }
    return new Conjunction(atoms, variables, domains, constraints, outputs);
  }

  private Atom decodeAtom(SubqueryProto.Atom atom) {
    int[] variables = new int[atom.getVariablesCount()];
    for (int column = 0; column < variables.length; column++) {
      int variable = atom.getVariables(column);
      variables[column] = variable == Atom.UNUSED ? variable : checkIndex(variable, variableCount);
    }
    return new Atom(
        checkIndex(atom.getTableIndex(), GoalCodec.MAX_INDEX), variables, atom.getStoredOnly());
  }

  private Constraint decodeConstraint(SubqueryProto.Constraint constraint) {
    return switch (constraint.getKindCase()) {
      case MEMBERSHIP -> decodeMember(constraint.getMembership());
      case EQUAL ->
          new Constraint.Equal(
              decodeTerm(constraint.getEqual().getLeft(), 0),
              decodeTerm(constraint.getEqual().getRight(), 0));
      case KIND_NOT_SET -> throw Messages.createUnknownError("kind of constraint");
    };
  }

  private Output decodeOutput(SubqueryProto.Output output) {
    return new Output(
        checkIndex(output.getColumn(), columnCount),
        output.hasVariable()
            ? new Term.Variable(checkIndex(output.getVariable(), variableCount))
            : decodeTerm(output.getTerm(), 0),
        output.getGuardsCount() == 0
            ? List.of()
            : convertAll(output.getGuardsList(), this::decodeMember));
  }

  private Constraint.Member decodeMember(SubqueryProto.Membership member) {
    return new Constraint.Member(
        decodeTerm(member.getTerm(), 0),
        getDefinition(definitions.domains, member.getDomainIndex()));
  }

  private static <T> T getDefinition(List<T> definitions, int index) {
    return definitions.get(checkIndex(index, definitions.size()));
  }
}
