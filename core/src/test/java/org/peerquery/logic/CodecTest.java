package org.peerquery.logic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;
import org.peerquery.model.UnreachedReason;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.OneWay;
import org.peerquery.model.ValueType;
import org.peerquery.wire.ByteFuzzer;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/** Tests the wire formats on messages that use each kind of function, domain and constraint. */
final class CodecTest {
  private static final Term TEXT = new Term.Variable(0);
  private static final Term NUMBER = new Term.Variable(1);
  private static final Domain RANGES =
      Domain.ofIntervals(
          List.of(
              new Interval(null, false, 3L, false),
              Interval.ofPoint(5L),
              new Interval(7L, true, null, false)));
  private static final Domain PATTERN = Domain.ofPattern(new LikePattern("a%", true, false));
  private static final Row ROW = new Row(new Object[] {"Ode", null, 1785L});
  private static final List<Term> CALLS =
      List.of(
          createCall(
              new ValueFunction.CodeList(
                  List.of(new ValueFunction.Code("a", 1L), new ValueFunction.Code("b", null)), 2L),
              TEXT),
          createCall(new ValueFunction.NullIf("?"), TEXT),
          createCall(new ValueFunction.FormatText(List.of("", ", ", "")), TEXT, TEXT),
          createCall(new ValueFunction.ParseText(List.of("gnd:", "/", ""), 1), TEXT),
          createCall(new ValueFunction.Cast(ValueType.INTEGER, ValueType.TEXT), NUMBER),
          createCall(
              new ValueFunction.Arithmetic(
                  ValueFunction.ArithmeticOperator.DIVIDE,
                  new BigDecimal("2.5"),
                  true,
                  ValueType.DECIMAL),
              NUMBER),
          createCall(OneWay.SUBSTR, createCall(OneWay.LOWER, TEXT), new Term.Constant(2L)));

  @Test
  void subqueryDecodesToItself() {
    Subquery subquery = createSubquery(CALLS);
    assertThat(GoalCodec.decodeSubquery(GoalCodec.encodeSubquery(subquery))).isEqualTo(subquery);
  }

  @Test
  void reportsDamagedSubqueriesAsMalformed() {
    ByteFuzzer.fuzzDecoder(
        GoalCodec.encodeSubquery(createSubquery(CALLS)).getBytes(),
        bytes -> GoalCodec.decodeSubquery(new EncodedSubquery(bytes)));
  }

  @Test
  void reportsDamagedOutputSourcesAsMalformed() {
    List<Domain> domains =
        List.of(
            RANGES,
            PATTERN,
            Domain.ofPoints(List.of("1, 2", "3")),
            Domain.ofPoints(List.of(new BigDecimal("1.5"))));
    for (Term call : CALLS) {
      ByteFuzzer.fuzzMutations(
          GoalCodec.encodeSubquery(createSubquery(List.of(call))).getBytes(),
          bytes -> {
            for (Domain domain : domains) {
              var _ =
                  OutputSources.excludesFilter(
                      new EncodedSubquery(bytes),
                      -42,
                      new Selection.Filter(0, domain),
                      (_, _, _) -> true);
            }
          });
    }
  }

  @Test
  void rejectsAnotherFormatVersion() {
    byte[] bytes = GoalCodec.encodeSubquery(createSubquery(CALLS)).getBytes();
    bytes[0]++;
    assertThatThrownBy(() -> GoalCodec.decodeSubquery(new EncodedSubquery(bytes)))
        .hasMessageContaining("unsupported subquery format version");
  }

  @Test
  void rejectsTermBeyondTheDepthLimit() {
    Term term = TEXT;
    for (int depth = 0; depth <= GoalCodec.MAX_TERM_DEPTH; depth++) {
      term = createCall(OneWay.TRIM, term);
    }
    EncodedSubquery encoded = GoalCodec.encodeSubquery(createSubquery(List.of(term)));
    assertThatThrownBy(() -> GoalCodec.decodeSubquery(encoded))
        .hasMessageContaining("nested deeper");
  }

  @Test
  void selectionDecodesToItselfOrIsReportedAsMalformed() {
    Selection selection =
        new Selection(
            List.of(new Selection.Filter(0, PATTERN), new Selection.Filter(2, RANGES)),
            new Selection.Page(List.of(new SortKey(2, true)), ROW),
            16);
    ByteWriter writer = new ByteWriter();
    SelectionCodec.writeSelection(writer, selection);
    assertThat(SelectionCodec.readSelection(new ByteReader(writer.toByteArray())))
        .isEqualTo(selection);
    ByteFuzzer.fuzzDecoder(
        writer.toByteArray(), bytes -> SelectionCodec.readSelection(new ByteReader(bytes)));
  }

  @Test
  void resultDecodesToItselfOrIsReportedAsMalformed() {
    SubqueryResult result = new SubqueryResult(List.of(ROW, ROW), true, UnreachedReason.ROW_LIMIT);
    ByteWriter writer = new ByteWriter();
    SelectionCodec.writeResult(writer, result);
    assertThat(SelectionCodec.readResult(new ByteReader(writer.toByteArray()))).isEqualTo(result);
    ByteFuzzer.fuzzDecoder(
        writer.toByteArray(), bytes -> SelectionCodec.readResult(new ByteReader(bytes)));
  }

  private static Term createCall(ValueFunction function, Term... arguments) {
    return new Term.Call(function, List.of(arguments));
  }

  private static Subquery createSubquery(List<Term> outputTerms) {
    Conjunction required =
        new Conjunction(
            List.of(new Atom(0, new int[] {0, Atom.UNUSED, 1}, true)),
            List.of(
                new Constraint.Member(NUMBER, RANGES),
                new Constraint.Member(TEXT, Domain.NOT_NULL),
                new Constraint.Member(CALLS.getLast(), PATTERN),
                new Constraint.Equal(CALLS.getFirst(), NUMBER)),
            IntStream.range(0, outputTerms.size())
                .mapToObj(column -> new Output(column, outputTerms.get(column), List.of()))
                .toList());
    Term optional = new Term.Variable(2);
    Conjunction alternative =
        new Conjunction(
            List.of(new Atom(1, new int[] {0, 2}, false)),
            List.of(),
            List.of(
                new Output(
                    outputTerms.size(),
                    optional,
                    List.of(new Constraint.Member(optional, Domain.VALUES)))));
    return new Subquery(
        -42, List.of(new Goal(3, outputTerms.size() + 1, required, List.of(List.of(alternative)))));
  }
}
