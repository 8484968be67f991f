package org.peerquery.logic;

import static org.peerquery.wire.Messages.parseMessage;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.ValueType;
import org.peerquery.proto.SubqueryProto;
import org.peerquery.wire.Messages;

/**
 * Converts subqueries to and from subquery.proto. Equal subqueries have equal bytes. Decoding
 * checks variable and column indexes; the evaluator checks table indexes against its layout.
 */
public final class GoalCodec {
  /** The deepest nesting of function calls in a term. */
  public static final int MAX_TERM_DEPTH = 128;

  static final int MAX_INDEX = 1 << 16;

  private GoalCodec() {}

  public static EncodedSubquery encodeSubquery(Subquery subquery) {
    return encodeGoals(subquery, 0);
  }

  private static EncodedSubquery encodeGoals(Subquery subquery, int locatorColumnCount) {
    return new EncodedSubquery(
        GoalMerger.encodeGoals(subquery.goals())
            .setLocatorColumnCount(locatorColumnCount)
            .mergeHeader(OutputSources.createHeader(subquery))
            .build()
            .toByteArray());
  }

  /** Also requires the current spellings of periods, if a goal reads a period of {@code layout}. */
  public static EncodedSubquery encodeSubquery(Subquery subquery, Layout layout) {
    return encodeFetch(subquery, layout, 0);
  }

  /** A peer may return NULL in the first {@code locatorColumnCount} columns of the result. */
  public static EncodedSubquery encodeFetch(
      Subquery subquery, Layout layout, int locatorColumnCount) {
    EncodedSubquery encoded = encodeGoals(subquery, locatorColumnCount);
    boolean readsPeriod =
        subquery.goals().stream()
            .flatMap(
                goal ->
                    Stream.concat(
                        Stream.of(goal.required()), goal.groups().stream().flatMap(List::stream)))
            .flatMap(part -> part.atoms().stream())
            .anyMatch(
                atom -> readsPeriod(atom, layout.tables().get(atom.getTableIndex()).columns()));
    return readsPeriod ? encoded.requirePeriodSpellings() : encoded;
  }

  private static boolean readsPeriod(Atom atom, List<Column> columns) {
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index).type() == ValueType.PERIOD && atom.getVariable(index) != Atom.UNUSED) {
        return true;
      }
    }
    return false;
  }

  public static MergedSubquery decodeMergedSubquery(EncodedSubquery encoded) {
    var subquery = parseMessage(SubqueryProto.Subquery.parser(), encoded.getBytes());
    Messages.checkRevision(subquery.getHeader().getRequiredRevision());
    return new SubqueryDecoder(subquery.getExpressions()).decodeSubquery(subquery);
  }

  /** Returns goals with the same rows on a database. Their variables can have other numbers. */
  public static Subquery decodeSubquery(EncodedSubquery encoded) {
    MergedSubquery merged = decodeMergedSubquery(encoded);
    return new Subquery(
        merged.layoutFingerprint(),
        IntStream.range(0, merged.goals().length).mapToObj(merged::extractGoal).toList());
  }

  /** {@code term} must be a call. */
  public static ByteString encodeConversion(Term term, int variableCount) {
    ExpressionEncoder encoder = new ExpressionEncoder();
    encoder.addTerm(term, IntStream.generate(encoder::addVariable).limit(variableCount).toArray());
    return encoder.buildMessage().toByteString();
  }

  public static Term decodeConversion(ByteString encoded, int variableCount) {
    return new SubqueryDecoder(parseMessage(SubqueryProto.Expressions.parser(), encoded))
        .decodeLastTerm(variableCount);
  }
}
