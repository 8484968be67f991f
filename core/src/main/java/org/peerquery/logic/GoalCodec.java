package org.peerquery.logic;

import static org.peerquery.wire.Messages.convertAll;
import static org.peerquery.wire.Messages.parseMessage;

import com.google.protobuf.ByteString;
import org.peerquery.proto.SubqueryProto;
import org.peerquery.wire.Messages;

/**
 * Converts goals and subqueries to and from subquery.proto. Equal goals have equal bytes. Decoding
 * checks variable and column indexes; the evaluator checks table indexes against its layout.
 */
public final class GoalCodec {
  /** The deepest nesting of function calls in a term. */
  public static final int MAX_TERM_DEPTH = 128;

  static final int MAX_INDEX = 1 << 16;

  private GoalCodec() {}

  public static EncodedSubquery encodeSubquery(Subquery subquery) {
    SubqueryProto.Subquery.Builder encoded =
        SubqueryProto.Subquery.newBuilder().setHeader(OutputSources.createHeader(subquery));
    GoalEncoder encoder = new GoalEncoder();
    for (Goal goal : subquery.goals()) {
      encoded.addGoals(encoder.convertGoal(goal));
    }
    return new EncodedSubquery(
        encoded.setDefinitions(encoder.buildDefinitions()).build().toByteArray());
  }

  public static Subquery decodeSubquery(EncodedSubquery encoded) {
    var subquery = parseMessage(SubqueryProto.Subquery.parser(), encoded.getBytes());
    Messages.checkRevision(subquery.getHeader().getRequiredRevision());
    GoalDecoder.Definitions definitions = GoalDecoder.decodeDefinitions(subquery.getDefinitions());
    return new Subquery(
        subquery.getHeader().getLayoutFingerprint(),
        convertAll(subquery.getGoalsList(), goal -> GoalDecoder.decodeGoal(goal, definitions)));
  }

  static ByteString encodeConversion(Term term) {
    GoalEncoder encoder = new GoalEncoder();
    return SubqueryProto.Conversion.newBuilder()
        .setTerm(encoder.convertTerm(term))
        .setDefinitions(encoder.buildDefinitions())
        .build()
        .toByteString();
  }

  static Term decodeConversion(ByteString encoded, int variableCount) {
    var conversion = parseMessage(SubqueryProto.Conversion.parser(), encoded);
    return new GoalDecoder(
            variableCount, 0, GoalDecoder.decodeDefinitions(conversion.getDefinitions()))
        .decodeTerm(conversion.getTerm(), 0);
  }
}
