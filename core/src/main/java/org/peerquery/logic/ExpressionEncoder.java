package org.peerquery.logic;

import static org.peerquery.proto.SubqueryProto.Expressions.Kind.CALL_VALUE;
import static org.peerquery.proto.SubqueryProto.Expressions.Kind.CONSTANT_VALUE;
import static org.peerquery.proto.SubqueryProto.Expressions.Kind.EQUAL_VALUE;
import static org.peerquery.proto.SubqueryProto.Expressions.Kind.GUARDED_VALUE;
import static org.peerquery.proto.SubqueryProto.Expressions.Kind.MEMBER_VALUE;
import static org.peerquery.proto.SubqueryProto.Expressions.Kind.VARIABLE_VALUE;

import com.google.protobuf.ByteString;
import org.peerquery.model.IndexedSet;
import org.peerquery.model.ValueFunction;
import org.peerquery.proto.SubqueryProto;
import org.peerquery.wire.Messages;
import org.peerquery.wire.PackedValues;

/**
 * Collects the distinct expressions of one message. Each method returns an expression's index.
 * {@code variables} holds that index for each variable of a goal, or {@link Atom#UNUSED}.
 */
final class ExpressionEncoder {
  private final TupleTable expressions = new TupleTable();
  private final IndexedSet<ByteString> constants = new IndexedSet<>();
  private final IndexedSet<ByteString> functions = new IndexedSet<>();
  private final IndexedSet<ByteString> domains = new IndexedSet<>();
  private int requiredRevision;

  int getRequiredRevision() {
    return requiredRevision;
  }

  int addVariable() {
    return expressions.addTuple(VARIABLE_VALUE, expressions.size());
  }

  int addTerm(Term term, int[] variables) {
    if (term instanceof Term.Variable variable) {
      return findVariable(variable.index(), variables);
    }
    if (!(term instanceof Term.Call call)) {
      return expressions.addTuple(
          CONSTANT_VALUE,
          constants.addElement(PackedValues.packValue(((Term.Constant) term).value())));
    }
    if (call.function() instanceof ValueFunction.PeriodFunction) {
      requiredRevision = Math.max(requiredRevision, Messages.PERIOD_REVISION);
    }
    int[] tuple = new int[2 + call.getArgumentCount()];
    tuple[0] = CALL_VALUE;
    tuple[1] = functions.addElement(DefinitionCache.FUNCTIONS.encodeDefinition(call.function()));
    for (int index = 2; index < tuple.length; index++) {
      tuple[index] = addTerm(call.getArgument(index - 2), variables);
    }
    return expressions.addTuple(tuple);
  }

  /** A variable that is in no atom gets a new expression, and the evaluator refuses its goal. */
  int findVariable(int variable, int[] variables) {
    return variables[variable] == Atom.UNUSED ? addVariable() : variables[variable];
  }

  int addMember(int term, Domain domain) {
    return expressions.addTuple(MEMBER_VALUE, findDomainIndex(domain), term);
  }

  int addConstraint(Constraint constraint, int[] variables) {
    return switch (constraint) {
      case Constraint.Member member ->
          addMember(addTerm(member.term(), variables), member.domain());
      case Constraint.Equal equal ->
          expressions.addTuple(
              EQUAL_VALUE, 0, addTerm(equal.left(), variables), addTerm(equal.right(), variables));
    };
  }

  int addOutput(Output output, int[] variables) {
    int term = addTerm(output.term(), variables);
    if (output.guards().isEmpty()) {
      return term;
    }
    int[] tuple = new int[3 + output.guards().size()];
    tuple[0] = GUARDED_VALUE;
    tuple[2] = term;
    for (int index = 3; index < tuple.length; index++) {
      tuple[index] = addConstraint(output.guards().get(index - 3), variables);
    }
    return expressions.addTuple(tuple);
  }

  int findDomainIndex(Domain domain) {
    requiredRevision = Math.max(requiredRevision, DomainCodec.findRequiredRevision(domain));
    if (domain.hasPeriodPattern()) {
      requiredRevision = Math.max(requiredRevision, Messages.PERIOD_REVISION);
    }
    return domains.addElement(DefinitionCache.DOMAINS.encodeDefinition(domain));
  }

  SubqueryProto.Expressions buildMessage() {
    SubqueryProto.Expressions.Builder encoded =
        SubqueryProto.Expressions.newBuilder()
            .addAllConstants(constants)
            .addAllFunctions(functions)
            .addAllDomains(domains);
    expressions.writeTuples(encoded::addTuples);
    return encoded.build();
  }
}
